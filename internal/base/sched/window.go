package sched

import (
	"math"
	"time"
)

// A rate assumes that the cluster keeps up with it. When loops or links lag, clients wait at their nodes' doors, and moves that went on
// starting would take all that this frees. So the moves in flight have a window, which follows the same lag. A move leaves the window only
// when it ends, so a slow cluster starts few. See journal/a-window-for-moves.md.

const (
	// lagMax is the lag beyond which the window shrinks. A confirm passes through six turns.
	lagMax = 50 * time.Millisecond
	// A machine that lags by crowdedLag before any move has started has little to spare, so its window begins at its least.
	crowdedLag = lagMax / 2
	// The busiest node decides what clients feel, and the median of a node's links hides it. It may lag worstFactor times as much.
	worstFactor = 2
	// lagMemory is about how far back the lag is averaged.
	lagMemory = 250 * time.Millisecond
	// strainMemory is how long after the last cut the window opens altogether.
	strainMemory = 5 * time.Second
	// A move counts as in flight for flightMin after each step, or for flightLags times the lag. After that it waits for something other than the load.
	flightMin  = 500 * time.Millisecond
	flightLags = 8
	openWindow = Cost(math.MaxFloat32)
)

// windowMin is always let in, so every drain and repair ends.
var windowMin = Steps(2)

// window bounds the cost of the moves that a node leads at once.
type window struct {
	sample func() time.Duration
	// own is this node's lag, averaged. worst is the pool's latest, which counts until worstUntil.
	own, worst, worstUntil time.Duration
	// lag is the one of those that counts.
	lag   time.Duration
	limit Cost
	// peak is the most that has been in flight since the last change.
	peak Cost
	// The last change will show in the lag by holdUntil. The window stays open from narrowUntil on.
	sampledAt, holdUntil, narrowUntil time.Duration
	wasCut                            bool
}

func newWindow() window {
	return window{sample: func() time.Duration { return 0 }, limit: openWindow}
}

func (w *window) isNarrow() bool { return w.limit < openWindow }

// review takes a sample of the lag. hasMoves says that some wait for their turn.
func (w *window) review(now time.Duration, hasMoves bool) {
	weight := min((now-w.sampledAt).Seconds()/lagMemory.Seconds(), 0.5)
	w.own, w.sampledAt = w.own+time.Duration(weight*float64(w.sample()-w.own)), now
	if w.lag = w.own; now < w.worstUntil {
		w.lag = max(w.own, w.worst/worstFactor)
	}
	switch {
	case now < w.holdUntil && (w.lag < lagMax || w.wasCut):
		return
	case !hasMoves && w.lag >= crowdedLag:
		w.limit, w.narrowUntil = windowMin, now+strainMemory
	case w.lag >= lagMax:
		w.limit, w.narrowUntil = max(min(w.limit, w.peak)*min(Cost(lagMax)/Cost(w.lag), 0.5), windowMin), now+strainMemory
	case now >= w.narrowUntil && w.lag < crowdedLag:
		w.limit = openWindow
	case w.peak >= w.limit:
		w.limit += max(w.limit, Steps(4)) * Cost(lagMax-w.lag) / Cost(2*lagMax)
	}
	w.peak, w.holdUntil, w.wasCut = 0, now+2*w.lag, w.lag >= lagMax
}

// hear takes the lag of the pool's worst node.
func (w *window) hear(now, worst time.Duration) { w.worst, w.worstUntil = worst, now+strainMemory }

// isTheTrouble reports whether this node lags so much that the others must hear of it.
func (w *window) isTheTrouble() bool { return w.own >= worstFactor*lagMax }

// WatchLag names how far this node's loop and links are behind.
func (s *Scheduler) WatchLag(lag func() time.Duration) { s.share.window.sample = lag }

// IsStrained reports whether this node serves clients, and has lately lagged so much that moves must yield to them.
func (s *Scheduler) IsStrained() bool { return s.share.window.isNarrow() && s.isServing() }

// HasRoom reports whether another move may start beside those in flight, which cost so much.
func (l *Lane) HasRoom(inFlight Cost) bool {
	w := &l.scheduler.share.window
	w.peak = max(w.peak, inFlight)
	return inFlight < w.limit
}

// FlightTime is for how long after its last step a move counts as in flight.
func (l *Lane) FlightTime() time.Duration {
	return max(flightMin, flightLags*l.scheduler.share.window.lag)
}
