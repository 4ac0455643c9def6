package node

import (
	"context"
	"math/rand/v2"
	"runtime/debug"
)

// A burst of work, such as an import, leaves a heap that Go collects only after two minutes, and returns to the system more slowly still.
// So a node that has fallen calm after one does both at once. See journal/births.md.
const (
	// A period is calm if the node allocates less than calmBytes in it. The others make a burst once they add up to burstBytes.
	calmBytes  = 4 << 20
	burstBytes = 32 << 20
	// The node waits for calmPeriods to twice as many, so that the nodes of a cluster do not collect together.
	calmPeriods = 4
	// restPeriods separate two such collections, since pages that were returned are slow to use again.
	restPeriods = 30
)

// burstWatch decides when to give memory back.
type burstWatch struct {
	busyBytes      uint64
	calmLeft, rest int
}

// hasEnded takes what was allocated in one period, and reports whether a burst is over. A node that is strained may allocate little, and is not calm.
func (w *burstWatch) hasEnded(allocatedBytes uint64, isStrained bool) bool {
	w.rest = max(w.rest-1, 0)
	if allocatedBytes >= calmBytes || isStrained {
		w.busyBytes, w.calmLeft = w.busyBytes+allocatedBytes, calmPeriods+rand.N(calmPeriods)
		return false
	}
	if w.calmLeft = max(w.calmLeft-1, 0); w.calmLeft > 0 || w.rest > 0 || w.busyBytes < burstBytes {
		return false
	}
	w.busyBytes, w.rest = 0, restPeriods
	return true
}

func giveBackAfterBursts(ctx context.Context, isStrained func() bool) {
	var watch burstWatch
	for total := uint64(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-nextPeriod(pacePeriod):
		}
		before := total
		if total = readMetric("/gc/heap/allocs:bytes"); watch.hasEnded(total-before, isStrained()) {
			debug.FreeOSMemory()
		}
	}
}
