package placement

import (
	"cmp"
	"math"
	"slices"
)

const (
	// noise is a difference in copies or leaders that is never worth a move.
	noise = 3
	// sampleSize is how many of a donor's queues are looked at for one move.
	sampleSize = 48
	// rounds is the number of turns in which hungry nodes take their fill, so
	// that the last is not left with scraps from all over the cluster.
	rounds = 8
	// bulkyCost outweighs two new links.
	bulkyCost = 9
)

// A hungry node has far fewer copies than its share, and a heavy one far more.
func (n *node) hungry() bool {
	return n.excess() < -max(n.share*hungryBelow, noise) || n.copies == 0 && n.share >= 2
}

func (n *node) heavy() bool { return n.excess() > max(n.share*heavyAbove, noise) }

// sated reports whether a node that was hungry has had its share.
func (n *node) sated() bool { return n.excess() > -1 }

// canGive allows a donor to end a little under its share, or a new node would
// need a link to every node in the cluster. Each gift narrows the gap between
// the two, so copies cannot go back and forth.
func (n *node) canGive(to *node) bool {
	return n.open() && n.copies > max(int(n.share*(1-hungryBelow/2)), 1) && n.excess() > to.excess()+1.01
}

// hasStarvedNode reports whether a node that could take copies has less than half of its share. It may have lacked
// the room when the cluster was last evened out, as a node does that returns with copies which it has yet to erase.
func (c *cluster) hasStarvedNode() bool {
	c.setShares()
	return slices.ContainsFunc(c.open, func(i index) bool {
		n := &c.nodes[i]
		return n.hungry() && float64(n.copies) < n.share/2 && !n.Slow && c.roomy(n)
	})
}

// balancer moves copies between open nodes. No move makes a node hungry or
// heavy, so it ends; and it ends only when no hungry or heavy node has a move
// left, however bad for links, so another run finds nothing.
type balancer struct {
	*cluster
	hosted [][]int32 // the queues that each node has or had
	held   [][]int32 // those that it is giving up but still holds
	cursor []int     // into hosted
}

func (c *cluster) balanceCopies() {
	c.setShares()
	if !slices.ContainsFunc(c.open, func(n index) bool { return c.nodes[n].hungry() || c.nodes[n].heavy() }) {
		return
	}
	b := newBalancer(c)
	for moved := true; moved; {
		moved = b.fillHungry()
		for _, n := range c.open {
			if c.nodes[n].heavy() && b.shed(n) {
				moved = true
			}
		}
	}
}

func newBalancer(c *cluster) *balancer {
	size := len(c.nodes)
	b := &balancer{c, make([][]int32, size), make([][]int32, size), make([]int, size)}
	for n := range b.hosted {
		b.hosted[n] = make([]int32, 0, c.nodes[n].copies)
	}
	for i := range c.queues {
		q := &c.queues[i]
		if !c.steady(q) {
			continue
		}
		for _, n := range q.members.all() {
			b.hosted[n] = append(b.hosted[n], int32(i))
		}
		for _, n := range q.holders.all() {
			if !q.members.has(n) {
				b.held[n] = append(b.held[n], int32(i))
			}
		}
	}
	return b
}

func (b *balancer) move(queue int32, from, to index) {
	b.replace(&b.queues[queue], from, to)
	b.hosted[to] = append(b.hosted[to], queue)
}

// canMove reports whether q's copy could move without harm to racks, disks or the spread of traffic.
func (b *balancer) canMove(q *queue, from, to index) bool {
	// A placement group must not overshoot, or it would go back and forth.
	overshoots := q.others > 0 && b.nodes[from].excess()-b.nodes[to].excess() <= float64(q.weight())+0.01
	if !q.members.has(from) || overshoots {
		return false
	}
	return b.welcomes(q, from, to) && (!b.hot(q) || b.overload(&b.nodes[to], b.loadOn(q, from)) == 0)
}

func (b *balancer) fillHungry() (moved bool) {
	hungry := slices.DeleteFunc(slices.Clone(b.open), func(n index) bool { return !b.nodes[n].hungry() || b.nodes[n].Slow })
	for _, n := range hungry {
		moved = b.takeBack(n) || moved
	}
	for len(hungry) > 0 {
		hungry = slices.DeleteFunc(hungry, func(n index) bool {
			took := b.takeTurn(n)
			moved = moved || took
			return !took
		})
	}
	return moved
}

// takeBack cancels moves away from n, which costs nothing.
func (b *balancer) takeBack(n index) (moved bool) {
	for _, i := range b.held[n] {
		q := &b.queues[i]
		for _, from := range q.members.all() {
			if !b.nodes[n].sated() && !q.holders.has(from) && b.nodes[from].canGive(&b.nodes[n]) && b.canMove(q, from, n) {
				b.move(i, from, n)
				moved = true
				break
			}
		}
	}
	return moved
}

