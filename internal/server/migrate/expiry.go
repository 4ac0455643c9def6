package migrate

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rabbitmq/amqp091-go"
)

// The mover uses a queue at least so many times within its expiry, and at least so often, which allows for a slow broker.
const (
	usesPerExpiry = 4
	useEveryMax   = 10 * time.Second
	useEveryMin   = 10 * time.Millisecond
	// useAgainAfter follows a use that has failed. It does not keep step with followEvery.
	useAgainAfter = 700 * time.Millisecond
	// usesAtOnce is how many channels wait for an answer at once, in one vhost of one broker.
	usesAtOnce = 256
	slowUse    = time.Second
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
	ctx, cancel := context.WithCancel(ctx)
	var keeping sync.WaitGroup
	for at, queues := range j.keptByPlace() {
		keeping.Go(func() { j.keepAt(ctx, at.broker, queues) })
	}
	return func() {
		cancel()
		keeping.Wait()
	}
}

// A place has a connection of its own, which has one vhost at a time.
type place struct {
	broker *Broker
	vhost  string
}

// keptByPlace gives each vhost a place at each broker.
func (j *Job) keptByPlace() map[place][]*queue {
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
	return kept
}

// restoreExpired copies the definitions again if the target lacks a queue that expires. The first copy can take
// longer than a queue lasts, and the mover has no login with which to use it until that copy has ended.
func (j *Job) restoreExpired(ctx context.Context) error {
	var lacks atomic.Bool
	fleeting := slices.DeleteFunc(slices.Clone(j.queues), func(q *queue) bool { return q.expiry == 0 })
	err := j.eachEvenIfFailed(ctx, fleeting, func(ctx context.Context, w *worker, q *queue) error {
		if q.Skipped != "" { // Its vhost may have no connection left, which must not stop the run.
			if ch, err := w.to.channel(q.VHost); err == nil {
				defer ch.Close()
				if _, err = look(ch, q.Name); refused(err) {
					lacks.Store(true)
				}
			}
			return nil
		}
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

// keepAt keeps the queues of one place, over one connection, and a second for AMQP 1.0 if that is needed. Each use has a channel of its own.
func (j *Job) keepAt(ctx context.Context, b *Broker, queues []*queue) {
	l := link{broker: b}
	defer l.close()
	attacher := newAttacher(b, queues[0].VHost)
	defer attacher.close()
	var connecting sync.Mutex
	keepUsing(ctx, queues, j.usesAt(place{b, queues[0].VHost}), func(q *queue) bool {
		connecting.Lock()
		ch, err := (*amqp091.Channel)(nil), ctx.Err()
		if err == nil {
			ch, err = l.channel(q.VHost)
		}
		connecting.Unlock()
		if err != nil {
			return false // The workers report a queue or a broker that has gone.
		}
		defer ch.Close()
		state, err := look(ch, q.Name)
		if err == nil && b == &j.From && q.needsConsumer && state.Consumers == 0 {
			if j.fromProduct.atLeast(4, 0) {
				return consumeNothing(ch, q, func() error { return attacher.attach(ctx, q) })
			}
			return consumeNothing(ch, q, func() error { return consumeWithoutCredit(ch, q) })
		}
		return err == nil || refused(err)
	})
}

// keepUsing uses each queue when it is due, and again soon if use fails. A queue without a majority takes seconds to
// answer, so uses run side by side, and those that were slow the last time leave half of the places to the others.
func keepUsing(ctx context.Context, queues []*queue, atOnce int, use func(*queue) bool) {
	places, slowPlaces := make(chan struct{}, atOnce), make(chan struct{}, max(atOnce/2, 1))
	var using sync.WaitGroup
	for _, q := range queues {
		using.Go(func() {
			for wasSlow := false; ctx.Err() == nil; {
				if wasSlow {
					slowPlaces <- struct{}{}
				}
				places <- struct{}{}
				began, rest := time.Now(), min(q.expiry/usesPerExpiry, useEveryMax)
				if ctx.Err() == nil && !use(q) {
					rest = min(rest, useAgainAfter)
				}
				<-places
				if wasSlow {
					<-slowPlaces
				}
				wasSlow = time.Since(began) > slowUse
				sleep(ctx, max(rest-time.Since(began), useEveryMin))
			}
		})
	}
	using.Wait()
}
