package controller

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/placement"
)

// A temporary queue has no other copy to hand over to. If it stayed on a node that stops, every publisher with a route
// to it would wait until that node was back. So it moves first, and the node waits for that: see steward.StopWait.
// It does so even while moves are paused.

// evacuateAgain is the pause before another plan. One may have passed over a queue that was new, or had nowhere to go.
const evacuateAgain = 500 * time.Millisecond

// noticeStops asks for a plan while a node that is stopping has such queues.
func (p *planner) noticeStops() {
	var stopping []ident.Node
	for _, n := range p.state.Nodes.All() {
		if !p.roster.isStopping(n) {
			continue
		}
		stopping = append(stopping, n.ID)
		mustMove := func(g ident.Group) bool { q := p.state.Queues.Record(g); return q != nil && q.MovesFromStopping(n.ID) }
		isDue := !slices.Contains(p.stopping, n.ID) || p.loop.Now()-p.plannedAt >= evacuateAgain
		if isDue && slices.ContainsFunc(p.state.Queues.Held(n.ID), mustMove) {
			p.wanted = true
		}
	}
	if !slices.Equal(stopping, p.stopping) {
		p.stopping = stopping
		p.placed()
	}
}

// evacuate adds to some changes the moves of temporary queues off the nodes that are stopping.
// A queue that fits nowhere stays, since the next plan would only call its move off.
func (s survey) evacuate(changes []meta.Placement) []meta.Placement {
	if len(s.stopping) == 0 {
		return changes
	}
	changed, queues := map[ident.Group][]ident.Node{}, s.queues()
	for _, c := range changes {
		changed[c.Group] = c.Desired
	}
	for i := range queues { // Those changes take room too.
		if q := &queues[i]; changed[q.Group] != nil {
			if q.Holders == nil {
				q.Holders = q.Desired
			}
			q.Desired = changed[q.Group]
		}
	}
	placer := placement.NewPlacer(s.nodes, queues, placement.Options{Neighbours: s.neighbours})
	for _, v := range s.views.trackedQueues() {
		if q := v.record; changed[q.Group] == nil && slices.ContainsFunc(s.stopping, q.MovesFromStopping) {
			if to, found := placer.Rehome(v.bytes); found {
				changes = append(changes, meta.Placement{Group: q.Group, Generation: q.Generation, Desired: []ident.Node{to}})
			}
		}
	}
	return changes
}
