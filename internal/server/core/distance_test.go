package core

import (
	"fmt"
	"testing"
	"time"
)

// A node's clients send 18,000 messages a second to one queue, and 2,000 to many others. The network has room for all of them,
// but its round trips are long and uneven, and for a second they are four times as long.
func TestABusyQueueGetsItsRateOverLongRoundTrips(t *testing.T) {
	const roundTrip = 27 * time.Millisecond
	r := newRig(t, 1, 6, func(c *Config) { c.SegmentBytes = 16 << 20 })
	via := r.nodes[0]
	var channels []*channel
	for i := 0; len(channels) < 200; i++ {
		if q := r.declare(r.nodes[1+i%5], fmt.Sprint("q", i)); q.Desired[0] != via.Mesh.Self() {
			channels = append(channels, &channel{client: r.client(via, q)})
		}
	}
	r.converge(via)
	busy := channels[0]
	offer := func(length, roundTrip time.Duration) {
		r.net.Delay = func(_, _ string) time.Duration {
			return roundTrip/4 + time.Duration(r.Rand().Int64N(int64(roundTrip/2)))
		}
		for range length / time.Millisecond {
			for range 18 {
				busy.send(256)
			}
			for range 2 {
				channels[1+r.Rand().IntN(len(channels)-1)].send(256)
			}
			r.RunFor(time.Millisecond)
		}
	}
	offer(2*time.Second, roundTrip)
	if offer(time.Second, 4*roundTrip); !via.Sessions.IsOverloaded() {
		t.Fatal("the slow second did not narrow the door")
	}
	offer(3*time.Second, roundTrip)
	if behind := len(busy.sentAt) - len(busy.fates); behind > 18*150 || via.Sessions.IsOverloaded() {
		t.Errorf("the busy queue is %d messages behind", behind)
	}
}
