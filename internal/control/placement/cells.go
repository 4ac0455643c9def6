package placement

import (
	"cmp"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
)

// The rest of the package chooses machines. The cells of a machine are merged into one node, so its disk, its share and its
// links count once. This file then chooses a cell for each copy. It prefers the number that the queue's other copies have,
// so that a cell replicates with one cell of each neighbour, and not with all of them.
//
// Cells that are down or departing without the rest of their machine make a node of their own: see machine.go.

const (
	// A machine's cells are evened out once two differ by unevenAbove, as a part of a cell's share of copies.
	unevenAbove = 0.25
	// alikeWithin is how much of its share a cell may have over the emptiest, and still be chosen for its number.
	alikeWithin = 0.10
	// cellMoveBytesMax is the largest copy that is moved to even out the cells. So more cells never mean that a backlog is copied.
	cellMoveBytesMax = 32 << 20
	// cellBusyAbove is the load at which a cell is out of balance, as a part of the mean on its machine.
	cellBusyAbove = 1.5
)

// cell is one of the Nodes that were merged, with what the placement so far gives it.
type cell struct {
	id     ident.Node
	number ident.Cell
	bare   bool

	copies, leaders int
	load            float64
}

// isSurplus reports whether the cell's machine has been told to run without it.
func (k *cell) isSurplus() bool { return k.bare && k.number != ident.FirstCell }

// work is what the cell would bear if all queues were equally busy.
func (k *cell) work() float64 { return float64(k.leaders) + followerLoad*float64(k.copies-k.leaders) }

// mergeCells returns one node for the cells of a machine that are in the same state. It has the ID of the lowest.
func mergeCells(cells []Node) []node {
	type state struct {
		machine                         ident.Machine
		departing, draining, down, lost bool
	}
	nodes, positions, awaited := make([]node, 0, len(cells)), make(map[state]int, len(cells)), ident.Machines{}
	for _, in := range slices.SortedFunc(slices.Values(cells), func(a, b Node) int { return cmp.Or(cmp.Compare(a.Cell, b.Cell), cmp.Compare(a.ID, b.ID)) }) {
		key := state{in.ID.Machine(), in.Departing, in.Draining, in.Down, in.Lost}
		at, known := positions[key]
		if known {
			nodes[at].absorb(in)
		} else {
			at, positions[key], nodes = len(nodes), len(nodes), append(nodes, node{Node: in})
		}
		nodes[at].cells = append(nodes[at].cells, cell{id: in.ID, number: in.Cell, bare: in.Bare, load: in.ClientLoad})
		if in.expectedBack() {
			awaited.Add(in.ID)
		}
	}
	for i := range nodes {
		n := &nodes[i]
		// Cells come back one by one. The first would otherwise seem to be a machine with far too few copies.
		n.Closed = n.Closed || awaited[n.ID.Machine()] && !n.Down
		n.load = n.ClientLoad
		n.cells[0].bare = n.cells[0].bare && !n.Bare // One cell must take copies.
	}
	return nodes
}

// absorb adds another cell of n's machine. Each has taken the other's copies for foreign files.
func (n *Node) absorb(o Node) {
	own := func(n *Node) int64 { return n.HeldBytes - n.UnfetchedBytes + n.FreeingBytes }
	used := n.OtherBytes + own(n)
	if n.DiskBytes == 0 || o.DiskBytes > 0 && o.OtherBytes+own(&o) < used { // An older report may still count what has been erased.
		used = o.OtherBytes + own(&o)
	}
	n.HeldBytes, n.UnfetchedBytes, n.FreeingBytes = n.HeldBytes+o.HeldBytes, n.UnfetchedBytes+o.UnfetchedBytes, n.FreeingBytes+o.FreeingBytes
	n.DiskBytes, n.ReserveBytes, n.OtherBytes = max(n.DiskBytes, o.DiskBytes), max(n.ReserveBytes, o.ReserveBytes), max(used-own(n), 0)
	n.LogGrowthBytes, n.ClientLoad = n.LogGrowthBytes+o.LogGrowthBytes, n.ClientLoad+o.ClientLoad
	n.Closed, n.Full, n.Erasing = n.Closed || o.Closed, n.Full || o.Full, n.Erasing || o.Erasing
	n.Slow, n.Loading, n.Resuming = n.Slow || o.Slow, n.Loading && o.Loading, n.Resuming || o.Resuming
	n.Spared, n.Bare = n.Spared && o.Bare, n.Bare && o.Bare
}

