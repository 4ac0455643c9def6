package broker

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
)

func deadLetterTo(name string, ttlMillis int) amqp.Table {
	args := amqp.Table{"x-dead-letter-exchange": "", "x-dead-letter-routing-key": name}
	if ttlMillis > 0 {
		args["x-message-ttl"] = ttlMillis
	}
	return args
}

func deaths(p amqp.Properties) (out []string) {
	for _, item := range p.Headers["x-death"].([]any) {
		d := item.(amqp.Table)
		out = append(out, fmt.Sprintf("%v %v x%v %v %v", d["queue"], d["reason"], d["count"], d["routing-keys"], d["original-expiration"]))
	}
	return out
}

func TestRetryLoopCountsDeaths(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("work", deadLetterTo("wait", 0))
	a.durable("wait", deadLetterTo("work", 10))
	a.sendWith("", "work", "m", amqp.Properties{Expiration: "60000", MessageID: "id"})
	for range 2 {
		a.Settle(a.mustGet("work", false).Tag, false, Reject)
		r.world.RunFor(5 * time.Second)
	}
	p, _ := a.mustGet("work", true).Message.Properties()
	wantStrings(t, "x-death", deaths(p), "wait expired x2 [wait] <nil>", "work rejected x2 [work] 60000")
	h := p.Headers
	if p.Expiration != "" || p.MessageID != "id" || h[trailHeader] != nil || h["x-first-death-queue"] != "work" || h["x-last-death-reason"] != "expired" {
		t.Errorf("%+v", p)
	}
}

func TestCycleWithoutARejectionEnds(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("a", deadLetterTo("b", 10))
	a.durable("b", deadLetterTo("a", 10))
	a.send("", "a", "m")
	r.world.RunFor(time.Minute)
	for _, name := range []string{"a", "b"} {
		if s, _ := r.host.Stats(r.record(name).Group); s.Published != 1 || s.Ready+s.Dead != 0 {
			t.Errorf("%s: %+v", name, s)
		}
	}
}

func TestDeadLettersWaitForTheirTarget(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("target", nil)
	r.nodes[0].cut = true
	a.fill("q", deadLetterTo("target", 10), "1", "2", "3")
	r.world.RunFor(time.Minute)
	r.nodes[0].cut = false
	r.world.RunFor(time.Minute)
	r.wantQueue("target", "1", "2", "3")
}

// Celery spells a delay in binary in the routing key. Each 1 holds the message
// in a queue with that bit's TTL. A retry copies the headers, x-death included,
// and goes through the same queues again.
func TestCeleryDelayedDelivery(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("tasks", nil)
	below := "delivery"
	a.ok(a.exchange(ExchangeDeclare{Name: below, Type: "topic"}))
	a.ok(a.bind(Binding{Source: below, Destination: "tasks", Key: "#.tasks"}))
	key := "tasks"
	for level := range 28 {
		name, skipped := fmt.Sprint("delayed_", level), ""
		for range 27 - level {
			skipped += "*."
		}
		a.ok(a.exchange(ExchangeDeclare{Name: name, Type: "topic"}))
		a.durable(name, amqp.Table{"x-message-ttl": int64(1000) << level, "x-dead-letter-exchange": below})
		a.ok(a.bind(Binding{Source: name, Destination: name, Key: skipped + "1.#"}))
		a.ok(a.bind(Binding{Source: name, Destination: below, ToExchange: true, Key: skipped + "0.#"}))
		below, key = name, fmt.Sprint(5>>level&1, ".", key)
	}
	var p amqp.Properties
	for range 2 {
		a.sendWith(below, key, "task", p)
		r.world.RunFor(4900 * time.Millisecond)
		if d, _ := a.get("tasks", true); d != nil {
			t.Fatal("the task came early")
		}
		r.world.RunFor(3 * time.Second)
		p, _ = a.mustGet("tasks", true).Message.Properties()
	}
}

func TestAtLeastOnceKeepsWhatHasNoRoute(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("early", nil)
	a.durable("late", nil)
	a.durable("careless", amqp.Table{"x-message-ttl": 10, "x-dead-letter-exchange": "dlx"})
	a.durable("careful", amqp.Table{"x-message-ttl": 10, "x-dead-letter-exchange": "dlx", "x-dead-letter-strategy": "at-least-once"})
	a.ok(a.exchange(ExchangeDeclare{Name: "in", Type: "fanout"}))
	a.ok(a.bind(Binding{Source: "in", Destination: "careless"}))
	a.ok(a.bind(Binding{Source: "in", Destination: "careful"}))
	for _, key := range []string{"late", "early", "late", "early"} {
		a.send("in", key, key)
	}
	r.world.RunFor(time.Minute)
	a.ok(a.exchange(ExchangeDeclare{Name: "dlx", Type: "direct"}))
	// Those with a route go once, however often the one before them is retried.
	for _, name := range []string{"early", "late"} {
		a.ok(a.bind(Binding{Source: "dlx", Destination: name, Key: name}))
		r.world.RunFor(time.Minute)
		r.wantQueue(name, name, name)
	}
	if s, _ := r.host.Stats(r.record("careful").Group); s.Dead != 0 {
		t.Errorf("%+v", s)
	}
}
