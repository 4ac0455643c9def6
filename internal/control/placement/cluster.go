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

// node is a Node with what the placement so far gives it.
type node struct {
	Node
	rack    int
	copies  int
	leaders int
	weight  float64 // its disk over the mean of the open nodes' disks
	share   float64 // of copies; for open nodes only

	cells          []cell // in order of number
	hasUnevenCells bool
	hasSiblings    bool // other nodes are on its machine
	openCells      int  // the open nodes on its machine, itself included

	bytes, growth int64
	arrivingBytes int64   // the part of bytes that it has yet to receive
	doubledBytes  int64   // the part of OtherBytes that may be those again, since a copy counts twice for a moment as it is fetched
	leavingBytes  int64   // of the copies that it holds and is to lose
	stuckBytes    int64   // the part of leavingBytes whose moves are blocked
	promisedBytes int64   // kept for copies that wait for room here
	perByte       float64 // the fullness that one byte adds
	tolerance     float64 // how much fuller than the cluster it may be
	load          float64
	crowded       bool // as in Result
}

func (n *node) excess() float64 { return float64(n.copies) - n.share }

// overShare reports whether one more copy would put n noticeably above its share.
func (n *node) overShare() bool { return n.excess()+1 > max(n.share*overShareAbove, 2) }

// queue is a Queue being placed. Its members change, and its holders do not.
type queue struct {
	members, holders set
	leader           index // now, or none
	bytes, growth    int64
	load             float64
	copies           int32
	others           int32 // the queues that it stands for, beyond one
	number           int32 // its position in the input
	cramped          index // or none
	blocked          bool
	waiting          bool // room is being made for one of its copies
	pinned           bool // room that is being made depends on where its copies are
	moving, awaited  bool
	touched          bool // members may differ from the input
	homeless         bool
}

func (q *queue) weight() int { return 1 + int(q.others) }

func (q *queue) soonBytes() int64 { return q.bytes + q.growth }

// cluster is a placement being worked on.
type cluster struct {
	nodes  []node
	byID   map[ident.Node]index
	open   []index // the nodes that take copies
	full   []index // those that would, if they had room
	closed []index // those that would after their maintenance
	racks  []int   // how many open ones each rack has
	zoneOf []int   // by rack
	links  *graph  // nil if neighbours are unbounded
	input  []Queue
	queues []queue
	weight int // of all queues

	meanCopies   float64 // for an open node
	meanBytes    float64
	fullness     float64 // of the open nodes together
	medianLoad   float64
	missingBytes int64
	changed      bool // some queue's members have, since this was cleared
	redirects    bool // as in Result
	makingRoom   bool
	hasCells     bool       // some node has several
	room         *roomMaker // nil until a copy fits nowhere
	spares       []index    // nearly empty nodes, in the order to fill them
	draws        uint64     // seeds the breaking of ties
}

func newCluster(nodes []Node, queues []Queue, o Options) *cluster {
	c := &cluster{input: queues, queues: make([]queue, len(queues)), draws: uint64(len(queues)) << 20}
	staying := c.addNodes(nodes)
	if bound := cmp.Or(o.Neighbours, defaultNeighbours); bound > 0 && staying > bound+1 {
		c.links = newGraph(c.nodes[:staying], bound)
	}
	for i := range queues {
		c.queues[i].number = int32(i)
		c.addQueue(&c.queues[i], &queues[i])
	}
	for i := range c.nodes {
		c.nodes[i].countUnlisted()
	}
	c.countCells()
	c.setWeights()
	c.setLevels()
	c.setMedianLoad()
	return c
}

