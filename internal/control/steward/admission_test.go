package steward

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/base/sched"
	"github.com/drover-mq/drover/internal/control/meta"
)

// doorway is the admission of node 5, and the order in which it has started moves.
type doorway struct {
	*admission
	*virtual.World
	t         *testing.T
	scheduler *sched.Scheduler
	own       *virtual.Loop
	started   []ident.Group
}

func newDoorway(t *testing.T, movesMax int) *doorway {
	d := &doorway{World: virtual.NewWorld(1), t: t}
	l := d.NewLoop()
	d.own = l
	d.scheduler = sched.New(l, func() sched.Delays { return sched.Delays{} })
	d.admission = newAdmission(l, 5, Options{MovesMax: movesMax, Scheduler: d.scheduler}, d)
	d.RunFor(time.Second)
	return d
}

func (d *doorway) start(g *group) { d.started = append(d.started, g.id) }

// isIdle is true from group 100 on.
func (d *doorway) isIdle(g *group) bool { return g.id >= 100 }

// gather finds a shelf for those with even IDs.
func (d *doorway) gather(g *group) (*group, sched.Cost, time.Duration) {
	if g.id%2 == 1 {
		return nil, 0, 0
	}
	return g, sched.Steps(5), 10 * time.Millisecond
}

func (d *doorway) countWaiting() int { return len(slices.Collect(d.line.each)) }

func TestShelvesPayTheirCostAndStartOneAtATime(t *testing.T) {
	d := newDoorway(t, 100)
	for id := range ident.Group(4) {
		d.enqueue(sched.Drain, applicant{&group{id: 100 + id}, 3, 0, 6, 0}, sched.Steps(2))
	}
	if cost, _ := d.Start(sched.Drain); cost != sched.Steps(5) || d.Backlog()[sched.Drain] != sched.Steps(6) {
		t.Errorf("a shelf cost %v, and left a backlog of %v", cost, d.Backlog())
	}
	if _, started := d.Start(sched.Drain); started {
		t.Error("another started in the same turn")
	}
	if d.expect(100, 101, 102, 103); d.Backlog() != (sched.Backlog{}) {
		t.Errorf("a backlog of %v is left", d.Backlog())
	}
}

func (d *doorway) apply(id ident.Group, c sched.Class, liveCopies int, bytes int64, target ident.Node) *group {
	g := &group{id: id}
	d.enqueue(c, applicant{g, liveCopies, bytes, target, 0}, sched.Steps(1))
	return g
}

// expect finishes each move a moment after it has started.
func (d *doorway) expect(order ...ident.Group) {
	d.t.Helper()
	for d.RunFor(time.Second); len(d.running) > 0; d.RunFor(time.Second) {
		d.release(d.running[0])
	}
	if !slices.Equal(d.started, order) || d.countWaiting() > 0 {
		d.t.Errorf("the moves started as %v, and not as %v. %d still wait", d.started, order, d.countWaiting())
	}
}

func TestMovesStartByClassThenDangerThenSizeThenTarget(t *testing.T) {
	d := newDoorway(t, 1)
	d.apply(9, sched.Balance, 1, 1<<30, 6)
	d.apply(8, sched.Drain, 3, 9000, 2) // Targets begin after the node itself, and wrap around.
	d.apply(7, sched.Drain, 3, 500, 8)
	d.apply(5, sched.Drain, 3, 100, 6)
	d.apply(6, sched.Drain, 3, 200, 6)
	d.apply(4, sched.Drain, 3, 2<<20, 8)
	d.apply(3, sched.Drain, 3, 1<<30, 2)
	d.apply(2, sched.Repair, 4, 1<<30, 6)
	d.apply(1, sched.Repair, 2, 0, 2)
	d.expect(1, 2, 3, 4, 5, 6, 7, 8, 9)
}

func TestAQueueThatLosesACopyOvertakesThoseThatWait(t *testing.T) {
	d := newDoorway(t, 1)
	d.apply(1, sched.Drain, 3, 0, 6)
	d.apply(2, sched.Drain, 3, 0, 6)
	late := d.apply(3, sched.Drain, 3, 0, 6)
	d.RunFor(time.Second)
	d.enqueue(sched.Repair, applicant{late, 2, 0, 6, 0}, sched.Steps(1))
	d.enqueue(sched.Balance, applicant{late, 2, 0, 6, 0}, sched.Steps(1))
	d.expect(1, 3, 2)
}

