package gateway

import (
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// The broker's channel closes later than the gateway's, and may call any method of its sink until then.
func TestAChannelWhoseClientHasHungUpStillAnswersItsBroker(t *testing.T) {
	r := newRig(t, Options{})
	c := r.openWithTwoChannels()
	c.write(methods(1, &amqp.QueueDeclare{Queue: "slow"}, &amqp.BasicAck{DeliveryTag: 1}), methods(2, &amqp.BasicAck{DeliveryTag: 2}))
	r.awaitCall("settle 2 false 0")
	var markedBefore func() bool
	r.onLoop(func() { markedBefore = r.broker.sinks[0].(broker.Lagger).MarkInput() })
	c.Close()
	eventually(t, "the channels to be dropped", func() bool { return r.Stats().Channels == 0 })

	r.onLoop(func() {
		ch, m := r.broker.sinks[0].(*channel), amqp.NewMessage("", "q", amqp.Header{0, 0}, nil)
		if markedBefore() || ch.MarkInput()() {
			t.Error("an ack that was dropped counts as served, so its delivery would time out")
		}
		ch.Deliver(broker.Delivery{Tag: 1, Message: m})
		ch.Returned(m)
		ch.Cancelled("c")
		ch.Blocked("low on disk")
		ch.Ping(func() {})
		ch.GaveUp()
		ch.AfterWriting(func(bool) {})
		ch.Failed(errMissing)
	})
}
