package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/test/known"
)

func TestMethodsThatHideNoAckDoNotPutOffATimeout(t *testing.T) {
	known.Bug(t, "flood-of-methods-delays-a-timeout", "the timeout waits for methods")
	r := newRig(t, Options{ConnectionBytesMax: 128 << 10})
	c, method := r.open(), methods(1, &amqp.QueueDeclare{Queue: "slow", NoWait: true})
	c.write(slices.Repeat(method, 1000))
	eventually(t, "a stalled reader", r.all()[0].budget.stalledLately)
	isServed := r.markInput()
	for end := time.Now().Add(2 * catchUpTime); !isServed(); time.Sleep(pollPeriod) {
		if r.onLoop(r.broker.resume); time.Now().After(end) {
			t.Fatal("the timeout waits for methods among which there is no ack")
		}
	}
}

func TestAWorkerThatPublishesGoesOnWhileItsOtherConsumersStart(t *testing.T) {
	known.Bug(t, "publishes-wait-behind-consumes", "the ack waits for a consume")
	r := newRig(t, Options{})
	c := r.openWithTwoChannels()
	c.send(1, &amqp.BasicConsume{Queue: "slow", NoWait: true})
	c.write(publish(1, "q", 1), methods(1, &amqp.BasicAck{DeliveryTag: 1}), methods(2, &amqp.BasicAck{DeliveryTag: 2}))
	if r.awaitCall("settle 2 false 0"); !slices.Contains(r.calls(), "settle 1 false 0") {
		t.Error("the ack waits for a consume")
	}
}
