package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
	"github.com/drover-mq/drover/internal/net/peer"
)

// deskWithNewRack has about 3,000 placement groups, and a further rack that is in maintenance and empty.
func deskWithNewRack(t *testing.T, furtherCells int) *desk { return deskOfSize(t, furtherCells, 3000) }

func deskOfSize(t *testing.T, furtherCells, placements int) *desk {
	d := newDesk(t)
	if furtherCells > 0 {
		d.addCells(furtherCells)
	}
	d.placements, d.shelved, d.unbound = placements, true, true
	d.declare(2 * placements)
	d.addRack("r6", furtherCells)
	d.apply(meta.SetMaintenance{Selection: meta.Selection{Racks: []string{"r6"}}, On: true})
	d.lead()
	d.subscribeAll()
	d.commitAll(d.m.leader.planner.upToDate)
	return d
}

var drainOfARack = meta.Drain{Selection: meta.Selection{Racks: []string{"r5"}}}

// commitPlan returns how many of its entries have placed something.
func (d *desk) commitPlan() (entries int) {
	p := d.m.leader.planner
	p.placed = func() { entries++ }
	d.commitAll(p.upToDate)
	return entries
}

func TestAPlanTakesLargeEntriesOnlyIfNoVoterServesClients(t *testing.T) {
	entries := func(furtherCells int) int {
		d := deskWithNewRack(t, furtherCells)
		d.apply(drainOfARack)
		return d.commitPlan()
	}
	if bare, serving := entries(1), entries(0); bare != 1 || serving < 5 {
		t.Errorf("the plan takes %d entries with cells, and %d without", bare, serving)
	}
}

func TestNodesThatOpenJustBeforeADrainAreNotFirstGivenTheirShare(t *testing.T) {
	d := deskWithNewRack(t, 1)
	d.apply(meta.SetMaintenance{Selection: meta.Selection{Racks: []string{"r6"}}})
	d.world.RunFor(joinLull / 2)
	if d.m.leader.planner.running {
		t.Fatal("a plan has begun")
	}
	d.apply(drainOfARack)
	began := d.world.Now()
	if d.commitPlan(); d.world.Now()-began > joinLull/4 {
		t.Errorf("the drain's plan took %v", d.world.Now()-began)
	}
}

func TestTheMetadataIsPlacedWhileALargePlanIsBeingMade(t *testing.T) {
	d := deskOfSize(t, 1, 2*placementsPerLargeEntry)
	d.loop.WorkDelay = func() time.Duration { return 100 * time.Millisecond }
	own, p := func() *meta.Queue { return d.m.state.Queues.Record(ident.MetaGroup) }, d.m.leader.planner
	leaver, _ := d.m.state.Nodes.Get(own().Desired[1])
	before := own().Generation
	d.apply(meta.Drain{Selection: meta.Selection{Racks: []string{leaver.Rack}}})
	began := d.world.Now()
	if d.commitAll(func() bool { return !slices.Contains(own().Desired, leaver.ID) }); d.world.Now()-began >= 100*time.Millisecond {
		t.Error("the metadata's placement has waited for the plan")
	}
	if d.commitAll(p.upToDate); own().Generation != before+1 {
		t.Errorf("the metadata was placed %d times", own().Generation-before)
	}
}

func TestAPreviewIsMadeBesideItsBarrierAndSentOnlyAfterIt(t *testing.T) {
	for _, selection := range []meta.Selection{drainOfARack.Selection, {Nodes: []string{"nobody"}}} {
		d := deskOfSize(t, 0, 100)
		l, replies := d.m.leader, 0
		l.mesh.Handle(peer.ToFeed, func(_ ident.Node, msg []byte) {
			if m := new(protocol.ToFeed); meta.Decode(msg, m) == nil && m.Reply != nil {
				replies++
			}
		})
		l.answerer.onRequest(l.roster.nodes[l.mesh.Self()], &protocol.Request{ID: 1, Op: protocol.Preview, Selection: selection})
		if d.world.RunFor(50 * time.Millisecond); replies > 0 {
			t.Fatal("a leader that may have been deposed has answered")
		}
		d.loop.WorkDelay = func() time.Duration { return time.Hour }
		if d.commitAll(func() bool { return replies > 0 }); replies != 1 || len(l.answerer.open) > 0 {
			t.Errorf("there were %d answers, and %d requests are open", replies, len(l.answerer.open))
		}
	}
}

func TestTheMetadataMovesToANewcomerOnlyForTheSakeOfItsRacks(t *testing.T) {
	d := deskOfSize(t, 1, 600)
	d.apply(meta.SetMaintenance{Selection: meta.Selection{Racks: []string{"r6"}}})
	racks := func() (racks []string) {
		for _, id := range d.m.state.Queues.Record(ident.MetaGroup).Desired {
			n, _ := d.m.state.Nodes.Get(id)
			racks = append(racks, n.Rack)
		}
		return racks
	}
	choice := func(drained ...string) (newcomers int) {
		input := d.m.leader.tracker.survey()
		for i, n := range input.nodes {
			input.nodes[i].Departing = slices.Contains(drained, n.Rack)
		}
		for _, id := range input.metaVoters() {
			if n, _ := d.m.state.Nodes.Get(id); n.Rack == "r6" {
				newcomers++
			}
		}
		return newcomers
	}
	for _, rack := range racks() {
		if choice(rack) > 0 {
			t.Errorf("a newcomer takes the place of the voter in %s", rack)
		}
	}
	if got := choice(racks()[:2]...); got != 1 {
		t.Errorf("with five racks left, %d newcomers vote", got)
	}
}

func TestALoopWithoutClientsAssessesADrainInFewTurns(t *testing.T) {
	d := deskWithNewRack(t, 1)
	if d.apply(drainOfARack); !d.m.leader.tracker.assessed() {
		t.Error("the plan has to wait for further turns")
	}
}
