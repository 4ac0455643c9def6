package node

import (
	"cmp"
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/pbnjay/memory"

	"github.com/drover-mq/drover/internal/base/health"
)

const (
	pacePeriod = time.Second
	// The heap may outgrow what is live by headroomBytes, or by headroomPercent
	// if that is more. Go's rule, to double, collects a small heap several times
	// a second, and lets a backlog's index cost twice its size.
	headroomBytes   = 40 << 20
	headroomPercent = 40
	// A node that allocates fast gets a heap of up to busyHeapBytesMax, to collect
	// only once in busyPeriods. A collection slows every client for as long as it lasts.
	busyHeapBytesMax = 400 << 20
	busyPeriods      = 2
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
		busyGoal := min(live+(allocated-before)*busyPeriods, busyHeapBytesMax)
		goal := max(live+headroomBytes, live+live*headroomPercent/100, busyGoal)
		if want := int(100 * (goal - live) / live); 4*want < 3*current || 4*want > 5*current { // Setting it stops the world.
			current = want
			debug.SetGCPercent(want)
		}
	}
}

// In percent of the memory limit:
const (
	// collectorPercent is what Go's collector keeps the process under, however often it has
	// to run. The rest is for sockets' buffers and the page cache.
	collectorPercent = 80
	// The alarm starts when alarmPercent is live, and ends under clearPercent.
	alarmPercent = 65
	clearPercent = 60
)

// programBytes is the resident part of the executable, which the collector does not count.
const programBytes = 24 << 20

// limitMemory tells the collector the limit, and returns it. Zero asks for the default.
func limitMemory(limitBytes int64) int64 {
	if limitBytes == 0 {
		limitBytes = int64(cmp.Or(memory.TotalMemory(), math.MaxInt64/100))
		if cgroup, err := memlimit.FromCgroup(); err == nil && cgroup > 0 {
			limitBytes = int64(min(cgroup, uint64(limitBytes)))
		}
	}
	given := debug.SetMemoryLimit(-1) // by GOMEMLIMIT, if at all
	debug.SetMemoryLimit(min(given, limitBytes*collectorPercent/100-programBytes))
	return min(given, limitBytes)
}

// memoryAlarm is the last resort behind core.MemoryPlan. It stops all publishers on a node
// that is nearly full of what the plan does not bound.
type memoryAlarm struct {
	on          bool
	collectedAt time.Time
}

const alarmCollection = 2 * time.Second

func (a *memoryAlarm) check(limitBytes int64, monitor *health.Monitor) bool {
	live, percent := int64(liveHeapBytes()), int64(alarmPercent)
	if a.on {
		percent = clearPercent
	}
	a.on = live > limitBytes*percent/100
	monitor.Set(health.MemoryLow, a.on, "%d MiB of the memory limit of %d MiB are in use", live>>20, limitBytes>>20)
	if a.on && time.Since(a.collectedAt) > alarmCollection {
		// With publishers stopped, little is allocated, and so no collection would show that it is over.
		a.collectedAt = time.Now()
		go runtime.GC()
	}
	return a.on
}
