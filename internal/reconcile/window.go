package reconcile

import "time"

const (
	startLimit = 8
	// slack is a rise in mean commit latency that is always tolerated. Without
	// it a very fast disk would make scheduling noise look like overload.
	slack = 4 * time.Millisecond
	// restTicks without moves end an episode. Latency is then the node's own again.
	restTicks = 5
)

// Window is how many moves a node admits at once. Like TCP's, it doubles until
// commit latency first suffers, and from then on halves when it does and creeps
// up when it does not. Latency is judged against what the node achieves without
// moves, so the same rule suits fast and slow disks.
type Window struct {
	min, max, limit int

	baseline time.Duration // mean latency without moves; 0 until known
	sum      time.Duration // of this tick's samples
	samples  int

	idleTicks int
	cautious  bool // latency has suffered in this episode
	justCut   bool
}

// NewWindow returns a window that stays between min and max.
func NewWindow(min, max int) *Window {
	w := &Window{min: min, max: max, idleTicks: restTicks}
	w.set(startLimit)
	return w
}

// Limit is the number of moves to admit now.
func (w *Window) Limit() int { return w.limit }

// Observe records how long one entry took to commit.
func (w *Window) Observe(commitLatency time.Duration) {
	w.sum += commitLatency
	w.samples++
}

// Adjust must be called every 100 ms. Busy says whether moves are running.
func (w *Window) Adjust(busy bool) {
	var mean time.Duration // stays 0, which is good, if there is no traffic to disturb
	if w.samples > 0 {
		mean = w.sum / time.Duration(w.samples)
	}
	w.sum, w.samples = 0, 0
	if !busy {
		w.rest(mean)
		return
	}
	w.idleTicks = 0
	if w.baseline == 0 {
		w.baseline = mean // A node that has just joined has known no quiet time.
	} else if mean > 0 && mean < w.baseline {
		w.learn(mean)
	}
	switch {
	case w.justCut: // These samples still show the moves admitted before the cut.
		w.justCut = false
	case mean > w.tolerated():
		w.set(w.limit / 2)
		w.cautious, w.justCut = true, true
	case w.cautious:
		w.set(w.limit + 2)
	default:
		w.set(w.limit * 2)
	}
}

func (w *Window) rest(mean time.Duration) {
	if w.idleTicks < restTicks {
		w.idleTicks++
		return
	}
	w.set(startLimit)
	w.cautious, w.justCut = false, false
	if w.baseline == 0 {
		w.baseline = mean
	} else if mean > 0 {
		w.learn(min(mean, w.tolerated())) // One stall must not teach that stalls are normal.
	}
}

func (w *Window) learn(mean time.Duration) { w.baseline += (mean - w.baseline) / 8 }
func (w *Window) tolerated() time.Duration { return w.baseline + max(w.baseline, slack) }
func (w *Window) set(limit int)            { w.limit = max(min(limit, w.max), w.min, 1) }
