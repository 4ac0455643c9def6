package loop

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// suspendMin is the least by which the wall clock must have moved against Go's monotonic one for that to be looked into.
const suspendMin = time.Millisecond

// A clock counts the time since its start, and includes any in which the machine was suspended. Go's monotonic
// clock stands still then, so a lease that it timed alone would outlast the one that its giver waits out.
//
// The kernel's clock that runs on takes a system call. So it is read only when the wall clock, which runs on too, has jumped.
type clock struct {
	start time.Time
	// read returns the monotonic time and the wall time since start. sinceBoot is nil where the system has no such clock.
	read         func(start time.Time) (monotonic, wall time.Duration)
	sinceBoot    func() time.Duration
	startedAfter time.Duration // the boot

	slept, wallAhead atomic.Int64
	looking          sync.Mutex
}

func newClock(read func(time.Time) (_, _ time.Duration), sinceBoot func() time.Duration) *clock {
	c := &clock{start: time.Now().Add(-time.Millisecond), read: read, sinceBoot: sinceBoot}
	if sinceBoot != nil {
		c.startedAfter = c.bootAhead()
	}
	return c
}

func readClocks(start time.Time) (monotonic, wall time.Duration) {
	now := time.Now()
	return now.Sub(start), time.Duration(now.UnixNano() - start.UnixNano())
}

// now lacks a suspend that exact has yet to notice.
func (c *clock) now() time.Duration { return time.Since(c.start) + time.Duration(c.slept.Load()) }

func (c *clock) exact() time.Duration {
	monotonic, wall := c.read(c.start)
	if ahead := wall - monotonic; c.sinceBoot != nil && (ahead-time.Duration(c.wallAhead.Load())).Abs() >= suspendMin {
		c.looking.Lock()
		if slept := c.bootAhead() - c.startedAfter; slept >= time.Duration(c.slept.Load())+suspendMin {
			c.slept.Store(int64(slept))
		}
		c.wallAhead.Store(int64(ahead))
		c.looking.Unlock()
	}
	return monotonic + time.Duration(c.slept.Load())
}

// bootAhead returns how far the clock that runs on is ahead of the monotonic one. A try is too low if its thread loses its core in between.
func (c *clock) bootAhead() time.Duration {
	const tries = 4
	ahead := time.Duration(math.MinInt64)
	for range tries {
		sinceBoot := c.sinceBoot()
		monotonic, _ := c.read(c.start)
		ahead = max(ahead, sinceBoot-monotonic)
	}
	return ahead
}
