package controller

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
)

// A node holds one lease for the exclusive queues of its clients.
// The lease ends when one leader of the metadata has seen the node down for abandonAfter, so an outage of the
// metadata ends none. Until such a queue is deleted, it holds up every publisher that has a route to it.

// forfeit reports whether q is a temporary queue whose owner, or whose only
// copy, is not coming back. To wait for such a queue would block a drain.
func (tr *tracker) forfeit(v *view, holders []ident.Node) bool {
	q := v.record
	if !q.Temporary() {
		return false
	}
	if owner := tr.roster.nodes[q.Owner.Node]; owner != nil && !q.HasEnded() && (owner.abandoned || owner.Lost || owner.Boot > q.Owner.Boot) {
		return true
	}
	isGone := func(id ident.Node) bool {
		n := tr.roster.nodes[id]
		return n != nil && n.Down && n.Unwanted() && !tr.roster.mayHavePaused(n)
	}
	if source, both := v.config.SourceOfPair(); v.knowsConfig() && both && !isGone(source.Node) && (tr.roster.isDown(source.Node) || tr.hasReportedCopy(v, source.Node)) {
		return false // Its steward will go on without the target.
	}
	mayHaveIt := func(id ident.Node) bool { return !isGone(id) && !tr.cannotCarryOn(v, id) }
	return slices.ContainsFunc(holders, isGone) && (!v.pending() || !slices.ContainsFunc(q.Holders(), mayHaveIt))
}
