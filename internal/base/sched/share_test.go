package sched

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
)

// fleet is a cluster whose clients are slowed in proportion to the moves that it has lately started.
type fleet struct {
	*virtual.World
	moves   []*work
	tallies []Tally
	// bearable is the moves a second that slow clients by as much as the balanced pace tolerates.
	bearable float64
	// stalling, if set, is the moves a second that make as many confirms late as that pace tolerates.
	stalling float64
	// base is a confirm's time while nothing moves.
	base time.Duration
	// tail is how much longer one confirm in 32 takes, whatever moves.
	tail time.Duration
	// rate is the recent moves a second, and peak the highest that it has been.
	rate, peak float64
}

type member struct {
	*fleet
	index int
}

func (m member) Nodes() int { return len(m.moves) }

func (m member) Exchange(own Tally, _ time.Duration, done func(Tally)) {
	m.tallies[m.index] = own
	var sum Tally
	for _, t := range m.tallies {
		sum = sum.Plus(t)
	}
	done(sum)
}

// newFleet gives clients to every other node.
func newFleet(p Pace, nodes int, bearable float64) *fleet {
	const tick, lag = 10 * time.Millisecond, 60 * time.Millisecond
	f := &fleet{World: virtual.NewWorld(1), tallies: make([]Tally, nodes), bearable: bearable, base: usualDelay}
	for i := range nodes {
		n := &node{World: f.World, Scheduler: New(f.NewLoop(), func() Delays { return Delays{} })}
		n.SetPace(p)
		n.Join(member{f, i})
		w := &work{n: n, piece: Steps(1)}
		w.Lane = n.AddMoves(unbounded{w})
		f.moves = append(f.moves, w)
	}
	var l loop.Loop = f.NewLoop()
	var confirm func()
	seen := 0
	confirm = func() {
		started := -seen
		for _, w := range f.moves {
			started += w.done
		}
		seen += started
		f.rate += (float64(started)/tick.Seconds() - f.rate) * float64(tick) / float64(lag)
		f.peak = max(f.peak, f.rate)
		for i := range 5 * len(f.moves) / 2 {
			base := f.base
			if f.stalling > 0 && f.Rand().Float64() < lateShare*f.rate/f.stalling {
				base *= 10
			}
			took := time.Duration(float64(base) * (1 + Balanced.terms().tolerance*f.rate/f.bearable))
			if f.tail > 0 && f.Rand().IntN(32) == 0 {
				took += f.tail
			}
			f.moves[2*i%len(f.moves)].n.Confirmed(took)
		}
		l.After(tick, confirm)
	}
	l.Post(confirm)
	f.RunFor(7 * time.Second)
	return f
}

type unbounded struct{ *work }

func (unbounded) InFlight(ident.Node, time.Duration) Cost { return 0 }

func (u unbounded) Backlog() (b Backlog) {
	b[u.class] = Steps(u.left)
	return b
}

// order gives the nodes so many moves on average, and every sixth node three times as many as the others.
func (f *fleet) order(c Class, each int) (total float64) {
	for i, w := range f.moves {
		if w.class, w.left = c, each*3/4; i%6 == 0 {
			w.left *= 3
		}
		total += float64(w.left)
		w.Wake()
	}
	return total
}

// finish returns how long the first node took, and the last.
func (f *fleet) finish() (first, last time.Duration) {
	began := f.Now()
	f.RunUntil(10*time.Minute, func() bool { return slices.ContainsFunc(f.moves, (*work).finished) })
	first = f.Now() - began
	f.RunUntil(10*time.Minute, func() bool { return !slices.ContainsFunc(f.moves, func(w *work) bool { return w.left > 0 }) })
	return first, f.Now() - began
}

