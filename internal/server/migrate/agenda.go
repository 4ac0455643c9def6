package migrate

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"
)

// followEvery is the rest between two turns of a queue.
const followEvery = time.Second

// An agenda hands queues to the workers. Each queue keeps its own pace, so one that is slow holds up only its worker.
type agenda struct {
	job     *Job
	mu      sync.Mutex
	changed sync.Cond
	// due holds queues by how many workers may take them. Those are always the first workers, since an idle one stays connected.
	due map[int][]*queue
	// open counts the queues that are due, are having a turn, or rest before another.
	open int
}

func newAgenda(j *Job, queues []*queue) *agenda {
	a := &agenda{job: j, due: map[int][]*queue{}, open: len(queues)}
	a.changed.L = &a.mu
	for _, q := range queues {
		a.add(q)
	}
	return a
}

func (a *agenda) change(do func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	do()
	a.changed.Broadcast()
}

func (a *agenda) add(q *queue) {
	n := a.job.workersOf(q.VHost)
	a.change(func() { a.due[n] = append(a.due[n], q) })
}

// next waits for a queue that a worker may have, and prefers those that the fewest others may. It returns nil when there will be none.
func (a *agenda) next(ctx context.Context, worker int) *queue {
	a.mu.Lock()
	defer a.mu.Unlock()
	for ; a.open > 0 && ctx.Err() == nil; a.changed.Wait() {
		for _, n := range slices.Sorted(maps.Keys(a.due)) {
			if due := a.due[n]; worker < n && len(due) > 0 {
				a.due[n] = due[1:]
				return due[0]
			}
		}
	}
	return nil
}

func (a *agenda) endTurn(q *queue, again bool) {
	if again {
		time.AfterFunc(followEvery, func() { a.add(q) })
	} else {
		a.change(func() { a.open-- })
	}
}

// A chore is what a worker does to a queue in one turn.
type chore func(context.Context, *worker, *queue) error

// each has the workers do a chore to the queues that are neither skipped nor failed.
func (j *Job) each(ctx context.Context, queues []*queue, do chore) error {
	return j.eachEvenIfFailed(ctx, slices.DeleteFunc(slices.Clone(queues), func(q *queue) bool { return q.Skipped != "" || q.Error != "" }), do)
}

func (j *Job) eachEvenIfFailed(ctx context.Context, queues []*queue, do chore) error {
	return j.repeat(ctx, queues, do, func(*queue) bool { return false })
}

// repeat gives each queue turns for as long as again says so. It fails only if a broker cannot be reached. Any other error fails the queue.
func (j *Job) repeat(ctx context.Context, queues []*queue, do chore, again func(*queue) bool) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	todo := newAgenda(j, queues)
	context.AfterFunc(ctx, func() { todo.change(func() {}) })
	var working sync.WaitGroup
	for i, w := range j.workers {
		working.Go(func() {
			for q := todo.next(ctx, i); q != nil; q = todo.next(ctx, i) {
				q.turn.Lock()
				err := do(ctx, w, q)
				q.turn.Unlock()
				if endsAllQueues(ctx, err) {
					stop(err)
				} else if err != nil {
					j.update(func() { q.fail(err) })
				}
				todo.endTurn(q, again(q))
			}
		})
	}
	working.Wait()
	if err := context.Cause(ctx); endsAllQueues(ctx, err) {
		return err
	}
	return nil
}
