package controller

import (
	"testing"

	"github.com/drover-mq/drover/internal/control/meta"
)

// deskWithNewRack has about 3,000 placement groups, and a further rack that is in maintenance and empty.
func deskWithNewRack(t *testing.T, furtherCells int) *desk {
	d := newDesk(t)
	if furtherCells > 0 {
		d.addCells(furtherCells)
	}
	d.placements, d.shelved, d.unbound = 3000, true, true
	d.declare(6000)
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
