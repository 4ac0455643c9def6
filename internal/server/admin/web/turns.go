package web

import (
	"context"
	"sync"
	"time"
)

// sparePause is the least time between two requests that start on a spare turn.
const sparePause = 100 * time.Millisecond

// Turns bounds the requests of users that run at once. No user gets more than half of the
// shared turns, but two who never finish a request can still hold them all. So each user
// also has one spare turn, which nobody else can take. Spare turns start one by one, and
// only if no shared one comes free meanwhile, so that a crowd does not use them all at once.
type Turns struct {
	shared    semaphore
	nextSpare semaphore

	mu     sync.Mutex
	byUser map[string]userTurns // only users who have logged in get here
}

type userTurns struct{ running, spare semaphore }

type semaphore chan struct{}

func (s semaphore) release() { <-s }

// NewTurns has n shared turns.
func NewTurns(n int) *Turns {
	return &Turns{shared: make(semaphore, n), nextSpare: make(semaphore, 1), byUser: map[string]userTurns{}}
}

func (t *Turns) of(user string) userTurns {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, known := t.byUser[user]; !known {
		t.byUser[user] = userTurns{running: make(semaphore, cap(t.shared)/2), spare: make(semaphore, 1)}
	}
	return t.byUser[user]
}

// run calls f in one of the user's turns, unless ctx ends first.
func (t *Turns) run(ctx context.Context, user string, f func()) {
	own := t.of(user)
	select {
	case own.running <- struct{}{}:
		defer own.running.release()
	case <-ctx.Done():
		return
	}
	if turn := t.await(ctx, own.spare); turn != nil {
		defer turn.release()
		f()
	}
}

// await returns the turn that it has taken: a shared one, the spare one, or nil.
func (t *Turns) await(ctx context.Context, spare semaphore) semaphore {
	if turn := t.sharedOr(ctx, spare); turn != spare {
		return turn
	}
	turn := t.sharedOr(ctx, t.nextSpare)
	if turn == t.nextSpare {
		defer t.nextSpare.release()
		select {
		case t.shared <- struct{}{}:
			turn = t.shared
		case <-time.After(sparePause):
			return spare
		}
	}
	spare.release()
	return turn
}

// sharedOr takes a shared turn or the other semaphore, whichever comes first.
func (t *Turns) sharedOr(ctx context.Context, other semaphore) semaphore {
	select {
	case t.shared <- struct{}{}:
		return t.shared
	case other <- struct{}{}:
		return other
	case <-ctx.Done():
		return nil
	}
}
