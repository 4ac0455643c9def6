package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/net/peer/memnet"
	"github.com/drover-mq/drover/internal/net/trunk"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/wal"
	"github.com/drover-mq/drover/internal/server/core"
)

// cellsMax is the most cells that a machine of the Cells storm runs.
const cellsMax = 4

// host is a machine. Whatever stops it, cuts it off, or replaces or fills its disk does so to all its cells.
type host struct {
	// cells are in order of number. A further cell is listed from its first start.
	cells []*node
	// lastCell is the highest that its command line asks for.
	lastCell ident.Cell
	siblings core.Siblings
	// hub and hubPort are its process's end of the trunks, if it can have further cells.
	hub     *trunk.Hub
	hubPort *memnet.Port
	// lives counts the data directories that it has begun from nothing.
	lives int
	// scrapped says that it is gone for good, and shelved that it cannot start for now.
	scrapped, shelved bool
	// older says that its binary knows only the first cluster version: see upgrade.go.
	older bool
	// bootedAt is when its kernel last started, or its disk came to another machine.
	bootedAt time.Duration
	odometer odometer
	// gainPPM is how fast its monotonic clock runs: see stock.go.
	gainPPM int64
	ailments
}

// Cells plays one of the other storms on machines that run one to four cells, and change that number between starts.
func Cells(seed uint64, w io.Writer) Result {
	c := newCellCluster(seed, w)
	if seed%7 == 6 {
		return c.runUpgrade()
	}
	storms := []func(*cluster){func(*cluster) {}, (*cluster).ambush, (*cluster).regroups, (*cluster).blackouts, (*cluster).sicken}
	return c.run(func(c *cluster) {
		c.repeat(pick(c, 2*time.Second, 8*time.Second), c.changeCells)
		storms[seed%uint64(len(storms))](c)
	})
}

// SharedDisks plays the Cramped and Drains storms on machines whose cells share one small disk.
func SharedDisks(seed uint64, w io.Writer) Result {
	if seed%3 == 2 { // Cramped would choose disks that are too small for several logs.
		return newCellCluster(seed, w).runDrains(seed / 3)
	}
	return newCellCluster(seed, w).runCramped(seed)
}

func newCellCluster(seed uint64, w io.Writer) *cluster {
	c := newCluster(seed, w)
	c.drawLastCell = func() ident.Cell { return ident.Cell(c.rand.IntN(cellsMax)) }
	return c
}

// smallSegmentBytes suits a small disk. Cells that share one have smaller files, as real ones do.
func (c *cluster) smallSegmentBytes() int {
	const ofOneLog = 128 << 10
	if c.hasCells() {
		return ofOneLog / cellsMax
	}
	return ofOneLog
}

func (h *host) cellDisks() (disks []*memdisk.Disk) {
	for _, n := range h.cells {
		disks = append(disks, n.disk)
	}
	return disks
}

func (c *cluster) hasCells() bool { return c.drawLastCell != nil }

// newMachine adds a machine that has not started yet, and returns its first cell.
func (c *cluster) newMachine(name, claim, addr, rack string) *node {
	n := &node{host: &host{}, name: name, claim: claim, addr: addr, rack: rack, disk: c.newDisk(len(c.machines()))}
	n.cells, c.nodes = []*node{n}, append(c.nodes, n)
	if c.hasCells() {
		n.lastCell = c.drawLastCell()
	}
	return n
}

func (n *node) isFirst() bool { return n.cell == ident.FirstCell }
func (n *node) first() *node  { return n.cells[0] }

func (n *node) runsFirst() bool { return n.isFirst() && n.running() }

func (n *node) sharesHost(other *node) bool { return n.host == other.host }

func (h *host) runningCells() []*node {
	return slices.DeleteFunc(slices.Clone(h.cells), func(n *node) bool { return !n.running() })
}

// hasProcess reports whether any cell has begun a run, and not ended it.
func (h *host) hasProcess() bool {
	return slices.ContainsFunc(h.cells, func(n *node) bool { return n.process != nil && !n.halted })
}

// openTrunks precedes the start of a cell. An older binary has none.
func (c *cluster) openTrunks(n *node) {
	if !c.hasCells() || n.hasProcess() {
		return
	}
	if n.hub, n.hubPort = c.net.ListenForTrunks(c.NewLoop(), n.first().addr); n.older {
		n.hub = nil
		n.hubPort.Close()
	}
}

// trunksFrom has half of the clusters use trunks from the start, a quarter once they have grown by a machine, and the rest if they are large.
func (c *cluster) trunksFrom() int { return [...]int{1, 1, c.shape.nodes + 1, 0}[c.seed%4] }

// ownerOf returns the machine's address for that of its trunks, and any other as it is.
func ownerOf(addr string) string {
	if machine, cell := ident.SplitAddress(addr); cell == trunk.Endpoint {
		return machine
	}
	return addr
}

func (h *host) setFull(full bool) {
	h.full = full
	for _, n := range h.cells {
		n.disk.SetFull(full)
	}
}

