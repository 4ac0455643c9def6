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
	// goHeapMinBytes is the runtime's least heap at 100%. It scales with the percentage.
	goHeapMinBytes = 4 << 20
)

func liveHeapBytes() uint64 {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	return live[0].Value.Uint64()
}

// paceCollector sets how often garbage is collected, unless the operator has.
func paceCollector(ctx context.Context) {
	for current := 100; os.Getenv("GOGC") == "" && ctx.Err() == nil; time.Sleep(pacePeriod) {
		want := max(headroomPercent, int(100*headroomBytes/max(liveHeapBytes(), goHeapMinBytes)))
		if 4*want < 3*current || 4*want > 5*current { // Setting it stops the world.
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
