package sched

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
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
	slow.moves[0].n.WatchLag(func() Lags { return Lags{Loop: 2 * addedLagMax} }, func(Strain) {})
	loop.Every(slow.NewLoop(), wave, slow.moves[0].n.NoteMove)
	if slow.RunFor(5 * time.Second); slow.moves[0].flow.terms().start != a.start {
		t.Errorf("a node that lags starts at %v", slow.moves[0].flow.terms().start)
	}
}

func TestOnlyANodeWithCPUToSpareStartsAtTheHighestRate(t *testing.T) {
	f := newFleet(Balanced, 6, 1e6)
	f.base = 60 * time.Millisecond
	f.moves[0].n.WatchLag(func() Lags { return Lags{Loop: f.base / 10} }, func(Strain) {})
	f.RunFor(time.Minute)
	if starved, far := f.moves[0].flow.terms().start, f.moves[2].flow.terms().start; starved != startPartMax/2 || far != startPartMax {
		t.Errorf("a starved node starts at %v, and one with distant copies at %v", starved, far)
	}
}

func TestANodeWithoutClientsStartsByItsQueuesCommits(t *testing.T) {
	w := virtual.NewWorld(1)
	const commit = 40 * time.Millisecond
	s := New(w.NewLoop(), func() Delays { return Delays{w.Now() / time.Millisecond * commit, uint64(w.Now() / time.Millisecond)} })
	lane := s.AddMoves(unbounded{&work{}})
	w.RunFor(5 * time.Second)
	if start := lane.flow.terms().start; start != startPartMax {
		t.Errorf("it starts at %v", start)
	}
}

// pair is a leader whose moves never end, and a follower that serves clients and tells it its strain.
type pair struct {
	*virtual.World
	leader, follower *Scheduler
	lane             *Lane
	lags             Lags
	hasMoves         bool
	told             int
	inFlight         Cost
}

const theFollower, another ident.Node = 7, 8

func (p *pair) Backlog() Backlog                        { return Backlog{} }
func (p *pair) Start(Class) (Cost, bool)                { return 0, false }
func (p *pair) InFlight(ident.Node, time.Duration) Cost { return p.inFlight }

func newPair(usual Lags) *pair {
	p := &pair{World: virtual.NewWorld(1), lags: usual}
	l := p.NewLoop()
	p.leader, p.follower = New(l, func() Delays { return Delays{} }), New(l, func() Delays { return Delays{} })
	p.lane = p.leader.AddMoves(p)
	p.follower.WatchLag(func() Lags { return p.lags }, func(s Strain) {
		p.told++
		p.leader.HearStrain(theFollower, s)
	})
	loop.Every(l, 10*time.Millisecond, func() {
		if p.follower.Confirmed(time.Millisecond); p.hasMoves {
			p.follower.NoteMove()
			p.fill()
		}
	})
	p.RunFor(10 * time.Second)
	return p
}

// fill starts as many of 200 moves as the follower has room for, and returns their number.
func (p *pair) fill() (moves int) {
	for p.inFlight = 0; moves < 200 && p.lane.HasRoom(theFollower); p.inFlight = Steps(moves) {
		moves++
	}
	return moves
}

// after returns how many moves are in flight, once they have gone on for a while.
func (p *pair) after(d time.Duration) int {
	p.hasMoves = true
	p.RunFor(d)
	return p.fill()
}

func TestTheWindowFollowsTheLagThatMovesAdd(t *testing.T) {
	for _, usual := range []Lags{{}, {Links: 80 * time.Millisecond}, {Loop: 60 * time.Millisecond}, {Loop: time.Second, Links: time.Second}} {
		p := newPair(usual)
		if moves := p.after(30 * time.Second); moves < 200 {
			t.Fatalf("%v: with the usual lag %d moves are in flight", usual, moves)
		}
		p.lags.Loop = max(usual.Loop, usual.Links) + addedLagMax + addedLagMax/10
		if moves := p.after(time.Minute); moves != 2 || !p.lane.HasRoom(another) || !p.lane.HasRoom(Self) {
			t.Fatalf("%v: with too much lag %d moves are in flight, or others wait too", usual, moves)
		}
		p.lags = usual
		if moves := p.after(2*time.Second + 20*max(usual.Loop, usual.Links)); moves < 200 {
			t.Fatalf("%v: after that lag %d moves are in flight", usual, moves)
		}
	}
}

func TestLagClosesTheWindowWithinTwoSeconds(t *testing.T) {
	p := newPair(Lags{})
	p.after(time.Second)
	p.lags.Loop = 3 * addedLagMax
	if moves := p.after(2 * time.Second); moves > 10 {
		t.Fatalf("%d moves are in flight", moves)
	}
}

func TestOnlyANodeThatIsShortOfCPUBeginsWithAWindow(t *testing.T) {
	far := newPair(Lags{Loop: time.Millisecond, Links: 80 * time.Millisecond})
	if moves := far.fill(); moves < 200 || far.after(time.Second) < 200 || far.told > 0 {
		t.Errorf("beside slow links %d moves start at once, and the node has told its strain %d times", moves, far.told)
	}
	starved := newPair(Lags{Loop: 25 * time.Millisecond, Links: 80 * time.Millisecond})
	for range 2 {
		if first, later := starved.fill(), starved.after(1200*time.Millisecond); first != 8 || later < 200 {
			t.Errorf("beside a starved node %d moves start at once, and %d once those have done no harm", first, later)
		}
		starved.hasMoves, starved.inFlight = false, 0
		starved.RunFor(time.Second)
	}
}

func TestTheWindowOfASilentNodeOpens(t *testing.T) {
	p := newPair(Lags{Loop: time.Second})
	p.follower.WatchLag(func() Lags { return p.lags }, func(Strain) {})
	if before, later := p.fill(), p.after(strainMemory+2*restPeriod); before != 2 || later < 200 {
		t.Errorf("%d moves start while it speaks, and %d afterwards", before, later)
	}
}

func TestTheUsualLagIsLearntBetweenSingleMovesAndWhileExcused(t *testing.T) {
	for _, isExcused := range []bool{false, true} {
		p := newPair(Lags{})
		p.lags = Lags{Links: 3 * addedLagMax / 2, IsExcused: isExcused}
		for range 4 {
			p.follower.NoteMove()
			p.RunFor(4 * time.Second)
		}
		if isExcused && p.told > 0 {
			t.Errorf("an excused node has told its strain %d times", p.told)
		}
		if p.lags.IsExcused = false; p.after(3*time.Second) < 200 {
			t.Errorf("excused: %t. %d moves are in flight", isExcused, p.fill())
		}
	}
}
