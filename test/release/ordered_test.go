package release_test

import (
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/observe"
)

// A fixture has a queue with priorities and an exchange with delayed messages. Each line is long enough to have been spilled.
const (
	priorities, perLine = 3, 300
	// Some messages still wait when the node stops, and are due soon after. They pass through two lines.
	briefDelay = 25 * time.Second
	// The others wait for as long as any can.
	longDelay = 10 * 365 * 24 * time.Hour
)

func writeOrdered(t *testing.T, ch *amqp.Channel) {
	check(t, ch.ExchangeDeclare("later", "x-delayed-message", true, false, false, false, amqp.Table{"x-delayed-type": "direct"}))
	for queue, args := range map[string]amqp.Table{"ranked": {"x-max-priority": priorities}, "due": nil} {
		_, err := ch.QueueDeclare(queue, true, false, false, false, args)
		check(t, err)
		check(t, ch.QueueBind(queue, queue, "later", false, nil))
	}
	for i := range priorities * perLine {
		publishAs(t, ch, "later", "ranked", i, amqp.Publishing{Priority: uint8(i % priorities)})
	}
	for range taken { // These are given back.
		_, _, err := ch.Get("ranked", false)
		check(t, err)
	}
	for _, delay := range []time.Duration{longDelay, briefDelay} {
		for i := range perLine {
			publishAs(t, ch, "later", "due", i, amqp.Publishing{Headers: amqp.Table{"x-delay": delay.Milliseconds()}})
		}
	}
}

func readOrdered(t *testing.T, n *cluster.Node, ch *amqp.Channel) {
	for k := range priorities * perLine {
		i := k%perLine*priorities + priorities - 1 - k/perLine
		d, _, err := ch.Get("ranked", true)
		if check(t, err); string(d.Body) != body("ranked", i) || d.Redelivered != (k < taken) {
			t.Fatalf("in place of message %d of ranked came %.20q, redelivered: %v", i, d.Body, d.Redelivered)
		}
	}
	due, err := ch.Consume("due", "", true, false, false, false, nil)
	check(t, err)
	for i := range perLine {
		select {
		case d := <-due:
			if string(d.Body) != body("due", i) || d.Headers["x-delay"] != -briefDelay.Milliseconds() {
				t.Fatalf("in place of delayed message %d came %.20q, with %v", i, d.Body, d.Headers)
			}
		case <-time.After(time.Minute):
			t.Fatalf("delayed message %d did not come", i)
		}
	}
	api := observe.Client{URL: "http://" + fixtureUser + ":" + fixtureUser + "@" + n.HTTPAddress()}
	var waiting struct{ Messages int }
	for deadline := time.Now().Add(time.Minute); waiting.Messages != perLine; time.Sleep(100 * time.Millisecond) {
		if err := api.Get(t.Context(), "/api/queues/%2F/amq.delayed.later", &waiting); time.Now().After(deadline) {
			t.Fatalf("%d messages still wait, and not %d: %v", waiting.Messages, perLine, err)
		}
	}
}