func TestMovesFindTheRateThatClientsCanBearAndEndTogether(t *testing.T) {
	for _, c := range []struct {
		nodes, each int
		bearable    float64
	}{{48, 125, 4000}, {48, 125, 1500}, {48, 10_000, 30_000}, {6, 500, 600}, {6, 20_000, 5000}, {120, 400, 10_000}} {
		f := newFleet(Balanced, c.nodes, c.bearable)
		ideal := f.order(Drain, c.each) / c.bearable
		first, last := f.finish()
		if last.Seconds() > 1.1*ideal+0.5 || first < last*7/10 || f.peak > 1.6*c.bearable {
			t.Errorf("%+v: the nodes took %v to %v, against an ideal of %.1f s, and the rate reached %.0f", c, first, last, ideal, f.peak)
		}
	}
}

func TestMovesGoOnWhenSomethingElseSlowsClients(t *testing.T) {
	f := newFleet(Balanced, 48, 10_000)
	ideal := f.order(Drain, 2000) / f.bearable
	f.RunFor(time.Second)
	f.base *= 5
	if f.RunFor(time.Second); f.rate > f.bearable/5 {
		t.Errorf("%.0f moves a second start although clients suffer", f.rate)
	}
	began := f.Now()
	if !f.RunUntil(2*time.Second, func() bool { return f.rate <= f.bearable/10 }) {
		t.Errorf("%.0f moves a second still start", f.rate)
	}
	if f.finish(); (f.Now() - began).Seconds() > ideal+2 {
		t.Errorf("the rest took %v, and all of it could have been done in %.1f s", f.Now()-began, ideal)
	}
}

func TestMovesKeepTheTailOfTheConfirmsAlthoughTheMeanHardlyRises(t *testing.T) {
	f := newFleet(Balanced, 48, 1e6)
	f.stalling = 5000
	ideal := f.order(Drain, 300) / f.stalling
	if _, last := f.finish(); last.Seconds() > 1.2*ideal+0.5 || f.peak > 1.6*f.stalling {
		t.Errorf("the moves took %v, against an ideal of %.1f s, and the rate reached %.0f", last, ideal, f.peak)
	}
}

func TestTheMeanMayRiseFurtherWhereTheTailHardlyShowsIt(t *testing.T) {
	f := newFleet(Balanced, 48, 4000)
	f.tail = 2 * f.base
	f.RunFor(10 * time.Second)
	ideal := f.order(Drain, 1000) / f.bearable
	_, last := f.finish()
	tolerance := Balanced.terms().tolerance
	tailGrowth := tolerance * f.peak / f.bearable * float64(f.base) / float64(f.base+f.tail)
	if last.Seconds() > ideal/2 || tailGrowth > 1.6*tolerance {
		t.Errorf("the moves took %v, against %.1f s by the mean, and the tail grew by %.2f of itself", last, ideal, tailGrowth)
	}
}

func TestADelayThatMovesCauseIsNotTakenAsUsual(t *testing.T) {
	f := newFleet(Balanced, 48, 10_000)
	f.order(Drain, 2000)
	f.RunFor(time.Second)
	f.bearable /= 5
	f.RunFor(2 * time.Second)
	f.peak = 0
	if f.RunFor(10 * time.Second); f.peak > 1.6*f.bearable {
		t.Errorf("the rate reached %.0f, and clients bear %.0f", f.peak, f.bearable)
	}
}

func TestMovesKeepAUsefulRateWhereConfirmsWereSlowBefore(t *testing.T) {
	f := newFleet(Balanced, 48, 100_000)
	f.base = 70 * time.Millisecond
	f.RunFor(20 * time.Second)
	f.order(Drain, 200)
	f.base *= 3
	if _, last := f.finish(); last > 2*time.Second {
		t.Errorf("the moves took %v", last)
	}
}

func TestADrainDoesNotWaitForMovesThatOnlyEvenOut(t *testing.T) {
	f := newFleet(Balanced, 48, 4000)
	f.order(Balance, 200)
	drained := 0
	for _, w := range f.moves[:24] {
		w.class, drained = Drain, drained+w.left
	}
	began := f.Now()
	f.RunUntil(time.Minute, func() bool { return !slices.ContainsFunc(f.moves[:24], func(w *work) bool { return w.left > 0 }) })
	if took, ideal := f.Now()-began, float64(drained)/f.bearable; took.Seconds() > 1.3*ideal+0.5 {
		t.Errorf("the drain took %v, and would take %.1f s by itself", took, ideal)
	}
}

