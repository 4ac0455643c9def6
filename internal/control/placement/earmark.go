package placement

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
)

// Earmark is a copy that a node will have gained by the end of a drain or, if Bytes is negative, lost.
// One without a Group is the margin that the planner needs on that node.
type Earmark struct {
	Group ident.Group
	Node  ident.Node
	Bytes int64
}

// Earmarks follows a plan of Carry to the end of a drain. It returns all that has
// yet to change on the disks that will then be short of room. It counts on the return of nodes that are down.
// It also returns the sizes of the queues that will still have a copy on a draining node.
func Earmarks(nodes []Node, queues []Queue, o Options, r Result) (marks []Earmark, stuck map[ident.Group]int64) {
	var last []Queue
	if len(r.Homeless)+len(r.Waiting) > 0 {
		r, last = carryToEnd(nodes, queues, o, r.Moves)
	}
	marginBytes := map[ident.Machine]int64{} // of the tight machines
	draining, stuck := map[ident.Node]bool{}, map[ident.Group]int64{}
	for _, n := range nodes {
		draining[n.ID] = n.Draining
		// A node that is down cannot say when its copies outgrow it. The disk of one that has only just returned may be unknown.
		if m := n.ID.Machine(); !n.Departing && (n.Down || n.DiskBytes == 0 || float64(r.UsedBytes[n.ID]) > roomyBelow*float64(n.DiskBytes)) {
			marginBytes[m] = max(marginBytes[m], 1+int64((1-driftShare)*alarmMargin*float64(n.DiskBytes)))
		}
	}
	if len(marginBytes) == 0 {
		return nil, nil
	} else if last == nil {
		last = settled(queues, r.Moves)
	}
	mark := func(g ident.Group, on, but []ident.Node, bytes int64) {
		for _, n := range on {
			if _, tight := marginBytes[n.Machine()]; tight && bytes != 0 && !slices.Contains(but, n) {
				marks = append(marks, Earmark{g, n, bytes})
			}
		}
	}
	for i, q := range queues {
		if q.Holders == nil {
			q.Holders = q.Desired
		}
		mark(q.Group, last[i].Desired, q.Holders, q.Bytes)
		mark(q.Group, q.Holders, last[i].Desired, -q.Bytes)
		if q.Bytes > 0 && (q.Moving || !slices.Equal(q.Desired, last[i].Desired)) {
			for _, n := range slices.Concat(last[i].Desired, q.Holders) { // A move ends only when the copies that stay are whole too.
				if margin := marginBytes[n.Machine()]; margin > 0 {
					marks, marginBytes[n.Machine()] = append(marks, Earmark{0, n, margin}), 0
				}
			}
		}
		if slices.ContainsFunc(last[i].Desired, func(n ident.Node) bool { return draining[n] }) {
			stuck[q.Group] = max(q.Bytes, 1)
		}
	}
	return marks, stuck
}

// carryToEnd is inRounds, with the part of the margin that Carry may use.
func carryToEnd(nodes []Node, queues []Queue, o Options, moves []Move) (Result, []Queue) {
	nodes = slices.Clone(nodes)
	for i := range nodes {
		if n := &nodes[i]; n.expectedBack() {
			n.Down, n.Closed = false, true // Its room is unknown, so it gets only what it has been given.
		}
	}
	r, last := inRounds(nodes, queues, o, moves)
	if len(r.Homeless) > 0 {
		if tighter, last := inRounds(withDrift(nodes), queues, o, moves); len(tighter.Homeless) < len(r.Homeless) {
			return tighter, last
		}
	}
	return r, last
}
