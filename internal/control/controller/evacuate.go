package controller

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/placement"
)

// A temporary queue has no other copy to hand over to. If it stayed on a node that stops, every publisher with a route
// to it would wait until that node was back. So it moves first, and the node waits for that: see steward.TemporariesLeft.
// It does so even while moves are paused.

// evacuateAgain is the pause before another plan. One may have passed over a queue that was new, or had nowhere to go.
const evacuateAgain = 500 * time.Millisecond

// noticeStops asks for a plan while a node that is stopping has such queues.
func (p *planner) noticeStops() {
	var stopping []ident.Node
	for _, n := range p.state.Nodes() {
		if !p.roster.isStopping(n) {
			continue
		}
		stopping = append(stopping, n.ID)
		mustMove := func(g ident.Group) bool { return p.state.Record(g).MovesFromStopping(n.ID) }
		isDue := !slices.Contains(p.stopping, n.ID) || p.loop.Now()-p.plannedAt >= evacuateAgain
		if isDue && slices.ContainsFunc(p.state.Held(n.ID), mustMove) {
			p.wanted = true
		}
	}
	if !slices.Equal(stopping, p.stopping) {
		p.stopping = stopping
		p.placed()
	}
}

// evacuate adds to some changes the moves of temporary queues off the nodes that are stopping.
func (s survey) evacuate(changes []meta.Placement) []meta.Placement {
	if len(s.stopping) == 0 {
		return changes
	}
	changed, open := map[ident.Group]bool{}, map[ident.Node]bool{}
	for _, c := range changes {
		changed[c.Group] = true
	}
	for _, n := range s.nodes {
		open[n.ID] = !n.Departing && !n.Down && !n.Closed && !n.Full
	}
	placer := placement.NewPlacer(s.nodes, s.queues(), placement.Options{Neighbours: s.neighbours})
	for _, v := range s.views[1:] {
		if q := v.record; !changed[q.Group] && slices.ContainsFunc(s.stopping, q.MovesFromStopping) {
			if to := placer.Place(1, 0); len(to) == 1 && open[to[0]] {
				changes = append(changes, meta.Placement{Group: q.Group, Generation: q.Generation, Desired: to})
			}
		}
	}
	return changes
}
