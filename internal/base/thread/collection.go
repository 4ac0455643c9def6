package thread

import (
	"runtime"
	_ "unsafe" // for linkname
)

// The runtime keeps this available to other packages: see go.dev/issue/67401.
//
//go:linkname writeBarrier runtime.writeBarrier
var writeBarrier struct {
	enabled bool
	_       [3]byte
	_       uint64
}

// YieldInCollection must be called often by a goroutine that wakes others and keeps its processor.
//
// A goroutine that is woken waits on its waker's processor, until an idle one takes it from there. During a garbage collection none
// is idle: the spare ones mark, and do not look at the queues of others. It would then wait until its waker is preempted, 10 to 20 ms later.
//
//go:norace
func YieldInCollection() {
	if writeBarrier.enabled {
		runtime.Gosched()
	}
}
