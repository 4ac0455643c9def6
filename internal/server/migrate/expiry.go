package migrate

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-mq/drover/internal/amqp/verbatim"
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
	// countPatience is below the 3 s after which Drover answers for a silent queue with old counts.
	countPatience = 2 * time.Second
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
		if q.expiry > 0 && q.isCopied {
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
	fleeting := slices.DeleteFunc(slices.Clone(j.queues), func(q *queue) bool { return q.expiry == 0 || !q.isCopied })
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

// renewals has, for each queue of a place, when its last use began that was answered promptly. A node that is cut off answers late, and renews nothing.
type renewals map[*queue]*atomic.Pointer[time.Time]

// keepAt keeps the queues of one place. A node that hangs breaks no connection for a long time, so each listed node
// has a standby, which connects only once a queue is overdue. They step in one after another, around half of its expiry.
func (j *Job) keepAt(ctx context.Context, b *Broker, queues []*queue) {
	renewed := renewals{}
	for _, q := range queues {
		renewed[q] = new(atomic.Pointer[time.Time])
		renewed[q].Store(new(time.Now()))
	}
	var keeping sync.WaitGroup
	for i, nodes := 1, len(b.URLs); i <= nodes && nodes > 1; i++ {
		node := *b
		node.URLs = b.URLs[i%nodes:][:1]
		standby := keeper{job: j, broker: &node, isSource: b == &j.From, renewed: renewed, waitsFor: 0.35 + 0.25*float64(i)/float64(nodes)}
		keeping.Go(func() { standby.run(ctx, queues, j.usesAt(place{b, queues[0].VHost})) })
	}
	keeper{job: j, broker: b, isSource: b == &j.From, renewed: renewed}.run(ctx, queues, j.usesAt(place{b, queues[0].VHost}))
	keeping.Wait()
}

// A keeper renews queues over one connection, and a second for AMQP 1.0 if that is needed. Each use has a channel of its own.
type keeper struct {
	job      *Job
	broker   *Broker
	isSource bool
	renewed  renewals
	// waitsFor is the part of its expiry for which a queue must have gone unused. It is zero unless this is a standby.
	waitsFor float64
}

func (k keeper) run(ctx context.Context, queues []*queue, atOnce int) {
	l := link{broker: k.broker}
	defer l.close()
	attacher := newAttacher(k.broker, queues[0].VHost)
	defer attacher.close()
	var connecting sync.Mutex
	use := func(q *queue) bool {
		connecting.Lock()
		ch, err := (*verbatim.Channel)(nil), ctx.Err()
		if err == nil {
			ch, err = l.channel(q.VHost)
		}
		connecting.Unlock()
		if err != nil {
			return false // The workers report a queue or a broker that has gone.
		}
		defer ch.Close()
		state, err := look(ch, q.Name)
		if err != nil || !k.isSource || !q.needsConsumer || state.Consumers > 0 && q.consumerLostAt.Load() == nil {
			return err == nil || refused(err)
		}
		// A worker would take the consumer for an application's. But a standby does not wait for one, since that may hang too.
		if q.turn.TryLock() {
			defer q.turn.Unlock()
		} else if k.waitsFor == 0 {
			return false
		}
		if k.job.fromProduct.atLeast(4, 0) {
			return consumeNothing(ch, state, func() error { return attacher.attach(ctx, q) })
		}
		return consumeNothing(ch, state, func() error { return consumeWithoutCredit(ch, q) })
	}
	keepUsing(ctx, queues, atOnce, func(q *queue) bool {
		began := time.Now()
		if time.Since(*k.renewed[q].Load()).Seconds() < k.waitsFor*q.expiry.Seconds() || !use(q) {
			return false
		}
		if time.Since(began) < countPatience {
			k.renewed[q].Store(&began)
		}
		return true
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
