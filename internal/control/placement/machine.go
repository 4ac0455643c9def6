package placement

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
)

// Racks are a preference, but machines are a rule: a group never has two members on one. Every copy that
// is added or moved is first put to admits. So a group has fewer copies than it asks for if machines are too few.

// admits reports whether a copy of q may go to a node, beside others. It takes from's place, unless that is none.
// Others are the members that are sure to stay, and the nodes that are promised a copy.
func (c *cluster) admits(q *queue, from, to index, others *set) bool {
	if q.members.has(to) || others.has(to) {
		return false
	}
	if !c.nodes[to].hasSiblings {
		return true
	}
	mayFollow := from != none && (q.holders.has(to) || c.siblingHelps(q, from))
	bars := func(m index) bool { return c.areSiblings(m, to) && (m != from || !mayFollow) }
	return !slices.ContainsFunc(q.members.all(), bars) && !slices.ContainsFunc(others.all(), bars) && !c.strandsPair(q, from, to)
}

func (c *cluster) areSiblings(a, b index) bool { return c.nodes[a].ID.IsSibling(c.nodes[b].ID) }

// siblingHelps reports whether q's copy could gain by a move to another cell of its machine. They share a disk.
func (c *cluster) siblingHelps(q *queue, from index) bool {
	isFull := c.nodes[from].Full && !c.nodes[from].Down // A cell that is gone may have been full long ago.
	return !isFull && from != q.cramped && !c.strandsPair(q, from, from)
}

// strandsPair reports whether a move would ask a group of two for a copy on a machine where it has a live one.
// Two voters cannot swap one of them in a single step, and either order of two steps leaves a majority on one machine.
func (c *cluster) strandsPair(q *queue, from, to index) bool {
	if from == none || q.members.size != 2 || q.holders.has(to) && from != to {
		return false
	}
	return slices.ContainsFunc(q.holders.all(), func(h index) bool {
		return !c.nodes[h].Down && c.nodes[h].ID.Machine() == c.nodes[to].ID.Machine()
	})
}

// isOutOfReach reports whether m is a member that q can never move to. Its size may have changed since m was chosen.
func (c *cluster) isOutOfReach(q *queue, m index) bool {
	return c.nodes[m].hasSiblings && !q.holders.has(m) && c.strandsPair(q, m, m)
}

// doubled returns a member that shares a machine with an earlier one, or none. Only a recovery leaves a group so.
func (c *cluster) doubled(q *queue) index {
	for i, m := range q.members.all() {
		if c.nodes[m].hasSiblings && slices.ContainsFunc(q.members.all()[:i], func(o index) bool { return c.areSiblings(o, m) }) {
			return m
		}
	}
	return none
}

// barredBy counts the open nodes that member m keeps a copy from, itself included.
func (c *cluster) barredBy(q *queue, from, m index) int {
	if m == from && c.siblingHelps(q, from) {
		return count(c.nodes[m].open())
	}
	return c.nodes[m].openCells
}

// countCells tells each node about the other cells of its machine.
func (c *cluster) countCells() {
	type cells struct{ all, open int }
	machines := make(map[ident.Machine]cells, len(c.nodes))
	for i := range c.nodes {
		n := &c.nodes[i]
		m := machines[n.ID.Machine()]
		machines[n.ID.Machine()] = cells{m.all + 1, m.open + count(n.open())}
	}
	for i := range c.nodes {
		n := &c.nodes[i]
		m := machines[n.ID.Machine()]
		n.hasSiblings, n.openCells = m.all > 1, m.open
	}
}

// machinesExpected counts the machines that have not been retired, whether or not they run.
func (c *cluster) machinesExpected() int {
	machines := ident.Machines{}
	for i := range c.nodes {
		if n := &c.nodes[i]; !n.Departing || n.Lost {
			machines.Add(n.ID)
		}
	}
	return len(machines)
}

// shrinkTo drops the irreplaceable members of q. The reconciler gives up no live copy beside
// a dead one that stays, so with a live one go those that are lost, as long as three members remain.
func (c *cluster) shrinkTo(q *queue, machines int) {
	dropsLive := false
	for m := c.irreplaceable(q, machines); m != none; m = c.irreplaceable(q, machines) {
		c.leave(q, m)
		dropsLive = dropsLive || !c.nodes[m].Down
	}
	if !dropsLive {
		return
	}
	members := q.members
	for _, m := range members.all() {
		if c.nodes[m].Lost && c.nodes[m].Down && q.members.size > 3 {
			c.leave(q, m)
		}
	}
}

// irreplaceable returns a member whose machine was drained, if q has more members than machines are expected. Otherwise it returns none.
// A drain is accepted only if the queue can do without that copy: see meta.State.CheckDrain.
func (c *cluster) irreplaceable(q *queue, machines int) index {
	found := none
	if machines == 0 || int(q.members.size) <= machines {
		return none
	}
	for _, m := range q.members.all() {
		if n := &c.nodes[m]; n.Retired && (found == none || n.Down) {
			found = m
		}
	}
	return found
}
