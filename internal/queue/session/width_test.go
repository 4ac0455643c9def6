package session

import (
	"math/rand/v2"
	"testing"
	"time"
)

// pipe is a cluster that stores so many entries a second, one after another, and answers each after a further delay.
type pipe struct {
	width             width
	now, busyUntil    time.Duration
	perSecond, demand int
	delay, lag        time.Duration
	waiting           int
	hasCaughtUp       bool
	inside            []passing
	answered          int
	slowest           time.Duration
}

type passing struct {
	sentAt, due time.Duration
	sentIn      period
}

func newPipe(perSecond, demand int, delay, lag time.Duration) *pipe {
	return &pipe{width: width{inside: newInside()}, perSecond: perSecond, demand: demand, delay: delay, lag: lag}
}

// run returns the share of the demand that was answered.
func (p *pipe) run(length time.Duration) float64 {
	p.answered, p.slowest = 0, 0
	w := &p.width
	for end := p.now + length; p.now < end; p.now += time.Millisecond {
		for ; len(p.inside) > 0 && p.inside[0].due <= p.now; p.inside = p.inside[1:] {
			w.inside.leave(entryCost, p.inside[0].sentIn, false)
			p.answered, p.slowest = p.answered+1, max(p.slowest, p.now-p.inside[0].sentAt)
		}
		for p.waiting += p.demand / 1000; p.waiting > 0 && (!w.isNarrow || w.inside.held < w.limit); p.waiting-- {
			p.busyUntil = max(p.busyUntil, p.now) + time.Second/time.Duration(p.perSecond)
			p.inside = append(p.inside, passing{p.now, p.busyUntil + p.delay, w.inside.enter(entryCost, false)})
		}
		if p.hasCaughtUp = p.hasCaughtUp || p.waiting == 0; p.now%doorPeriod == 0 {
			w.adjust(p.now, p.lag, 0, !p.hasCaughtUp)
			p.hasCaughtUp = false
		}
	}
	return float64(p.answered) / length.Seconds() / float64(p.demand)
}

func TestUnderOverloadTheDoorKeepsTheClusterBusyAndTheWaitShort(t *testing.T) {
	p := newPipe(10_000, 30_000, 5*time.Millisecond, 20*time.Millisecond)
	p.run(5 * time.Second)
	if share := p.run(20 * time.Second); share < 0.33 || p.slowest > 2*insideTarget {
		t.Errorf("%.2f of the demand was answered, the slowest in %v", share, p.slowest)
	}
	p.waiting, p.demand = 0, 2000
	if p.run(2 * time.Second); p.width.isNarrow {
		t.Error("the door stays narrow after the overload")
	}
}

func TestADelayThatTheLoadDoesNotCauseKeepsNobodyWaitingForLong(t *testing.T) {
	for name, c := range map[string]struct{ lag, recovery time.Duration }{
		"slow disks":                     {time.Millisecond, time.Second},
		"machines that others keep busy": {30 * time.Millisecond, 10 * time.Second},
	} {
		p := newPipe(20_000, 3000, 5*time.Millisecond, time.Millisecond)
		p.run(5 * time.Second)
		p.delay, p.lag = 200*time.Millisecond, c.lag
		p.run(c.recovery)
		before := p.waiting
		if share := p.run(30 * time.Second); before > 0 || share < 0.99 || p.width.isNarrow {
			t.Errorf("%s: %d still waited, and then %.2f of the demand was answered", name, before, share)
		}
	}
}

