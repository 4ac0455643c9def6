package gateway

import (
	"sync/atomic"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
)

func TestAPingIsAnsweredForAClientThatSaysNothing(t *testing.T) {
	for _, heartbeat := range []uint16{0, 600} {
		r := newRig(t, Options{})
		c := r.openTuned(&amqp.ConnectionTuneOk{Heartbeat: heartbeat})
		var answers atomic.Int32
		r.onLoop(func() {
			for range 3 {
				r.broker.sinks[0].Ping(func() { answers.Add(1) })
			}
		})
		eventually(t, "the answers", func() bool { return answers.Load() == 3 })
		c.send(2, &amqp.ChannelOpen{})
		c.expect(&amqp.ChannelOpenOk{})
		same(t, c.heartbeats > 0, heartbeat > 0)
	}
}
