package sched

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
)

// newFetchingFleet has nodes whose pieces are fetches, each of a step's cost.
func newFetchingFleet(p Pace, nodes int, bearable float64) *fleet {
	f := newFleet(p, nodes, bearable)
	for i, m := range f.moves {
		w := &work{n: m.n, piece: Steps(1)}
		w.Lane, f.moves[i] = m.n.AddFetches(unbounded{w}), w
	}
	return f
}

func TestFetchesFindTheRateThatClientsCanBearAndEndTogether(t *testing.T) {
	for _, c := range []struct {
		nodes, each, deepest int
		bearable             float64
	}{{40, 200, 3000, 2500}, {40, 200, 3000, 4000}, {6, 100, 4000, 1200}} {
		f := newFetchingFleet(Balanced, c.nodes, c.bearable)
		ideal := (f.order(Drain, c.each) + float64(c.deepest)) / c.bearable
		f.moves[1].left += c.deepest
		first, last := f.finish()
		if last.Seconds() > 1.1*ideal+0.5 || first < last*6/10 || f.peak > 1.6*c.bearable {
			t.Errorf("%+v: the nodes took %v to %v, against an ideal of %.1f s, and the rate reached %.0f", c, first, last, ideal, f.peak)
		}
	}
}

func TestFetchesKeepTheirFloorWhileClientsSuffer(t *testing.T) {
	for _, c := range []Class{Majority, Repair, Drain, Balance} {
		f := newFetchingFleet(Balanced, 12, 1)
		f.order(c, 500)
		if _, last := f.finish(); last > Balanced.floor(c).patience*11/10 {
			t.Errorf("%v took %v", c, last)
		}
	}
}

// New machines have no clients yet, so only the nodes that they read from can say what is felt.
func TestTheClientsOfNodesThatOnlyServeHoldTheRateDown(t *testing.T) {
	f := newFetchingFleet(Balanced, 12, 1500)
	w := f.moves[1]
	w.class, w.left = Drain, 90_000
	for w.Wake(); !w.finished(); f.RunFor(10 * time.Millisecond) {
		for _, source := range f.moves {
			source.n.Attend()
		}
	}
	if f.peak > 1.6*f.bearable {
		t.Errorf("the rate reached %.0f", f.peak)
	}
}

func TestANodeWhoseOwnClientsSufferFetchesLessThanThePoolAllows(t *testing.T) {
	n := newNode(Balanced)
	w := &work{n: n, class: Drain, piece: Steps(1), left: endless}
	w.Lane = n.AddFetches(w)
	w.Wake()
	n.delay = steady(20 * usualDelay) // Its commits are slow, and the pool hears of no slow confirm.
	if rate := w.rateOver(5 * time.Second); rate > Balanced.floor(Drain).most {
		t.Errorf("it fetches at %v", rate)
	}
}

func TestOnlyAClusterWithoutClientsFetchesAtFullSpeed(t *testing.T) {
	const pieces = 100_000
	for name, c := range map[string]struct {
		pace       Pace
		limit      Cost
		alone      bool
		everyTenth func(fetcher, other *node)
		full       bool
	}{
		"idle":                  {full: true},
		"gentle":                {pace: Gentle},
		"limited":               {limit: 1},
		"unanswered":            {alone: true},
		"confirms on the other": {everyTenth: func(_, other *node) { other.Confirmed(usualDelay) }},
		"commits on the other":  {everyTenth: func(_, other *node) { other.delay = steady(usualDelay) }},
		"confirms on itself":    {everyTenth: func(fetcher, _ *node) { fetcher.Confirmed(usualDelay) }},
	} {
		f := &fleet{World: virtual.NewWorld(1), tallies: make([]Tally, 2)}
		for i := range f.tallies {
			n := newNodeIn(f.World, c.pace)
			n.delay = steady(0)
			n.Join(member{f, i})
			f.moves = append(f.moves, &work{n: n, class: Drain, piece: Steps(1)})
		}
		w, other := f.moves[0], f.moves[1].n
		w.Lane = w.n.AddFetches(w)
		w.Limit(c.limit)
		for tick := range 600 {
			if tick == 550 {
				w.left = pieces
				w.Wake()
			}
			if tick >= 550 && !c.alone {
				other.Attend()
			}
			if f.RunFor(10 * time.Millisecond); tick%10 == 0 && c.everyTenth != nil {
				c.everyTenth(w.n, other)
			}
		}
		if w.finished() != c.full {
			t.Errorf("%s: %d of %d pieces started in half a second", name, w.done, pieces)
		}
	}
}

