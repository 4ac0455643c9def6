package transport

import (
	"testing"
	"time"
)

// talk has two transports send each other so many frames, a few at a time.
func talk(t *testing.T, a, b *peer, from, to int) {
	for i := from; i < to; i++ {
		a.Send(b.Addr(), Main, numbered(i, 100+i%7*5000))
		b.Send(a.Addr(), Main, numbered(i, 100+i%5*5000))
		if i%10 == 0 {
			time.Sleep(time.Millisecond)
		}
	}
}

func (p *peer) awaitLinks(t *testing.T, n int) {
	t.Helper()
	p.await(t, "the number of connections", func() bool { return p.Stats().Links == n })
}

func TestTwoLinksBecomeOneConnectionWithoutLossOrReordering(t *testing.T) {
	for range 10 {
		a, b := start(t), start(t)
		talk(t, a, b, 0, 500)
		for _, p := range []*peer{a, b} {
			p.awaitFrames(t, 500)
			p.awaitLinks(t, 1)
			p.wantOrdered(t)
			p.wantUnbroken(t)
		}
	}
}

func TestEitherEndCanDropASharedConnection(t *testing.T) {
	a, b := start(t), start(t)
	for round, dropper := range []*peer{a, b, a, b} {
		for _, p := range []*peer{a, b} {
			p.with(func() { p.frames, p.broken = nil, nil })
		}
		talk(t, a, b, 200*round, 200*round+100)
		a.awaitFrames(t, 100)
		b.awaitFrames(t, 100)
		a.awaitLinks(t, 1)
		b.awaitLinks(t, 1)
		// An end that has sent everything on its own connection borrows the other only for its next frame.
		talk(t, a, b, 200*round+100, 200*round+101)
		a.awaitFrames(t, 101)
		b.awaitFrames(t, 101)
		other := map[*peer]*peer{a: b, b: a}[dropper]
		dropper.Drop(other.Addr())
		other.await(t, "word of the break", func() bool { return len(other.broken) > 0 })
		dropper.awaitLinks(t, 0)
		dropper.wantUnbroken(t)
	}
}

func TestASharedConnectionThatIsIdleClosesQuietly(t *testing.T) {
	short := func(_ *Options, l *limits) { l.idle = 600 * time.Millisecond }
	a, b := start(t, short), start(t, short)
	for round := range 2 {
		talk(t, a, b, 50*round, 50*round+50)
		for _, p := range []*peer{a, b} {
			p.awaitFrames(t, 50*round+50)
			p.awaitLinks(t, 0)
			// A borrower lets go a moment after the connection has ended, and would report a frame of the next round as lost.
			p.await(t, "the link to be freed", func() bool {
				p.Transport.mu.RLock()
				defer p.Transport.mu.RUnlock()
				return len(p.outgoing) == 0
			})
			p.wantUnbroken(t)
		}
	}
}

func TestAReaderThatIsBehindHoldsUpOnlyItsOwnDirection(t *testing.T) {
	small := func(_ *Options, l *limits) { l.undoneBytes = 1 << 20 }
	for _, slow := range []int{0, 1} {
		ends := []*peer{start(t, small), start(t, small)}
		a, b := ends[slow], ends[1-slow]
		if (a.salt < b.salt) != (slow == 0) {
			a, b = b, a // Once the dialer is behind, and once the borrower.
		}
		talk(t, a, b, 0, 10)
		a.awaitFrames(t, 10)
		b.awaitFrames(t, 10)
		a.awaitLinks(t, 1)
		a.with(func() { a.holding = true })
		for i := range 100 {
			b.Send(a.Addr(), Main, numbered(10+i, 200<<10))
			a.Send(b.Addr(), Main, numbered(10+i, 100))
		}
		b.awaitFrames(t, 110)
		a.resume()
		a.awaitFrames(t, 110)
		a.wantOrdered(t)
		b.wantUnbroken(t)
	}
}
