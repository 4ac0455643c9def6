package loop

import (
	"sync"
	"sync/atomic"

	"github.com/drover-mq/drover/internal/base/thread"
)

// worker is a goroutine that waits for the next call of [Real.Go], which is most often a sync of the log.
// Waking it costs much less than starting another.
type worker struct {
	started sync.Once
	free    atomic.Bool
	wake    *thread.Signal
	// These belong to whoever has cleared free, until the worker has been woken. No work means that it should end.
	work, done func()
}

// offer reports false if the worker is busy.
func (w *worker) offer(work, done func()) bool {
	if !w.free.CompareAndSwap(true, false) {
		return false
	}
	w.work, w.done = work, done
	w.wake.Send()
	return true
}

// runWorker ends once Run has.
func (r *Real) runWorker() {
	w := &r.worker
	for w.wake.Wait(); w.work != nil; w.wake.Wait() {
		work, done := w.work, w.done
		w.work, w.done = nil, nil
		work()
		w.free.Store(true) // The turn that it is about to take may well have the next sync for it.
		r.Do(done)
		r.work.Done()
	}
}
