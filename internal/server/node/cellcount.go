package node

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/core"
)

// CellsMax is the most cells that a node can be asked to run.
const CellsMax = 64

// The rule for the number of cells. They count the cells for queues, without the metadata's. journal/cells.md has the measurements.
const (
	// coresPerCell is what a saturated loop keeps busy, with the threads that read, encrypt and write for it.
	coresPerCell = 2.5
	// Cells that share trunks cost no further packets, so a node takes more, and each loop has more time to spare: see journal/trunks.md.
	coresPerSharingCell = 2
	queueCellsMax       = 8
	// Each cell has a log of its own, and its part of every account of memory.
	memoryBytesPerCell = 2 << 30
	diskBytesPerCell   = 4 << 30
	// clusterCellsMax keeps a large cluster from multiplying the nodes that its metadata leader serves.
	clusterCellsMax = 256
	// cellMemoryBytesMin holds even if the operator chooses the number.
	cellMemoryBytesMin = 128 << 20
)

// givenProcessors is GOMAXPROCS before each socket.Poller adds one.
var givenProcessors = runtime.GOMAXPROCS(0)

// A further cell costs memory and wake-ups, so a node stays with one until one of these is reached on some machine of its cluster.
const (
	manyCopies  = 128
	manyClients = 1000
	// The loop counts as busy once the checks in which it lags by busyLag outnumber the others by busyChecks.
	busyLag     = time.Millisecond
	busyChecks  = 200
	checkPeriod = loop.Grain
	// From manyMachines on, the metadata leader's work in a drain is felt by the clients of its loop.
	manyMachines = 16
)

// means is what a node has to run cells with, and what it needs them for.
type means struct {
	processors, cores int
	// sharers counts the nodes that run on those cores, this one included.
	sharers                              int
	memoryBytes, messageBytes, diskBytes int64
	// machines are those in the cluster, and cellsOnDisk includes the first.
	machines, cellsOnDisk int
	// hasWork says that the cluster has enough to do for several cells.
	// isEmptyVoter says that the node votes in the metadata, and would have next to nothing to move to a second cell.
	hasWork, isEmptyVoter bool
	usesTrunks            bool
}

// cells returns the default of --cells.
func (m means) cells() int {
	least := 1
	if m.machines >= manyMachines && (m.isEmptyVoter || m.cellsOnDisk > 1) && m.affordable() > 0 {
		least = 2
	}
	// Work and neighbours come and go, and each change of the number moves copies. So neither takes a cell from a node that has it.
	kept := max(min(m.cellsOnDisk, m.cellsFor(m.cores, CellsMax, true)), least)
	if !m.hasWork || kept > 2 && m.sharers > 1 {
		return kept
	}
	return max(kept, m.cellsFor(m.cores/m.sharers, clusterCellsMax/max(m.machines, 1), m.usesTrunks))
}

// affordable is how many cells for queues the memory and the disk allow.
func (m means) affordable() int {
	return int(min(queueCellsMax, m.memoryBytes/max(memoryBytesPerCell, core.MemoryBytesFor(m.messageBytes)), m.diskBytes/diskBytesPerCell))
}

func (m means) cellsFor(cores, bound int, usesTrunks bool) int {
	cores = min(cores, m.processors)
	forQueues := int(math.Round(float64(cores) / coresPerCell))
	if usesTrunks {
		forQueues = cores / coresPerSharingCell
	}
	if forQueues = min(forQueues, m.affordable(), bound-1); forQueues > 1 {
		return 1 + forQueues
	}
	return 1
}

// cellClaim is the number of cells that a first cell asks its cluster for. It is used on the loop.
type cellClaim struct {
	means means
	// countSharers is called as late as it can be, since nodes that are started together would not yet see each other.
	countSharers func() int
	sharers      int // zero until they are counted
	// settled is zero while the number may still change.
	settled int
	hasWork bool // on this machine
}

// newCellClaim is a variable, so that a test can pretend to a large machine.
var newCellClaim = func(cfg Config, onDisk cellDirs, diskBytes int64) cellClaim {
	return cellClaim{
		means: means{
			processors: givenProcessors, cores: runtime.NumCPU(), cellsOnDisk: 1 + len(onDisk.paths),
			memoryBytes: cfg.MemoryBytes, messageBytes: cfg.MessageBytes, diskBytes: diskBytes,
		},
		countSharers: countSharers, settled: cfg.Cells,
	}
}

