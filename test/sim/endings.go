package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// Endings is Run with applications whose queues end while they owe something, and while publishers go on.
// Nobody asks to drop a message, so each that is confirmed must be acknowledged by somebody.
func Endings(seed uint64, w io.Writer) Result {
	return run(seed, w, func(c *cluster) {
		c.endUnderWorkers("held")
		c.endBeforeLetters("hasty", false)
		c.endBeforeLetters("expiring", true)
	})
}

// ending is one such application. It publishes to an exchange that leads to its queue, or else to a spare one.
// The queue's dead letters go to one that is often full.
type ending struct {
	*lifetime
	name string
}

func (c *cluster) endingOf(name string, args amqp.Table) ending {
	e := ending{c.lifetimeOf(name), name}
	e.queue, e.declaration.Args = c.addQueue(name), toQueue(name+"-narrow")
	e.queue.optional, e.queue.transient = true, true // Its messages come by several ways, so they are judged here.
	e.queue.via = []string{name + "-narrow", name + "-spare", meta.QuarantineQueue}
	for key, value := range args {
		e.declaration.Args[key] = value
	}
	c.audits = append(c.audits, func() string {
		if id := e.queue.outstanding(); id >= 0 {
			return fmt.Sprintf("%s: message %d, confirmed at %v, is nowhere", name, id, e.queue.Publishes[id].Answered)
		}
		return ""
	})
	c.busy++
	c.insist("prepare "+name, func(ch *broker.Channel, done func(*amqp.Error)) {
		narrow := amqp.Table{"x-max-length": 2, "x-overflow": "reject-publish"}
		ch.DeclareQueue(broker.QueueDeclare{Name: name + "-narrow", Durable: true, Args: narrow}, func(broker.QueueInfo, *amqp.Error) {})
		ch.DeclareQueue(broker.QueueDeclare{Name: name + "-spare", Durable: true}, func(broker.QueueInfo, *amqp.Error) {})
		ch.DeclareExchange(broker.ExchangeDeclare{Name: name + "-spare", Type: "fanout", Durable: true}, func(*amqp.Error) {})
		ch.Bind(broker.Binding{Source: name + "-spare", Destination: name + "-spare"}, func(*amqp.Error) {})
		alternate := amqp.Table{"alternate-exchange": name + "-spare"}
		ch.DeclareExchange(broker.ExchangeDeclare{Name: name, Type: "fanout", Durable: true, Args: alternate}, done)
	}, func() {
		c.busy--
		c.acknowledgeAll(name+"-narrow", 100*time.Millisecond)
		c.acknowledgeAll(name+"-spare", 0)
		p := c.newPublisher(e.queue)
		p.exchange, p.gapMax, p.winding = name, time.Second, c.healed
		p.start()
	})
	return e
}

// endUnderWorkers deletes a queue whenever its workers hold all of its messages. Those that go back are quarantined.
func (c *cluster) endUnderWorkers(name string) {
	e := c.endingOf(name, nil)
	c.acknowledgeAll(meta.QuarantineQueue, 0)
	e.work()
	e.work()
	e.repeat(e.declareAndBind, e.linger, e.deleteIfEmpty)
}

// endBeforeLetters has a queue in which every message dies at once. It is deleted or expires, and comes again.
func (c *cluster) endBeforeLetters(name string, expires bool) {
	if expires {
		e := c.endingOf(name, amqp.Table{"x-message-ttl": 0, "x-expires": 1000})
		e.repeat(e.declareAndBind, e.linger)
		return
	}
	e := c.endingOf(name, amqp.Table{"x-message-ttl": 0})
	e.repeat(e.declareAndBind, e.linger, e.deleteIfEmpty)
}

func (e ending) declareAndBind(next func()) {
	e.c.insist("declare and bind "+e.name, func(ch *broker.Channel, done func(*amqp.Error)) {
		ch.DeclareQueue(e.declaration, func(broker.QueueInfo, *amqp.Error) {})
		ch.Bind(broker.Binding{Source: e.name, Destination: e.name}, func(err *amqp.Error) {
			if err != nil && err.Code == amqp.NotFound {
				err = nil
			}
			done(err)
		})
	}, next)
}

func (e ending) deleteIfEmpty(next func()) {
	c := e.c
	c.insist("delete "+e.name, func(ch *broker.Channel, done func(*amqp.Error)) {
		ch.DeleteQueue(e.name, false, true, func(_ int, err *amqp.Error) {
			if err != nil && err.Code == amqp.PreconditionFailed {
				err = nil
			}
			done(err)
		})
	}, func() {
		c.counts["endings: queues found closed"] += len(c.recordsOnceNamed(e.name))
		next()
	})
}

// work has a worker that takes its time, and does all that a worker can with a job whose queue has gone.
func (e ending) work() {
	c := e.c
	c.consumeForEver(e.name, func(k *connection, d broker.Delivery) {
		c.After(c.between(0, 3*time.Second), func() {
			switch outcome := pick(c, broker.Ack, broker.Ack, broker.Reject, broker.Requeue); {
			case k.closed:
			case c.oneIn(20) && !c.healed:
				k.abandon()
			case outcome == broker.Ack:
				c.acknowledge(k, d)
			default:
				k.send(func(ch *broker.Channel) { ch.Settle(d.Tag, false, outcome) })
			}
		})
	})
}

func (c *cluster) acknowledgeAll(name string, workMax time.Duration) {
	c.consumeForEver(name, func(k *connection, d broker.Delivery) {
		c.counts["endings: deliveries from "+name]++
		c.After(c.between(0, workMax), func() { c.acknowledge(k, d) })
	})
}

func (c *cluster) acknowledge(k *connection, d broker.Delivery) {
	number, _ := numberOf(d.Message.Body())
	m := c.messages[number]
	m.queues[0].fates[m.id].acked = true
	k.send(func(ch *broker.Channel) { ch.Settle(d.Tag, false, broker.Ack) })
}

// consumeForEver comes back whenever it has lost its connection, and some time after it has lost its queue.
func (c *cluster) consumeForEver(name string, take func(*connection, broker.Delivery)) {
	exists := func() bool { return c.metadata.Queues.Lookup(meta.Name{VHost: "/", Name: name}) != nil }
	c.connect(nil, func(k *connection) {
		k.toleratesNotFound = true
		k.onEnd = func() {
			c.After(time.Second, func() { c.when(exists, func() { c.consumeForEver(name, take) }) })
		}
		k.onCancel = func() { c.After(c.between(0, 4*time.Second), k.abandon) }
		k.onDelivery = func(d broker.Delivery) {
			k.send(func(ch *broker.Channel) { ch.Passed(d.Tag) })
			take(k, d)
		}
		k.send(func(ch *broker.Channel) {
			ch.Consume(broker.Consume{Queue: name}, func(_ string, err *amqp.Error) { k.ok(err) })
		})
	})
}

// recordsOnceNamed returns the closed queues that have had a name.
func (c *cluster) recordsOnceNamed(name string) []*meta.Queue {
	return slices.DeleteFunc(c.metadata.Queues.ClosedQueues(), func(q *meta.Queue) bool { return q.FirstName() != name })
}
