package main

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
)

const (
	fanExchange = "amq.fanout"
	txQueue     = "committed"
)

var (
	fanQueues = []string{"fan0", "five-copies", "fan2"}
	// Every message of these queues dies, each in its own way, and goes to a queue of its own.
	deaths = []struct {
		queue string
		args  amqp.Table
	}{
		{"expiring", amqp.Table{"x-message-ttl": int32(500)}},
		{"overflowing", amqp.Table{"x-max-length": int32(3), "x-message-ttl": int32(5000)}},
		{"rejected", amqp.Table{"x-dead-letter-strategy": "at-least-once"}},
		{"poisoned", amqp.Table{"x-delivery-limit": int32(1)}},
	}
)

func buried(queue string) string { return "buried-" + queue }

// routes is a storm on messages that take the longer ways: fan-outs, transactions and dead letters.
func routes(r *run) {
	r.declareRoutes()
	var enough atomic.Bool
	for range 2 {
		r.loop("fan out", -1, func(c *client, rng *rand.Rand) error {
			for more := r.lasting(20*time.Second, rng); more() && !c.ch.IsClosed(); time.Sleep(40 * time.Millisecond) {
				c.send(fanExchange, "", false, fanQueues...)
				if !enough.Load() {
					queue := deaths[rng.IntN(len(deaths))].queue
					c.send("", queue, false, buried(queue))
				}
			}
			return nil
		})
	}
	r.loop("commit", -1, r.commit)
	for _, q := range append(graves(), fanQueues[0], fanQueues[1], txQueue) {
		r.loop("read "+q, -1, func(c *client, rng *rand.Rand) error {
			return c.reader(style{queue: q, prefetch: 30}, rng).read(r.lasting(15*time.Second, rng))
		})
	}
	r.loop("reject", -1, r.rejecter("rejected", false))
	r.loop("poison", -1, r.rejecter("poisoned", true))
	storm(r)
	enough.Store(true)
	r.sleep(time.Second)
	r.eventually(hangLimit, func() bool { // The rule for loss judges what is left.
		return !slices.ContainsFunc(graves(), func(q string) bool { return r.owed(q) > 0 })
	})
}

func isGrave(queue string) bool { return strings.HasPrefix(queue, buried("")) }

// graves lists the queues that dead letters go to.
func graves() (queues []string) {
	for _, d := range deaths {
		queues = append(queues, buried(d.queue))
	}
	return queues
}

func (r *run) declareRoutes() {
	c, err := r.dial(r.working()[0])
	must(err)
	defer c.close()
	for _, q := range slices.Concat(graves(), fanQueues, []string{txQueue}) {
		must(c.declare(q))
		r.declared = append(r.declared, q)
		r.unread.Store(q, true)
	}
	for _, q := range fanQueues {
		must(c.ch.QueueBind(q, "", fanExchange, false, nil))
	}
	for _, d := range deaths {
		c.declareMortal(d.queue, d.args)
	}
	r.settle()
}

// declareMortal declares a queue whose dead letters go to buried(queue), which must exist.
func (c *client) declareMortal(queue string, causes amqp.Table) {
	must(c.ch.QueueBind(buried(queue), queue, "amq.direct", false, nil))
	args := amqp.Table{"x-dead-letter-exchange": "amq.direct", "x-dead-letter-routing-key": queue}
	maps.Copy(args, causes)
	_, err := c.ch.QueueDeclare(queue, true, false, false, false, args)
	must(err)
}

// commit publishes in transactions. What it rolls back is recorded for another queue, so it is foreign if it arrives.
func (r *run) commit(c *client, rng *rand.Rand) error {
	ch, err := c.conn.Channel()
	if err != nil {
		return err
	}
	const count = 3
	err = ch.Tx()
	for more := r.lasting(20*time.Second, rng); more() && err == nil; time.Sleep(100 * time.Millisecond) {
		queue, end := txQueue, ch.TxCommit
		if rng.IntN(4) == 0 {
			queue, end = txQueue+"#rolled-back", ch.TxRollback
		}
		id, outcome := c.note(false, slices.Repeat([]string{queue}, count)...), broken
		for i := range count {
			_ = ch.Publish("", txQueue, false, false, amqp.Publishing{Body: bodyOf(id+i, false)}) // The end fails too.
		}
		if err = end(); err == nil && queue == txQueue {
			outcome = confirmed
		}
		c.answer(id, count, outcome)
	}
	return err
}

func (r *run) rejecter(queue string, requeue bool) func(*client, *rand.Rand) error {
	return func(c *client, rng *rand.Rand) error {
		if err := c.ch.Qos(20, 0, false); err != nil {
			return err
		}
		deliveries, err := c.ch.Consume(queue, "", false, false, false, false, nil)
		for more := r.lasting(15*time.Second, rng); more() && err == nil; {
			select {
			case d, ok := <-deliveries:
				if !ok {
					return amqp.ErrClosed
				}
				err = d.Reject(requeue)
			case <-time.After(100 * time.Millisecond):
			}
		}
		return err
	}
}

// owed counts a queue's messages that have not arrived, of those confirmed or still waiting for an answer.
func (r *run) owed(queue string) (count int) {
	r.with(func(rec *Record) {
		arrived := map[int]bool{}
		for _, e := range rec.Events {
			arrived[e.Message] = true
		}
		for id, p := range rec.Publishes {
			if p.Queue == queue && (p.Outcome == confirmed || p.Outcome == unanswered) && !arrived[id] {
				count++
			}
		}
	})
	return count
}
