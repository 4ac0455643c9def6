package controller

import (
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
	"github.com/drover-mq/drover/internal/raft/member"
)

// If a node goes down while a temporary queue is moving, the move may have ended without our knowledge.
// So the silence of the queue's other nodes is no evidence that it is lost. They must report first.

// cannotCarryOn reports whether a node has shown that such a queue needs some node that is down.
func (tr *tracker) cannotCarryOn(v *view, id ident.Node) bool {
	n := tr.roster.nodes[id]
	if n == nil || n.Down || !n.reported || !slices.ContainsFunc(v.record.Holders(), tr.roster.isDown) || tr.owesReport(v, n) {
		return false
	}
	if !v.knowsConfig() { // A copy gives its configuration only once it has missed its leader for a while.
		return !tr.hasReportedCopy(v, id)
	}
	return !v.config.Majority(func(m member.Member) bool { return !tr.roster.isDown(m.Node) })
}

func (tr *tracker) hasReportedCopy(v *view, id ident.Node) bool {
	return slices.ContainsFunc(tr.tracks.Get(v.record.Group).holders, func(h holder) bool { return h.node == id })
}

// owesReport reports whether one of the queue's nodes has gone down since n last reported.
func (tr *tracker) owesReport(v *view, n *node) bool {
	return slices.ContainsFunc(v.record.Holders(), func(id ident.Node) bool {
		other := tr.roster.nodes[id]
		return other != nil && other.Down && other.downSince >= n.reportedAt
	})
}

// checkInterrupted asks for those reports, and deletes the queues that they show to be forfeit.
func (tr *tracker) checkInterrupted() {
	now := tr.loop.Now()
	for _, g := range slices.Sorted(maps.Keys(tr.interrupted)) {
		t := tr.interrupted[g]
		for _, id := range t.record.Holders() {
			if n := tr.roster.nodes[id]; n != nil && n.subscribed() && tr.owesReport(t.view, n) && now-n.refreshedAt >= refreshMin {
				n.refreshedAt = now
				tr.publisher.sendUpdate(n, protocol.Update{Refresh: true})
			}
		}
		if tr.forfeit(t.view, t.voters()) {
			tr.delete(t)
		}
	}
}