// lastCell is core.Config.LastCell.
func (n *node) lastCell() ident.Cell {
	if n.claim.settled > 0 {
		return ident.Cell(n.claim.settled - 1)
	}
	// A new node first asks for all the cells that it may need, so that no plan is made for its first cell alone.
	m, cluster := n.claim.means, n.core.Feed.Cluster()
	if m.hasWork = cluster == nil; cluster != nil {
		m.machines = len(meta.Machines(cluster.Nodes, func(o meta.Node) bool { return !o.Departing() }))
		m.usesTrunks = n.core.UsesTrunks(cluster)
	}
	if n.core.Feed.Synced() {
		isCalm := !slices.ContainsFunc(cluster.Nodes, func(o meta.Node) bool { return o.Down || o.Departing() })
		m.isEmptyVoter = isCalm && slices.Contains(cluster.Voters, n.core.Mesh.Self()) && !n.isCrowded()
		// The number is chosen once in a run, so a voter that takes a second cell takes all.
		m.hasWork = n.claim.hasWork || m.isEmptyVoter && m.machines >= manyMachines ||
			slices.ContainsFunc(cluster.Nodes, func(o meta.Node) bool { return o.LastCell > 1 && o.ID != n.core.Mesh.Self() && runsCells(cluster, o) })
	}
	if m.sharers = 1; m.hasWork && m.cellsFor(m.cores, CellsMax, m.usesTrunks) > 1 {
		if n.claim.sharers == 0 {
			n.claim.sharers = n.claim.countSharers()
		}
		m.sharers = n.claim.sharers
	}
	return ident.Cell(m.cells() - 1)
}

// runsCells reports whether a machine has started further cells, and has not merely asked for them.
func runsCells(cluster *meta.Cluster, first meta.Node) bool {
	return slices.ContainsFunc(cluster.Nodes, func(o meta.Node) bool { return !o.IsFirst() && o.ID.IsSibling(first.ID) })
}

func (n *node) isCrowded() bool {
	return len(n.core.Raft.Replicas()) > manyCopies || n.clients() > manyClients
}

// awaitWork has the node ask for more cells once it has enough to do. It must be called on the loop.
func (n *node) awaitWork(busy int) {
	switch m := n.claim.means; {
	case n.claim.settled > 0 || m.cellsFor(m.cores, CellsMax, false) == 1:
	case busy >= busyChecks || n.isCrowded():
		n.claim.hasWork, n.claim.sharers = true, 0
		n.core.Feed.ReviewClaim()
	case n.loop.Lag() >= busyLag:
		n.loop.Within(checkPeriod, func() { n.awaitWork(busy + 1) })
	default:
		n.loop.Within(checkPeriod, func() { n.awaitWork(max(busy-1, 0)) })
	}
}

// checkCellMemory refuses a memory limit of which a cell's share would be too small.
func checkCellMemory(cfg Config) error {
	forQueues := int64(max(cfg.Cells-1, 1))
	size := func(bytes int64) string { return humanize.IBytes(uint64(bytes)) }
	switch need := core.MemoryBytesFor(cfg.MessageBytes); {
	case cfg.MemoryBytes < need:
		return fmt.Errorf("a --max-message-size of %s needs a memory limit of %s, and this node has %s", size(cfg.MessageBytes), size(need), size(cfg.MemoryBytes))
	case forQueues > 1 && cfg.MemoryBytes < forQueues*max(need, cellMemoryBytesMin):
		return fmt.Errorf("--cells %d needs a memory limit of %s, and this node has %s", cfg.Cells, size(forQueues*max(need, cellMemoryBytesMin)), size(cfg.MemoryBytes))
	}
	return nil
}

// memoryShare divides the limit among the cells that may have queues. Those that are on the disk do, even if they are no longer wanted.
func memoryShare(limitBytes int64, cells int, onDisk cellDirs) int64 {
	forQueues := max(cells-1, 1)
	for cell := range onDisk.paths {
		if int(cell) >= cells {
			forQueues++
		}
	}
	return limitBytes / int64(forQueues)
}
