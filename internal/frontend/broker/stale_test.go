package broker

import (
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
)

func TestAnOperatorsDeleteSparesAQueuesSuccessor(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("q", nil)
	old := r.record("q").Group
	for range 2 {
		a.ok(refusal(call(a, func(done func(int, *amqp.Error)) { a.DeleteQueueWithCare("q", old, false, false, done) })))
		a.fill("q", nil, "m")
	}
	r.wantQueue("q", "m", "m")
}

func TestASenderCannotAttachToAQueueThatWasDeletedThroughAnotherNode(t *testing.T) {
	r := newRig(t)
	a, b := r.connect(0), r.beginSession(1)
	attach := func() *amqp.Error {
		return refusal(call(b, func(done func(int, *amqp.Error)) { b.CheckTarget("", "q", func(err *amqp.Error) { done(0, err) }) }))
	}
	a.durable("q", nil)
	b.ok(attach())
	a.ok(refusal(call(a, func(done func(int, *amqp.Error)) { a.DeleteQueue("q", false, false, done) })))
	if err := attach(); err == nil || err.Code != amqp.NotFound {
		t.Errorf("the attach got %v", err)
	}
}

func TestAGatewayFollowsAPolicyThatCameAfterItHadUsedTheQueue(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("dead", nil)
	a.fill("work", nil, "m")
	r.giveWorkAPolicy(amqp.Table{"dead-letter-exchange": "", "dead-letter-routing-key": "dead", "delivery-limit": 20})
	a.Settle(a.mustGet("work", false).Tag, false, Requeue)
	again := a.mustGet("work", false)
	if count, _ := again.Message.Header().Field(deliveryCountHeader); count != int64(1) {
		t.Errorf("the count of deliveries is %v", count)
	}
	a.Settle(again.Tag, false, Reject)
	r.settle()
	letter := a.mustGet("dead", false)
	if moved, err := call(a, func(done func(bool, *amqp.Error)) { a.MoveBack(letter, done) }); !moved || err != nil {
		t.Errorf("moved is %v: %v", moved, err)
	}
}

func TestAConditionalDeleteSparesAnExchangeOfAnotherForm(t *testing.T) {
	a := newRig(t).connect(1)
	a.ok(refusal(call(a, func(done func(int, *amqp.Error)) {
		a.DeclareExchange(ExchangeDeclare{Name: "x", Type: "topic"}, func(err *amqp.Error) { done(0, err) })
	})))
	for _, kind := range []string{"direct", "topic"} {
		unmet, err := call(a, func(done func(error, *amqp.Error)) {
			a.DeleteExchangeIf("x", false, meta.Exchange{Type: kind}.Fingerprint(), done)
		})
		if err != nil || (meta.KindOf(unmet) == meta.Unexpected) != (kind == "direct") {
			t.Errorf("expecting a %s exchange: %v, %v", kind, unmet, err)
		}
	}
}
