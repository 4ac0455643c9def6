package gateway

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
)

// standStill begins the thaw of the first connection. With isStuck, its reader seems to have bytes that it cannot hand on.
func (r *rig) standStill(isStuck bool) (input *thaw, isReleased *atomic.Bool) {
	isReleased = new(atomic.Bool)
	r.onLoop(func() {
		input = &r.broker.sinks[0].(*channel).conn.thaw
		if isStuck {
			input.conn.readBytes.Add(1 << 30)
		}
		input.StoodStill(time.Nanosecond)
		input.AfterCatchingUp(func() { isReleased.Store(true) })
	})
	return input, isReleased
}

func TestAThawEndsOnceAllIsReadOrTheClientHasAnsweredAPing(t *testing.T) {
	for _, isStuck := range []bool{false, true} {
		r := newRig(t, Options{})
		c := r.openTuned(&amqp.ConnectionTuneOk{})
		input, isReleased := r.standStill(isStuck)
		eventually(t, "the end of the thaw", isReleased.Load)
		r.onLoop(func() { same(t, input.spell == nil && !input.HasHungUp(), true) })
		c.send(2, &amqp.ChannelOpen{})
		c.expect(&amqp.ChannelOpenOk{})
		if isStuck {
			same(t, c.heartbeats, 1)
		}
	}
}

func TestAThawNeverEndsForAClientThatHasHungUp(t *testing.T) {
	r := newRig(t, Options{})
	c := r.open()
	check(t, c.Close())
	input, isReleased := r.standStill(false)
	eventually(t, "the release of what waits", isReleased.Load)
	r.onLoop(func() {
		frozeAt, isBehind := input.BehindSince()
		same(t, frozeAt == time.Nanosecond && isBehind && input.HasHungUp(), true)
	})
}

func TestAMethodThatHasWaitedInTheBacklogKeepsItsTime(t *testing.T) {
	r := newRig(t, Options{})
	c := r.open()
	c.write(methods(1, &amqp.QueueDeclare{Queue: "slow"}, &amqp.QueueDeclare{Queue: "slow"}))
	var ch *channel
	var waitingAt time.Duration
	eventually(t, "the backlog", func() (waits bool) {
		r.onLoop(func() {
			ch = r.broker.sinks[0].(*channel)
			waits, waitingAt = len(ch.backlog) == 1, ch.conn.loop.Now()
		})
		return waits
	})
	r.onLoop(r.broker.resume)
	eventually(t, "the second declare", func() bool { return r.stalled() == 1 })
	r.onLoop(func() {
		same(t, ch.SentAt() <= waitingAt, true)
		r.broker.resume()
	})
	r.onLoop(func() { same(t, ch.SentAt() > waitingAt, true) })
}