// takeTurn gives n a part of its share, from its neighbours if they have any to
// give. It looks further only while n is well short.
func (b *balancer) takeTurn(to index) (moved bool) {
	n := &b.nodes[to]
	tried, exhausted := make([]bool, len(b.nodes)), make([]bool, len(b.nodes))
	for goal := n.copies + 1 + int(n.share)/rounds; n.copies < goal && !n.sated() && b.roomy(n); {
		donors := b.open
		if b.links != nil {
			donors = b.links.peers[to]
		}
		switch from := b.heaviest(donors, tried, to); {
		case from != none && b.takeOne(from, to, true):
			moved = true
		case from != none:
			tried[from] = true
		case (n.hungry() || n.excess() < -n.share*hungryBelow/2) && b.takeAnywhere(to, exhausted):
			moved = true
		default:
			return moved
		}
	}
	return moved
}

// takeAnywhere takes one copy from the heaviest node that has a suitable one, and marks those that have none.
func (b *balancer) takeAnywhere(to index, exhausted []bool) bool {
	for {
		from := b.heaviest(b.open, exhausted, to)
		if from == none {
			return false
		}
		if b.takeOne(from, to, false) {
			return true
		}
		exhausted[from] = true
	}
}

func (b *balancer) heaviest(nodes []index, except []bool, to index) index {
	best, most := none, math.Inf(-1)
	for _, i := range nodes {
		if n := &b.nodes[i]; n.excess() > most && !except[i] && n.canGive(&b.nodes[to]) {
			best, most = i, n.excess()
		}
	}
	return best
}

// takeOne moves the best of a sample of from's queues. If it is picky it keeps
// to the bound on neighbours, and gives up after one sample.
func (b *balancer) takeOne(from, to index, picky bool) bool {
	hosted := b.hosted[from]
	best, least := int32(-1), math.MaxInt
	for seen := 0; seen < len(hosted) && least > 0; seen++ {
		if seen >= sampleSize && (picky || best >= 0) {
			break
		}
		b.cursor[from] = (b.cursor[from] + 1) % len(hosted)
		i := hosted[b.cursor[from]]
		q := &b.queues[i]
		if !b.canMove(q, from, to) {
			continue
		}
		// A queue that is moving already is cheap only if from has yet to get it.
		cost := count((q.moving || q.touched) && q.holders.has(from))
		if q.bulky() {
			cost += bulkyCost // An empty one evens out the numbers as well. Bytes are for shedBytes.
		}
		if b.links != nil {
			others := q.members.without(from)
			links := b.links.newLinks(&others, to)
			if picky && links > 0 && len(b.links.peers[to])+links > b.links.bound {
				continue
			}
			cost += 4 * links
		}
		if cost < least {
			best, least = i, cost
		}
	}
	if best >= 0 {
		b.move(best, from, to)
	}
	return best >= 0
}

// shed moves copies off a heavy node until it is no longer over its share.
func (b *balancer) shed(from index) (moved bool) {
	smallFirst := slices.SortedStableFunc(slices.Values(b.hosted[from]), func(i, j int32) int { return count(b.queues[i].bulky()) - count(b.queues[j].bulky()) })
	for _, i := range smallFirst {
		if !b.nodes[from].overShare() {
			break
		}
		if q := &b.queues[i]; q.members.has(from) {
			to := b.choose(q, from, q.members.without(from))
			if to != none && !b.nodes[to].overShare() && b.canMove(q, from, to) {
				b.move(i, from, to)
				moved = true
			}
		}
	}
	return moved
}

// balanceLeaders evens out preferred leaders around every pair of nodes that
// share a queue and lead very different numbers.
func (c *cluster) balanceLeaders() {
	tolerance := max(c.weight/max(len(c.open), 1)/5, 2*noise)
	uneven := make([]bool, len(c.nodes))
	for {
		clear(uneven)
		for i := range c.queues {
			if to, gap := c.lightestMember(&c.queues[i]); gap > tolerance {
				uneven[c.queues[i].members.nodes[0]], uneven[to] = true, true
			}
		}
		if !slices.Contains(uneven, true) {
			return
		}
		// Wide gaps first, so that few queues have to change.
		for _, least := range []int{tolerance, max(tolerance/4, 1)} {
			for i := range c.queues {
				q := &c.queues[i]
				if to, gap := c.lightestMember(q); gap > least && (uneven[to] || uneven[q.members.nodes[0]]) {
					c.lead(q, to)
				}
			}
		}
	}
}

// lightestMember returns the open member of q that leads least, and how many
// fewer queues it leads than q's preferred leader, if that is open too.
// A hot queue has none: its leader is chosen by load. A gap that the change would not narrow counts as zero.
func (c *cluster) lightestMember(q *queue) (lightest index, gap int) {
	if q.members.size == 0 || !c.nodes[q.members.nodes[0]].open() || c.hot(q) {
		return none, 0
	}
	lightest = slices.MinFunc(q.members.all(), func(i, j index) int {
		a, b := &c.nodes[i], &c.nodes[j]
		return cmp.Or(count(b.open())-count(a.open()), a.leaders-b.leaders)
	})
	gap = c.nodes[q.members.nodes[0]].leaders - c.nodes[lightest].leaders
	return lightest, gap * count(gap > q.weight())
}