func (c *cluster) addQueue(q *queue, in *Queue) {
	q.bytes, q.growth, q.moving, q.awaited = max(in.Bytes, 0), max(in.GrowthBytes, 0), in.Moving, in.Awaited
	q.copies = int32(min(max(cmp.Or(in.Copies, len(in.Desired)), 1), maxCopies))
	q.others = int32(max(in.Weight-1, 0))
	c.weight += q.weight()
	for _, id := range in.Desired {
		c.join(q, c.find(id))
	}
	q.holders, q.touched = q.members, false
	if in.Holders != nil {
		q.holders = set{}
		for _, id := range in.Holders {
			q.holders.add(c.find(id))
		}
		for _, n := range q.holders.all() {
			if !q.members.has(n) {
				c.nodes[n].leavingBytes += q.bytes
				c.nodes[n].stuckBytes += q.bytes * int64(count(in.Blocked))
			}
		}
	}
	q.blocked, q.cramped = in.Blocked, none
	if in.Cramped != 0 {
		q.cramped = c.find(in.Cramped)
	}
	q.leader, q.load = none, in.Load
	if i := slices.IndexFunc(q.members.all(), func(n index) bool { return c.is(n, in.Leader) }); i >= 0 {
		q.leader = q.members.nodes[i]
	}
	c.bear(q, +1)
	c.meanBytes += float64(q.bytes) * float64(q.copies) / float64(max(len(c.open), 1))
}

// setWeights takes a disk of unknown size for an average one.
func (c *cluster) setWeights() {
	var known, total float64
	for _, i := range c.open {
		known, total = known+float64(count(c.nodes[i].DiskBytes > 0)), total+float64(c.nodes[i].DiskBytes)
	}
	for i := range c.nodes {
		n := &c.nodes[i]
		n.weight = 1
		if n.DiskBytes > 0 && known > 0 {
			n.weight, n.perByte = float64(n.DiskBytes)/(total/known), 1/float64(n.DiskBytes)
		}
	}
}

// addNodes indexes the nodes in an order that does not depend on the caller's.
// Those that stay come first, and it returns their number.
func (c *cluster) addNodes(nodes []Node) (staying int) {
	c.nodes = mergeCells(nodes)
	c.hasCells = len(c.nodes) < len(nodes)
	slices.SortFunc(c.nodes, func(a, b node) int {
		return cmp.Or(count(a.Departing)-count(b.Departing), cmp.Compare(a.Name, b.Name), cmp.Compare(a.Cell, b.Cell), cmp.Compare(a.ID, b.ID))
	})
	c.byID = make(map[ident.Node]index, len(nodes))
	c.numberDomains()
	for i := range c.nodes {
		n := &c.nodes[i]
		for _, k := range n.cells {
			c.byID[k.id] = index(i)
		}
		staying += count(!n.Departing)
		if n.open() {
			c.open = append(c.open, index(i))
			c.racks[n.rack]++
		} else if n.Full && !n.Departing && !n.Down && !n.Closed {
			c.full = append(c.full, index(i))
		} else if n.Closed && !n.Departing && !n.Full {
			c.closed = append(c.closed, index(i))
		}
	}
	return staying
}

func (c *cluster) find(id ident.Node) index {
	n, known := c.byID[id]
	if !known {
		n = index(len(c.nodes))
		c.byID[id] = n
		c.nodes = append(c.nodes, node{Node: Node{ID: id, Departing: true, Down: true}, cells: []cell{{id: id}}, rack: c.addRack()})
	}
	return n
}

func (c *cluster) is(n index, id ident.Node) bool {
	return c.nodes[n].cellAmong([]ident.Node{id}) != nil
}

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
	c.bear(q, -1)
	c.account(q, n, +1)
	c.nodes[n].leaders += q.weight() * count(q.members.size == 0)
	q.members.add(n)
	c.bear(q, +1)
}

// leave takes q's copy from n. If n led, the next member does.
func (c *cluster) leave(q *queue, n index) {
	led := q.members.nodes[0] == n
	c.bear(q, -1)
	q.members = q.members.without(n)
	c.bear(q, +1)
	c.account(q, n, -1)
	if led {
		c.nodes[n].leaders -= q.weight()
		if q.members.size > 0 {
			c.nodes[q.members.nodes[0]].leaders += q.weight()
		}
	}
}

