package steward

import (
	"cmp"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/reconcile"
)

const (
	adjustPeriod = 100 * time.Millisecond
	// bytesPerMove turns an operator's fixed rate of moves into a rate for bodies received.
	bytesPerMove = 256 << 10
	// However bad latency looks, and moves may not be its cause, a node's share of
	// the work is paced to take no longer than patience, up to these rates.
	patience      = 25 * time.Second
	rateFloorMax  = 200
	bytesFloorMax = 64 << 20
	// repairPatience is the same for queues that are short of a copy, and so at risk.
	repairPatience = 4 * time.Second
	// admitGapMin has fast-paced moves start in bunches, which share frames and syncs.
	admitGapMin = 10 * time.Millisecond
)

// admission decides when the moves that this node leads may start, and how fast
// the node takes in the bodies of others' moves.
//
// Invariant: a group is in running exactly when its admitted flag is set. One whose
// queued flag is set is in waiting, which may also hold groups that have withdrawn.
type admission struct {
	loop loop.Loop
	// start is called for each group that is admitted.
	start      func(*group)
	pace       *reconcile.Pace
	fixedRate  float64
	runningMax int

	running   []*group
	waiting   []applicant
	sorted    bool
	nextStart time.Duration
	starter   *loop.Timer

	// These are the most since each was last zero, so that the floors under the
	// pace do not sink as the work gets done.
	waitingPeak, repairsPeak int
	arrivingBytesPeak        int64
}

// applicant is a group that waits to start a move.
type applicant struct {
	*group
	liveCopies int
	bytes      int64
	repair     bool // a voter is down, lost or full
}

func newAdmission(l loop.Loop, o Options, start func(*group)) *admission {
	return &admission{loop: l, start: start, pace: reconcile.NewPace(), fixedRate: float64(o.MoveRate), runningMax: cmp.Or(o.MovesMax, 64)}
}

// adjust must be called every adjustPeriod, with the snapshots that are arriving at this node.
func (a *admission) adjust(arriving int, arrivingBytes int64) {
	a.pace.Adjust(len(a.running)+len(a.waiting)+arriving > 0)
	repairs := 0
	for _, w := range a.waiting {
		if w.repair {
			repairs++
		}
	}
	a.waitingPeak = peak(a.waitingPeak, len(a.waiting))
	a.repairsPeak = peak(a.repairsPeak, repairs)
	a.arrivingBytesPeak = peak(a.arrivingBytesPeak, arrivingBytes)
}

func peak[T int | int64](before, now T) T {
	if now == 0 {
		return 0
	}
	return max(before, now)
}

// rate is how many moves to start in a second.
func (a *admission) rate() float64 {
	floor := max(float64(a.waitingPeak)/patience.Seconds(), float64(a.repairsPeak)/repairPatience.Seconds())
	return cmp.Or(a.fixedRate, max(a.pace.Rate(), min(floor, rateFloorMax)))
}

// intakeRate is how many bytes of bodies to receive in a second, within an operator's limit unless that is zero.
func (a *admission) intakeRate(limit int64) int64 {
	floor := min(a.arrivingBytesPeak/int64(patience.Seconds()), bytesFloorMax)
	rate := max(int64(cmp.Or(a.fixedRate*bytesPerMove, a.pace.ByteRate())), floor)
	if limit > 0 {
		return min(rate, limit)
	}
	return rate
}

// enqueue has a group wait for its turn, unless it does already.
func (a *admission) enqueue(w applicant) {
	if !w.queued {
		w.queued, a.sorted = true, false
		a.waiting = append(a.waiting, w)
	}
}

// release takes away a group's turn, or its place in the line.
func (a *admission) release(w *group) {
	if w.admitted {
		a.running = slices.DeleteFunc(a.running, func(o *group) bool { return o == w })
	}
	w.queued, w.admitted = false, false
}

// admit starts the most endangered moves, and of those the largest, since they
// decide when a drain ends.
func (a *admission) admit() {
	if !a.sorted {
		a.sorted = true
		slices.SortStableFunc(a.waiting, func(x, y applicant) int {
			return cmp.Or(cmp.Compare(x.liveCopies, y.liveCopies), cmp.Compare(y.bytes, x.bytes))
		})
	}
	now := a.loop.Now()
	for len(a.waiting) > 0 && len(a.running) < a.runningMax && !a.starter.Pending() {
		if a.nextStart > now {
			a.starter = a.loop.After(max(a.nextStart-now, admitGapMin), a.admit)
			return
		}
		w := a.waiting[0].group
		a.waiting = a.waiting[1:]
		if w.queued {
			a.nextStart = max(a.nextStart, now-2*admitGapMin) + time.Duration(float64(time.Second)/a.rate())
			w.queued, w.admitted = false, true
			a.running = append(a.running, w)
			a.start(w)
		}
	}
}