func TestMovesDoNotStayAtTheirLeastRateWhenClientsAreSlowedAgain(t *testing.T) {
	f := newFleet(Balanced, 48, 10_000)
	f.order(Drain, 10_000)
	f.RunFor(wave)
	first := 48 * float64(f.moves[0].n.Stats().MoveRate/Steps(1))
	for range 3 {
		f.base *= 2
		if f.RunFor(5 * time.Second); f.rate < first {
			t.Errorf("with confirms of %v, %.0f moves start in a second, and at first %.0f did", f.base, f.rate, first)
		}
	}
}

func TestStallsThatPassDoNotBringMovesToAStandstill(t *testing.T) {
	f := newFleet(Balanced, 48, 10_000)
	ideal := f.order(Drain, 2000) / f.bearable
	f.RunFor(time.Second)
	loop.Every(f.NewLoop(), time.Second, func() {
		f.base = 30 * usualDelay
		f.After(300*time.Millisecond, func() { f.base = usualDelay })
	})
	if _, last := f.finish(); last.Seconds() > 1.8*ideal {
		t.Errorf("the moves took %v, and could have been done in %.1f s without the stalls", last, ideal)
	}
}

func TestAStallBeforeADrainIsNotTakenAsUsual(t *testing.T) {
	f := newFleet(Balanced, 48, 3000)
	f.base = time.Second
	f.RunFor(time.Second)
	f.base = usualDelay
	f.RunFor(time.Second)
	f.order(Drain, 200)
	if f.finish(); f.peak > 1.6*f.bearable {
		t.Errorf("the rate reached %.0f", f.peak)
	}
}

func TestThePaceOrdersDrainsButDoesNotSlowRepairs(t *testing.T) {
	took := func(p Pace, c Class) time.Duration {
		f := newFleet(p, 12, 1000)
		f.order(c, 300)
		_, last := f.finish()
		return last
	}
	if gentle, balanced, urgent := took(Gentle, Drain), took(Balanced, Drain), took(Urgent, Drain); gentle < 2*balanced || balanced < 2*urgent {
		t.Errorf("a drain takes %v, %v and %v", gentle, balanced, urgent)
	}
	if gentle, balanced := took(Gentle, Repair), took(Balanced, Repair); gentle > balanced*21/20 {
		t.Errorf("repairs take %v, and %v when gentle", balanced, gentle)
	}
}

func TestRepairsKeepTheirFloorWhileClientsSuffer(t *testing.T) {
	f := newFleet(Balanced, 12, 1)
	f.order(Repair, 500)
	if _, last := f.finish(); last > Balanced.floor(Repair).patience*11/10 {
		t.Errorf("they took %v", last)
	}
}

func TestAFewMovesStartAtOnce(t *testing.T) {
	f := newFleet(Balanced, 4, 100)
	f.order(Drain, 3)
	if _, last := f.finish(); last >= wave {
		t.Errorf("they took %v", last)
	}
}

// A plan reaches a node in parts, and elections bring it more moves. Where confirms are slow, the pool's next answer is far off.
func TestANodesShareFollowsMovesThatComeLate(t *testing.T) {
	f := newFleet(Balanced, 48, 1e6)
	f.base = 130 * time.Millisecond
	f.RunFor(20 * time.Second)
	f.order(Drain, 4000)
	late, period := f.moves[2], f.moves[2].flow.share.period()
	late.left = 300
	f.RunUntil(time.Minute, func() bool { return late.done > 0 && late.flow.rate < late.flow.terms().start/4 })
	before, usual := late.done, f.moves[4].done
	late.left += 3000
	late.Wake()
	if f.RunFor(period * 3 / 4); late.done-before < (f.moves[4].done-usual)*3/4 {
		t.Errorf("it has started %d moves, and a node with as many %d", late.done-before, f.moves[4].done-usual)
	}
}
