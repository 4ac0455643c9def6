package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// uneven is a node whose clients send many messages to one queue, and 2,000 a second through 200 other channels. The cluster has room for all of them.
type uneven struct {
	*rig
	via      *machine
	busy     *channel
	light    []*channel
	perMilli int // to the busy queue
}

func newUneven(t *testing.T, perSecond int) *uneven {
	u := &uneven{rig: newRig(t, 1, 6, func(c *Config) { c.SegmentBytes = 16 << 20 }), perMilli: perSecond / 1000}
	u.via = u.nodes[0]
	for i := 0; len(u.light) <= 200; i++ {
		if q := u.declare(u.nodes[1+i%5], fmt.Sprint("q", i)); q.Desired[0] != u.via.Mesh.Self() {
			u.light = append(u.light, &channel{client: u.client(u.via, q)})
		}
	}
	u.busy, u.light = u.light[0], u.light[1:]
	u.converge(u.via)
	return u
}

// offer has round trips vary by half of their mean.
func (u *uneven) offer(length, roundTrip time.Duration) {
	u.net.Delay = func(_, _ string) time.Duration {
		return roundTrip/4 + time.Duration(u.Rand().Int64N(int64(roundTrip/2)))
	}
	for range length / time.Millisecond {
		for range u.perMilli {
			u.busy.send(256)
		}
		for range 2 {
			u.light[u.Rand().IntN(len(u.light))].send(256)
		}
		u.RunFor(time.Millisecond)
	}
}

// stutter offers messages for 0.4 s, of which the node's loop stands still for the first part.
func (u *uneven) stutter(stall, roundTrip time.Duration) {
	u.via.loop.Pause()
	u.offer(stall, roundTrip)
	u.via.loop.Resume()
	u.offer(400*time.Millisecond-stall, roundTrip)
}

// behind is for how long the busy queue's oldest message has waited.
func (u *uneven) behind() time.Duration {
	return time.Duration(len(u.busy.sentAt)-len(u.busy.fates)) * time.Millisecond / time.Duration(u.perMilli)
}

func TestABusyQueueGetsItsRateOverLongRoundTrips(t *testing.T) {
	const roundTrip = 27 * time.Millisecond
	u := newUneven(t, 18_000)
	u.offer(2*time.Second, roundTrip)
	if u.offer(time.Second, 4*roundTrip); !u.via.Sessions.IsOverloaded() {
		t.Fatal("the slow second did not narrow the door")
	}
	if u.offer(3*time.Second, roundTrip); u.behind() > 150*time.Millisecond || u.via.Sessions.IsOverloaded() {
		t.Errorf("the busy queue is %v behind", u.behind())
	}
	if counted := u.via.Sessions.Stats().Overloaded; counted < time.Second || counted > 4*time.Second {
		t.Errorf("the overload is counted as %v", counted)
	}
}

// The node's loop lags, and stands still for a seventh of the time, as on a host that withholds its processors.
// The light channels alone then have more on their way than the door aims at.
func TestABusyQueueGetsItsRateThroughAStarvedNode(t *testing.T) {
	for _, roundTrip := range []time.Duration{20 * time.Millisecond, 30 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			t.Parallel()
			u := newUneven(t, 18_000)
			u.via.loop.FeignedLag = 20 * time.Millisecond
			if u.offer(time.Second, 6*roundTrip); !u.via.Sessions.IsOverloaded() {
				t.Fatal("the slow second did not narrow the door")
			}
			for range 12 {
				u.stutter(time.Duration(u.Rand().IntN(120))*time.Millisecond, roundTrip)
			}
			if u.behind() > 200*time.Millisecond || u.via.Sessions.IsOverloaded() {
				t.Errorf("the busy queue is %v behind, and the door is narrow: %v", u.behind(), u.via.Sessions.IsOverloaded())
			}
		})
	}
}

// Each stall makes the round trips under way as long as those of a full network. Between stalls they are quick.
func TestANodeThatStandsStillNowAndThenDoesNotThrottleItself(t *testing.T) {
	const roundTrip = 20 * time.Millisecond
	u := newUneven(t, 18_000)
	u.offer(time.Second, roundTrip)
	for range 15 {
		u.stutter(260*time.Millisecond, roundTrip)
	}
	if u.behind() > 500*time.Millisecond {
		t.Errorf("the busy queue is %v behind", u.behind())
	}
}

// farWorker reads each delivery at once, and its ack arrives a round trip later.
type farWorker struct {
	*client
	roundTrip time.Duration
	count     int
}

func (w *farWorker) Deliver(d session.Delivery) {
	w.count, d.Payload = w.count+1, nil
	w.node.loop.Post(d.Passed)
	w.node.loop.After(w.roundTrip, func() { d.Settle(queue.Ack) })
}

// A credit takes two round trips, in which the queue gets more than a narrow window.
func TestABusyQueuesConsumerKeepsUpOverLongRoundTrips(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	r := newRig(t, 1, 6, func(c *Config) { c.SegmentBytes = 16 << 20 })
	q := r.declare(r.nodes[0], "q")
	r.converge(r.nodes[0])
	_, without := r.holders(q.Group)
	p, w := &channel{client: r.client(without[0], q)}, &farWorker{client: r.client(without[1], q), roundTrip: roundTrip}
	call(r, w.node, func(done func(bool, error)) {
		w.queue.Consume(session.ConsumeOptions{Prefetch: 4096}, w, func(err error) { done(true, err) })
	})
	r.net.Delay = func(_, _ string) time.Duration { return roundTrip / 2 }
	for range 3000 {
		for range 18 {
			p.send(1500)
		}
		r.RunFor(time.Millisecond)
	}
	if behind := len(p.sentAt) - w.count; behind > 3000 {
		t.Errorf("the consumer is %d messages behind", behind)
	}
}
