package migrate

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// The mover uses a queue at least so many times within its expiry, and at least so often, which allows for a slow broker.
const (
	usesPerExpiry = 4
	useEveryMax   = 10 * time.Second
	useEveryMin   = 10 * time.Millisecond
)

// expiry returns the shortest of the queue's and another, where zero is none.
func (l listed) expiry(other time.Duration) time.Duration {
	const millisMax = 1 << 40 // so that a Duration holds it
	for _, v := range l.values("expires") {
		millis, _ := v.(float64)
		if d := time.Duration(min(millis, millisMax)) * time.Millisecond; d > 0 && (other == 0 || d < other) {
			other = d
		}
	}
	return other
}

// keepFromExpiring declares the queues that expire again and again, at both brokers, until stop is called. A publish is no use
// of a queue, so the target's would go with all that was moved, and the source's while it waits for its turn.
// The target has the skipped queues too, whose bindings their applications will count on.
func (j *Job) keepFromExpiring(ctx context.Context) (stop func()) {
	type place struct { // A link has one vhost at a time.
		broker *Broker
		vhost  string
	}
	kept := map[place][]*queue{}
	for _, q := range j.queues {
		source, target := place{&j.From, q.VHost}, place{&j.To, q.VHost}
		if q.expiry > 0 {
			kept[target] = append(kept[target], q)
		}
		if q.expiry > 0 && q.Skipped == "" {
			kept[source] = append(kept[source], q)
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	var keeping sync.WaitGroup
	for at, queues := range kept {
		keeping.Go(func() { keepUsing(ctx, link{broker: at.broker}, queues) })
	}
	return func() {
		cancel()
		keeping.Wait()
	}
}

// restoreExpired copies the definitions again if the target lacks a queue that expires. The first copy can take
// longer than a queue lasts, and the mover has no login with which to use it until that copy has ended.
func (j *Job) restoreExpired(ctx context.Context) error {
	var lacks atomic.Bool
	fleeting := slices.DeleteFunc(slices.Clone(j.queues), func(q *queue) bool { return q.expiry == 0 })
	err := j.eachEvenIfFailed(ctx, fleeting, func(ctx context.Context, w *worker, q *queue) error {
		_, err := w.to.inspect(ctx, q)
		if refused(err) {
			lacks.Store(true)
			return nil
		}
		return err
	})
	if err != nil || !lacks.Load() {
		return err
	}
	return j.copyDefinitions(ctx)
}

func keepUsing(ctx context.Context, l link, queues []*queue) {
	defer l.close()
	for due := make([]time.Time, len(queues)); ctx.Err() == nil; sleep(ctx, useEveryMin) {
		for i, q := range queues {
			if now := time.Now(); now.After(due[i]) && ctx.Err() == nil {
				due[i] = now.Add(min(q.expiry/usesPerExpiry, useEveryMax))
				_, _ = l.inspect(ctx, q) // The workers report a queue or a broker that has gone.
			}
		}
	}
}
