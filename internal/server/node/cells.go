package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/core"
)

// cellPatience is how long a cell that runs, but cannot join, keeps its machine from taking clients.
const cellPatience = 5 * time.Second

// errFirstCellEnded stops the further cells. It must not wrap the first cell's cause, which they would take for their own.
var errFirstCellEnded = errors.New("the node's first cell has stopped")

// seat says which of a process's cells a node is.
type seat struct {
	cell ident.Cell
	dir  string
	// machine is as in core.Config.
	machine ident.Machine
	// memoryBytes is its share of the memory limit when it starts.
	memoryBytes int64
	// first is nil for the first cell, which has the ports and starts the others.
	first *node
	// odometer is opened by the first cell, for all of them.
	odometer *odometer
}

// siblings are a first cell and those that it has started. They all end with that run of it.
type siblings struct {
	shared  core.Siblings
	running sync.WaitGroup
	// changed wakes keepCells.
	changed chan struct{}
	// serving has the cells that have started, by number.
	serving     [CellsMax]atomic.Pointer[node]
	lowOnMemory atomic.Bool
	division    division
	trunks      trunks

	mu sync.Mutex
	// awaited has every further cell that is being run, and says whether the machine's clients wait for it.
	awaited map[ident.Cell]bool
	// areKnown says that the cluster has said which cells may run.
	areKnown bool
}

func newSiblings() *siblings {
	return &siblings{changed: make(chan struct{}, 1), awaited: map[ident.Cell]bool{}}
}

func (s *siblings) wake() {
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

// keepCells starts every cell that is on the disk, since it may vote, and then the others that the cluster allows.
func (n *node) keepCells(ctx context.Context, onDisk cellDirs) {
	s := n.siblings
	for cell := range onDisk.paths {
		n.startCell(ctx, cell, n.memoryBytes)
	}
	n.loop.Post(func() {
		n.core.Feed.OnCluster(func(*meta.Cluster) { s.wake() })
		s.wake()
		n.awaitWork(0)
	})
	s.running.Go(func() {
		for {
			select {
			case <-s.changed:
			case <-ctx.Done():
				return
			case <-n.alive.Done():
				return
			}
			cells, _ := onLoop(n.alive, n, n.cellsToRun) // If the loop has stopped, there are none.
			for cell := 1; cell < cells; cell++ {
				n.startCell(ctx, ident.Cell(cell), memoryShare(n.config.MemoryBytes, cells, onDisk))
			}
			s.mu.Lock()
			s.areKnown = s.areKnown || cells > 0
			s.mu.Unlock()
		}
	})
}

// cellsToRun returns zero while that is not known. It must be called on the loop.
func (n *node) cellsToRun() int {
	last, known := n.core.CellsToRun()
	if !known {
		n.core.Feed.ReviewClaim()
		return 0
	}
	if last > ident.FirstCell && n.claim.settled == 0 {
		n.claim.settled = int(last) + 1
		n.config.Log.Info("running several cells; --cells sets their number", "cells", n.claim.settled)
	}
	return int(last) + 1
}

// startCell runs a further cell, unless it is running. A failure that it cannot mend by starting again ends the process.
func (n *node) startCell(ctx context.Context, cell ident.Cell, memoryBytes int64) {
	s := n.siblings
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, runs := s.awaited[cell]; runs {
		return
	}
	s.awaited[cell] = !s.areKnown
	s.division.forQueues.Store(n.config.MemoryBytes / memoryBytes)
	cfg, machine := n.config, n.core.Mesh.Self().Machine()
	cfg.Log = cfg.Log.With("cell", int(cell))
	s.running.Go(func() {
		err := runCell(ctx, cfg, seat{cell, cellDir(n.dir, cell, machine), machine, memoryBytes, n, n.odometer}, n.collector, nil)
		if err != nil && ctx.Err() == nil {
			n.fail(fmt.Errorf("cell %d: %s", cell, err.Error())) // Not wrapped: see errFirstCellEnded.
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.awaited, cell)
		s.wake()
	})
}

// giveUpOn lets the machine take clients without a cell.
func (s *siblings) giveUpOn(cell ident.Cell) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.awaited[cell] {
		s.awaited[cell] = false
	}
}

// awaitAny reports whether some cell that the machine waits for has yet to start, or to pass a test.
func (s *siblings) awaitAny(passes func(*node) bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Keys(s.awaited)), func(cell ident.Cell) bool {
		n := s.serving[cell].Load()
		return s.awaited[cell] && (n == nil || !passes(n))
	})
}

// haveJoined reports whether all the cells with which the machine starts are in the cluster.
func (s *siblings) haveJoined() bool {
	s.mu.Lock()
	areKnown := s.areKnown
	s.mu.Unlock()
	return areKnown && !s.awaitAny(func(n *node) bool { return n.core.Joined() })
}

// cells returns those that have started, in order of number.
func (n *node) cells() (cells []*node) {
	for i := range n.siblings.serving {
		if cell := n.siblings.serving[i].Load(); cell != nil {
			cells = append(cells, cell)
		}
	}
	return cells
}

// fromEveryCell joins the lists that the cells give.
func fromEveryCell[T any](first *node, list func(*node) ([]T, error)) (all []T, err error) {
	for _, n := range first.cells() {
		part, err := list(n)
		if err != nil {
			return nil, err
		}
		all = append(all, part...)
	}
	return all, nil
}

func (n *node) anyCellIsStuck() bool {
	return slices.ContainsFunc(n.cells(), func(cell *node) bool { return cell.watchdog.stuck() })
}

func (n *node) anyCellIsTooSick() bool {
	return slices.ContainsFunc(n.cells(), func(cell *node) bool { return cell.core.TooSick() })
}

// anyCellIsCutOff gives the machine one verdict, although its cells find out at different moments.
func (n *node) anyCellIsCutOff() bool {
	return slices.ContainsFunc(n.cells(), func(cell *node) bool { return cell.core.CutOff() })
}

func (n *node) siblingMonitors() (monitors []*health.Monitor) {
	for _, cell := range n.cells() {
		if cell != n {
			monitors = append(monitors, cell.core.Health)
		}
	}
	return monitors
}

// shareOf divides a limit that an operator sets for a whole node, in the same way as its memory.
func (n *node) shareOf(limit int64) int64 { return max(limit/int64(n.shares()), 1) }

func (n *node) shares() int { return int(n.config.MemoryBytes / n.memoryBytes) }

// memoryPlan divides the cell's share. Only a first cell holds the catalog.
func (n *node) memoryPlan() core.MemoryPlan {
	plan := core.PlanMemory(n.memoryBytes)
	plan.Catalog = core.PlanMemory(n.config.MemoryBytes).Catalog
	plan.AtomicBytesMax = core.AtomicBytesFor(n.config.MemoryBytes)
	return plan
}