func TestHousekeepingGivesWayToFetchesThatThePoolHoldsBack(t *testing.T) {
	f := newFetchingFleet(Balanced, 40, 2500)
	f.order(Drain, 400)
	f.RunFor(time.Second)
	scrub := f.moves[1].n.add(Housekeeping, 100, Steps(1))
	floor := Balanced.floor(Housekeeping).rate(Steps(100))
	if rate := scrub.rateOver(2 * time.Second); rate > 1.5*floor || rate < floor/2 {
		t.Errorf("its rate is %v, and its floor %v", rate, floor)
	}
}

func TestFetchesStartEvenlyAndNotInWaves(t *testing.T) {
	f := newFetchingFleet(Balanced, 4, 2000)
	w := f.moves[1]
	w.class, w.left = Drain, endless
	w.Wake()
	f.RunFor(2 * time.Second)
	before, most := w.done, 0
	for range 500 {
		had := w.done
		f.RunFor(2 * time.Millisecond)
		most = max(most, w.done-had)
	}
	if mean := (w.done - before) / 500; mean < 2 || most > 3*mean {
		t.Errorf("%d began in 2 ms, against a mean of %d", most, mean)
	}
}

func TestANodeWithoutClientsFetchesAtThePoolsRateWithinHalfASecond(t *testing.T) {
	f := newFetchingFleet(Balanced, 4, 100_000)
	w := f.moves[1]
	w.n.delay, w.class, w.left = steady(0), Drain, endless
	w.Wake()
	f.RunFor(600 * time.Millisecond)
	if rate := w.rateOver(100 * time.Millisecond); rate < Balanced.terms().most/2 {
		t.Errorf("it fetches at %v", rate)
	}
}

func TestALargeFetchRisesFromItsFloor(t *testing.T) {
	f := newFetchingFleet(Balanced, 20, 100_000)
	w := f.moves[1]
	w.n.delay, w.class, w.left = steady(0), Drain, endless
	w.Wake()
	f.RunFor(400 * time.Millisecond)
	if rate := w.rateOver(100 * time.Millisecond); rate < 2*Balanced.floor(Drain).most {
		t.Errorf("it fetches at %v", rate)
	}
}

// The first steps of a drain take every node's level to its least, which is far below what a drain's bytes are given anyway.
func TestFetchesSpeedUpAsSoonAsClientsRecover(t *testing.T) {
	f := &fleet{World: virtual.NewWorld(1), tallies: make([]Tally, 40)}
	for i := range f.tallies {
		n := newNodeIn(f.World, Balanced)
		n.Join(member{f, i})
		w := &work{n: n, piece: Steps(1)}
		w.Lane = n.AddFetches(unbounded{w})
		f.moves = append(f.moves, w)
	}
	delay := usualDelay
	loop.Every(f.NewLoop(), 5*time.Millisecond, func() {
		for _, w := range f.moves {
			w.n.delay = steady(delay)
			w.n.Confirmed(delay)
		}
	})
	f.RunFor(6 * time.Second)
	delay = 10 * usualDelay
	f.order(Drain, 300)
	f.RunFor(1500 * time.Millisecond)
	delay = usualDelay
	if _, last := f.finish(); last > 1500*time.Millisecond {
		t.Errorf("the rest took %v", last)
	}
}

func TestHousekeepingGivesWayOnANodeThatOnlyLeadsMoves(t *testing.T) {
	f := newFleet(Balanced, 40, 2500)
	f.order(Drain, 400)
	f.RunFor(time.Second)
	scrub := f.moves[1].n.add(Housekeeping, 100, Steps(1))
	floor := Balanced.floor(Housekeeping).rate(Steps(100))
	if rate := scrub.rateOver(2 * time.Second); rate > 1.5*floor || rate < floor/2 {
		t.Errorf("its rate is %v, and its floor %v", rate, floor)
	}
}
