package gateway

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
)

func TestAnAckPassesWaitingConsumesAndNothingElse(t *testing.T) {
	consume := methods(1, &amqp.BasicConsume{Queue: "slow", NoWait: true})
	for name, between := range map[string][]byte{
		"a publish": publish(1, "q", 10),
		"a reject":  methods(1, &amqp.BasicReject{DeliveryTag: 5}),
		"a commit":  methods(1, &amqp.TxCommit{}),
		"a recover": methods(1, &amqp.BasicRecover{Requeue: true}),
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Options{})
			c := r.openWithTwoChannels()
			c.write(slices.Concat(consume, consume, methods(1, &amqp.BasicAck{DeliveryTag: 1})))
			r.awaitCall("settle 1 false 0")

			c.write(slices.Concat(between, consume, methods(1, &amqp.BasicAck{DeliveryTag: 2}), methods(2, &amqp.BasicAck{DeliveryTag: 3})))
			r.awaitCall("settle 3 false 0")
			settled := slices.DeleteFunc(r.calls(), func(call string) bool { return !strings.HasPrefix(call, "settle") })
			same(t, settled, []string{"settle 1 false 0", "settle 3 false 0"})

			for range 3 {
				eventually(t, "the next consume", func() bool { return r.stalled() == 1 })
				r.onLoop(r.broker.resume)
			}
			r.awaitCall("settle 2 false 0")
		})
	}
}

func TestTheQueuesOfWaitingConsumesAreRousedOnceEach(t *testing.T) {
	r := newRig(t, Options{})
	c := r.open()
	c.send(1, &amqp.BasicConsume{Queue: "slow"}, &amqp.BasicConsume{Queue: "a"})
	r.awaitCall("rouse a")
	c.write(publish(1, "q", 1), methods(1, &amqp.BasicConsume{Queue: "b"}))
	r.awaitCall("rouse b")
	same(t, slices.DeleteFunc(r.calls(), func(call string) bool { return !strings.HasPrefix(call, "rouse") }), []string{"rouse a", "rouse b"})
}

func TestChannelsShareTheQueuesThatAreRousedAhead(t *testing.T) {
	const channels = 8
	r := newRig(t, Options{})
	for ch := range channels {
		consumes := []amqp.Method{&amqp.BasicConsume{Queue: "slow"}}
		for i := range rouseAhead + 1 {
			consumes = append(consumes, &amqp.BasicConsume{Queue: fmt.Sprint(ch, "-", i)})
		}
		r.open().send(1, consumes...)
		r.awaitCall(fmt.Sprint("rouse ", ch, "-", rouseAhead/(ch+1)-1))
		if beyond := fmt.Sprint("rouse ", ch, "-", rouseAhead/(ch+1)); slices.Contains(r.calls(), beyond) {
			t.Errorf("beside %d other channels: %s", ch, beyond)
		}
	}
}
