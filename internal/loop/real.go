package loop

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// Real is the Loop of a running node. Its inbox has no bound of its own: each
// poster bounds what it has outstanding.
type Real struct {
	Turn
	timers Timers
	start  time.Time
	rand   *rand.Rand
	work   sync.WaitGroup

	mu    sync.Mutex
	inbox []func()
	wake  chan struct{}
}

// NewReal returns a loop that does nothing until Run.
func NewReal() *Real {
	return &Real{
		start: time.Now().Add(-time.Millisecond),
		rand:  rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		wake:  make(chan struct{}, 1),
	}
}

// Now implements Loop.
func (r *Real) Now() time.Duration { return time.Since(r.start) }

// Wall implements Loop.
func (r *Real) Wall() time.Time { return time.Now() }

// Rand implements Loop.
func (r *Real) Rand() *rand.Rand { return r.rand }

// After implements Loop.
func (r *Real) After(d time.Duration, f func()) *Timer { return r.timers.Add(r.Now()+d, f) }

// Go implements Loop.
func (r *Real) Go(work, done func()) {
	r.work.Go(func() {
		work()
		r.Post(done)
	})
}

// Post implements Loop.
func (r *Real) Post(f func()) {
	r.mu.Lock()
	r.inbox = append(r.inbox, f)
	first := len(r.inbox) == 1
	r.mu.Unlock()
	if first {
		select {
		case r.wake <- struct{}{}:
		default:
		}
	}
}

// Run takes turns until ctx ends, then waits for the work that Go started.
func (r *Real) Run(ctx context.Context) {
	defer r.work.Wait()
	alarm := time.NewTimer(time.Hour)
	defer alarm.Stop()
	var alarmAt time.Duration
	var events []func()
	for {
		r.mu.Lock()
		events, r.inbox = r.inbox, events
		r.mu.Unlock()
		drain(&events)
		r.timers.Fire(r.Now())
		r.Finish()

		if due, ok := r.timers.Next(); ok && (alarmAt == 0 || due < alarmAt) {
			alarmAt = due
			alarm.Reset(due - r.Now())
		}
		select {
		case <-r.wake:
		case <-alarm.C:
			alarmAt = 0
		case <-ctx.Done():
			return
		}
	}
}

// Await starts an operation on the loop from another goroutine, and waits for
// it to call done, or for ctx to end.
func Await[T any](ctx context.Context, l Loop, start func(done func(T, error))) (T, error) {
	type outcome struct {
		value T
		err   error
	}
	result := make(chan outcome, 1)
	l.Post(func() { start(func(v T, err error) { result <- outcome{v, err} }) })
	select {
	case r := <-result:
		return r.value, r.err
	case <-ctx.Done():
		var zero T
		return zero, context.Cause(ctx)
	}
}
