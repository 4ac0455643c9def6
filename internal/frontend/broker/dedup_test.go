package broker

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/queue"
)

func TestARepeatIsConfirmedThroughAnyNodeButARetryComesBack(t *testing.T) {
	r := newRig(t)
	a, b := r.connect(0), r.connect(1)
	a.durable("work", amqp.Table{"x-message-deduplication": true, "x-dead-letter-exchange": "", "x-dead-letter-routing-key": "pause"})
	a.durable("pause", amqp.Table{"x-message-ttl": 10, "x-dead-letter-exchange": "", "x-dead-letter-routing-key": "work"})
	p := amqp.Properties{Headers: amqp.Table{queue.DedupHeader: "7"}}
	a.sendWith("", "work", "first", p)
	a.Settle(a.mustGet("work", false).Tag, false, Reject)
	b.sendWith("", "work", "repeat", p)
	r.settle()
	b.wantConfirms("+")
	r.wantQueue("work", "first")
}

func TestADelayedRepeatIsDroppedWhenItIsDue(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("q", amqp.Table{"x-message-deduplication": true, "x-message-deduplication-by": "message-id"})
	a.ok(a.exchange(ExchangeDeclare{Name: "later", Type: routing.Delayed, Args: amqp.Table{routing.DelayedType: "fanout"}}))
	a.ok(a.bind(Binding{Source: "later", Destination: "q"}))
	for _, id := range []string{"1", "1", "2"} {
		a.sendWith("later", "", id, amqp.Properties{MessageID: id, Headers: amqp.Table{routing.DelayHeader: 10}})
	}
	r.settle()
	r.wantQueue("q", "1", "2")
}

func TestAQueueThatHasForgottenAnIDWithinItsWindowFlagsWhatMayBeARepeat(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("q", amqp.Table{"x-message-deduplication": true, "x-message-deduplication-size": 2, "x-message-deduplication-window": 60_000})
	send := func(ids ...string) {
		for _, id := range ids {
			a.sendWith("", "q", id, amqp.Properties{Headers: amqp.Table{queue.DedupHeader: id}})
		}
		r.settle()
	}
	send("1", "2", "3", "1", "3")
	a.send("", "q", "without an ID")
	r.wantQueue("q", "1", "2", "3*", "1*", "without an ID")
	r.world.RunFor(time.Minute)
	send("4")
	r.wantQueue("q", "4")
}

func TestAQueueThatHasForgottenAnIDFlagsNoFirstWill(t *testing.T) {
	r := newRig(t)
	r.connect(1).durable("q", amqp.Table{"x-message-deduplication": true, "x-message-deduplication-size": 1})
	for _, id := range []string{"1", "2", "3"} {
		header := amqp.Properties{Headers: amqp.Table{queue.DedupHeader: id}}
		r.connect(1).PublishWill(amqp.NewMessage("", "q", header.Encode(), []byte(id)), false, false)
		r.settle()
	}
	r.wantQueue("q", "1", "2", "3")
}