// The delay is longer than the door's target, and too short to narrow it. A spell of longer ones does that.
func TestTheDoorOpensAgainOnADistantCluster(t *testing.T) {
	for _, knewTheDelay := range []bool{true, false} {
		for delay := 40 * time.Millisecond; delay <= 100*time.Millisecond; delay += 10 * time.Millisecond {
			p := newPipe(20_000, 5000, 5*time.Millisecond, 5*time.Millisecond)
			recovery := 15 * time.Second
			if knewTheDelay {
				p.delay, recovery = delay, 5*time.Second
			}
			p.run(5 * time.Second)
			p.delay = 400 * time.Millisecond
			if p.run(1500 * time.Millisecond); !p.width.isNarrow {
				t.Fatalf("at %v the spell did not narrow the door", delay)
			}
			p.delay = delay
			if p.run(recovery); p.waiting > 0 || p.width.isNarrow {
				t.Errorf("at %v, known beforehand: %v, %d messages wait", delay, knewTheDelay, p.waiting)
			}
		}
	}
}

// The cluster has room for four times the demand. For one second in ten, its network is slow.
func TestASlowSpellOnADistantClusterPutsNobodyFarBehind(t *testing.T) {
	const demand, step = 5000, 100 * time.Millisecond
	p, random := newPipe(20_000, demand, 70*time.Millisecond, 5*time.Millisecond), rand.New(rand.NewPCG(1, 2))
	p.run(5 * time.Second)
	mostWaiting, hasNarrowed := 0, false
	for elapsed := time.Duration(0); elapsed < 200*time.Second; elapsed += step {
		usual := 70 * time.Millisecond
		if elapsed%(10*time.Second) < time.Second {
			usual = 250 * time.Millisecond
		}
		if elapsed%(5*step) == 0 {
			p.delay = time.Duration(float64(usual) * (0.7 + 0.6*random.Float64()))
		}
		p.run(step)
		mostWaiting, hasNarrowed = max(mostWaiting, p.waiting), hasNarrowed || p.width.isNarrow
	}
	if !hasNarrowed || mostWaiting > demand*3/4 {
		t.Errorf("%d messages waited, and the door has narrowed: %v", mostWaiting, hasNarrowed)
	}
}

func TestAGuessIsGivenUpOnlyWhileMessagesWait(t *testing.T) {
	const guess = 100 * time.Millisecond
	for isBehind, want := range map[bool]time.Duration{true: guess / 2, false: guess} {
		b, in := baseline{taken: guess, isGuess: true}, newInside()
		in.enter(4*widthMin, false)
		in.lastTaken = guess * 7 / 5
		for range baselinePeriods {
			b.note(&in, true, isBehind)
		}
		if b.taken != want {
			t.Errorf("with a line: %v, the baseline is %v", isBehind, b.taken)
		}
	}
}

// A node with a longer target pushes the others aside. If they take that for a baseline, all targets grow without end.
func TestNodesThatShareAFullClusterDoNotOutbidEachOther(t *testing.T) {
	var busyUntil time.Duration
	pipes := make([]*pipe, 4)
	for i := range pipes {
		pipes[i] = newPipe(40_000, 30_000, 5*time.Millisecond, 5*time.Millisecond)
	}
	run := func(length time.Duration) (slowest time.Duration) {
		for i := range int(length / time.Millisecond) {
			for j := range pipes {
				p := pipes[(i+j)%len(pipes)]
				p.busyUntil = busyUntil
				p.run(time.Millisecond)
				busyUntil, slowest = p.busyUntil, max(slowest, p.slowest)
			}
		}
		return slowest
	}
	run(10 * time.Second)
	pipes[0].width.baseline.taken = 60 * time.Millisecond
	run(time.Minute)
	if slowest := run(20 * time.Second); slowest > 2*insideTarget {
		t.Errorf("the slowest took %v", slowest)
	}
}

func TestWhatWaitsForADeadLeaderStopsCounting(t *testing.T) {
	in := newInside()
	stuck := in.enter(100*widthMin, false)
	for now := doorPeriod; now <= 300*time.Millisecond; now += doorPeriod {
		in.endPeriod(now)
	}
	in.enter(entryCost, false)
	if in.leave(100*widthMin, stuck, false); in.held != entryCost {
		t.Errorf("%d is held", in.held)
	}
}
