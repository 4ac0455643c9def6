package controller

import (
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/placement"
)

// A queue whose other two copies are on quiet machines confirms as quickly as ever, whatever its third is doing. So each plan
// names the machines that send or receive a backlog, and those lead no busy queue meanwhile. See journal/bytes-off-the-confirm-path.md.

// At most one in receiversOneIn of the staying machines is spared, or the others would have too much to lead.
const receiversOneIn = 3

// haul is what a plan leaves a machine to do, in bytes, and what it holds.
type haul struct {
	in, out, held int64
	receives      bool // copies, however small
}

// hauls leaves out the queues that cannot move now.
func hauls(queues []placement.Queue, moves []placement.Move) map[ident.Machine]*haul {
	planned := make(map[ident.Group][]ident.Node, len(moves))
	for _, m := range moves {
		planned[m.Group] = m.Desired
	}
	all := map[ident.Machine]*haul{}
	of := func(n ident.Node) *haul {
		if all[n.Machine()] == nil {
			all[n.Machine()] = new(haul)
		}
		return all[n.Machine()]
	}
	for _, q := range queues {
		holders, desired := q.Holders, planned[q.Group]
		if q.Bytes == 0 && !q.Moving && desired == nil {
			continue
		}
		if holders == nil {
			holders = q.Desired
		}
		if desired == nil {
			desired = q.Desired
		}
		for _, n := range holders {
			if of(n).held += q.Bytes; !q.Blocked && !slices.Contains(desired, n) {
				of(n).out += q.Bytes
			}
		}
		for _, n := range desired {
			if !q.Blocked && !slices.Contains(holders, n) {
				h := of(n)
				h.in, h.receives = h.in+q.Bytes, true
			}
		}
	}
	return all
}

// transfersAfter returns the transfers that follow from a plan. One that has begun lasts until its last byte has moved.
func transfersAfter(before meta.Transfers, nodes []placement.Node, all map[ident.Machine]*haul, bytesMin int64) (next meta.Transfers) {
	staying, live := ident.Machines{}, map[ident.Machine]ident.Node{}
	for _, n := range nodes {
		if n.Down {
			continue
		}
		if live[n.ID.Machine()] = n.ID; !n.Departing {
			staying.Add(n.ID)
		}
	}
	receivers := 0
	for _, machine := range slices.Sorted(maps.Keys(all)) {
		n, isLive := live[machine]
		h, bytes := all[machine], all[machine].out
		if staying[machine] {
			bytes = h.in
		}
		t, hasBegun := before.Of(n)
		if !isLive || bytes == 0 || bytes < bytesMin && !hasBegun {
			continue
		}
		if staying[machine] {
			receivers++
		}
		isNew := h.held < h.in/4
		next = append(next, meta.Transfer{Machine: machine, TakesNoClients: t.TakesNoClients || isNew || !staying[machine]})
	}
	if receivers*receiversOneIn > len(staying) {
		return slices.DeleteFunc(next, func(t meta.Transfer) bool { return staying[t.Machine] })
	}
	return next
}

// setTransfers tells every node at once, so that they are ahead of the plan's records, and no leader goes to a receiver and back.
func (p *publisher) setTransfers(next meta.Transfers) {
	if p.state.Upgrade.Active < version.Sixth {
		next = nil
	}
	if !slices.Equal(next, p.transfers) {
		p.transfers = next
		p.clusterChanged()
		p.flushCluster()
	}
}

// transfersInForce has none while moves are paused. They return in the same update that resumes those.
func (p *publisher) transfersInForce() meta.Transfers {
	if p.state.Moves.MovesPaused {
		return nil
	}
	return p.transfers
}
