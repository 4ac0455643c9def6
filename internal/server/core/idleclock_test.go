package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue/queuehost"
)

func TestWrongClocksEndNoTTLEarlyInAQueueThatHasBeenIdleSinceBeforeTheFinalize(t *testing.T) {
	for name, isLedAtTheFinalize := range map[string]bool{"with a leader": true, "without one": false} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 3, func(r *rig) {
				boots := uint64(0)
				reboot := func(gain time.Duration) {
					r.stop(r.nodes...)
					boots++
					r.flags = []func(*Config){func(c *Config) { c.Uptime = queuehost.Uptime{Boot: boots} }}
					for _, n := range r.nodes {
						r.start(n)
						n.loop.WallOffset = gain
					}
					r.RunFor(20 * time.Second)
				}
				args := amqp.Table{"x-message-ttl": (10 * time.Minute).Milliseconds()}
				if !isLedAtTheFinalize {
					args["x-quorum-initial-group-size"] = int64(1)
				}
				q := r.do(r.nodes[0], meta.DeclareQueue{VHost: "/", Name: "q", Durable: true, Args: args}).Queue
				r.client(r.nodes[0], q).publish("m")
				r.RunFor(5 * time.Second) // The log then has every copy's clock.
				reboot(0)
				r.do(r.nodes[0], meta.Finalize{})
				if copies, _ := r.holders(q.Group); !isLedAtTheFinalize {
					r.await("its disk is pinned", func() bool { return copies[0].pin.durable >= version.Fourth })
					r.stop(copies...)
					r.RunFor(5 * time.Second)
					r.start(copies...)
				}
				r.await("it is carried out", r.isCarriedOut)
				r.RunFor(5 * time.Second)
				reboot(time.Hour)
				r.expectReady(r.nodes[0], q, 1)
				r.RunFor(10 * time.Minute)
				r.expectReady(r.nodes[0], q, 0)
			}, underThird)
		})
	}
}
