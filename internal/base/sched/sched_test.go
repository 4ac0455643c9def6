package sched

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
)

// These tests take their bounds from a pace's own terms, so that those can be tuned.

var paces = []Pace{Gentle, Balanced, Urgent}

const usualDelay = 5 * time.Millisecond

// node is a scheduler whose clients each wait for delay. Zero means that there are none.
type node struct {
	*virtual.World
	*Scheduler
	delay   func() time.Duration
	timers  []time.Duration // every wait that was asked for
	started []Class
}

type watchedLoop struct {
	*virtual.Loop
	n *node
}

func (l watchedLoop) After(d time.Duration, f func()) *loop.Timer {
	l.n.timers = append(l.n.timers, d)
	return l.Loop.After(d, f)
}

// newNode returns a node that has had time to learn its usual delay.
func newNode(p Pace) *node { return newNodeIn(virtual.NewWorld(1), p) }

func newNodeIn(world *virtual.World, p Pace) *node {
	n := &node{World: world, delay: steady(usualDelay)}
	var total Delays
	n.Scheduler = New(watchedLoop{n.NewLoop(), n}, func() Delays {
		if d := n.delay(); d > 0 {
			total = Delays{total.Sum + 100*d, total.Count + 100}
		}
		return total
	})
	n.SetPace(p)
	n.RunFor(10 * time.Second)
	return n
}

func steady(d time.Duration) func() time.Duration { return func() time.Duration { return d } }

// work is a source of equal pieces of one class.
type work struct {
	*Lane
	n          *node
	class      Class
	piece      Cost
	left, done int
	asked      int
}

const endless = math.MaxInt32

func (n *node) add(c Class, pieces int, piece Cost) *work {
	w := &work{n: n, class: c, piece: piece, left: pieces}
	w.Lane = n.Add(w)
	w.Wake()
	return w
}

// Backlog is bounded, as if endless work came as fast as it is done.
func (w *work) Backlog() (b Backlog) {
	b[w.class] = Cost(min(w.left, 1000)) * w.piece
	return b
}

func (w *work) Start(c Class) (Cost, bool) {
	if w.asked++; c != w.class || w.left == 0 {
		return 0, false
	}
	w.left, w.done, w.n.started = w.left-1, w.done+1, append(w.n.started, c)
	return w.piece, true
}

func (w *work) finished() bool { return w.left == 0 }

// rateOver lets time pass, and returns how fast the work went.
func (w *work) rateOver(d time.Duration) Cost {
	before := w.done
	w.n.RunFor(d)
	return Cost(w.done-before) * w.piece / Cost(d.Seconds())
}

func eachPaceAndClass(t *testing.T, test func(*testing.T, Pace, Class)) {
	for _, p := range paces {
		for c := range Classes {
			t.Run(fmt.Sprint(p, "/", c), func(t *testing.T) { test(t, p, c) })
		}
	}
}

// signals are ways in which clients' delay may behave, whatever the scheduler does.
var signals = map[string]func(*node) time.Duration{
	"no clients": func(*node) time.Duration { return 0 },
	"steady":     func(*node) time.Duration { return usualDelay },
	"overloaded": func(*node) time.Duration { return time.Second },
	"growing":    func(n *node) time.Duration { return n.Now() * (n.Now() / time.Second) / 100 },
	"erratic":    func(n *node) time.Duration { return usualDelay << n.Rand().IntN(10) >> 4 },
}

func TestEveryClassFinishesUnderAnySignalAndAnyOtherWork(t *testing.T) {
	eachPaceAndClass(t, func(t *testing.T, p Pace, c Class) {
		for name, signal := range signals {
			for _, rivalPiece := range []Cost{Steps(10), Bytes(1 << 30)} {
				n := newNode(p)
				n.delay = func() time.Duration { return signal(n) }
				for other := range Classes {
					if other != c {
						n.add(other, endless, rivalPiece)
					}
				}
				n.RunFor(time.Second)
				w := n.add(c, 100, Steps(4))
				backlog := w.Backlog()[c]
				atFloor := time.Duration(float64(backlog/p.floor(c).rate(backlog)) * float64(time.Second))
				if !n.RunUntil(atFloor*11/10+restPeriod, w.finished) {
					t.Errorf("%s, beside pieces of %v: %d pieces are left after the %v that its floor allows", name, rivalPiece, w.left, atFloor)
				}
			}
		}
	})
}

