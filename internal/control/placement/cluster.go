package placement

import (
	"cmp"
	"hash/fnv"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
)

// index is a node's position in cluster.nodes.
type index int32

const none index = -1

// set is a few nodes, in order. It has no pointers, so that a quarter of a
// million of them cost the garbage collector nothing.
type set struct {
	nodes [maxCopies + 3]index // a group in mid-move has extra voters
	size  int32
}

func (s *set) all() []index     { return s.nodes[:s.size] }
func (s *set) has(n index) bool { return slices.Contains(s.all(), n) }

func (s *set) add(n index) {
	if int(s.size) < len(s.nodes) && !s.has(n) {
		s.nodes[s.size] = n
		s.size++
	}
}

func (s set) without(n index) set {
	if i := slices.Index(s.all(), n); i >= 0 {
		copy(s.nodes[i:], s.nodes[i+1:])
		s.size--
	}
	return s
}

type node struct {
	Node
	rack    int
	copies  int
	leaders int
	bytes   int64
	share   float64 // of copies; for open nodes only
}

func (n *node) excess() float64 { return float64(n.copies) - n.share }

// full reports whether one more copy would put n noticeably above its share.
func (n *node) full() bool { return n.excess()+1 > max(n.share*fullAbove, 2) }

type queue struct {
	members, holders set
	bytes            int64
	copies           int32
	moving, awaited  bool
	touched          bool
}

// cluster is a placement being worked on.
type cluster struct {
	nodes  []node
	byID   map[ident.Node]index
	open   []index // the nodes that take copies
	racks  []int   // how many of those each rack has
	links  *graph  // nil if neighbours are unbounded
	input  []Queue
	queues []queue

	meanCopies float64 // for an open node
	meanBytes  float64
	spares     []index // nearly empty nodes, in the order to fill them
	draws      uint64  // seeds the breaking of ties
}

func newCluster(nodes []Node, queues []Queue, o Options) *cluster {
	c := &cluster{input: queues, queues: make([]queue, len(queues)), draws: uint64(len(queues)) << 20}
	staying := c.addNodes(nodes)
	if bound := cmp.Or(o.Neighbours, defaultNeighbours); bound > 0 && staying > bound+1 {
		c.links = newGraph(c.nodes[:staying], bound)
	}
	for i := range queues {
		in, q := &queues[i], &c.queues[i]
		q.bytes, q.moving, q.awaited = max(in.Bytes, 0), in.Moving, in.Awaited
		q.copies = int32(min(max(cmp.Or(in.Copies, len(in.Desired)), 1), maxCopies))
		for _, id := range in.Desired {
			c.join(q, c.find(id))
		}
		if q.holders, q.touched = q.members, false; in.Holders != nil {
			q.holders = set{}
			for _, id := range in.Holders {
				q.holders.add(c.find(id))
			}
		}
		c.meanBytes += float64(q.bytes) * float64(q.copies) / float64(max(len(c.open), 1))
	}
	return c
}

// addNodes indexes the nodes in an order that does not depend on the caller's.
// Those that stay come first, and it returns their number.
func (c *cluster) addNodes(nodes []Node) (staying int) {
	c.nodes = make([]node, len(nodes))
	for i, n := range nodes {
		c.nodes[i].Node = n
	}
	slices.SortFunc(c.nodes, func(a, b node) int {
		return cmp.Or(count(a.Departing)-count(b.Departing), cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID))
	})
	c.byID = make(map[ident.Node]index, len(nodes))
	racks := map[string]int{}
	for i := range c.nodes {
		n := &c.nodes[i]
		if _, known := racks[n.Rack]; !known {
			racks[n.Rack] = len(c.racks)
			c.racks = append(c.racks, 0)
		}
		c.byID[n.ID], n.rack = index(i), racks[n.Rack]
		staying += count(!n.Departing)
		if n.open() {
			c.open = append(c.open, index(i))
			c.racks[n.rack]++
		}
	}
	return staying
}

func (c *cluster) find(id ident.Node) index {
	n, known := c.byID[id]
	if !known {
		n = index(len(c.nodes))
		c.byID[id] = n
		c.nodes = append(c.nodes, node{Node: Node{ID: id, Departing: true, Down: true}, rack: len(c.racks)})
		c.racks = append(c.racks, 0)
	}
	return n
}

func (c *cluster) is(n index, id ident.Node) bool { return c.nodes[n].ID == id }

