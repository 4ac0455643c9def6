package loop

import (
	"container/heap"
	"time"
)

// Timer is a call that is due later. A nil Timer is a stopped one.
type Timer struct {
	due   time.Duration
	order uint64
	f     func()
	index int
	heap  *timerHeap // nil once fired or stopped
}

// Stop cancels the call if it has not begun.
func (t *Timer) Stop() {
	if t.Pending() {
		heap.Remove(t.heap, t.index)
	}
}

// Pending reports whether the call is still to come.
func (t *Timer) Pending() bool { return t != nil && t.heap != nil }

// Timers orders timers by when they are due, then by when they were set.
// It serves implementations of Loop.
type Timers struct {
	heap  timerHeap
	count uint64
}

// Add sets a timer.
func (ts *Timers) Add(due time.Duration, f func()) *Timer {
	ts.count++
	t := &Timer{due: due, order: ts.count, f: f, heap: &ts.heap}
	heap.Push(&ts.heap, t)
	return t
}

// Next returns when the first timer is due.
func (ts *Timers) Next() (time.Duration, bool) {
	if len(ts.heap) == 0 {
		return 0, false
	}
	return ts.heap[0].due, true
}

// Fire runs the timers that are due, but none that those timers set.
func (ts *Timers) Fire(now time.Duration) {
	last := ts.count
	for len(ts.heap) > 0 && ts.heap[0].due <= now && ts.heap[0].order <= last {
		heap.Pop(&ts.heap).(*Timer).f()
	}
}

type timerHeap []*Timer

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(i, j int) bool {
	if h[i].due != h[j].due {
		return h[i].due < h[j].due
	}
	return h[i].order < h[j].order
}

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *timerHeap) Push(x any) {
	t := x.(*Timer)
	t.index = len(*h)
	*h = append(*h, t)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	t.heap = nil
	return t
}
