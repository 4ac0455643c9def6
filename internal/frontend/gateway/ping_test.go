package gateway

import (
	"sync/atomic"
	"testing"
	"time"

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

func TestAGetThatWaitedLongBehindAnotherMethodFollowsAPing(t *testing.T) {
	r := newRig(t, Options{})
	c := r.openTuned(&amqp.ConnectionTuneOk{Heartbeat: 600})
	c.send(1, &amqp.QueueDeclare{Queue: "slow", NoWait: true}, &amqp.BasicGet{Queue: "q"})
	eventually(t, "a get that has waited", func() (stale bool) {
		r.onLoop(func() {
			ch := r.broker.sinks[0].(*channel)
			stale = len(ch.backlog) > 0 && ch.conn.loop.Now()-ch.backlog[0].readAt >= time.Second
		})
		return stale
	})
	r.onLoop(r.broker.resume)
	next[*amqp.BasicGetEmpty](c)
	same(t, c.heartbeats, 1)
}
