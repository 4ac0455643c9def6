package thread

import (
	"runtime"
	"sync/atomic"
	"time"
)

// A yield that lasts for crowdedAfter has met other bulk work, or other programs. Nobody then yields for holidayFactor times
// as long, so a move keeps most of its share of a machine whose cores are all busy.
const (
	crowdedAfter  = 2 * time.Millisecond
	holidayFactor = 3
)

var (
	began        = time.Now()
	holidayUntil atomic.Int64 // since began
)

// Yield is for bulk work, which calls it for each half MiB or so. It lets the goroutines and threads that wait for this core go first.
// The kernel would otherwise let them wait for some milliseconds, at each of a confirm's steps. See journal/pace-of-backlogs.md.
func Yield() { yield(func() time.Duration { return time.Since(began) }, yieldCore) }

func yield(now func() time.Duration, giveWay func()) {
	from := now()
	if from < time.Duration(holidayUntil.Load()) {
		return
	}
	runtime.Gosched()
	giveWay()
	if to := now(); to-from >= crowdedAfter {
		holidayUntil.Store(int64(to + holidayFactor*(to-from)))
	}
}
