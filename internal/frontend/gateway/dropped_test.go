package gateway

import (
	"testing"
	"time"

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
	r.onLoop(func() { markedBefore = r.broker.sinks[0].MarkInput() })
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

// Its reader has stopped, so the end of its stream lies behind publishes that nobody reads.
func TestAClientWithoutHeartbeatsThatDiesWhileItsPublishesWaitLosesItsConnection(t *testing.T) {
	r := newRig(t, Options{ConnectionBytesMax: 128 << 10, CloseTimeout: time.Second})
	c, message := r.open(), publish(1, "slow", 64<<10)
	go func() {
		for _, err := c.Conn.Write(message); err == nil; {
			_, err = c.Conn.Write(message)
		}
	}()
	eventually(t, "a stalled reader", r.all()[0].budget.stalledLately)
	c.Close()
	eventually(t, "the connection to end", func() bool { return r.Stats().Connections == 0 })
}
