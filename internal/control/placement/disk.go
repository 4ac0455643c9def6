package placement

import (
	"cmp"
	"slices"
)

// Fullness is the used part of a disk, from 0 to 1. These are in the same unit.
const (
	// alarmMargin is kept free below a node's alarm by every move, so that a move
	// that just fits does not end in a full disk.
	alarmMargin = 0.02
	// A node sheds copies once it is toleranceMax fuller than the cluster. As the
	// cluster nears that node's alarm the tolerance narrows, down to toleranceMin.
	toleranceMax = 0.08
	toleranceMin = 0.02
	// shedGainMin is the least improvement that is worth any move.
	shedGainMin = 0.01
	// slightBelow is the size of a queue whose bytes are left to even out by number.
	slightBelow = 0.0001
	// Below roomyBelow a node takes slight queues however full the others are.
	// Otherwise one whose disk also holds other files might never get a copy.
	roomyBelow = 0.7
)

// settledAt is the part of its tolerance that a node sheds down to, and is filled
// up to. The rest is the hysteresis that keeps a steady cluster still.
const settledAt = 0.6

// RoomBytes is how much the node's copies may take in all, for a move to it to be allowed.
func (n *Node) RoomBytes() int64 {
	return n.DiskBytes - n.ReserveBytes - n.OtherBytes - int64(alarmMargin*float64(n.DiskBytes))
}

// hasRoom reports whether n can receive a copy of q. Copies that are leaving n
// still count, since nothing makes them go before this one arrives.
func (c *cluster) hasRoom(i index, q *queue) bool {
	n := &c.nodes[i]
	switch {
	case i == q.cramped:
		return false
	case n.DiskBytes == 0:
		return true
	case q.holders.has(i):
		return n.promisedBytes == 0 || q.bytes <= n.slack()
	}
	return n.bytes+n.leavingBytes+n.promisedBytes+q.bytes <= n.RoomBytes()
}

// countUnlisted adds what n says that it holds, or has yet to free, beyond the copies that it is known to hold.
func (n *node) countUnlisted() {
	unlisted := max(n.HeldBytes-n.bytes-n.leavingBytes, 0)
	if n.Erasing && n.stuckBytes == 0 {
		n.leavingBytes += unlisted
	} else {
		n.OtherBytes += unlisted
		n.doubledBytes = min(unlisted, n.arrivingBytes)
	}
	n.leavingBytes += n.FreeingBytes
}

// aboutToFill reports whether n will soon be within alarmMargin of its alarm.
func (n *node) aboutToFill() bool { return n.DiskBytes > 0 && n.bytes+n.growth > n.RoomBytes() }

// overcommitted reports whether n would pass its alarm if all its copies arrived. If doubledBytes are real, its copies report that they have no room.
func (n *node) overcommitted() bool {
	return n.DiskBytes > 0 && n.OtherBytes-n.doubledBytes+n.bytes > n.DiskBytes-n.ReserveBytes
}

// fullness is what n's will soon be, with so many more bytes. It is 0 for an unknown disk.
func (n *node) fullness(more int64) float64 {
	return float64(n.OtherBytes+n.bytes+n.growth+more) * n.perByte
}

func (n *node) slight(q *queue) bool { return float64(q.soonBytes())*n.perByte < slightBelow }

// setLevels works out how full the open nodes will be together, and from that how full each may be.
func (c *cluster) setLevels() {
	var used, size int64
	for i := range c.nodes {
		switch n := &c.nodes[i]; {
		case n.open() && n.DiskBytes > 0:
			used, size = used+n.OtherBytes+n.bytes+n.growth, size+n.DiskBytes
		case n.evacuating():
			used += n.bytes + n.growth
		}
	}
	c.fullness = float64(used) / float64(max(size, 1))
	for i := range c.nodes {
		n := &c.nodes[i]
		ceiling := float64(n.OtherBytes+n.RoomBytes()) * n.perByte
		n.tolerance = min(max(ceiling-c.fullness, toleranceMin), toleranceMax)
	}
}

// level is the fullness that n sheds down to, and is filled up to.
func (c *cluster) level(n *node) float64 { return c.fullness + settledAt*n.tolerance }

// overfill is how far above its level a copy of q would put n, or zero.
func (c *cluster) overfill(n *node, q *queue) float64 {
	level := c.level(n)
	if n.slight(q) {
		level = max(level, roomyBelow)
	}
	return max(n.fullness(q.soonBytes())-level, 0)
}

// roomy reports whether n may be given even an empty queue, if another node could be.
func (c *cluster) roomy(n *node) bool { return n.fullness(0) <= max(c.level(n), roomyBelow) }

// shedBytes moves copies off the nodes that are much fuller than the cluster and
// cannot be left so, the fullest first.
func (c *cluster) shedBytes(due func(*node) bool) {
	donors := slices.DeleteFunc(slices.Clone(c.open), func(i index) bool { return !c.tooFull(&c.nodes[i]) || !due(&c.nodes[i]) })
	if len(donors) == 0 {
		return
	}
	slices.SortStableFunc(donors, func(a, b index) int { return cmp.Compare(c.nodes[b].fullness(0), c.nodes[a].fullness(0)) })
	movable := c.movable(donors, func(n *node, q *queue) bool { return !n.slight(q) })
	for _, from := range donors {
		c.shedBytesOf(from, movable[from])
	}
}

func (c *cluster) tooFull(n *node) bool { return n.fullness(0) > c.fullness+n.tolerance }

// movable returns, for each of some nodes, its queues that match and are at rest.
func (c *cluster) movable(nodes []index, match func(*node, *queue) bool) map[index][]*queue {
	asked, found := make([]bool, len(c.nodes)), map[index][]*queue{}
	for _, n := range nodes {
		asked[n] = true
	}
	for i := range c.queues {
		q := &c.queues[i]
		for _, n := range q.members.all() {
			if asked[n] && !q.moving && !q.touched && !q.pinned && match(&c.nodes[n], q) && c.steady(q) {
				found[n] = append(found[n], q)
			}
		}
	}
	return found
}

// shedBytesOf brings a node down to its level, moving little more than that takes.
func (c *cluster) shedBytesOf(from index, queues []*queue) {
	n := &c.nodes[from]
	var total int64
	for _, q := range queues {
		total += q.soonBytes()
	}
	if float64(total)*n.perByte < shedGainMin {
		return // Its disk is filled by something else.
	}
	slices.SortStableFunc(queues, func(a, b *queue) int { return cmp.Compare(b.soonBytes(), a.soonBytes()) })
	// First the largest queues that do not take it below its level.
	for _, q := range queues {
		if n.fullness(-q.soonBytes()) >= c.level(n)-shedGainMin && n.fullness(0) > c.level(n) {
			c.shedCopy(q, from)
		}
	}
	// If those were not enough, the smallest of the others.
	for _, q := range slices.Backward(queues) {
		if c.tooFull(n) && q.members.has(from) {
			c.shedCopy(q, from)
		}
	}
}

// shedCopy moves q's copy if the receiver ends up clearly less full than the donor was.
// So each move lowers the fuller of the two, and no copy can go back and forth.
func (c *cluster) shedCopy(q *queue, from index) {
	to := c.choose(q, from, q.members.without(from))
	if to == none || !c.nodes[to].open() || c.nodes[to].Slow && !c.nodes[from].aboutToFill() || !c.keepsRacks(q, from, to) {
		return
	}
	donor := &c.nodes[from]
	if c.nodes[to].fullness(q.soonBytes()) <= donor.fullness(0)-(1-settledAt)*donor.tolerance {
		c.replace(q, from, to)
	}
}
