package gateway

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
)

func TestReopeningAChannelDoesNotCopyAllThatWaits(t *testing.T) {
	const rounds = 500
	r := newRig(t, Options{})
	c := r.open()
	round := methods(2, &amqp.ChannelOpen{}, &amqp.QueueDeclare{Queue: "slow"}, &amqp.ChannelClose{})
	c.write(bytes.Repeat(round, rounds), methods(3, &amqp.ChannelOpen{}))
	c.expect(&amqp.ChannelOpenOk{}, &amqp.ChannelOpenOk{}) // The second is channel 3's, so all rounds are waiting.

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for i := range rounds {
		r.onLoop(r.broker.resume)
		next[*amqp.QueueDeclareOk](c)
		next[*amqp.ChannelCloseOk](c)
		if i < rounds-1 {
			next[*amqp.ChannelOpenOk](c)
		}
	}
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / rounds; each > 100<<10 {
		t.Errorf("each reopening allocated %d bytes", each)
	}
}
