// Package placement decides which nodes should hold each queue. It is pure and
// deterministic, and knows nothing of how a copy is moved.
//
// In order of importance, it
//
//  1. sends no copy to a node that lacks the room for it;
//  2. keeps copies off departing and full nodes, but never shrinks a queue to do so;
//  3. puts a queue's copies in distinct racks, or as evenly as racks allow;
//  4. keeps every disk about as full as the cluster (disk.go);
//  5. keeps every node about as busy as the median one (traffic.go);
//  6. keeps every node within about a tenth of its share of copies, which
//     follows the size of its disk (balance.go);
//  7. keeps each node's neighbours (those it shares a queue with) few, so that
//     links carry batches and heartbeats stay cheap in a large cluster (graph.go);
//  8. evens out preferred leaders.
//
// Nothing moves without cause. Each kind of evening out starts only when a node
// is well off, and then goes most of the way. None may undo a more important
// one. So a cluster whose queues stay as they are comes to rest.
package placement

import (
	"cmp"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
)

// maxCopies is the size of the largest group.
const maxCopies = 5

// Node is a place for copies. One that a queue names but that is not listed
// counts as departing and down.
type Node struct {
	ID         ident.Node
	Name, Rack string
	// Lost says that a Departing node was not retired: it may yet come back.
	Lost bool
	// Draining says that a Departing node is not done yet, so that it may still be an initial member.
	Draining bool
	// MayShareRacks lets a Departing node's copies go to a rack that has one
	// already, when the other racks lack room. Otherwise they wait.
	MayShareRacks bool
	// Departing nodes must end up with nothing. They are draining, drained,
	// removed, superseded by a new disk, or dead past their grace period.
	Departing bool
	// Down nodes are unreachable now. They take no copies, and keep theirs unless
	// they are also Departing, in which case theirs are replaced first.
	Down bool
	// Closed nodes are in maintenance. They keep their copies and take none.
	Closed bool
	// Full nodes are past their disk alarm. Their copies cannot take messages, so
	// they are replaced wherever there is room.
	Full bool
	// Spared nodes lead no queue, whatever is preferred.
	Spared bool

	// DiskBytes is the size of the disk, or zero if that is unknown. OtherBytes of
	// it are used by anything but copies. The alarm starts when only ReserveBytes are free.
	DiskBytes, OtherBytes, ReserveBytes int64
	// ClientLoad is the work that the node does for its own clients, in the unit of Queue.Load.
	ClientLoad float64
}

func (n *Node) open() bool { return !n.Departing && !n.Down && !n.Closed && !n.Full }

// evacuating reports whether n's copies should all go elsewhere. One that is down
// keeps them for its grace period, however full it was.
func (n *Node) evacuating() bool { return n.Departing || n.Full && !n.Down }

// Queue is a group to be placed.
type Queue struct {
	Group  ident.Group
	Copies int // 1 to 5; zero means as many as Desired has
	// Desired is the placement so far. The first is the preferred leader.
	Desired []ident.Node
	// Holders are the voters now, as far as is known. Nil means Desired.
	Holders []ident.Node
	// Moving says that the group has not yet settled on Desired.
	Moving bool
	// Awaited says that a departing node is not done until it has, even if that
	// node's own copy has already gone.
	Awaited bool
	// Leader leads it now, if that is known.
	Leader ident.Node
	// Bytes is the size of one copy, and GrowthBytes what it is expected to gain
	// in the time that moves take.
	Bytes, GrowthBytes int64
	// Load is the work that it gives its leader, in entries a second or their equivalent.
	Load float64
}

// Move is a new placement for a group.
type Move struct {
	Group   ident.Group
	Desired []ident.Node
}

// Options tune the planner. The zero value does only what is necessary.
type Options struct {
	// Neighbours is the preferred bound on a node's distinct peers. Zero means
	// 32, and a negative number means no bound.
	Neighbours int
	// Balance also evens out the numbers of copies and leaders, so that a node
	// that has joined takes its share.
	Balance bool
	// BusyAbove, unless it is zero, spreads traffic if a node's load is more than
	// this many times the median.
	BusyAbove float64
}

// Result is a plan.
type Result struct {
	// Moves are the queues whose placement should change, most endangered first.
	Moves []Move
	// Homeless are the queues, in the order given, with a copy that must move and
	// that no node has room for. MissingBytes is the size of those copies.
	Homeless     []ident.Group
	MissingBytes int64
	// UsedBytes is what each node's disk will hold once the moves are done.
	UsedBytes map[ident.Node]int64
	// SpreadTraffic says that some of the moves are for traffic.
	SpreadTraffic bool
}

// Plan says what should move. It does not modify its arguments.
func Plan(nodes []Node, queues []Queue, o Options) Result {
	c := newCluster(nodes, queues, o)
	c.repair()
	c.spreadOverRacks()
	if o.Balance {
		c.balanceCopies()
		c.balanceLeaders()
	}
	// After the numbers: a new node then has its neighbours, and is not sent large queues from all over.
	c.shedBytes()
	r := Result{MissingBytes: c.missingBytes, UsedBytes: make(map[ident.Node]int64, len(nodes))}
	if o.BusyAbove > 0 {
		r.SpreadTraffic = c.spreadTraffic(o.BusyAbove)
	}
	r.Moves = c.moves()
	for i := range c.queues {
		if c.queues[i].homeless {
			r.Homeless = append(r.Homeless, queues[i].Group)
		}
	}
	for i := range c.nodes {
		r.UsedBytes[c.nodes[i].ID] = c.nodes[i].OtherBytes + c.nodes[i].bytes
	}
	return r
}

// moves lists the queues that have changed.
func (c *cluster) moves() []Move {
	type change struct{ queue, danger int }
	var changes []change
	for i := range c.queues {
		if q := &c.queues[i]; q.touched && !slices.EqualFunc(q.members.all(), c.input[i].Desired, c.is) {
			changes = append(changes, change{i, c.danger(q)})
		}
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Or(b.danger-a.danger, a.queue-b.queue) })
	moves := make([]Move, len(changes))
	for i, ch := range changes {
		moves[i] = Move{c.input[ch.queue].Group, c.ids(c.queues[ch.queue].members)}
	}
	return moves
}

// danger ranks a queue by the copies it lacks, then by those it is about to lose.
func (c *cluster) danger(q *queue) int {
	lacking, leaving := int(q.copies), 0
	for _, n := range q.holders.all() {
		if !c.nodes[n].Down && !c.nodes[n].Full {
			lacking--
		}
		if c.nodes[n].Departing {
			leaving++
		}
	}
	return max(lacking, 0)*(len(q.holders.nodes)+1) + leaving
}