func (c *cluster) ids(s set) []ident.Node {
	ids := make([]ident.Node, s.size)
	for i, n := range s.all() {
		ids[i] = c.nodes[n].ID
	}
	return ids
}

// join gives n a copy of q. The first member is the preferred leader.
func (c *cluster) join(q *queue, n index) {
	if q.members.has(n) || q.members.size == maxCopies {
		return
	}
	c.account(q, n, +1)
	c.nodes[n].leaders += count(q.members.size == 0)
	q.members.add(n)
}

// leave takes q's copy from n. If n led, the next member does.
func (c *cluster) leave(q *queue, n index) {
	led := q.members.nodes[0] == n
	q.members = q.members.without(n)
	c.account(q, n, -1)
	if led {
		c.nodes[n].leaders--
		if q.members.size > 0 {
			c.nodes[q.members.nodes[0]].leaders++
		}
	}
}

func (c *cluster) account(q *queue, n index, delta int) {
	q.touched = true
	c.nodes[n].copies += delta
	c.nodes[n].bytes += int64(delta) * q.bytes
	if c.links != nil {
		for _, m := range q.members.all() {
			c.links.add(n, m, delta)
		}
	}
}

// replace moves one copy of q.
func (c *cluster) replace(q *queue, from, to index) {
	led := q.members.nodes[0] == from
	c.leave(q, from)
	c.join(q, to)
	if led {
		c.elect(q)
	}
}

// lead makes member n the preferred leader of q.
func (c *cluster) lead(q *queue, n index) {
	members := q.members.all()
	c.nodes[members[0]].leaders--
	c.nodes[n].leaders++
	i := slices.Index(members, n)
	members[0], members[i] = n, members[0]
	q.touched = true
}

// elect prefers the open member that would otherwise lead least.
func (c *cluster) elect(q *queue) {
	best, fewest := none, 0
	for i, m := range q.members.all() {
		if n := &c.nodes[m]; n.open() && (best == none || n.leaders-count(i == 0) < fewest) {
			best, fewest = m, n.leaders-count(i == 0)
		}
	}
	if best != none {
		c.lead(q, best)
	}
}

// steady reports whether q can make a move that is merely nice to have. With a
// member down the reconciler would refuse it.
func (c *cluster) steady(q *queue) bool {
	for _, m := range q.members.all() {
		if n := &c.nodes[m]; n.Down || n.Departing {
			return false
		}
	}
	return true
}

// inRack counts the nodes of s that are in a rack.
func (c *cluster) inRack(s *set, rack int) (n int) {
	for _, m := range s.all() {
		n += count(c.nodes[m].rack == rack)
	}
	return n
}

// setShares works out each open node's fair share of copies. That is the mean,
// unless racks forbid it: with three racks and three copies each rack holds a
// third, however few nodes it has.
func (c *cluster) setShares() {
	racks := 0
	for _, size := range c.racks {
		racks += count(size > 0)
	}
	if racks == 0 {
		return
	}
	var total, least, most float64 // copies in all, and in any one rack
	for i := range c.queues {
		copies := min(int(c.queues[i].copies), len(c.open))
		total += float64(copies)
		least += float64(copies / racks)
		most += float64((copies + racks - 1) / racks)
	}
	pinned := make([]float64, len(c.racks))
	for i := range c.nodes {
		if n := &c.nodes[i]; !n.open() && !n.Departing {
			pinned[n.rack] += float64(n.copies)
			total -= float64(n.copies)
		}
	}
	held := func(rack int, level float64) float64 {
		if c.racks[rack] == 0 {
			return 0
		}
		return max(min(level*float64(c.racks[rack]), most-pinned[rack]), least-pinned[rack], 0)
	}
	low, high := 0.0, float64(len(c.queues))
	for range 40 { // Raise the level until the racks hold everything.
		level, sum := (low+high)/2, 0.0
		for rack := range c.racks {
			sum += held(rack, level)
		}
		if sum < total {
			low = level
		} else {
			high = level
		}
	}
	for _, i := range c.open {
		n := &c.nodes[i]
		n.share = held(n.rack, high) / float64(c.racks[n.rack])
	}
	c.meanCopies = max(total, 0) / float64(len(c.open))
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}

// fraction maps x to a number in [0, 1) that looks random.
func fraction(x uint64) float64 {
	x *= 0x9e3779b97f4a7c15
	x = (x ^ x>>32) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>29) * 0x94d049bb133111eb
	return float64(int64(x>>11)) / (1 << 53)
}

func hash(s string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(s))
	return h.Sum64()
}