// machines returns the first cell of each.
func (c *cluster) machines() []*node { return c.where((*node).isFirst) }

// machineOnDisk returns the machine that n's siblings are cells of, or zero if none has an identity.
func (n *node) machineOnDisk() ident.Machine {
	for _, o := range n.cells {
		if o != n && o.identity != nil {
			return o.identity.id.Machine()
		}
	}
	for _, o := range n.cells {
		if o != n && o.hasDirectory && o.namedFor != 0 {
			return o.namedFor
		}
	}
	return 0
}

// startFurtherCells does what a process does once its first cell runs. It starts every
// cell that it finds on the disk, and then the new ones as soon as the cluster allows them.
func (c *cluster) startFurtherCells(first *node, p *process) {
	if p.halted {
		return
	}
	allowed, known := p.CellsToRun()
	mayAdd, isWaiting := known && allowed == first.lastCell && !first.paused, false
	for number := ident.Cell(1); number <= first.lastCell || int(number) < len(first.cells); number++ {
		isOnDisk := int(number) < len(first.cells) && first.cells[number].hasDirectory
		switch {
		case first.paused, !isOnDisk && number <= first.lastCell && !mayAdd:
			isWaiting = true
		case int(number) == len(first.cells):
			n := &node{host: first.host, cell: number, name: number.Address(first.name), claim: first.claim, rack: first.rack, disk: memdisk.New()}
			n.disk.SetFull(n.full)
			first.cells, c.nodes = append(first.cells, n), append(c.nodes, n)
			fallthrough
		case isOnDisk || number <= first.lastCell:
			c.startCell(first.cells[number])
		}
	}
	if isWaiting {
		c.After(50*time.Millisecond, func() { c.startFurtherCells(first, p) })
	}
}

// restartCell starts a cell that has given up. Its siblings may have too, and each has its own next attempt.
func (c *cluster) restartCell(n *node) {
	switch {
	case n.isFirst():
		c.startCell(n)
	case !n.hasDirectory: // The disk has been replaced meanwhile.
	case n.first().running() && n.paused:
		c.After(time.Second, func() { c.restartCell(n) })
	case n.first().running():
		c.startCell(n)
	}
}

// deleteCell removes the directory of a cell that has retired. The ledger does not excuse anything that goes with it.
func (c *cluster) deleteCell(n *node) {
	if aside := wal.ListAside(n.disk); len(aside) > 0 {
		c.failf("%s retired with set-aside files: %v", n.name, aside)
	}
	c.counts["cells deleted"]++
	n.disk, n.identity, n.hasDirectory = memdisk.New(), nil, false
	n.disk.SetFull(n.full)
	if first := n.first(); first.running() {
		c.startFurtherCells(first, first.process)
	}
}

// setSiblingsAside does what a process does when its first cell's metadata has been disproved.
func (c *cluster) setSiblingsAside(first *node, cause error) {
	for _, n := range first.cells[1:] {
		if n.identity != nil {
			c.killCell(n)
			c.reapCell(n)
			if err := core.SetAside(n.disk, n.loop, cause); err != nil {
				c.failf("%s cannot set its files aside: %v", n.name, err)
			}
			n.identity = nil
		}
	}
}

// isSpare reports whether n is a cell that its machine no longer wants.
func (n *node) isSpare() bool { return n.cell > n.lastCell }

// isAbsent reports whether n is a cell that is neither wanted nor on the disk.
func (n *node) isAbsent() bool { return n.isSpare() && !n.hasDirectory }

// changeCells restarts a machine with another number of cells.
func (c *cluster) changeCells() {
	n := c.any(func(n *node) bool { return n.runsFirst() && !n.paused })
	if n == nil || c.calm {
		return
	}
	c.crash(n, pick(c, (*cluster).kill, (*cluster).stopInOrder))
	n.lastCell = c.drawLastCell()
	c.tell("OPERATOR: %s is to have %d cells", n.name, n.lastCell+1)
	c.counts["changes of the number of cells"]++
}

// checkMachines requires that no confirm can rest on one machine, unless the group has only one copy.
// It goes by where the cells really run, and not by what their IDs say.
func (w *watcher) checkMachines(config member.Config) {
	together := func(a, b member.Member) bool {
		x, y := w.c.disks[a.Node], w.c.disks[b.Node]
		return x != y && x.failsWith(y)
	}
	for i, a := range config.Members {
		for _, b := range config.Members[:i] {
			if !together(a, b) {
				continue
			}
			if a.Reserve && b.Reserve {
				w.c.counts[fmt.Sprintf("moves between siblings, with %d voters", config.Size(member.After))]++
			}
			sameSide := func(s member.Side) bool { return a.VotesOn(s) && b.VotesOn(s) }
			if slices.ContainsFunc([]member.Side{member.Before, member.After}, sameSide) {
				w.failf("a confirm may rest on one machine: %s", w.c.describe(config))
			}
		}
		if w.group.GroupID() == ident.MetaGroup && !w.c.disks[a.Node].node.isFirst() {
			w.failf("the metadata has a copy on %s", w.c.name(a.Node))
		}
	}
}
