package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/pbnjay/memory"
)

const (
	pacePeriod = time.Second
	// The heap may outgrow what is live by headroomBytes, or by headroomPercent
	// if that is more. Go's rule, to double, collects a small heap several times
	// a second, and lets a backlog's index cost twice its size.
	headroomBytes   = 40 << 20
	headroomPercent = 40
	// A node that allocates fast gets a heap of up to busyHeapBytesMax, to collect
	// only busyCycles times in a pacePeriod.
	busyHeapBytesMax = 400 << 20
	busyCycles       = 3
	// goHeapMinBytes is the runtime's least heap at 100%. It scales with the percentage.
	goHeapMinBytes = 4 << 20
)

func readMetric(name string) uint64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

func liveHeapBytes() uint64 { return readMetric("/gc/heap/live:bytes") }

// paceCollector sets how often garbage is collected, unless the operator has.
func paceCollector(ctx context.Context) {
	var allocated uint64
	for current := 100; os.Getenv("GOGC") == "" && ctx.Err() == nil; time.Sleep(pacePeriod) {
		before, live := allocated, max(liveHeapBytes(), goHeapMinBytes)
		allocated = readMetric("/gc/heap/allocs:bytes")
		busyGoal := min(live+(allocated-before)/busyCycles, busyHeapBytesMax)
		goal := max(live+headroomBytes, live+live*headroomPercent/100, busyGoal)
		if want := int(100 * (goal - live) / live); 4*want < 3*current || 4*want > 5*current { // Setting it stops the world.
			current = want
			debug.SetGCPercent(want)
		}
	}
}

func lowOnMemory() bool {
	limit := uint64(debug.SetMemoryLimit(-1))
	if total := memory.TotalMemory(); total > 0 {
		limit = min(limit, total)
	}
	return liveHeapBytes() > limit/2 // The collector and the page cache need the rest.
}
