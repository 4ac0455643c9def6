package placement

import (
	"cmp"
	"math"
	"slices"
)

// repairsMax bounds the passes of one plan. The next plan goes on from there.
const repairsMax = 8

// repairToRest repairs and spreads over racks, for as long as some copy lacks room and the last
// pass changed anything. The next plan then begins with the same pass as this one ends with, and changes nothing.
func (c *cluster) repairToRest() {
	for passes := 1; ; passes++ {
		c.changed = false
		if c.repair(); !c.makingRoom {
			c.spreadOverRacks()
		}
		if !c.changed || c.room == nil || passes == repairsMax {
			return
		}
		c.room, c.makingRoom, c.missingBytes = nil, false, 0
		for i := range c.nodes {
			c.nodes[i].promisedBytes = 0
		}
		for i := range c.queues {
			q := &c.queues[i]
			q.homeless, q.waiting, q.pinned = false, false, false
		}
	}
}

// repair makes the moves that cannot be left: off departing and full nodes, off
// targets that have died, off disks that have no room for them, and to the right number of copies.
func (c *cluster) repair() {
	type job struct {
		queue int
		bytes int64 // if they matter
		from  index
	}
	var jobs []job
	machines := c.machinesExpected()
	for i := range c.queues {
		q := &c.queues[i]
		for m := c.doubled(q); m != none; m = c.doubled(q) {
			c.leave(q, m)
		}
		for q.members.size > q.copies {
			c.leave(q, c.leastNeeded(q))
		}
		c.shrinkTo(q, machines)
		if unfit := c.unfit(q); unfit.size > 0 || q.members.size < q.copies {
			jobs = append(jobs, job{i, q.bytes * int64(count(c.large(q))), unfit.nodes[0]})
		}
	}
	if len(jobs) == 0 {
		return
	}
	c.setShares()
	for _, n := range c.open {
		if float64(c.nodes[n].copies) < c.nodes[n].share/2 {
			c.spares = append(c.spares, n)
		}
	}
	// Large queues go while there is most choice. The rest go node by node, so
	// that a spare inherits one node's neighbours.
	slices.SortFunc(jobs, func(a, b job) int {
		return cmp.Or(cmp.Compare(b.bytes, a.bytes), int(a.from-b.from), a.queue-b.queue)
	})
	for _, j := range jobs {
		c.mend(&c.queues[j.queue])
	}
	c.spares = nil
}

// unfit returns the members of q that should be replaced. Those that are down
// come first, in case there are not enough nodes for all.
func (c *cluster) unfit(q *queue) (unfit set) {
	if c.steady(q) && !q.moving && q.cramped == none {
		return unfit
	}
	departing := func(n index) bool { return c.nodes[n].evacuating() }
	// The reconciler gives up no live copy while another is down, so a drain
	// would otherwise wait out that node's grace period.
	leaving := q.awaited || slices.ContainsFunc(q.members.all(), departing) || slices.ContainsFunc(q.holders.all(), departing)
	for _, m := range q.members.all() {
		if c.nodes[m].Down && departing(m) {
			unfit.add(m)
		}
	}
	for _, m := range q.members.all() {
		n := &c.nodes[m]
		isWaitedFor := n.Resuming && q.bulky() && q.copies > 1 // The node of an only copy may be stopping, and cannot wait.
		if n.Down && (leaving || !q.holders.has(m)) && !isWaitedFor {
			unfit.add(m)
		}
	}
	for _, m := range q.members.all() {
		arrivesWithoutRoom := c.nodes[m].overcommitted() && !q.holders.has(m) && !c.nodes[m].slight(q)
		if departing(m) || arrivesWithoutRoom || m == q.cramped || c.isOutOfReach(q, m) {
			unfit.add(m)
		}
	}
	return unfit
}

// mend replaces q's unfit members and adds those it lacks, as far as nodes allow.
func (c *cluster) mend(q *queue) {
	unfit, fit := c.unfit(q), q.members
	for _, m := range unfit.all() {
		fit = fit.without(m)
	}
	for _, from := range unfit.all() {
		to := c.choose(q, from, fit)
		switch {
		case to != none && c.waitsForMaintenance(q, from, to, &fit):
		case to != none && !c.waitsForRoom(q, from, to, &fit):
			c.replace(q, from, to)
			fit.add(to)
		default:
			c.awaitRoom(q, from, &fit)
			c.callOff(q, from)
		}
		mayWait := c.nodes[from].expectedBack() && !c.short(q)
		c.redirects = c.redirects || !q.holders.has(from) && !q.members.has(from) && !mayWait
	}
	for all := q.members; all.size < q.copies; {
		if to := c.choose(q, none, all); to != none {
			c.join(q, to)
			all.add(to)
		} else if !c.awaitRoom(q, none, &all) {
			return
		}
	}
}

// awaitRoom is for a copy that found no node. If that was for want of room and not of nodes,
// it makes room and adds the node to others, or else notes that the queue is homeless.
// It reports whether it made room.
func (c *cluster) awaitRoom(q *queue, from index, others *set) bool {
	if c.leastCrowdingGivenRoom(q, from, others) == math.MaxInt {
		return false
	}
	to := c.makeRoom(q, from, others)
	if to == none {
		q.homeless = true
		c.missingBytes += q.bytes
		return false
	}
	others.add(to)
	return true
}

