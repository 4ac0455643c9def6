package sim

import (
	"fmt"
	"io"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	machine "github.com/drover-mq/drover/internal/queue"
)

// Repeats is Run with publishers that send each message until it is confirmed, to queues with de-duplication.
// Each message must be stored exactly once.
func Repeats(seed uint64, w io.Writer) Result {
	return run(seed, w, func(c *cluster) {
		c.deduplicated("orders", amqp.Table{})
		c.deduplicated("narrow-orders", amqp.Table{"x-max-length": 1, "x-overflow": "reject-publish"})
	})
}

func deduplicating(args amqp.Table) amqp.Table {
	args["x-message-deduplication"], args["x-message-deduplication-window"] = true, machine.DedupWindowMillisMax
	return args
}

func (c *cluster) deduplicated(name string, args amqp.Table) {
	c.busy++
	c.declareWhenKnown(name, deduplicating(args), func(*queue) {
		c.busy--
		t := c.newRecipient(name)
		c.insistOnPublishing(name, t.expect)
	})
}

// insistOnPublishing publishes numbered messages until the heal. Two clients send each one, each until it has a confirm.
func (c *cluster) insistOnPublishing(name string, confirmed func(body string)) {
	unconfirmed := 0
	c.audits = append(c.audits, func() string {
		if unconfirmed > 0 {
			return fmt.Sprintf("%s: %d publishers get no confirm", name, unconfirmed)
		}
		return ""
	})
	var send func(body string)
	send = func(body string) {
		c.connect(nil, func(k *connection) {
			k.onEnd = func() { c.After(c.between(0, 2*time.Second), func() { send(body) }) }
			k.onPublished = func(_ uint64, saved bool) {
				if saved {
					k.onEnd = nil
					unconfirmed--
					confirmed(body)
				}
				k.abandon()
			}
			c.counts["publishes with an ID"]++
			header := amqp.Properties{Headers: amqp.Table{machine.DedupHeader: body}}.Encode()
			k.send(func(ch *broker.Channel) { ch.Publish(amqp.NewMessage("", name, header, []byte(body)), false, 1) })
		})
	}
	count := 0
	c.repeat(2*time.Second, func() {
		for range pick(c, 1, 4) {
			count++
			body := fmt.Sprint(name, " ", count)
			unconfirmed += 2
			send(body)
			c.After(pick(c, 0, c.between(0, 20*time.Second)), func() { send(body) })
		}
	})
}

// A recipient consumes a queue in which each body must be stored once.
type recipient struct {
	c    *cluster
	name string
	// expected are the bodies that must arrive.
	expected []string
	arrived  map[string]bool
}

func (c *cluster) newRecipient(name string) *recipient {
	t := &recipient{c: c, name: name, arrived: map[string]bool{}}
	c.audits = append(c.audits, t.unfinished)
	t.consume()
	return t
}

func (t *recipient) expect(body string) { t.expected = append(t.expected, body) }

func (t *recipient) consume() {
	t.c.connect(nil, func(k *connection) {
		k.onEnd = t.consume
		k.onDelivery = func(d broker.Delivery) {
			t.arrived[string(d.Message.Body())] = true
			k.send(func(ch *broker.Channel) {
				ch.Passed(d.Tag)
				ch.Settle(d.Tag, false, broker.Ack)
			})
		}
		k.send(func(ch *broker.Channel) {
			ch.Qos(2, 0, false, func(*amqp.Error) {})
			ch.Consume(broker.Consume{Queue: t.name}, func(_ string, err *amqp.Error) { k.ok(err) })
		})
	})
}

// unfinished is called once the queue is empty. Its count of messages also shows a repeat that was delivered flagged.
func (t *recipient) unfinished() string {
	for _, body := range t.expected {
		if !t.arrived[body] {
			return fmt.Sprintf("%s: %q was not stored", t.name, body)
		}
	}
	if stored := t.c.stateOf(t.name).Stats().Published; stored != uint64(len(t.arrived)) {
		return fmt.Sprintf("%s has stored %d messages for %d bodies", t.name, stored, len(t.arrived))
	}
	return ""
}

// stateOf returns the state of a queue that has applied every committed entry.
func (c *cluster) stateOf(name string) *machine.Queue {
	return c.groups[c.metadata.Queues.Lookup(meta.Name{VHost: "/", Name: name}).Group].state
}