func TestSourcesOfOneClassTakeTurns(t *testing.T) {
	eachPaceAndClass(t, func(t *testing.T, p Pace, c Class) {
		for _, piece := range []Cost{Steps(1), Bytes(512 << 10), Bytes(4 << 20)} {
			n := newNode(p)
			n.delay = steady(time.Second)
			first, second := n.add(c, endless, piece), n.add(c, endless, piece)
			n.RunFor(5 * time.Second)
			first.done, second.done = 0, 0
			if n.RunFor(time.Minute); first.done > 2*second.done || second.done > 2*first.done {
				t.Errorf("with pieces of %v, one source started %d and the other %d", piece, first.done, second.done)
			}
		}
	})
}

func TestWhatIsSpareGoesToTheMostUrgentClass(t *testing.T) {
	for urgent := range Classes {
		for other := urgent + 1; other < Classes; other++ {
			n := newNode(Balanced)
			loser, winner := n.add(other, endless, Steps(1)), n.add(urgent, endless, Steps(1))
			n.RunFor(5 * time.Second)
			floor := Balanced.floor(other).rate(2 * loser.Backlog()[other]) // What it has done counts too.
			if rate := loser.rateOver(2 * time.Second); rate > floor*1.1 {
				t.Errorf("beside %v, %v goes at %v, and its floor is %v", urgent, other, rate, floor)
			}
			alone := newNode(Balanced).add(other, endless, Steps(1))
			alone.n.RunFor(5 * time.Second)
			winner.left = 0
			n.RunFor(5 * time.Second)
			if rate, want := loser.rateOver(time.Second), alone.rateOver(time.Second); rate < want*0.9 {
				t.Errorf("after %v has finished, %v goes at %v and not at %v", urgent, other, rate, want)
			}
		}
	}
}

func TestWorkThatArrivesTogetherStartsInOrderOfClass(t *testing.T) {
	n := newNode(Balanced)
	for c := range Classes {
		n.add(Classes-1-c, 1, Steps(1))
	}
	if n.RunFor(time.Second); len(n.started) != int(Classes) || !slices.IsSorted(n.started) {
		t.Errorf("the order was %v", n.started)
	}
}

func TestALimitOutranksFloorsAndHoldsUpNobodyElse(t *testing.T) {
	eachPaceAndClass(t, func(t *testing.T, p Pace, c Class) {
		n, limit := newNode(p), Bytes(1<<20)
		limited, free := n.add(c, endless, Bytes(64<<10)), n.add(c, 100, Steps(1))
		limited.Limit(limit)
		if rate := limited.rateOver(20 * time.Second); rate > limit*1.02 || rate < limit*0.8 || !free.finished() {
			t.Errorf("the rate is %v under a limit of %v, and another source has %d pieces left", rate, limit, free.left)
		}
		limited.Limit(0)
		if rate := limited.rateOver(2 * time.Second); rate < 2*limit {
			t.Errorf("the rate is %v after the limit was lifted", rate)
		}
	})
}

func TestACostThatIsKnownOnlyLaterCountsAgainstALimit(t *testing.T) {
	n := newNode(Urgent)
	w := n.add(Drain, 1, 0)
	w.Limit(1)
	n.RunUntil(time.Second, w.finished)
	w.Charge(Drain, 10)
	w.left = 1
	if w.Wake(); n.RunUntil(9*time.Second, w.finished) || !n.RunUntil(2*time.Second, w.finished) {
		t.Errorf("a debt of ten seconds ended at %v", n.Now())
	}
}

func TestTheLevelFallsWhenDelayGrowsAndRecovers(t *testing.T) {
	for _, p := range paces {
		n := newNode(p)
		w := n.add(Drain, endless, Steps(1))
		n.RunFor(5 * time.Second)
		calm := w.rateOver(time.Second)
		n.delay = steady(20 * usualDelay)
		n.RunFor(3 * time.Second)
		if level, rate := n.Stats().Level, w.rateOver(time.Second); level >= p.terms().start || rate > calm/2 {
			t.Errorf("%v: with clients delayed the level is %v, and the rate has gone from %v to %v", p, level, calm, rate)
		}
		n.delay = steady(usualDelay)
		n.RunFor(10 * time.Second)
		if rate := w.rateOver(time.Second); rate < calm*0.9 || rate > p.terms().most*1.1 {
			t.Errorf("%v: the rate was %v, and has come back to %v", p, calm, rate)
		}
	}
}

