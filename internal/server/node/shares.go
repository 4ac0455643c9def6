package node

import (
	"slices"
	"sync/atomic"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/multiraft"
	"github.com/drover-mq/drover/internal/server/core"
)

// division says among how many cells a node's memory is divided now. The first cell keeps it up to date.
type division struct {
	// forQueues counts the further cells, those that have yet to start included.
	forQueues atomic.Int64
	// firstIsInUse says that the first cell has clients or queues, as it does if it has run alone.
	firstIsInUse atomic.Bool
}

func (d *division) cells() int64 {
	if d.firstIsInUse.Load() {
		return d.forQueues.Load() + 1
	}
	return max(d.forQueues.Load(), 1)
}

// followDivision resizes the cell's accounts if its share has changed, so that all cells together keep to one plan. Only keepDoor calls it.
func (n *node) followDivision() {
	d := &n.siblings.division
	if d.forQueues.Load() == 0 {
		return
	}
	if n.first == nil {
		n.loop.Post(func() {
			isQueue := func(r *multiraft.Replica) bool { return r.GroupID() != ident.MetaGroup }
			d.firstIsInUse.Store(n.clients() > 0 || slices.ContainsFunc(n.core.Raft.Replicas(), isQueue))
		})
	}
	if share := n.config.MemoryBytes / d.cells(); share != n.plannedBytes {
		n.plannedBytes = share
		plan := core.PlanMemory(share)
		n.gateway.Load().Resize(plan.Incoming)
		n.loop.Post(func() { n.core.Resize(plan) })
	}
}