// Machines merges the cells of each machine, as the planner does.
func Machines(cells []Node) (machines []Node) {
	for _, n := range mergeCells(cells) {
		machines = append(machines, n.Node)
	}
	return machines
}

// cellAmong returns the first of some IDs that is a cell of n, or nil.
func (n *node) cellAmong(ids []ident.Node) *cell {
	for _, id := range ids {
		for i := range n.cells {
			if n.cells[i].id == id {
				return &n.cells[i]
			}
		}
	}
	return nil
}

// cellLevels describes the cells of a machine that take copies.
type cellLevels struct {
	share, meanLoad float64
	fewest, most    int // copies
}

func (n *node) cellLevels() cellLevels {
	l, takers := cellLevels{fewest: n.copies}, 0.0
	for i := range n.cells {
		if k := &n.cells[i]; !k.bare {
			takers, l.meanLoad, l.fewest, l.most = takers+1, l.meanLoad+k.load, min(l.fewest, k.copies), max(l.most, k.copies)
		}
	}
	l.share, l.meanLoad = float64(n.copies)/takers, l.meanLoad/takers
	return l
}

func (l cellLevels) tooBusy(k *cell) bool { return k.load > max(cellBusyAbove*l.meanLoad, loadMin) }

// memberCells has the cell of each member of a queue, in order. One that has yet to be chosen is nil.
type memberCells [maxCopies]*cell

// occupy adds the copy of q's member number i to a cell, or with a delta of -1 takes it away.
func (c *cluster) occupy(k *cell, q *queue, i, delta int) {
	k.copies += delta * q.weight()
	k.leaders += delta * q.weight() * count(i == 0)
	k.load += float64(delta) * c.loadOn(q, q.members.nodes[i])
}

// keptCells returns the cells that q already has on its members. It calls off a move between siblings that cannot end.
func (c *cluster) keptCells(q *queue) (cells memberCells) {
	in := &c.input[q.number]
	for i, m := range q.members.all() {
		n := &c.nodes[m]
		wanted, held := n.cellAmong(in.Desired), n.cellAmong(in.Holders)
		cannotMove := q.members.size == 2 || m == q.cramped || n.Full
		if cells[i] = wanted; wanted == nil || held != nil && cannotMove && !slices.Contains(in.Holders, wanted.id) {
			cells[i] = held
		}
	}
	return cells
}

// countKeptCells must run before any cell is chosen.
func (c *cluster) countKeptCells() {
	for i := 0; c.hasCells && i < len(c.queues); i++ {
		for at, k := range c.keptCells(&c.queues[i]) {
			if k != nil {
				c.occupy(k, &c.queues[i], at, +1)
			}
		}
	}
}

// bestCell chooses the cell for q's member number i.
func (c *cluster) bestCell(q *queue, i int, cells *memberCells) (best *cell) {
	n := &c.nodes[q.members.nodes[i]]
	levels, least := n.cellLevels(), [3]float64{}
	for j := range n.cells {
		k, alike := &n.cells[j], 0
		for at, other := range cells {
			alike += count(at != i && other != nil && other.number == k.number)
		}
		excess, burden := float64(k.copies-levels.fewest)-max(alikeWithin*levels.share, noise-1), k.work()
		if c.hot(q) {
			excess, burden = k.load-levels.meanLoad, k.load
		}
		cost := [3]float64{max(excess, 0), -float64(alike), burden}
		if !k.bare && (best == nil || slices.Compare(cost[:], least[:]) < 0) {
			best, least = k, cost
		}
	}
	return best
}

