package loop

import (
	"context"
	"testing"
	"time"

	"github.com/drover-mq/drover/test/known"
)

// A leader's heartbeats are timers, and what all other nodes send it are events.
func TestATimerDoesNotWaitForAWholeFloodOfEvents(t *testing.T) {
	known.Bug(t, "new-metadata-leaders-stall-after-a-large-blackout", "the timer waited for all")
	const flood = 1000
	r, taken, fired := NewReal(), 0, make(chan int, 1)
	r.Post(func() { r.After(time.Millisecond, func() { fired <- taken }) })
	for range flood {
		r.Post(func() {
			taken++
			time.Sleep(time.Millisecond)
		})
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go r.Run(ctx)
	if <-fired == flood {
		t.Error("the timer waited for all of the events")
	}
}
