package loop

import "time"

// Timer is a call that is due later. A nil Timer is a stopped one.
type Timer struct {
	f     func()
	index int
	heap  *Timers // nil once fired or stopped
}

// Stop cancels the call if it has not begun.
func (t *Timer) Stop() {
	if t.Pending() {
		t.heap.remove(t.index)
	}
}

// Pending reports whether the call is still to come.
func (t *Timer) Pending() bool { return t != nil && t.heap != nil }

// Timers orders timers by when they are due, then by when they were set.
// It serves implementations of Loop.
//
// It is a heap in which each slot has heapWidth children, and holds its own key. A node has tens of
// thousands of timers, and to read their keys through pointers would miss the cache at every level.
type Timers struct {
	slots []slot
	count uint64
}

const heapWidth = 4

type slot struct {
	due   time.Duration
	order uint64
	timer *Timer
}

func (s *slot) before(o *slot) bool { return s.due < o.due || s.due == o.due && s.order < o.order }

// Add sets a timer.
func (ts *Timers) Add(due time.Duration, f func()) *Timer {
	t := &Timer{f: f}
	ts.Reset(t, due)
	return t
}

// Reset sets a timer again.
func (ts *Timers) Reset(t *Timer, due time.Duration) {
	t.Stop()
	ts.count++
	t.heap, ts.slots = ts, append(ts.slots, slot{})
	ts.settle(slot{due, ts.count, t}, len(ts.slots)-1)
}

// Next returns when the first timer is due.
func (ts *Timers) Next() (time.Duration, bool) {
	if len(ts.slots) == 0 {
		return 0, false
	}
	return ts.slots[0].due, true
}

// Fire runs the timers that are due, but none that those timers set.
func (ts *Timers) Fire(now time.Duration) {
	last := ts.count
	for len(ts.slots) > 0 && ts.slots[0].due <= now && ts.slots[0].order <= last {
		ts.remove(0).f()
	}
}

func (ts *Timers) remove(i int) *Timer {
	t, end := ts.slots[i].timer, len(ts.slots)-1
	last := ts.slots[end]
	t.heap, ts.slots[end] = nil, slot{}
	ts.slots = ts.slots[:end]
	if i < end {
		ts.settle(last, i)
	}
	return t
}

// settle puts s in its place, above or below the empty slot i.
func (ts *Timers) settle(s slot, i int) {
	for i > 0 && s.before(&ts.slots[(i-1)/heapWidth]) {
		parent := (i - 1) / heapWidth
		ts.put(ts.slots[parent], i)
		i = parent
	}
	for child := ts.firstChild(i); child > 0 && ts.slots[child].before(&s); child = ts.firstChild(i) {
		ts.put(ts.slots[child], i)
		i = child
	}
	ts.put(s, i)
}

// firstChild returns the child of slot i that is due first, or zero.
func (ts *Timers) firstChild(i int) (first int) {
	for child := heapWidth*i + 1; child < min(heapWidth*(i+1)+1, len(ts.slots)); child++ {
		if first == 0 || ts.slots[child].before(&ts.slots[first]) {
			first = child
		}
	}
	return first
}

func (ts *Timers) put(s slot, i int) { ts.slots[i], s.timer.index = s, i }
