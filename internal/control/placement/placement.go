// Package placement decides which nodes should hold each queue. It is pure and
// deterministic, and knows nothing of how a copy is moved.
//
// In order of importance, it
//
//  1. keeps copies off departing nodes, but never shrinks a queue to do so;
//  2. puts a queue's copies in distinct racks, or as evenly as racks allow;
//  3. keeps every node within about a tenth of its fair share of copies;
//  4. keeps each node's neighbours (those it shares a queue with) few, so that
//     links carry batches and heartbeats stay cheap in a large cluster;
//  5. evens out bytes and preferred leaders.
//
// Nothing moves without cause. Evening out starts only when a node is well off
// its share and then goes most of the way, and bytes steer moves but never
// cause them. So planning again on a plan's own result gives no moves.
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
	// Draining says that a Departing node is not done yet, so that it may still found a queue.
	Draining bool
	// Departing nodes must end up with nothing. They are draining, drained,
	// removed, superseded by a new disk, or dead past their grace period.
	Departing bool
	// Down nodes are unreachable now. They take no copies, and keep theirs unless
	// they are also Departing, in which case theirs are replaced first.
	Down bool
	// Closed nodes are nearly full, or in maintenance. They keep their copies and
	// take none.
	Closed bool
}

func (n *Node) open() bool { return !n.Departing && !n.Down && !n.Closed }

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
	Bytes   int64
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
	// Balance also evens out load, so that a node that has joined takes its share.
	Balance bool
}

// Plan returns the queues whose placement should change, most endangered first.
// It does not modify its arguments.
func Plan(nodes []Node, queues []Queue, o Options) []Move {
	c := newCluster(nodes, queues, o)
	c.repair()
	c.spreadOverRacks()
	if o.Balance {
		c.balanceCopies()
		c.balanceLeaders()
	}
	return c.moves()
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
		if !c.nodes[n].Down {
			lacking--
		}
		if c.nodes[n].Departing {
			leaving++
		}
	}
	return max(lacking, 0)*(len(q.holders.nodes)+1) + leaving
}
