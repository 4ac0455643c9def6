package controller

import (
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

func TestANewLeaderMakesItsTracksInParts(t *testing.T) {
	const queues = 2*partGroups + 10
	d := newDesk(t)
	d.declare(queues)
	d.leading = true
	d.m.LeaderChanged()
	l := d.m.leader
	if made := l.tracker.tracks.Len(); made != partGroups {
		t.Fatalf("the first turn made %d tracks", made)
	}
	if d.finishParts(); l.loading || l.tracker.tracks.Len() != queues+1 || l.tracker.unconfirmed != queues+1 {
		t.Errorf("there are %d tracks, and %d are counted", l.tracker.tracks.Len(), l.tracker.unconfirmed)
	}
}

func TestAnEntryThatComesBetweenThePartsFindsEveryTrack(t *testing.T) {
	const queues = 2*partGroups + 10
	d := newDesk(t)
	d.declare(queues)
	d.leading = true
	d.m.LeaderChanged()
	d.apply(meta.DeleteQueue{Group: d.m.state.Queues.Records()[queues].Group})
	d.world.RunFor(10 * partPause)
	if tr := d.m.leader.tracker; tr.tracks.Len() != queues || tr.unconfirmed != queues {
		t.Errorf("there are %d tracks, and %d are counted", tr.tracks.Len(), tr.unconfirmed)
	}
}

func TestAPlanWaitsUntilTheQueuesOfAChangedNodeAreAssessed(t *testing.T) {
	d := newDesk(t)
	d.declare(partGroups * deskNodes / 2) // Each node has about one and a half parts.
	d.lead()
	d.reportAll()
	l, node := d.m.leader, d.nodes[7]
	held := l.state.Queues.Held(node)
	l.roster.informed = true
	d.apply(meta.SetHealth{Node: node, Down: true})
	if l.tracker.degraded != partGroups || l.planner.running || l.planner.planned() {
		t.Fatalf("the first turn assessed %d queues, and a plan is running: %v", l.tracker.degraded, l.planner.running)
	}
	d.apply(meta.DeleteQueue{Group: held[len(held)-1]})
	if d.finishParts(); l.tracker.degraded != len(held)-1 || !l.planner.running {
		t.Errorf("%d of %d queues were assessed, and a plan is running: %v", l.tracker.degraded, len(held)-1, l.planner.running)
	}
	if frozen := l.tracker.freezeViews().tracked; frozen.Len() != l.tracker.tracks.Len() || !frozen.Get(held[len(held)-2]).degraded || frozen.Get(ident.MetaGroup) == nil {
		t.Error("the frozen views are not those of the tracks")
	}
}

func TestTheNodesOfADrainShareOneTurnsPart(t *testing.T) {
	d := newDesk(t)
	d.declare(partGroups * deskNodes / 6) // Each node has about half a part.
	d.lead()
	d.reportAll()
	tr := d.m.leader.tracker
	d.apply(meta.Drain{Selection: meta.Selection{Racks: []string{"r5"}}})
	first := tr.stranded
	if d.finishParts(); first > partGroups || tr.stranded < 3*partGroups {
		t.Errorf("the first turn assessed %d of %d queues", first, tr.stranded)
	}
}
