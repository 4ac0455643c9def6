package placement

import "math"

// These are parts of a node's share of copies.
const (
	overShareAbove = 0.05 // a node this far over takes copies only if no other can
	heavyAbove     = 0.10 // a node this far over sheds copies until it is not over its share
	hungryBelow    = 0.15 // a node this far under is filled
	holderBonus    = 0.50 // what it is worth not to have to send the data

	// Each penalty outweighs all lesser costs. Only racks and room outweigh them all.
	overSharePenalty = 100
	overloadPenalty  = 1e4
	overfillPenalty  = 1e7
	slowPenalty      = 1e9
)

// arrivalWeight is how many times more a byte counts while it has yet to arrive.
const arrivalWeight = 3

// choice is the search for a node to join a queue's other members.
type choice struct {
	*cluster
	queue  *queue
	from   index // whose place it takes, or none
	others set
	unit   float64 // copies in a node's share, for pricing

	best      index
	crowding  int // of best, as sharing gives it
	cost      float64
	penalized bool // best is slow, or over its share, its level or its load
}

// choose returns the best node to hold a copy of q beside others, in from's place, or none.
// It never returns a node that q does not admit, or one without room.
func (c *cluster) choose(q *queue, from index, others set) index {
	c.draws++
	ch := choice{cluster: c, queue: q, from: from, others: others, unit: max(c.meanCopies, 50), best: none, crowding: math.MaxInt}
	for _, n := range q.holders.all() {
		// A closed node may keep what it holds.
		if h := &c.nodes[n]; !h.evacuating() && !h.Down {
			ch.weigh(n)
		}
	}
	if c.room != nil && q.bytes > c.room.mostBytes {
		return ch.best
	}
	if c.links == nil || !ch.searchNearby() {
		for _, n := range c.open {
			ch.weigh(n)
		}
	}
	ch.weighClosed()
	return ch.best
}

// weighClosed prefers a running node in maintenance to a zone or a rack with half of the copies.
func (ch *choice) weighClosed() {
	crowding := ch.crowding
	if ch.best == none || 2*(crowding/zoneWeight+1) < int(ch.queue.copies) {
		return
	}
	for _, i := range ch.closed {
		if n := &ch.nodes[i]; !n.Down && ch.sharing(&ch.others, n.rack) < crowding {
			ch.weigh(i)
		}
	}
}

// searchNearby tries the few nodes that need the fewest new links, and reports
// whether it found one that is good enough to look no further.
func (ch *choice) searchNearby() bool {
	g := ch.links
	if ch.others.size == 0 || !g.covers(ch.others.nodes[0]) {
		return false
	}
	anchor := ch.others.nodes[0]
	for _, n := range g.peers[anchor] {
		ch.weighIfOpen(n)
	}
	if len(g.peers[anchor]) < 2*g.reach() {
		for step := -g.reach(); step <= g.reach(); step++ {
			if n := g.ring[(g.place[anchor]+step+g.size)%g.size]; !g.linked(anchor, n) {
				ch.weighIfOpen(n)
			}
		}
	}
	ch.weighSpare()
	return ch.best != none && !ch.penalized && ch.crowding <= ch.leastCrowding(ch.queue, ch.from, &ch.others)
}

// weighSpare offers one nearly empty node. Offering the same one until it is
// filled gives it one neighbourhood, and not a link to everywhere.
func (ch *choice) weighSpare() {
	usable := func(n index) bool {
		return !ch.nodes[n].Slow && ch.nodes[n].excess() < 0 && len(ch.links.peers[n]) < ch.links.bound
	}
	for len(ch.spares) > 0 && !usable(ch.spares[0]) {
		ch.spares = ch.spares[1:]
	}
	for _, n := range ch.spares {
		if usable(n) && ch.sharing(&ch.others, ch.nodes[n].rack) <= ch.crowding {
			ch.weigh(n)
			return
		}
	}
}

func (ch *choice) weighIfOpen(n index) {
	if ch.nodes[n].open() {
		ch.weigh(n)
	}
}

func (ch *choice) weigh(i index) {
	n := &ch.nodes[i]
	crowding := ch.sharing(&ch.others, n.rack)
	if crowding > ch.crowding || !ch.admits(ch.queue, ch.from, i, &ch.others) || !ch.hasRoom(i, ch.queue) {
		return
	}
	penalty := ch.penalty(n)
	cost := ch.price(i) + ch.unit*penalty
	if crowding < ch.crowding || cost < ch.cost {
		ch.best, ch.crowding, ch.cost, ch.penalized = i, crowding, cost, penalty > 0
	}
}

// penalty is zero for a node that the copy would leave within all its bounds.
// Among nodes that it would not, the one least beyond them costs least.
func (ch *choice) penalty(n *node) (penalty float64) {
	if n.Slow {
		penalty += slowPenalty
	}
	if n.overShare() {
		penalty += overSharePenalty
	}
	if over := ch.overload(n, ch.queue.load*followerLoad); over > 0 && ch.hot(ch.queue) {
		penalty += overloadPenalty * (1 + over)
	}
	if over := ch.overfill(n, ch.queue); over > 0 {
		penalty += overfillPenalty * (1 + over)
	}
	return penalty
}

// price ranks the nodes that are within their bounds, in copies.
func (ch *choice) price(i index) float64 {
	n, q := &ch.nodes[i], ch.queue
	cost := n.excess() + fraction(ch.draws<<20^uint64(i))/2
	if ch.links != nil && ch.others.size > 0 {
		// However empty a node is, that is worth only so many links.
		if floor := -hungryBelow * ch.unit; cost < floor {
			cost = floor + (cost-floor)/100
		}
		cost += ch.unit * ch.links.strain(&ch.others, i)
	}
	if q.holders.has(i) {
		cost -= ch.unit * holderBonus
	}
	// The node that receives most decides when a drain ends, and how much clients feel it.
	burden := arrivalWeight * n.arrivingBytes
	if ch.large(q) {
		cost += ch.unit * min(float64(q.bytes)/ch.meanBytes, 1) * min(float64(n.bytes+burden)/n.weight/ch.meanBytes, 10)
	}
	if !n.slight(q) {
		cost += ch.unit * n.fullness(q.soonBytes()+burden)
	}
	if n.Spared && q.bulky() {
		cost += ch.unit // The metadata's leader has enough to do in a drain.
	}
	if n.Filling {
		cost += ch.unit
	}
	if ch.hot(q) {
		cost += ch.unit * min(n.load/ch.medianLoad, calmAt)
	}
	return cost
}

// large reports whether q's bytes matter. Small queues even out by their number.
func (c *cluster) large(q *queue) bool {
	return q.bulky() && float64(q.bytes) > c.meanBytes/100
}

// bulky reports whether a move of q takes time for its bytes, and not only for its steps.
func (q *queue) bulky() bool { return q.bytes >= 1<<20 }

// leastCrowding returns the least sharing between others and any open node
// that could take from's copy of q, whether or not it has room.
func (c *cluster) leastCrowding(q *queue, from index, others *set) int {
	least := math.MaxInt
	for rack, free := range c.racks {
		for _, m := range q.members.all() {
			if c.nodes[m].rack == rack {
				free -= c.barredBy(q, from, m)
			}
		}
		if free > 0 {
			if least = min(least, c.sharing(others, rack)); least == 0 {
				break
			}
		}
	}
	return least
}