// callOff gives a copy back to the full or draining node that holds it, when its target is unfit and there is no other.
// A leader holds publishers back only for a full copy that stays, and a drain's target reserves room for as long as the move stands.
func (c *cluster) callOff(q *queue, target index) {
	for _, n := range q.holders.all() {
		takesBack := slices.Contains(c.full, n) || c.nodes[n].Draining && !c.nodes[target].Down && !c.nodes[target].Departing
		if takesBack && !q.holders.has(target) && q.members.has(target) && c.admits(q, target, n, &set{}) {
			c.replace(q, target, n)
		}
	}
}

// mayWait reports whether a move to a node would put its queue's majority in one zone or rack, and the copy can stay
// where it is. One that is missing, down or out of room cannot: a shared rack is better than no copy.
func (c *cluster) mayWait(q *queue, from, to index, others *set) bool {
	if from == none || from == q.cramped || c.sharing(others, c.nodes[to].rack) == 0 {
		return false
	}
	n := &c.nodes[from]
	return !n.Down && !n.Full && !n.MayShareRacks && !q.holders.has(to) && c.gathersMajority(q, from, to, others)
}

// waitsForRoom reports whether a copy may wait, and a better node lacks only room.
func (c *cluster) waitsForRoom(q *queue, from, to index, others *set) bool {
	return c.mayWait(q, from, to, others) && c.sharing(others, c.nodes[to].rack) > c.leastCrowdingGivenRoom(q, from, others)
}

// waitsForMaintenance reports whether a copy may wait, and a better node has been stopped for maintenance.
func (c *cluster) waitsForMaintenance(q *queue, from, to index, others *set) bool {
	return c.mayWait(q, from, to, others) && slices.ContainsFunc(c.closed, func(i index) bool {
		return c.nodes[i].Down && c.admits(q, from, i, others) && c.sharing(others, c.nodes[i].rack) < c.sharing(others, c.nodes[to].rack)
	})
}

// leastCrowdingGivenRoom is leastCrowding, with the full nodes counted in.
func (c *cluster) leastCrowdingGivenRoom(q *queue, from index, others *set) int {
	least := c.leastCrowding(q, from, others)
	for _, n := range c.full {
		if c.admits(q, from, n, &set{}) {
			least = min(least, c.sharing(others, c.nodes[n].rack))
		}
	}
	return least
}

// leastNeeded returns the member that a queue with too many should lose.
func (c *cluster) leastNeeded(q *queue) index {
	return slices.MaxFunc(q.members.all(), func(i, j index) int {
		a, b := &c.nodes[i], &c.nodes[j]
		return cmp.Or(
			count(a.Departing)-count(b.Departing),
			count(a.Down)-count(b.Down),
			count(a.Full)-count(b.Full),
			c.sharing(&q.members, a.rack)-c.sharing(&q.members, b.rack),
			count(q.holders.has(j))-count(q.holders.has(i)),
			a.copies-b.copies,
			slices.Index(q.members.all(), i)-slices.Index(q.members.all(), j),
		)
	})
}

// spreadOverRacks separates copies that had to share a rack and no longer do.
func (c *cluster) spreadOverRacks() {
	c.setShares()
	for i := range c.queues {
		for q := &c.queues[i]; c.steady(q); {
			from, crowding := c.mostCrowded(q)
			if crowding == 0 {
				break
			}
			others := q.members.without(from)
			if c.leastCrowding(q, from, &others) >= crowding {
				break
			}
			to := c.choose(q, from, others)
			if to == none || c.sharing(&others, c.nodes[to].rack) >= crowding {
				c.noteCrowded(q, &others, crowding)
				break
			}
			c.replace(q, from, to)
		}
	}
}

// noteCrowded marks the nodes that share their rack with fewer of q's other members, and so must lack room.
func (c *cluster) noteCrowded(q *queue, others *set, crowding int) {
	for _, i := range c.open {
		n := &c.nodes[i]
		n.crowded = n.crowded || c.sharing(others, n.rack) < crowding && c.admits(q, none, i, others)
	}
}

// mostCrowded returns the open member that shares most with the others,
// and how much. Among equals it is the one that is best moved.
func (c *cluster) mostCrowded(q *queue) (worst index, crowding int) {
	for _, m := range q.members.all() {
		n := &c.nodes[m]
		others := c.sharing(&q.members, n.rack) - (zoneWeight + 1)
		if others == 0 || others < crowding || !n.open() {
			continue
		}
		if others > crowding || c.betterMoved(q, m, worst) {
			worst, crowding = m, others
		}
	}
	return worst, crowding
}

// betterMoved reports whether q's copy on one node should move rather than that on another. A copy that has yet to
// arrive is the cheaper, unless the other's node is about to fill: the next plan would only send it off again, from the start.
func (c *cluster) betterMoved(q *queue, i, j index) bool {
	a, b := &c.nodes[i], &c.nodes[j]
	return cmp.Or(count(a.aboutToFill())-count(b.aboutToFill()), count(q.holders.has(j))-count(q.holders.has(i)), a.copies-b.copies) > 0
}
