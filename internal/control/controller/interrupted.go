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
	return !v.knowsConfig() || !v.config.Majority(func(m member.Member) bool { return !tr.roster.isDown(m.Node) })
}

// sourceOfPair returns the node that a queue with one copy is leaving, if the target votes too.
func (v *view) sourceOfPair() (source ident.Node, both bool) {
	if !v.knowsConfig() {
		return 0, false
	}
	var oldest member.Member
	voters := 0
	for _, m := range v.config.Members {
		if m.Voter {
			if voters++; voters == 1 || m.Replica < oldest.Replica {
				oldest = m
			}
		}
	}
	return oldest.Node, voters == 2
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
