package sched

import (
	"testing"
	"time"
)

// silent is a pool whose sums never come.
type silent struct{ member }

func (silent) Exchange(own Tally, _ time.Duration, done func(Tally)) {
	own.Unanswered = true
	done(own)
}

func TestANodeWithoutClientsTakesSilenceForHarm(t *testing.T) {
	f := newFleet(Balanced, 6, 1e6)
	leaver := f.moves[1]
	leaver.n.Join(silent{member{f, 1}})
	f.order(Drain, 100_000)
	f.RunFor(5 * time.Second)
	if rate, least := leaver.n.Stats().MoveRate, leaver.flow.terms().least; rate > least*riseMax || leaver.done == 0 {
		t.Errorf("it has started %d moves, and its rate is %v, where the least is %v", leaver.done, rate, least)
	}
}

func TestSlowConfirmsDoNotRaiseTheLeastRate(t *testing.T) {
	quick, slow := newFleet(Balanced, 6, 1e6), newFleet(Balanced, 6, 1e6)
	slow.base = 300 * time.Millisecond
	slow.RunFor(time.Minute)
	a, b := quick.moves[0].flow.terms(), slow.moves[0].flow.terms()
	if b.least != a.least || b.start <= a.start {
		t.Errorf("with quick confirms the terms are %+v, and with distant copies %+v", a, b)
	}
	slow.moves[0].n.WatchLag(func() time.Duration { return lagMax })
	if slow.RunFor(5 * time.Second); slow.moves[0].flow.terms().start != a.start {
		t.Errorf("a node that lags starts at %v", slow.moves[0].flow.terms().start)
	}
}

func TestTheWindowFollowsTheLag(t *testing.T) {
	w, now, lag := newWindow(), time.Second, time.Duration(0)
	w.sample = func() time.Duration { return lag }
	// pass keeps the window full, from a backlog of 200 moves.
	pass := func(d time.Duration) {
		for end := now + d; now < end; now += sharePeriod {
			w.peak = min(w.limit, Steps(200))
			w.review(now, true)
		}
	}
	if pass(time.Second); w.isNarrow() {
		t.Fatal("the window is narrow without any lag")
	}
	lag = 2 * lagMax
	if pass(2 * time.Second); w.limit != windowMin {
		t.Fatalf("after 2 s of lag the window is %v", w.limit)
	}
	lag = 0
	if pass(2 * time.Second); w.limit < Steps(200) {
		t.Fatalf("2 s after the lag has ended the window is %v", w.limit)
	}
	if pass(strainMemory); w.isNarrow() {
		t.Fatal("it has not opened again")
	}
	w.hear(now, worstFactor*lagMax)
	if pass(time.Second); w.limit != windowMin {
		t.Fatalf("beside another node that lags the window is %v", w.limit)
	}
}
