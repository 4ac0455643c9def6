package gateway

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

func TestAThawEndsOnceAllIsReadUnlessTheClientHasHungUp(t *testing.T) {
	r := newRig(t, Options{})
	gone := r.open()
	r.open()
	check(t, gone.Close())
	var ofGone, ofStaying broker.Input
	r.onLoop(func() {
		ofGone, ofStaying = r.broker.sinks[0].(*channel).Input(), r.broker.sinks[1].(*channel).Input()
	})
	eventually(t, "the hang-up", ofGone.(*thaw).conn.hasHungUp)
	r.onLoop(func() {
		ofGone.StoodStill(time.Nanosecond)
		ofStaying.StoodStill(time.Nanosecond)
	})
	eventually(t, "the end of the thaw", func() bool {
		var isBehind bool
		r.onLoop(func() { _, isBehind = ofStaying.BehindSince() })
		return !isBehind
	})
	r.onLoop(func() {
		frozeAt, isBehind := ofGone.BehindSince()
		same(t, frozeAt == time.Nanosecond && isBehind, true)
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