// fillCells chooses the cells that q lacks, and appends the IDs of all to ids.
func (c *cluster) fillCells(ids []ident.Node, q *queue, cells *memberCells) []ident.Node {
	for i := range q.members.all() {
		if cells[i] == nil {
			cells[i] = c.bestCell(q, i, cells)
			c.occupy(cells[i], q, i, +1)
		}
		ids = append(ids, cells[i].id)
	}
	return ids
}

// cellsOfNew chooses the cells of a new queue. Its leader is first, if that cell takes copies.
func (c *cluster) cellsOfNew(members set, first ident.Node) []ident.Node {
	q, cells := queue{members: members, leader: none}, memberCells{}
	if members.size > 0 {
		if k := c.nodes[members.nodes[0]].cellAmong([]ident.Node{first}); k != nil && !k.bare {
			cells[0] = k
			c.occupy(k, &q, 0, +1)
		}
	}
	return c.fillCells(make([]ident.Node, 0, members.size), &q, &cells)
}

// chooseCells ends a plan. It returns the new placements, by the queues' positions in the input.
func (c *cluster) chooseCells(o Options) map[int][]ident.Node {
	c.countKeptCells()
	for _, i := range c.open {
		n := &c.nodes[i]
		levels := n.cellLevels()
		n.hasUnevenCells = o.Balance && float64(levels.most-levels.fewest) > max(unevenAbove*levels.share, noise)
	}
	changed, ids := map[int][]ident.Node{}, make([]ident.Node, 0, maxCopies)
	for i := range c.queues {
		q := &c.queues[i]
		if !q.touched && !c.hasCells {
			continue
		}
		cells := c.keptCells(q)
		isAtRest := !q.moving && len(c.input[i].Desired) == int(q.members.size) && !slices.Contains(cells[:q.members.size], nil)
		// Two voters cannot swap one of them for its sibling: see strandsPair.
		if isAtRest && !q.blocked && !c.makingRoom && q.members.size != 2 && c.steady(q) {
			for at := range q.members.all() {
				c.reconsiderCell(q, at, &cells, o.Lasting)
			}
		}
		if ids = c.fillCells(ids[:0], q, &cells); !slices.Equal(ids, c.input[i].Desired) {
			changed[i] = slices.Clone(ids)
		}
	}
	return changed
}

// reconsiderCell moves the copy of q's member number i to a sibling, if its cell should have fewer.
func (c *cluster) reconsiderCell(q *queue, i int, cells *memberCells, lasting map[Imbalance]bool) {
	m, from := q.members.nodes[i], cells[i]
	n := &c.nodes[m]
	isBusy := c.hot(q) && lasting[Imbalance{from.id, CellLoad}]
	isCrowded := n.hasUnevenCells && !c.hot(q)
	if !from.bare && !isBusy && !isCrowded || q.bytes > cellMoveBytesMax && !from.isSurplus() {
		return
	}
	if !n.open() || n.Slow && !from.bare || !c.hasRoom(m, &queue{bytes: q.soonBytes(), cramped: q.cramped}) {
		return
	}
	to := c.bestCell(q, i, cells)
	evensLoad := isBusy && n.cellLevels().tooBusy(from) && to.load+c.loadOn(q, m) < from.load*(1-loadGap)
	evensCopies := isCrowded && float64(from.copies) > n.cellLevels().share && to.copies+q.weight() < from.copies
	if from.bare || evensLoad || evensCopies {
		c.occupy(from, q, i, -1)
		c.occupy(to, q, i, +1)
		cells[i] = to
		n.leavingBytes += q.bytes
	}
}

// busyCells returns the cells that bear much more than their siblings.
func (n *node) busyCells() (found []Imbalance) {
	levels := n.cellLevels()
	for i := range n.cells {
		if k := &n.cells[i]; levels.tooBusy(k) {
			found = append(found, Imbalance{k.id, CellLoad})
		}
	}
	return found
}
