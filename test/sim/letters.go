package sim

import (
	"fmt"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/test/lab/history"
)

// These applications use dead letters. A message that is confirmed by a delay
// queue is judged in its target's history as if it had been published there.

func toQueue(name string) amqp.Table {
	return amqp.Table{"x-dead-letter-exchange": "", "x-dead-letter-routing-key": name}
}

// toExchange keeps the letters that have no route.
func toExchange(name string) amqp.Table {
	return amqp.Table{"x-dead-letter-exchange": name, "x-dead-letter-strategy": "at-least-once"}
}

// delay declares a delay queue, and publishes through it to its targets.
func (c *cluster) delay(name string, args amqp.Table, targets ...*queue) *publisher {
	ttl := pick(c, 0, 50*time.Millisecond, time.Second, 8*time.Second)
	args["x-message-ttl"] = ttl.Milliseconds()
	c.declareNow(name, args)
	for _, q := range targets {
		q.entrance, q.delay = name, ttl
	}
	p := c.newPublisher(targets...)
	p.key = name
	p.start()
	return p
}

func (c *cluster) fanoutTo(exchange string, queues ...*queue) {
	ready := false
	c.insist("declare an exchange", func(ch *broker.Channel, done func(*amqp.Error)) {
		ch.DeclareExchange(broker.ExchangeDeclare{Name: exchange, Type: "fanout", Durable: true}, func(*amqp.Error) {})
		for _, q := range queues[1:] {
			ch.Bind(broker.Binding{Source: exchange, Destination: q.Name}, func(*amqp.Error) {})
		}
		ch.Bind(broker.Binding{Source: exchange, Destination: queues[0].Name}, done)
	}, func() { ready = true })
	c.await("a bind", time.Minute, func() bool { return ready })
}

// delayed has messages wait in one queue, or in two in turn.
func (c *cluster) delayed(name string) {
	q, next := c.declareNow(name, nil), name
	if c.oneIn(2) {
		args := toQueue(name)
		args["x-message-ttl"], next = 100, name+"-second"
		c.declareNow(next, args)
		q.via = []string{next}
	}
	c.delay(name+"-delay", toQueue(next), q)
	c.newConsumer(q).start()
}

// delayedFanOut has one target that is often full, and one whose binding comes and goes.
func (c *cluster) delayedFanOut(name string) {
	steady, fickle := c.declareNow(name, nil), c.declareNow(name+"-fickle", nil)
	narrow := c.declareNow(name+"-narrow", amqp.Table{"x-max-length": 2, "x-overflow": "reject-publish"})
	c.fanoutTo(name, steady, narrow)
	fickle.optional = true
	c.toggleBinding(name, fickle)
	c.delay(name+"-delay", toExchange(name), steady, narrow, fickle)
	for _, q := range []*queue{steady, narrow, fickle} {
		c.newConsumer(q).start()
	}
}

// delayedSwitch has two targets, of which at most one is ever bound. They share
// a history, so a message that reaches both is a repeat.
func (c *cluster) delayedSwitch(name string) {
	q := c.declareNow(name, nil)
	c.declareNow(name+"-other", nil)
	c.fanoutTo(name, q)
	bound, unbound := broker.Binding{Source: name, Destination: name}, broker.Binding{Source: name, Destination: name + "-other"}
	for _, b := range []broker.Binding{bound, unbound} {
		o := c.newConsumer(q)
		o.alias, o.shared = b.Destination, true
		o.start()
	}
	// A letter has one route, but the two queues are read at their own paces.
	q.unordered, q.via = true, []string{unbound.Destination}
	c.delay(name+"-delay", toExchange(name), q)
	c.cycle(func(next func()) {
		c.insist("unbind "+bound.Destination, func(ch *broker.Channel, done func(*amqp.Error)) { ch.Unbind(bound, done) }, func() {
			bound, unbound = unbound, bound
			c.insist("bind "+bound.Destination, func(ch *broker.Channel, done func(*amqp.Error)) { ch.Bind(bound, done) }, next)
		})
	})
}

// delayedChurn has a target that is deleted, whenever it is empty, and declared again.
func (c *cluster) delayedChurn(name string) {
	q := c.declareNow(name, nil)
	args := toExchange("")
	args["x-dead-letter-routing-key"] = name
	c.delay(name+"-delay", args, q)
	var o *consumer
	consume := func() {
		o = c.newConsumer(q)
		o.gets, o.autoAck, o.declares, o.workMax = false, false, true, time.Millisecond
		o.start()
	}
	consume()
	c.cycle(func(next func()) {
		o.stop()
		c.insist("delete "+name, func(ch *broker.Channel, done func(*amqp.Error)) {
			ch.DeleteQueueWithCare(name, 0, true, true, func(_ int, err *amqp.Error) {
				if err != nil && err.Code == amqp.PreconditionFailed {
					err = nil
				}
				done(err)
			})
		}, func() {
			consume()
			next()
		})
	})
}

// cycle runs a script of several steps again and again, until the heal.
func (c *cluster) cycle(script func(next func())) {
	c.busy++
	c.After(c.between(0, 3*time.Second), func() {
		script(func() {
			if c.busy--; !c.healed {
				c.cycle(script)
			}
		})
	})
}

// rejections has a consumer that rejects some messages, which go to another queue.
func (c *cluster) rejections(name string) {
	dead := c.declareNow(name+"-dead", nil)
	source := c.declareNow(name, toQueue(dead.Name))
	dead.source, dead.optional, source.target = source, true, dead
	c.newPublisher(source).start()
	o := c.newConsumer(source)
	o.autoAck, o.rejects = false, 3
	o.start()
	c.newConsumer(dead).start()
}

// noteRejection enters a rejection in the history of the dead-letter target, as a
// publish on a channel of the consumer's. It may be lost with its connection.
func (s *subscription) noteRejection(id uint32) {
	from, to := s.queue, s.queue.target
	if f := from.fates[id]; f.rejected {
		to.Publishes[f.letter].Outcome = history.Unanswered // Nobody knows which rejection counted.
		return
	}
	for len(to.Channels) <= int(s.index) {
		to.Channels = append(to.Channels, history.Channel{Node: fmt.Sprint("consumer ", len(to.Channels))})
	}
	from.fates[id].rejected, from.fates[id].letter = true, uint32(len(to.Publishes))
	const never = 1 << 62 // so that only its own channel orders it
	to.Publishes = append(to.Publishes, history.Publish{Sent: s.consumer.c.Now(), Answered: never, Channel: uint16(s.index), Outcome: history.Confirmed})
	to.fates = append(to.fates, fate{})
}

// checkDelay requires that a message has waited for its TTL, whatever clocks have done.
func (c *cluster) checkDelay(q *queue, id uint32) {
	if int(id) >= len(q.Publishes) {
		return
	}
	sent := q.Publishes[id].Sent
	if waited := c.Now() - sent; c.byFastestClock(waited)+clockGrain < q.delay && !c.mayMisjudgeOutage(q, sent) {
		c.failf("%s: message %d came after %v, of a delay of %v", q.Name, id, waited, q.delay)
	}
}