// Here the work itself is what delays clients, for long enough that the delay could be learnt as usual.
func TestClientsAreDelayedByAboutWhatThePaceTolerates(t *testing.T) {
	var slower Cost
	for _, p := range paces {
		n, terms := newNode(p), p.terms()
		w := n.add(Drain, endless, Steps(1))
		done, at := 0, n.Now()
		delayAt := func(rate Cost) time.Duration { return time.Duration(float64(usualDelay) * float64(1+rate/4)) }
		n.delay = func() time.Duration {
			rate := Cost(w.done-done) * w.piece / Cost((n.Now() - at).Seconds())
			done, at = w.done, n.Now()
			return delayAt(rate)
		}
		n.RunFor(2 * time.Minute)
		rate := w.rateOver(10 * time.Second)
		if most := time.Duration(float64(usualDelay)*(1+1.5*terms.tolerance)) + slack; delayAt(rate) > most || rate <= slower {
			t.Errorf("%v: the rate of %v delays clients by %v. The most is %v, and a gentler pace had %v", p, rate, delayAt(rate), most, slower)
		}
		slower = rate
	}
}

func TestAPaceTakesEffectInMidDrain(t *testing.T) {
	n := newNode(Urgent)
	w := n.add(Drain, endless, Steps(1))
	n.RunFor(5 * time.Second)
	n.SetPace(Gentle)
	n.RunFor(wave)
	if rate := w.rateOver(time.Second); rate > Gentle.terms().most*1.2 {
		t.Errorf("the gentle rate is %v", rate)
	}
	n.SetPace(Urgent)
	if rate := w.rateOver(time.Second); rate < Urgent.terms().start*0.8 {
		t.Errorf("the urgent rate is %v", rate)
	}
}

func TestAGentlePaceDoesNotSlowWhatProtectsMessages(t *testing.T) {
	for _, c := range []Class{Majority, Repair, Relief} {
		rateAt := func(p Pace) Cost {
			n := newNode(p)
			n.delay = steady(time.Second)
			w := n.add(c, endless, Steps(1))
			n.RunFor(5 * time.Second)
			return w.rateOver(5 * time.Second)
		}
		if gentle, balanced := rateAt(Gentle), rateAt(Balanced); gentle < balanced*0.95 {
			t.Errorf("%v goes at %v, and at %v when gentle", c, balanced, gentle)
		}
	}
}

func TestIdlenessEarnsNoBurst(t *testing.T) {
	n := newNode(Balanced)
	n.RunFor(time.Hour)
	if rate := n.add(Drain, endless, Steps(1)).rateOver(10 * wave); rate > 2*Balanced.terms().start {
		t.Errorf("work began at %v", rate)
	}
}

func TestAnIdleSchedulerSetsNoFastTimerAndAsksNobody(t *testing.T) {
	for name, signal := range signals {
		n := newNode(Balanced)
		n.delay = func() time.Duration { return signal(n) }
		var all []*work
		for c := range Classes {
			all = append(all, n.add(c, 100, Steps(1)))
		}
		all[0].Limit(1)
		n.RunFor(5 * time.Minute)
		n.timers, all[0].asked = nil, 0
		if n.RunFor(time.Minute); len(n.timers) > 61 || all[0].asked > 0 {
			t.Errorf("%s: in an idle minute it set %d timers, and asked %d times for work", name, len(n.timers), all[0].asked)
		}
	}
}

func TestPacesHaveNames(t *testing.T) {
	for _, p := range paces {
		if parsed, err := ParsePace(p.String()); parsed != p || err != nil || !p.Valid() {
			t.Errorf("%v is read as %v: %v", p, parsed, err)
		}
	}
	if _, err := ParsePace("fast"); err == nil || Pace(len(paces)).Valid() {
		t.Error("an unknown pace was accepted")
	}
}

func TestWorkThatOnlyItsLimitHoldsBackWakesTheNodeOnceForEachPiece(t *testing.T) {
	const limit = 0.125
	n := newNode(Balanced)
	scrub := n.add(Housekeeping, endless, Bytes(512<<10))
	scrub.Limit(limit)
	n.RunFor(time.Second)
	before := scrub.done
	n.timers = nil
	if rate, pieces := scrub.rateOver(10*time.Second), scrub.done-before; rate < 0.95*limit || rate > 1.05*limit || len(n.timers) > pieces*5/4 {
		t.Errorf("its rate is %v, and %d pieces took %d timers", rate, pieces, len(n.timers))
	}
}
