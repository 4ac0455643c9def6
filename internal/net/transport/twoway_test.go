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

func TestEachDirectionHasAConnectionOfItsOwn(t *testing.T) {
	for range 10 {
		a, b := start(t), start(t)
		talk(t, a, b, 0, 500)
		for _, p := range []*peer{a, b} {
			p.awaitFrames(t, 500)
			p.awaitLinks(t, 2)
			p.wantOrdered(t)
			p.wantUnbroken(t)
		}
	}
}

// With one connection for both directions, a firewall before one port left one of the two ends hearing.
func TestToDropOneDirectionLeavesTheOther(t *testing.T) {
	a, b := start(t), start(t)
	talk(t, a, b, 0, 100)
	a.awaitFrames(t, 100)
	b.awaitFrames(t, 100)
	a.Drop(b.Addr())
	b.awaitLinks(t, 1)
	b.Send(a.Addr(), Main, numbered(100, 100))
	a.awaitFrames(t, 101)
	a.wantOrdered(t)
	b.wantUnbroken(t)
}

func TestAReaderThatIsBehindHoldsUpOnlyItsOwnDirection(t *testing.T) {
	small := func(_ *Options, l *limits) { l.undoneBytes = 1 << 20 }
	a, b := start(t, small), start(t, small)
	a.with(func() { a.holding = true })
	for i := range 100 {
		b.Send(a.Addr(), Main, numbered(i, 200<<10))
		a.Send(b.Addr(), Main, numbered(i, 100))
	}
	b.awaitFrames(t, 100)
	a.resume()
	a.awaitFrames(t, 100)
	a.wantOrdered(t)
	b.wantUnbroken(t)
}
