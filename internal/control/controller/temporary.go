package controller

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
)

// A node holds one lease for the queues of its subscribers: its exclusive queues, and those that are meta.Queue.Leased.
// The lease ends when one leader of the metadata has seen the node down for abandonAfter, so an outage of the
// metadata ends none. Until such a queue is deleted, it holds up every publisher that has a route to it.

// forfeit reports whether q is a temporary queue whose owner, or whose only
// copy, is not coming back. To wait for such a queue would block a drain.
func (tr *tracker) forfeit(v *view, holders []ident.Node) bool {
	q := v.record
	if !q.Temporary() {
		return false
	}
	if owner := tr.roster.nodes[q.Owner.Node]; owner != nil && !q.Abandoned && (owner.abandoned || owner.Lost || owner.Boot > q.Owner.Boot) {
		return true
	}
	isGone := func(id ident.Node) bool {
		n := tr.roster.nodes[id]
		return n != nil && n.Down && (n.Unwanted() && !tr.roster.mayHavePaused(n) || q.Leased() && tr.leaseHasEnded(q, n))
	}
	if source, both := v.config.SourceOfPair(); v.knowsConfig() && both && !isGone(source.Node) && (tr.roster.isDown(source.Node) || tr.hasReportedCopy(v, source.Node)) {
		return false // Its steward will go on without the target.
	}
	mayHaveIt := func(id ident.Node) bool { return !isGone(id) && !tr.cannotCarryOn(v, id) }
	return slices.ContainsFunc(holders, isGone) && (!v.pending() || !slices.ContainsFunc(q.Holders(), mayHaveIt))
}

// leaseHasEnded reports whether a leased queue must go, now that its node is down. The queue is kept for as long as
// repair would wait if its node was stopped on purpose, or if another node still has a consumer of it.
// Nodes of cluster version 2 do not tell of their consumers, so under that version every such queue is kept.
func (tr *tracker) leaseHasEnded(q *meta.Queue, n *node) bool {
	isConsumed := tr.state.Upgrade.Active < version.Third || tr.loop.Now() < tr.tracks.Get(q.Group).consumedUntil
	if isConsumed || n.Maintenance || tr.mesh.Resting(n.ID) {
		return tr.roster.hasLeft(n)
	}
	return n.abandoned
}

// renewLease takes a node's word that it has a consumer of a queue. It says so about once a second while it cannot reach the queue.
func (tr *tracker) renewLease(g ident.Group) {
	if t := tr.tracks.Get(g); t != nil {
		t.consumedUntil = tr.loop.Now() + tr.mesh.Strain().Stretch(abandonAfter)
	}
}
