package loop

import (
	"testing"
	"time"
)

func TestTheClockRunsOnThroughASuspendAndIgnoresTheTimeOfDay(t *testing.T) {
	var ran, slept, set time.Duration
	calls := 0
	c := newClock(func(time.Time) (_, _ time.Duration) { return ran, ran + slept + set }, func() time.Duration {
		calls++
		return time.Hour + ran + slept
	})
	for _, step := range []struct{ runs, sleeps, sets time.Duration }{
		{runs: time.Second}, {sleeps: 12 * time.Second}, {runs: time.Second}, {sets: time.Hour}, {sets: -2 * time.Hour}, {sleeps: time.Minute, sets: time.Second},
	} {
		ran, slept, set, calls = ran+step.runs, slept+step.sleeps, set+step.sets, 0
		if now := c.exact(); now != ran+slept || step.runs > 0 && calls > 0 {
			t.Errorf("after %+v it reads %v and not %v, with %d system calls", step, now, ran+slept, calls)
		}
	}
	if c.now() < slept {
		t.Errorf("the quick reading is %v", c.now())
	}
}

func TestATurnBeginsByNoticingASuspend(t *testing.T) {
	var slept time.Duration
	r := NewReal()
	r.clock = newClock(func(start time.Time) (_, _ time.Duration) { return time.Since(start), time.Since(start) + slept }, func() time.Duration {
		return time.Duration(time.Now().UnixNano()) + slept
	})
	var seen time.Duration
	r.add(func() { seen = r.Now() })
	slept = time.Hour
	if r.runTurn(); seen < time.Hour-time.Second {
		t.Errorf("the event ran at %v", seen)
	}
}
