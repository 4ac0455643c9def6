package sim

import (
	"cmp"
	"io"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/test/lab/history"
)

// Lifetimes is Run with applications whose queues are purged, deleted, auto-deleted and left to expire while they hold
// messages. Each works in steps, so that it is always known which messages may go, and which must be delivered.
func Lifetimes(seed uint64, w io.Writer) Result {
	return run(seed, w, func(c *cluster) {
		c.lifetimeOf("source").emptiedSources()
		c.lifetimeOf("purged").purges()
		c.lifetimeOf("deleted").deletes()
		c.lifetimeOf("auto-delete").autoDeletes()
		c.lifetimeOf("expiring").expiries()
		c.lifetimeOf("subscribed").subscriptions()
		c.lifetimeOf("impatient").timeouts()
	})
}

// lifetime is one such application. All the queues that it declares share a name and a history.
type lifetime struct {
	c           *cluster
	declaration broker.QueueDeclare
	queue       *queue
	exchange    string // to which it publishes
	header      amqp.Header
}

func (c *cluster) lifetimeOf(name string) *lifetime {
	return &lifetime{c: c, declaration: broker.QueueDeclare{Name: name, Durable: true}}
}

// step is part of a script. It calls next when it is over.
type step func(next func())

// repeat runs the steps in turn, again and again until the heal.
func (l *lifetime) repeat(steps ...step) {
	if l.queue == nil {
		l.queue = l.c.addQueue(l.declaration.Name)
		l.queue.transient = true
	}
	l.c.cycle(func(next func()) {
		var from func(i int)
		from = func(i int) {
			if i == len(steps) {
				l.c.counts["lifetimes: "+l.declaration.Name]++
				next()
				return
			}
			steps[i](func() { from(i + 1) })
		}
		from(0)
	})
}

func (l *lifetime) purges() {
	purge := func(ch *broker.Channel, done func(int, *amqp.Error)) { ch.PurgeQueue(l.declaration.Name, done) }
	l.repeat(l.declare, l.publish, l.forfeit, l.tryOnce(purge), l.publish, l.linger, l.drain, l.sweep)
}

func (l *lifetime) deletes() {
	remove := func(ch *broker.Channel, done func(int, *amqp.Error)) {
		ch.DeleteQueue(l.declaration.Name, false, false, done)
	}
	l.repeat(l.declare, l.publish, l.forfeit, l.tryOnce(remove), l.declare, l.publish, l.linger, l.drain, l.sweep)
}

// autoDeletes has a queue that must keep its messages until it has had a consumer, and must then go.
func (l *lifetime) autoDeletes() {
	l.declaration.AutoDelete = true
	l.repeat(l.declare, l.publish, l.linger, l.drain, l.publish, l.forfeit, l.subscribeAndLeave, l.awaitEnd)
}

// subscriptions has a subscriber's queue, which may end while its node is out of reach. Its subscriber must then be told.
func (l *lifetime) subscriptions() {
	l.declaration.Durable, l.declaration.AutoDelete = false, true
	l.repeat(l.listen)
}

// listen declares the queue and consumes from it, until it is cancelled, or until the cluster has healed with the queue in it.
// So a subscriber that is never told of its queue's end keeps the run from settling.
func (l *lifetime) listen(next func()) {
	c := l.c
	c.connect(nil, func(k *connection) {
		k.toleratesNotFound, k.onEnd = true, next
		k.onCancel = func() {
			c.counts["lifetimes: subscribers cancelled"]++
			k.abandon()
		}
		subscribed := func(_ string, err *amqp.Error) {
			if k.ok(err) {
				c.when(func() bool { return k.closed || c.healed && c.recordOf(l.queue) != nil }, k.abandon)
			}
		}
		k.send(func(ch *broker.Channel) {
			ch.DeclareQueue(l.declaration, func(_ broker.QueueInfo, err *amqp.Error) {
				if k.ok(err) {
					ch.Consume(broker.Consume{Queue: l.declaration.Name}, subscribed)
				}
			})
		})
	})
}

// timeouts has a consumer that acks nothing. It must time out, but not before its time, and its messages must reach another.
func (l *lifetime) timeouts() {
	timeout := pick(l.c, 500*time.Millisecond, 3*time.Second)
	l.declaration.Args = amqp.Table{"x-consumer-timeout": timeout.Milliseconds()}
	l.repeat(l.declare, l.publish, l.hang(timeout), l.drain, l.sweep)
}

func (l *lifetime) hang(timeout time.Duration) step {
	c := l.c
	return func(next func()) {
		c.connect(nil, func(k *connection) {
			var gotAt time.Duration
			k.onEnd = next
			k.onDelivery = func(broker.Delivery) { gotAt = cmp.Or(gotAt, k.process.loop.Now()) }
			k.onTimeout = func() {
				if held := k.process.loop.Now() - gotAt; gotAt == 0 || held < timeout {
					c.failf("a consumer on %s timed out after %v, of %v", k.node.name, held, timeout)
				}
				c.counts["lifetimes: consumers timed out"]++
				k.abandon()
			}
			k.send(func(ch *broker.Channel) {
				ch.Consume(broker.Consume{Queue: l.declaration.Name}, func(_ string, err *amqp.Error) { k.ok(err) })
			})
		})
	}
}

// expiries has a queue that must go, but not before its time.
func (l *lifetime) expiries() {
	c := l.c
	expires := pick(c, 2*time.Second, 10*time.Second)
	l.declaration.Args = amqp.Table{"x-expires": expires.Milliseconds()}
	var usedAt time.Duration
	use := func(next func()) {
		usedAt = c.Now()
		l.declare(next)
	}
	check := func(next func()) {
		if unused := c.Now() - usedAt; c.byFastestClock(unused) < expires {
			c.failf("%s expired after %v, of %v", l.declaration.Name, unused, expires)
		}
		next()
	}
	l.repeat(use, l.publish, l.awaitEnd, check)
	l.queue.optional = true
}

