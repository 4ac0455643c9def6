package load

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-mq/drover/test/lab/history"
)

const keepPoll = 2 * time.Millisecond

// backlogs holds back the consumers of the queues that have a backlog.
type backlogs struct {
	// released is closed when they may subscribe, and finishing when they may take
	// everything. In between each takes a share of its backlog, at a rate.
	released, finishing chan struct{}
	release             sync.Once
	releasedAt          history.Time
	share, rate         float64
	// kept, once set, replaces both. It is the share of each backlog that must stay queued.
	kept atomic.Pointer[float64]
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

// KeepBacklogs has the consumers of the backlogs take all but a share of what was filled, however
// much more is confirmed. It may be called again, but not after ConsumeBacklogs.
func (e *Engine) KeepBacklogs(share float64) {
	e.backlogs.kept.Store(&share)
	e.ConsumeBacklogs(0, 0)
}

func (e *Engine) allowed(q *queue) int {
	if kept := e.backlogs.kept.Load(); kept != nil && q.target.backlog > 0 {
		return int(max(0, float64(q.target.confirmed.Load())-*kept*float64(q.target.backlog)))
	}
	return int(e.backlogs.share * float64(q.target.backlog))
}

// paceBacklog waits until a backlog's consumer may take one more message.
func (e *Engine) paceBacklog(ctx context.Context, q *queue) {
	b, taken := &e.backlogs, int(q.taken.Add(1))
	if b.kept.Load() != nil {
		for taken > e.allowed(q) {
			select {
			case <-b.finishing:
				return
			case <-ctx.Done():
				return
			case <-time.After(keepPoll):
			}
		}
		return
	}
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

// BacklogHeader returns how a message of the first backlog begins, so that it can be found on a disk.
func (e *Engine) BacklogHeader(id int) []byte {
	return e.bodies.appendHeader(nil, &target{index: e.spec.BacklogRank(0)}, uint32(id))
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
		s := BacklogState{Bytes: int64(t.publishes.len-q.deliveries.len) * int64(e.spec.backlogSize()), Consumed: q.deliveries.len, LongestGap: q.longestGap}
		q.mu.Unlock()
		t.mu.Unlock()
		states[q.name] = s
	}
	return states
}
