package broker

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/test/known"
)

func TestABindKeepsTheOrderOfAHashedKey(t *testing.T) {
	known.Bug(t, "keys-lose-their-order-or-their-one-holder", "the later message came first")
	a := newRig(t).connect(1)
	a.ok(a.exchange(ExchangeDeclare{Name: "x", Type: "x-consistent-hash"}))
	for i, weight := range []string{"1", "1000000"} {
		a.durable(fmt.Sprint("q", i), nil)
		a.ok(a.bind(Binding{Source: "x", Destination: fmt.Sprint("q", i), Key: weight}))
		a.send("x", "parcel-7", fmt.Sprint("step ", i))
		a.r.settle()
	}
	if d, _ := a.get("q1", false); d != nil && a.r.ready("q0") > 0 {
		t.Error("the later message came first")
	}
}

func TestTwoWorkersNeverHoldOneKey(t *testing.T) {
	known.Bug(t, "keys-lose-their-order-or-their-one-holder", "two workers hold the key")
	r := newRig(t)
	paused, other := r.connect(1), r.connect(0)
	other.durable("q", amqp.Table{"x-group-header": "k"})
	other.sendWith("", "q", "step", amqp.Properties{Headers: amqp.Table{"k": 7}})
	paused.ok(paused.consume(Consume{Queue: "q"}))
	r.settle()
	other.ok(other.consume(Consume{Queue: "q"}))
	r.fence()
	if len(paused.deliveries) > 0 && len(other.deliveries) > 0 && paused.failed == nil && len(paused.cancelled) == 0 {
		t.Error("two workers hold the key")
	}
}

func TestALostPermissionNeverQuarantinesAGoodJob(t *testing.T) {
	known.Bug(t, "good-jobs-reach-the-quarantine", "the good job is in the quarantine")
	r := newRig(t)
	admin := r.connect(0)
	admin.durable("out", nil)
	admin.ok(admin.bind(Binding{Source: "amq.fanout", Destination: "out"}))
	admin.fill("in", amqp.Table{"x-delivery-limit": 0}, "1")
	for i := 0; i < 4 && r.quarantined() == 0; i++ {
		r.crashOn(stateErrors["a lost permission"])
		r.world.RunFor(refusalPatience * 2 / 5)
	}
	if r.quarantined() > 0 {
		t.Error("the good job is in the quarantine")
	}
}

func TestPoisonMessagesDoNotFillTheirVHost(t *testing.T) {
	known.Bug(t, "quarantine-fills-its-vhost", "the publish is blocked")
	r := newRig(t)
	a := r.connect(0)
	a.fill("in", amqp.Table{"x-delivery-limit": 0}, string(make([]byte, 100<<10)))
	a.Settle(a.mustGet("in", false).Tag, false, Requeue)
	r.settle()
	r.limitStoredBytes(50 << 10)
	publisher := r.connect(1)
	publisher.send("", "nowhere", "wakes its node's count")
	r.world.RunFor(time.Hour)
	tag := publisher.send("", "in", "good")
	r.world.RunFor(time.Minute)
	if r.quarantined() == 1 && r.ready("in") == 0 && !publisher.confirms[tag] {
		t.Error("the publish is blocked")
	}
}
