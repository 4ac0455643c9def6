package reconcile

import (
	"testing"
	"time"
)

// tick runs ticks on a node whose commit latency depends on the window.
func tick(w *Window, ticks int, busy bool, latency func(limit int) time.Duration) {
	for range ticks {
		w.Observe(latency(w.Limit()))
		w.Adjust(busy)
	}
}

func always(d time.Duration) func(int) time.Duration { return func(int) time.Duration { return d } }

func TestWindowSuitsFastAndSlowDisks(t *testing.T) {
	for _, base := range []time.Duration{200 * time.Microsecond, 5 * time.Millisecond, 30 * time.Millisecond} {
		w := NewWindow(2, 256)
		tick(w, 20, false, always(base))
		if tick(w, 5, true, always(base*3/2)); w.Limit() != 256 {
			t.Errorf("%v: only %d after half a second of good latency", base, w.Limit())
		}
		overloadedPast40 := func(limit int) time.Duration { return base + time.Duration(count(limit > 40))*50*time.Millisecond }
		tick(w, 10, true, overloadedPast40)
		for range 100 {
			if tick(w, 1, true, overloadedPast40); w.Limit() < 20 || w.Limit() > 42 {
				t.Fatalf("%v: strayed to %d", base, w.Limit())
			}
		}
		if tick(w, 50, true, always(time.Second)); w.Limit() != 2 {
			t.Errorf("%v: %d under lasting overload", base, w.Limit())
		}
		if tick(w, 10, false, always(base)); w.Limit() != startLimit {
			t.Errorf("%v: the next episode starts at %d", base, w.Limit())
		}
	}
}

func TestWindowOpensWithoutTrafficOrHistory(t *testing.T) {
	idle, joined := NewWindow(1, 64), NewWindow(1, 64)
	for range 3 {
		idle.Adjust(true)
	}
	if tick(joined, 3, true, always(20*time.Millisecond)); idle.Limit() != 64 || joined.Limit() != 64 {
		t.Errorf("got %d and %d", idle.Limit(), joined.Limit())
	}
}

func TestWindowDoesNotLearnFromOneStall(t *testing.T) {
	w := NewWindow(1, 64)
	tick(w, 20, false, always(time.Millisecond))
	tick(w, 1, false, always(5*time.Second))
	if tick(w, 1, true, always(20*time.Millisecond)); w.Limit() >= startLimit {
		t.Errorf("got %d", w.Limit())
	}
}
