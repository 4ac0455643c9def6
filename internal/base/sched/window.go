package sched

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
)

// A rate assumes that the cluster keeps up with it. When a node lags, its clients wait at the door, and moves that went on starting
// would take all that this frees. So a leader has a window for each node that tells of its Strain, which bounds the moves in flight that
// this node takes part in. Other moves pass them. A move leaves the window only when it ends. See journal/a-window-for-moves.md.

// Self stands for this node, which takes part in every move that it leads.
const Self ident.Node = 0

const (
	// A move counts as in flight for flightMin after each step, or for flightLags times the lag. After that it waits for something other than the load.
	flightMin  = 500 * time.Millisecond
	flightLags = 8
)

// windowMin is always let in, so every drain and repair ends.
var windowMin = Steps(2)

// Mover is the source that starts moves.
type Mover interface {
	Source
	// InFlight is the cost of the running moves that a node takes part in, and that have taken a step since some time.
	InFlight(n ident.Node, since time.Duration) Cost
}

// window bounds the cost of the moves in flight that this node leads, and that another takes part in.
type window struct {
	node   ident.Node
	strain Strain
	limit  Cost
	// wasFull says that a move has been held back since heardAt.
	wasFull bool
	heardAt time.Duration
	// lagsUntil is strainMemory after the last cut.
	lagsUntil time.Duration
}

func (s Strain) flightTime() time.Duration { return max(flightMin, flightLags*s.Lag) }

// firstLimit is the smaller, the shorter a node is of CPU. Each move then takes that much more of its time.
func (s Strain) firstLimit() Cost {
	return max(windowMin*Cost(addedLagMax)/Cost(max(s.UsualOfLoop, 1)), windowMin)
}

// review takes a node's latest word.
func (w *window) review(now time.Duration, inFlight Cost) {
	switch headroom := w.strain.headroom(); {
	case headroom <= 0:
		w.limit, w.lagsUntil = max(min(w.limit, inFlight)/max(1-headroom, 2), windowMin), now+strainMemory
	case w.wasFull:
		w.limit += w.limit * headroom
	case inFlight == 0 && w.strain.UsualOfLoop >= crowdedLag:
		w.limit = min(w.limit, w.strain.firstLimit()) // What it bore the last time says little of the next.
	}
	w.wasFull = false
}

func (w *window) inFlight(s *Scheduler) Cost {
	if s.mover == nil {
		return 0
	}
	return s.mover.InFlight(w.node, s.loop.Now()-w.strain.flightTime())
}

// HearStrain takes what a node has told of itself.
func (s *Scheduler) HearStrain(n ident.Node, strain Strain) {
	w := s.windowFor(n)
	if w == nil {
		w = &window{node: n, limit: strain.firstLimit()}
		s.windows = append(s.windows, w)
	}
	w.strain, w.heardAt = strain, s.loop.Now()
	w.review(s.loop.Now(), w.inFlight(s))
	s.reviewWindows()
}

func (s *Scheduler) windowFor(n ident.Node) *window {
	if i := slices.IndexFunc(s.windows, func(w *window) bool { return w.node == n }); i >= 0 {
		return s.windows[i]
	}
	return nil
}

// reviewWindows opens those of nodes that have enough again, or have fallen silent. Time alone may have made room in the others.
func (s *Scheduler) reviewWindows() {
	if len(s.windows) == 0 {
		return
	}
	s.windows = slices.DeleteFunc(s.windows, func(w *window) bool {
		return w.strain == Strain{} || s.loop.Now()-w.heardAt > strainMemory
	})
	if f := &s.share.flows[moves]; f.lane != nil && f.lane.source.Backlog() != (Backlog{}) {
		f.lane.Wake()
	}
}

// anyLags reports whether moves have lately added too much to the lag of this node, or of one that it shares queues with.
func (s *Scheduler) anyLags() bool {
	return slices.ContainsFunc(s.windows, func(w *window) bool { return s.loop.Now() < w.lagsUntil })
}

// IsStrained reports whether this node serves clients, and it or one that it shares queues with has little to spare.
func (s *Scheduler) IsStrained() bool { return len(s.windows) > 0 && s.isServing() }

// HasRoom reports whether another move may start that a node takes part in.
func (l *Lane) HasRoom(n ident.Node) bool {
	w := l.scheduler.windowFor(n)
	if w == nil || w.inFlight(l.scheduler) < w.limit {
		return true
	}
	w.wasFull = true
	return false
}
