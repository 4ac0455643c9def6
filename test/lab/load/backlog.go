package load

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/drover-mq/drover/test/lab/history"
)

// backlogs holds back the consumers of the queues that have a backlog.
type backlogs struct {
	// released is closed when they may subscribe, and finishing when they may take
	// everything. In between each takes a share of its backlog, at a rate.
	released, finishing chan struct{}
	release             sync.Once
	releasedAt          history.Time
	share, rate         float64
}

func newBacklogs() backlogs {
	return backlogs{released: make(chan struct{}), finishing: make(chan struct{})}
}

// ConsumeBacklogs starts the consumers of the backlogs. Each takes a share of what was
// filled, at up to rate messages a second, or at full speed if rate is zero.
func (e *Engine) ConsumeBacklogs(share, rate float64) {
	b := &e.backlogs
	b.release.Do(func() {
		b.share, b.rate, b.releasedAt = share, rate, e.Now()
		close(b.released)
	})
}

func (e *Engine) allowed(q *queue) int { return int(e.backlogs.share * float64(q.target.backlog)) }

// paceBacklog waits until a backlog's consumer may take one more message.
func (e *Engine) paceBacklog(ctx context.Context, q *queue) {
	b, taken := &e.backlogs, int(q.taken.Add(1))
	var turn <-chan time.Time
	if taken <= e.allowed(q) {
		wait := time.Duration(0)
		if b.rate > 0 {
			wait = b.releasedAt + time.Duration(float64(taken)/b.rate*1e9) - e.Now()
		}
		if wait <= 0 {
			return
		}
		turn = time.After(wait)
	}
	select {
	case <-turn:
	case <-b.finishing:
	case <-ctx.Done():
	}
}

// AwaitConsumed waits until the consumers of the backlogs have had their share, and
// reports whether they did before nothing had moved for all of patience.
func (e *Engine) AwaitConsumed(ctx context.Context, patience time.Duration) bool {
	waiting := e.queues
	return e.await(ctx, patience, func() bool {
		for len(waiting) > 0 && int(waiting[0].taken.Load()) >= e.allowed(waiting[0]) {
			waiting = waiting[1:]
		}
		return len(waiting) == 0
	})
}

// AwaitFirstDeliveries is AwaitConsumed for one message of each backlog.
func (e *Engine) AwaitFirstDeliveries(ctx context.Context, patience time.Duration) bool {
	return e.await(ctx, patience, func() bool {
		return !slices.ContainsFunc(e.queues, func(q *queue) bool { return q.target.backlog > 0 && q.taken.Load() == 0 })
	})
}

// BacklogState is what the clients know of one queue that has a backlog.
type BacklogState struct {
	// Bytes is the size of the bodies that were published and not yet consumed.
	Bytes    int64
	Consumed int
	// LongestGap is the longest time since the first delivery without another.
	LongestGap time.Duration
}

// Backlogs describes the queues that have a backlog, by name.
func (e *Engine) Backlogs() map[string]BacklogState {
	states := map[string]BacklogState{}
	for _, q := range e.queues {
		t := q.target
		if t.backlog == 0 {
			continue
		}
		t.mu.Lock()
		q.mu.Lock()
		s := BacklogState{Bytes: int64(t.publishes.len-q.deliveries.len) * int64(e.spec.Size), Consumed: q.deliveries.len, LongestGap: q.longestGap}
		q.mu.Unlock()
		t.mu.Unlock()
		states[q.name] = s
	}
	return states
}
