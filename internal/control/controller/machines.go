package controller

import (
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