func TestAMoveThatIsWithdrawnDoesNotStart(t *testing.T) {
	d := newDoorway(t, 1)
	d.release(d.apply(1, sched.Drain, 3, 0, 6))
	again := d.apply(2, sched.Drain, 3, 0, 6)
	d.release(again)
	d.enqueue(sched.Drain, applicant{again, 3, 0, 6, 0}, sched.Steps(1))
	d.expect(2)
}

func TestAMoveThatWaitsAgainHasOnlyItsNewClass(t *testing.T) {
	d := newDoorway(t, 1)
	repaired := d.apply(2, sched.Repair, 2, 0, 6)
	d.release(repaired)
	d.enqueue(sched.Balance, applicant{repaired, 3, 0, 6, 0}, sched.Steps(1))
	d.apply(1, sched.Drain, 3, 0, 6)
	d.expect(1, 2)
}

func TestNoMoreMovesRunThanAreAllowed(t *testing.T) {
	d := newDoorway(t, 3)
	for id := range ident.Group(5) {
		d.apply(id, sched.Drain, 3, 0, 6)
	}
	if d.RunFor(time.Minute); len(d.started) != 3 {
		t.Errorf("%d have started", len(d.started))
	}
	d.expect(0, 1, 2, 3, 4)
}

func TestLightMovesWithOneRouteStartTogether(t *testing.T) {
	d := newDoorway(t, 100)
	for id, route := range []ident.Node{7, 0, 8, 7, 0, 8, 7} {
		d.enqueue(sched.Drain, applicant{&group{id: ident.Group(id)}, 3, 0, 6, route}, sched.Steps(1))
	}
	for _, together := range [][]ident.Group{{1}, {4}, {0, 3, 6}, {2, 5}} {
		d.started = nil
		if cost, _ := d.Start(sched.Drain); !slices.Equal(d.started, together) || cost != sched.Steps(len(together)) {
			t.Errorf("%v started for %v, and not %v", d.started, cost, together)
		}
	}
}

func TestMovesThatStartTogetherCarryOnlySoManyBodies(t *testing.T) {
	d := newDoorway(t, 100)
	for id := range ident.Group(10) {
		d.enqueue(sched.Drain, applicant{&group{id: id}, 3, togetherBytesMax / 5, 6, 1}, sched.Steps(1))
	}
	if d.Start(sched.Drain); len(d.started) != 6 {
		t.Errorf("%d moves started together", len(d.started))
	}
}

func TestMovesPassThoseThatANodeHasNoRoomFor(t *testing.T) {
	d := newDoorway(t, 100)
	const slow, slower, sound = 6, 7, 8
	for _, n := range []ident.Node{slow, slower} {
		d.scheduler.HearStrain(n, sched.Strain{Lag: time.Second})
	}
	for id, nodes := range [][]ident.Node{{slow}, {slow}, {slow, slower}, {slower}, {slower}, {slow}, {sound}} {
		d.enqueue(sched.Drain, applicant{&group{id: ident.Group(id), record: &meta.Queue{Desired: nodes}}, 3, 0, 6, 0}, sched.Steps(1))
	}
	if d.RunFor(200 * time.Millisecond); !slices.Equal(d.started, []ident.Group{0, 1, 3, 4, 6}) || d.countWaiting() != 2 {
		t.Errorf("%v have started, and %d wait", d.started, d.countWaiting())
	}
	d.release(d.running[0])
	if d.RunFor(100 * time.Millisecond); !slices.Equal(d.started[5:], []ident.Group{5}) {
		t.Errorf("once one of the two nodes has room, %v have started", d.started)
	}
	d.expect(0, 1, 3, 4, 6, 5, 2)
}

func TestALateTurnStartsSeveralShelves(t *testing.T) {
	d := newDoorway(t, 100)
	d.own.FeignedLag = 70 * time.Millisecond
	for id := range ident.Group(10) {
		d.enqueue(sched.Drain, applicant{&group{id: 100 + 2*id}, 3, 0, 6, 0}, sched.Steps(2))
	}
	for started := true; started; {
		_, started = d.Start(sched.Drain)
	}
	if len(d.started) != 4 {
		t.Errorf("%d shelves of 10 ms started in a turn that was 70 ms late", len(d.started))
	}
}
