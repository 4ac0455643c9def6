package loop

import (
	"context"
	"testing"
	"time"
)

// Run must get the baton whichever turn of another goroutine its end falls into.
func TestRunEndsWhileAnotherGoroutineHoldsTheBaton(t *testing.T) {
	r := NewReal()
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	go func() {
		r.Run(ctx)
		close(ended)
	}()
	// This is Do, held up between taking the baton and taking its turn.
	for !r.add(func() {}) {
		time.Sleep(time.Millisecond)
	}
	cancel()
	time.Sleep(50 * time.Millisecond)
	if r.takeTurn() {
		r.baton <- struct{}{}
	}
	select {
	case <-ended:
	case <-time.After(5 * time.Second):
		t.Fatal("Run is still waiting for the baton")
	}
}
