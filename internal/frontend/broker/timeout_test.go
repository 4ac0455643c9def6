package broker

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
)

func timed(millis any) Consume {
	return Consume{Queue: "q", Tag: "c", Args: amqp.Table{argConsumerTimeout: millis}}
}

func TestAConsumersTimeoutTakesThePlaceOfItsQueues(t *testing.T) {
	for _, ofQueue := range []amqp.Table{nil, {argConsumerTimeout: 2000}, {argConsumerTimeout: 600_000}} {
		for _, cancels := range []bool{false, true} {
			r := newRig(t)
			a := r.connect(1)
			a.fill("q", ofQueue, "m")
			a.ok(a.consume(timed(20_000)))
			if r.settle(); cancels {
				a.do(func(done func(*amqp.Error)) { a.Cancel("c", done) })
			}
			r.world.RunFor(15 * time.Second)
			a.ok(a.failed)
			r.wantQueue("q")
			r.world.RunFor(5 * time.Second)
			wantRefusal(t, a.failed, "406 timed out")
			a.Close(nil)
			r.settle()
			r.wantQueue("q", "m*")
		}
	}
}

func TestAConsumersTimeoutCountsFromEachDelivery(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("q", nil)
	a.ok(a.consume(timed(5000)))
	for tag := range uint64(10) {
		a.send("", "q", "m")
		r.world.RunFor(2 * time.Second)
		if tag > 0 {
			a.Settle(tag, false, Ack)
		}
	}
	a.ok(a.failed)
	r.world.RunFor(4 * time.Second)
	wantRefusal(t, a.failed, "406 timed out")
}

func TestAConsumersTimeoutWaitsForItsNodeAndOutlastsARollback(t *testing.T) {
	r := newRig(t)
	a := &laggingApp{r.connect(1), true}
	a.sink = a
	a.fill("q", nil, "m")
	a.do(a.TxSelect)
	a.ok(a.consume(timed(1000)))
	r.world.RunFor(10 * time.Second)
	a.Settle(1, false, Ack)
	r.world.RunFor(10 * time.Second)
	a.ok(a.failed)
	a.TxRollback(func(*amqp.Error) {})
	a.lags = false
	r.settle()
	wantRefusal(t, a.failed, "406 timed out")
}

func TestAConsumersTimeoutMustBeAPositiveInteger(t *testing.T) {
	r := newRig(t)
	r.connect(0).durable("q", nil)
	for _, bad := range []any{0, -1, "1000", int64(1) << 62} {
		wantRefusal(t, r.connect(1).consume(timed(bad)), "406 x-consumer-timeout")
	}
}

// The queue still holds the message, so this is as with the queue's timeout.
func TestAnAckThatIsNeverCommittedDoesNotStopAConsumersTimeout(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.fill("q", nil, "m")
	a.do(a.TxSelect)
	a.ok(a.consume(timed(10_000)))
	r.settle()
	a.Settle(a.deliveries[0].Tag, false, Ack)
	a.ok(a.failed)
	r.world.RunFor(10 * time.Second)
	wantRefusal(t, a.failed, "406 timed out")
	r.wantQueue("q", "m*")
}

func TestAConsumerThatNeverReadsTimesOutAlsoAfterAFence(t *testing.T) {
	r := newRig(t)
	a, other := r.connect(1), r.connect(0)
	a.sink = deafApp{a}
	other.fill("q", amqp.Table{"x-delivery-limit": 0}, "m")
	a.ok(a.consume(timed(20_000)))
	r.settle()
	r.fenceAll("q")
	r.world.RunFor(time.Minute)
	wantRefusal(t, a.failed, "406 timed out")
	if held := a.b.node.Sessions.Stats().ReceivingBytes; held != 0 {
		t.Errorf("its node still counts %d bytes of deliveries", held)
	}
	r.wantQueue("q", "m*")
}

// A deafApp reads nothing from its socket.
type deafApp struct{ *app }

func (deafApp) Deliver(Delivery) {}
func (deafApp) Ping(func())      {}
