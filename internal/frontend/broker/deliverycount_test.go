package broker

import (
	"fmt"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/frontend/form"
)

func countOf(t *testing.T, d *Delivery) string {
	if _, leaks := d.Message.Header().Field(form.RejectionsHeader); leaks {
		t.Error("a client has seen " + form.RejectionsHeader)
	}
	if count, has := d.Message.Header().Field(deliveryCountHeader); has {
		return fmt.Sprint(count)
	}
	return "none"
}

// counts takes a queue's message once for each outcome.
func (a *app) counts(t *testing.T, name string, outcomes ...Outcome) (counts []string) {
	for _, o := range outcomes {
		d := a.mustGet(name, false)
		counts = append(counts, countOf(t, d))
		a.Settle(d.Tag, false, o)
		a.r.settle()
	}
	return counts
}

func typed(name string, args amqp.Table) amqp.Table {
	args["x-queue-type"] = name
	return args
}

func TestWhichQueuesShowADeliveryCount(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	r.state.Upgrade.Active = version.Second
	a.durable("untyped of the first release", nil)
	r.state.Upgrade.Active = version.Supported.Newest
	a.fill("untyped of the first release", nil, "m")
	a.fill("untyped", nil, "m")
	a.fill("untyped with a limit", amqp.Table{"x-delivery-limit": 5}, "m")
	a.fill("classic", typed("classic", amqp.Table{}), "m")
	a.fill("quorum", typed("quorum", amqp.Table{}), "m")
	for name, want := range map[string]string{"untyped of the first release": "1", "untyped": "none", "untyped with a limit": "1", "classic": "none", "quorum": "1"} {
		wantStrings(t, name, a.counts(t, name, Requeue, Ack), "none", want)
	}
}

// The counts are those that RabbitMQ 4.2.5 gives.
func TestTheDeliveryCountGrowsInARetryLoop(t *testing.T) {
	for _, pause := range []string{"classic", "quorum"} {
		a := newRig(t).connect(1)
		a.durable("pause", typed(pause, deadLetterTo("work", 50)))
		a.fill("work", typed("quorum", amqp.Table{"x-dead-letter-exchange": "", "x-dead-letter-routing-key": "pause", "x-delivery-limit": 2}), "m")
		wantStrings(t, pause, a.counts(t, "work", Reject, Reject, Reject, Requeue, Requeue, Reject, Requeue, Ack), "none", "1", "2", "3", "1", "2", "4", "1")
	}
}

func TestOnlyARejectionBetweenQuorumQueuesIsShown(t *testing.T) {
	for _, c := range []struct {
		from, to string
		want     string
	}{{"quorum", "quorum", "1"}, {"quorum", "classic", "none"}, {"classic", "quorum", "none"}} {
		r := newRig(t)
		a := r.connect(1)
		a.durable("dead", typed(c.to, amqp.Table{}))
		a.fill("work", typed(c.from, amqp.Table{"x-dead-letter-exchange": "", "x-dead-letter-routing-key": "dead"}), "m")
		a.counts(t, "work", Requeue, Reject)
		letter := a.mustGet("dead", false)
		if moved, err := call(a, func(done func(bool, *amqp.Error)) { a.MoveBack(letter, done) }); !moved {
			t.Fatal(c, err)
		}
		wantStrings(t, fmt.Sprint(c), append(a.counts(t, "work", Ack), countOf(t, letter)), "none", c.want)
	}
}

func TestASingleActiveConsumerYieldsOnlyOnAQuorumQueue(t *testing.T) {
	for name, want := range map[string][2][]string{"quorum": {{"1"}, {"1*", "2"}}, "classic": {{"1", "2", "1*"}, nil}} {
		r := newRig(t)
		standby, main := r.connect(1), r.connect(0)
		standby.fill("q", typed(name, amqp.Table{"x-single-active-consumer": true}), "1")
		standby.ok(standby.consume(Consume{Queue: "q"}))
		main.ok(main.consume(Consume{Queue: "q", Args: amqp.Table{"x-priority": 10}}))
		main.send("", "q", "2")
		r.settle()
		standby.Settle(1, false, Requeue)
		r.settle()
		wantStrings(t, name, bodies(standby.deliveries), want[0]...)
		wantStrings(t, name, bodies(main.deliveries), want[1]...)
	}
}
