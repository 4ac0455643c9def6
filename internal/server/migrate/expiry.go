package migrate

import (
	"context"
	"sync"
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
func (j *Job) keepFromExpiring(ctx context.Context) (stop func()) {
	byVHost := map[string][]*queue{} // A link has one vhost at a time.
	for _, q := range j.queues {
		if q.Skipped == "" && q.expiry > 0 {
			byVHost[q.VHost] = append(byVHost[q.VHost], q)
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	var keeping sync.WaitGroup
	for _, queues := range byVHost {
		keeping.Go(func() { keepUsing(ctx, link{broker: &j.From}, queues) })
		keeping.Go(func() { keepUsing(ctx, link{broker: &j.To}, queues) })
	}
	return func() {
		cancel()
		keeping.Wait()
	}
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
