package node

import (
	"context"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/loop"
)

const (
	watchdogPeriod = 250 * time.Millisecond
	// A loop that takes no turn fails /readyz after 2 s, and /healthz after 5. Periods are counted,
	// and not time, so that a process which was paused as a whole is not taken for stuck when it wakes.
	frozenAfter = 8
	stuckAfter  = 20
	// After 7 s its clients are let go. A read that hangs can hold a loop for good.
	hungAfter = 28
)

// watchdog notices a loop that has stopped taking turns, which nothing on the loop can.
type watchdog struct {
	missed atomic.Int32 // periods since the loop was asked to answer; zero once it has
}

func (w *watchdog) frozen() bool { return w.missed.Load() > frozenAfter }
func (w *watchdog) stuck() bool  { return w.missed.Load() > stuckAfter }
func (w *watchdog) hung() bool   { return w.missed.Load() > hungAfter }

func (w *watchdog) run(ctx context.Context, l loop.Loop, monitor *health.Monitor) {
	const subject = "loop"
	for {
		select {
		case <-nextPeriod(watchdogPeriod):
		case <-ctx.Done():
			return
		}
		if w.missed.Add(1) == 1 {
			l.Post(func() { w.missed.Store(0) })
		}
		if w.stuck() {
			monitor.Raise(health.NodeFrozen, subject, "the event loop is stuck: /debug/pprof/goroutine?debug=2 shows where")
		} else {
			monitor.Clear(health.NodeFrozen, subject)
		}
	}
}

// cpuTime is what the process has used. It tells a loop that is busy from one that is kept from running.
func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for bad arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
