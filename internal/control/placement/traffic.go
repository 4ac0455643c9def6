package placement

import (
	"cmp"
	"slices"
)

const (
	// followerLoad is what a follower bears of the load that its leader does.
	followerLoad = 1.0 / 3
	// loadMin is the load of a node below which its traffic is not worth a move.
	loadMin = 600
	// trafficBytesMax is the largest copy that is moved for its traffic.
	trafficBytesMax = 256 << 20
)

// These are parts of the median node's load.
const (
	// busyAbove is the load at which a node is out of balance.
	busyAbove = 1.2
	// calmAt is what a busy node is brought down to, and others are filled up to.
	calmAt = 1.05
	// hotAbove is the load of a queue that is placed for its traffic. Others even out by number.
	hotAbove = 0.02
	// reliefMin is the least by which a node must be relieved for any move to be made.
	reliefMin = 0.06
	// loadGap is how far below the donor's load the receiver's must stay.
	loadGap = 0.05
)

// FarBusier reports whether one load is both considerable, and more than twice another.
func FarBusier(load, other float64) bool { return load > max(loadMin, 2*other) }

// leaderOf returns the member that will lead q. That is the preferred one, unless it is spared.
func (c *cluster) leaderOf(q *queue) index {
	switch first := q.members.nodes[0]; {
	case !c.nodes[first].Spared || q.members.size == 1:
		return first
	case q.leader != first && q.members.has(q.leader):
		return q.leader
	}
	return q.members.nodes[1]
}

// loadOn is the load that q puts on one of its members.
func (c *cluster) loadOn(q *queue, n index) float64 {
	if n == c.leaderOf(q) {
		return q.load
	}
	return q.load * followerLoad
}

// bear adds q's load to its members, or with a sign of -1 takes it away.
func (c *cluster) bear(q *queue, sign float64) {
	if q.load > 0 {
		for _, n := range q.members.all() {
			c.nodes[n].load += sign * c.loadOn(q, n)
		}
	}
}

// setMedianLoad works out what the median open node will bear once it has its part of the departing nodes' load.
func (c *cluster) setMedianLoad() {
	var loads []float64
	inherited := 0.0
	for i := range c.nodes {
		if n := &c.nodes[i]; n.open() {
			loads = append(loads, n.load)
		} else if n.evacuating() {
			inherited += n.load
		}
	}
	if len(loads) > 0 {
		slices.Sort(loads)
		median := (loads[len(loads)/2] + loads[(len(loads)-1)/2]) / 2
		c.medianLoad = median + inherited/float64(len(loads))
	}
	// With little traffic, every node counts as calm and every queue as cold.
	c.medianLoad = max(c.medianLoad, loadMin)
}

func (c *cluster) hot(q *queue) bool { return q.load > hotAbove*c.medianLoad }

// overload is how far above calmAt so much more load would put n, or zero.
func (c *cluster) overload(n *node, more float64) float64 {
	return max((n.load+more)/c.medianLoad-calmAt, 0)
}

func (c *cluster) tooBusy(n *node) bool { return n.load > busyAbove*c.medianLoad }

// spreadTraffic does nothing unless some node is too busy and can be relieved. Then
// it relieves every node that is not calm, so that none is left just under the
// threshold. Only those whose imbalance has lasted give up copies. It reports whether it did.
func (c *cluster) spreadTraffic(lasting map[Imbalance]bool) bool {
	lasted := func(n index) bool { return lasting[Imbalance{c.nodes[n].ID, Load}] }
	donors := slices.DeleteFunc(slices.Clone(c.open), func(i index) bool { return c.overload(&c.nodes[i], 0) == 0 })
	slices.SortStableFunc(donors, func(a, b index) int { return cmp.Compare(c.nodes[b].load, c.nodes[a].load) })
	if len(donors) == 0 || !c.tooBusy(&c.nodes[donors[0]]) {
		return false
	}
	movable := c.movable(donors, func(_ *node, q *queue) bool { return c.hot(q) })
	due := slices.ContainsFunc(donors, func(n index) bool {
		return c.tooBusy(&c.nodes[n]) && c.possibleRelief(n, movable[n], lasted(n)) >= reliefMin*c.medianLoad
	})
	if !due {
		return false
	}
	for _, from := range donors {
		c.relieve(from, movable[from], lasted(from))
	}
	return true
}

// possibleRelief sums the load that could leave a node. If one queue alone makes
// the node busy, moving it would only make another as busy, and it does not count.
func (c *cluster) possibleRelief(from index, queues []*queue, moveCopies bool) (relief float64) {
	for _, q := range queues {
		if moveCopies && c.copyTarget(q, from) != none {
			relief += c.loadOn(q, from)
		} else if c.leadTarget(q, from) != none {
			relief += q.load * (1 - followerLoad)
		}
	}
	return relief
}

// relieve first hands over leadership, which moves no data, and then moves copies if it may.
func (c *cluster) relieve(from index, queues []*queue, moveCopies bool) {
	slices.SortStableFunc(queues, func(a, b *queue) int { return cmp.Compare(b.load, a.load) })
	busy := func() bool { return c.overload(&c.nodes[from], 0) > 0 }
	for _, q := range queues {
		if to := c.leadTarget(q, from); to != none && busy() {
			c.lead(q, to)
		}
	}
	for _, q := range queues {
		if !moveCopies || !busy() {
			return
		}
		if to := c.copyTarget(q, from); to != none {
			led := c.leaderOf(q) == from
			c.leave(q, from)
			c.join(q, to)
			if led {
				c.lead(q, to)
			}
		}
	}
}

// leadTarget returns the follower that should lead q in place of from, or none.
func (c *cluster) leadTarget(q *queue, from index) index {
	to := c.leastLoaded(q)
	if c.leaderOf(q) != from || to == none || !c.relieves(from, to, q.load*(1-followerLoad)) {
		return none
	}
	return to
}

// copyTarget returns the node that should take over from's copy of q, and its role, or none.
func (c *cluster) copyTarget(q *queue, from index) index {
	// One copy of a queue moves at a time.
	if q.bytes > trafficBytesMax || !q.members.has(from) || slices.ContainsFunc(q.members.all(), func(n index) bool { return !q.holders.has(n) }) {
		return none
	}
	to := c.choose(q, from, q.members.without(from))
	if to == none || !c.welcomes(q, from, to) || !c.relieves(from, to, c.loadOn(q, from)) || c.nodes[to].Spared && c.leaderOf(q) == from {
		return none
	}
	return to
}

// relieves reports whether moving so much load leaves the receiver clearly less
// busy than the donor was, so that it cannot go back and forth.
func (c *cluster) relieves(from, to index, load float64) bool {
	return c.nodes[to].load+load <= c.nodes[from].load-loadGap*c.medianLoad
}

// leastLoaded returns the member that may lead q and bears the least besides it, or none.
func (c *cluster) leastLoaded(q *queue) index {
	best, least := none, 0.0
	for _, m := range q.members.all() {
		n := &c.nodes[m]
		if besides := n.load - c.loadOn(q, m); n.open() && !n.Spared && (best == none || besides < least) {
			best, least = m, besides
		}
	}
	return best
}
