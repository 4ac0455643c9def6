package queuehost

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// A client acks message 0 and reconnects to another node, while that ack waits behind publishes on its old node.
// If the old node is then cut off, the ack is lost, and the repeat must not come after later messages.
func TestNewConsumerDoesNotOvertakeTheLastAckOfAClientThatHasLeft(t *testing.T) {
	clients := map[string]func(*world, *node) (ackAndLeave func()){
		"a get": func(w *world, n *node) func() {
			d := getOne(w, n, false)
			return func() { d.Passed(); d.Settle(queue.Ack) }
		},
		"a get that needs no ack": func(w *world, n *node) func() { return getOne(w, n, true).Passed },
		"a cancelled consumer": func(w *world, n *node) func() {
			c := consumeOne(w, n)
			c.Cancel(nil)
			w.RunFor(200 * ms)
			return func() { c.got[0].Settle(queue.Ack); c.Release(queue.Requeue) }
		},
		"a consumer": func(w *world, n *node) func() {
			c := consumeOne(w, n)
			return func() { c.got[0].Settle(queue.Ack); c.Release(queue.Requeue) }
		},
	}
	for name, start := range clients {
		for isCut, first := range map[bool]string{false: "[1 2]", true: "[0* 1]"} {
			t.Run(fmt.Sprint(name, ", cut ", isCut), func(t *testing.T) {
				w := newWorld(t, 1, queue.Settings{})
				w.slowness = 50 * ms
				old := w.nodes[3].throttled()
				var p publisher
				p.send(old, 3, 0)
				w.await("the confirms", time.Second, p.answered)
				ackAndLeave := start(w, old)
				p.send(old, 100, 4<<10)
				ackAndLeave()
				c := w.nodes[4].consume(session.ConsumeOptions{Prefetch: 2}, false)
				w.RunFor(20 * ms)
				w.cut[old.addr] = isCut
				w.await("two deliveries", 5*time.Second, c.has(2))
				want(t, c, first)
			})
		}
	}
}

func getOne(w *world, n *node, autoAck bool) (got *session.Delivery) {
	n.queue.Get(autoAck, func(d *session.Delivery, _ int, _ error) { got = d })
	w.await("a delivery", time.Second, func() bool { return got != nil })
	return got
}

func consumeOne(w *world, n *node) *consumer {
	c := n.consume(session.ConsumeOptions{Prefetch: 1}, false)
	w.await("a delivery", time.Second, c.has(1))
	return c
}

// The busy gateway's own client keeps getting and acking messages.
func TestTheAcksOfGetsBehindWaitingPublishesDoNotKeepNewConsumersOut(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	w.slowness = 50 * ms
	f := &flood{via: w.nodes[3].throttled(), bytes: 4 << 10}
	for range 100 {
		f.publish()
	}
	w.RunFor(time.Second)
	acks := 0
	loop.Every(f.via.loop, 20*ms, func() {
		f.via.queue.Get(true, func(d *session.Delivery, _ int, _ error) {
			d.Passed()
			acks++
		})
	})
	w.await("some acks", 2*time.Second, func() bool { return acks >= 10 })
	c := w.nodes[4].consume(session.ConsumeOptions{}, true)
	w.await("a delivery to the new consumer", 2*time.Second, c.has(1))
}