// account adds a copy of q to n's sums, or takes one away. q.members must not include n.
func (c *cluster) account(q *queue, n index, delta int) {
	q.touched, c.changed = true, true
	c.nodes[n].copies += delta * q.weight()
	c.nodes[n].bytes += int64(delta) * q.bytes
	c.nodes[n].growth += int64(delta) * q.growth
	if q.holders.has(n) {
		c.nodes[n].leavingBytes -= int64(delta) * q.bytes
	} else {
		c.nodes[n].arrivingBytes += int64(delta) * q.bytes
	}
	if c.room != nil {
		c.room.account(q, n, delta)
	}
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
	c.nodes[members[0]].leaders -= q.weight()
	c.nodes[n].leaders += q.weight()
	i := slices.Index(members, n)
	c.bear(q, -1)
	members[0], members[i] = n, members[0]
	c.bear(q, +1)
	q.touched = true
}

// elect prefers the open member that would otherwise lead least or, for a hot queue, bear least.
func (c *cluster) elect(q *queue) {
	if c.hot(q) && c.leastLoaded(q) != none {
		c.lead(q, c.leastLoaded(q))
		return
	}
	best, fewest := none, 0
	for i, m := range q.members.all() {
		n := &c.nodes[m]
		if leaders := n.leaders - q.weight()*count(i == 0); n.open() && (best == none || leaders < fewest) {
			best, fewest = m, leaders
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
		if n := &c.nodes[m]; n.Down || n.evacuating() {
			return false
		}
	}
	return true
}

// keepsRacks reports whether q's copy could move without harm to its spread over zones and racks.
func (c *cluster) keepsRacks(q *queue, from, to index) bool {
	others := q.members.without(from)
	return c.sharing(&others, c.nodes[to].rack) <= c.sharing(&others, c.nodes[from].rack)
}

// welcomes reports whether a move that is merely nice to have does no harm to racks or disks.
func (c *cluster) welcomes(q *queue, from, to index) bool {
	n := &c.nodes[to]
	return n.open() && !n.Slow && c.admits(q, from, to, &set{}) && c.keepsRacks(q, from, to) && c.hasRoom(to, q) && c.overfill(n, q) == 0
}

// setShares works out each open node's fair share of copies. That follows its
// weight, unless zones or racks forbid it: with three of them and three copies each
// holds a third, however small its disks are.
func (c *cluster) setShares() {
	domainOf, domains := c.widestDomains()
	if domains == 0 {
		return
	}
	var total, least, most float64 // copies in all, and in any one domain
	for i := range c.queues {
		copies := min(int(c.queues[i].copies), len(c.open))
		weight := float64(c.queues[i].weight())
		total += weight * float64(copies)
		least += weight * float64(copies/domains)
		most += weight * float64((copies+domains-1)/domains)
	}
	// A domain's pinned copies are on nodes that neither take copies nor give them up.
	pinned, weights, lightest := make([]float64, len(c.racks)), make([]float64, len(c.racks)), 1.0
	for i := range c.nodes {
		if n := &c.nodes[i]; n.open() {
			weights[domainOf[n.rack]] += n.weight
			lightest = min(lightest, n.weight)
		} else if !n.evacuating() {
			pinned[domainOf[n.rack]] += float64(n.copies)
			total -= float64(n.copies)
		}
	}
	held := func(domain int, level float64) float64 {
		if weights[domain] == 0 {
			return 0
		}
		return max(min(level*weights[domain], most-pinned[domain]), least-pinned[domain], 0)
	}
	low, high := 0.0, float64(c.weight)/lightest
	for range 40 { // Raise the level until the domains hold everything.
		level, sum := (low+high)/2, 0.0
		for domain := range c.racks {
			sum += held(domain, level)
		}
		if sum < total {
			low = level
		} else {
			high = level
		}
	}
	for _, i := range c.open {
		n := &c.nodes[i]
		n.share = held(domainOf[n.rack], high) * n.weight / weights[domainOf[n.rack]]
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