// emptiedSources has a queue that is deleted as soon as it is empty. All that has died in it must reach its target.
func (l *lifetime) emptiedSources() {
	c := l.c
	l.queue = c.declareNow(l.declaration.Name+"-target", nil)
	l.queue.entrance, l.declaration.Args = l.declaration.Name, toQueue(l.queue.Name)
	l.declaration.Args["x-message-ttl"] = pick(c, 0, 50)
	c.newConsumer(l.queue).start()
	var deleteIfEmpty step
	deleteIfEmpty = func(next func()) {
		then := next
		c.insist("delete "+l.declaration.Name, func(ch *broker.Channel, done func(*amqp.Error)) {
			ch.DeleteQueue(l.declaration.Name, false, true, func(_ int, err *amqp.Error) {
				if err != nil && err.Code == amqp.PreconditionFailed {
					then, err = func() { deleteIfEmpty(next) }, nil
				}
				done(err)
			})
		}, func() { then() })
	}
	// The letters of two queues have no order, even if those share a name.
	awaitSeal := func(next func()) {
		c.when(func() bool { return len(c.recordsOnceNamed(l.declaration.Name)) == 0 }, next)
	}
	l.repeat(l.declare, l.publish, deleteIfEmpty, awaitSeal)
}

func (l *lifetime) declare(next func()) {
	l.c.insist("declare "+l.declaration.Name, func(ch *broker.Channel, done func(*amqp.Error)) {
		ch.DeclareQueue(l.declaration, func(_ broker.QueueInfo, err *amqp.Error) { done(err) })
	}, next)
}

// publish sends some messages, and ends once all have been answered.
func (l *lifetime) publish(next func()) {
	p := l.c.newPublisher(l.queue)
	p.exchange, p.key, p.gapMax = l.exchange, l.declaration.Name, 100*time.Millisecond
	p.header = l.header
	p.start()
	l.c.After(l.c.between(0, 300*time.Millisecond), func() { p.winding = true })
	l.c.when(func() bool { return p.stopped }, next)
}

// forfeit lets the messages that the queue holds now be lost.
func (l *lifetime) forfeit(next func()) {
	for id := range l.queue.Publishes {
		if p := &l.queue.Publishes[id]; p.Outcome == history.Confirmed && !l.queue.fates[id].acked {
			p.Outcome = history.Unanswered
		}
	}
	next()
}

// tryOnce has a client ask for something, and perhaps give up. It ends once its node has seen the connection close, or has died.
func (l *lifetime) tryOnce(operation func(*broker.Channel, func(int, *amqp.Error))) step {
	c := l.c
	return func(next func()) {
		c.connect(nil, func(k *connection) {
			c.tell("a client of %s asks to empty %s", k.node.name, l.declaration.Name)
			k.send(func(ch *broker.Channel) {
				operation(ch, func(dropped int, err *amqp.Error) {
					if k.ok(err) {
						c.counts["lifetimes: messages dropped"] += dropped
						k.abandon()
					}
				})
			})
			c.After(c.between(0, pick(c, 4*c.shape.netDelay+2*c.shape.diskDelay, 5*time.Second)), k.abandon)
			k.onEnd = func() { c.awaitTurn(k, next) }
		})
	}
}

// awaitTurn calls then once a connection's node has done all that the client has sent, or has died.
func (c *cluster) awaitTurn(k *connection, then func()) {
	done := false
	k.process.loop.Post(func() { done = true })
	c.when(func() bool { return done || k.process.halted }, then)
}

// linger leaves time for a request that is still on its way.
func (l *lifetime) linger(next func()) { l.c.After(l.c.between(0, 6*time.Second), next) }

// startGetter reads by basic.get, which does not make the queue's first consumer.
func (l *lifetime) startGetter() *consumer {
	o := l.c.newConsumer(l.queue)
	o.gets, o.autoAck, o.workMax, o.shared = true, false, time.Millisecond, true
	o.start()
	return o
}

// sweep ends the last round with a reader that stays, for the messages whose acks were lost.
func (l *lifetime) sweep(next func()) {
	if l.c.healed {
		l.startGetter()
	}
	next()
}

// drain ends once every confirmed message has been taken.
func (l *lifetime) drain(next func()) {
	c := l.c
	o := l.startGetter()
	c.when(func() bool { return l.queue.outstanding() < 0 }, func() {
		o.stop()
		if o.connection == nil {
			next()
		} else {
			c.awaitTurn(o.connection, next)
		}
	})
}

func (l *lifetime) subscribeAndLeave(next func()) {
	c := l.c
	c.connect(nil, func(k *connection) {
		then := func() { l.subscribeAndLeave(next) }
		k.toleratesNotFound, k.onDelivery = true, func(broker.Delivery) {}
		k.onEnd = func() { c.awaitTurn(k, func() { c.After(100*time.Millisecond, then) }) }
		k.onCancel = k.abandon
		k.send(func(ch *broker.Channel) {
			ch.Consume(broker.Consume{Queue: l.declaration.Name}, func(_ string, err *amqp.Error) {
				if k.ok(err) || err != nil && err.Code == amqp.NotFound {
					then = next
					k.abandon()
				}
			})
		})
	})
}

func (l *lifetime) awaitEnd(next func()) {
	l.c.when(func() bool { return l.c.recordOf(l.queue) == nil }, next)
}
