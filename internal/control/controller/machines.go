package controller

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

// furtherCells returns, for each machine that operators see, the cells that they see as part of it, apart from the first.
func furtherCells(nodes []meta.Node) map[ident.Machine][]ident.Node {
	shown := meta.Machines(nodes, func(n meta.Node) bool { return n.IsFirst() && !n.Hidden() })
	further := map[ident.Machine][]ident.Node{}
	for _, n := range nodes {
		if machine := n.ID.Machine(); shown[machine] && n.MayRunBesideFirst() {
			further[machine] = append(further[machine], n.ID)
		}
	}
	return further
}

// cellsWait bounds the wait for the further cells of a machine that has just joined.
const cellsWait = 2 * time.Second

// awaitsCells reports whether some cells are about to join. A plan would give their share to their siblings.
func (r *roster) awaitsCells() bool {
	return r.loop.Now()-r.joinedAt < cellsWait && slices.ContainsFunc(r.state.Nodes.All(), func(n meta.Node) bool {
		return n.LastCell > 0 && n.Open() && len(r.state.Nodes.CellsOf(n)) <= int(n.LastCell)
	})
}

// retireCells lets a machine do without the cells that it no longer wants, once no record names them.
func (r *roster) retireCells() {
	for _, record := range r.state.Nodes.All() {
		if n := r.nodes[record.ID]; !n.busy && r.state.MayRetire(record) {
			r.proposeFor(n, meta.FinishDrain{Node: n.ID})
		}
	}
}
