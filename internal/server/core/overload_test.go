package core

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// offer sends messages of 4 KiB at a fixed rate, whatever the answers, and returns how many
// a second were confirmed meanwhile.
func (r *rig) offer(clients []*client, perSecond int, length time.Duration) float64 {
	confirmed := func() (count int) {
		for _, c := range clients {
			for _, err := range c.fates {
				r.must(err)
				count++
			}
		}
		return count
	}
	body, before := strings.Repeat("x", 4<<10), confirmed()
	for end := r.Now() + length; r.Now() < end; r.RunFor(time.Second / time.Duration(perSecond)) {
		clients[r.Rand().IntN(len(clients))].send(body)
	}
	return float64(confirmed()-before) / length.Seconds()
}

func TestTwiceWhatTheNetworkCarriesCostsNeitherThroughputNorLeaders(t *testing.T) {
	r := newRig(t, 1, 6)
	var clients []*client
	for i := range 60 {
		clients = append(clients, r.client(r.nodes[r.Rand().IntN(6)], r.declare(r.nodes[0], fmt.Sprint("q", i))))
	}
	r.converge(r.nodes[0])
	campaigns := func() (count uint64) {
		for _, n := range r.nodes {
			count += n.Raft.Stats().Campaigns
		}
		return count
	}
	before := campaigns()

	// A message crosses the network up to three times, so the peak is about 120 a second.
	r.net.BytesPerSecond = 256 << 10
	peak := r.offer(clients, 110, 10*time.Second)
	overloaded := r.offer(clients, 240, 25*time.Second)
	if overloaded < 0.8*peak || campaigns() != before {
		t.Errorf("%.0f confirms a second, after %.0f; %d campaigns", overloaded, peak, campaigns()-before)
	}
}

// longestSilence offers messages for some time, and returns the longest for which a queue had some and confirmed none.
func (r *rig) longestSilence(clients []*client, perSecond int, length time.Duration) (longest time.Duration) {
	const step = 100 * time.Millisecond
	answers, silence := make([]int, len(clients)), make([]time.Duration, len(clients))
	for range length / step {
		r.offer(clients, perSecond, step)
		for i, c := range clients {
			if silence[i] += step; len(c.fates) > answers[i] || len(c.fates) == c.sent {
				answers[i], silence[i] = len(c.fates), 0
			}
			longest = max(longest, silence[i])
		}
	}
	return longest
}

func TestEveryQueueGoesOnConfirmingWhenTheLinksAreFull(t *testing.T) {
	r := newRig(t, 1, 6)
	var clients []*client
	for i := range 60 {
		clients = append(clients, r.client(r.nodes[i%5], r.declare(r.nodes[0], fmt.Sprint("q", i))))
	}
	r.converge(r.nodes[0])
	r.net.BytesPerSecond = 256 << 10 // That carries about half of what is offered.
	r.offer(clients, 240, 10*time.Second)
	if longest := r.longestSilence(clients, 240, 20*time.Second); longest > 2*time.Second {
		t.Errorf("a queue confirmed nothing for %v", longest)
	}
}

// channel publishes numbered messages as one Sender, and times their confirms.
type channel struct {
	*client
	sender  session.Sender
	sentAt  []time.Duration
	slowest time.Duration
}

func (c *channel) send(bytes int) {
	tag := uint64(len(c.sentAt))
	c.sentAt = append(c.sentAt, c.r.Now())
	c.node.loop.Post(func() {
		c.sender.Send(c.queue, func() { c.queue.Publish(make([]byte, bytes), bytes, queue.Terms{}, c, tag) })
	})
}

func (c *channel) Confirm(tag uint64, err error) {
	if c.r.must(err); tag != uint64(len(c.fates)) {
		c.r.Fatalf("message %d of a channel was stored in place %d", tag, len(c.fates))
	}
	c.fates[tag], c.slowest = nil, max(c.slowest, c.r.Now()-c.sentAt[tag])
}

// Eight channels of one node offer three times what its link carries.
func TestQuietChannelsAreServedAtOnceBesideAFlood(t *testing.T) {
	const linkBytes, messageBytes, step = 24 << 20, 16 << 10, 2 * time.Millisecond
	r := newRig(t, 1, 3)
	via := r.nodes[0]
	var queues []*meta.Queue
	var floods []*channel
	for i := range 8 {
		queues = append(queues, r.declare(via, fmt.Sprint("flooded", i)))
		floods = append(floods, &channel{client: r.client(via, queues[i])})
	}
	quiet := map[string]*channel{
		"a queue of its own": {client: r.client(via, r.declare(via, "quiet"))},
		"a flooded queue":    {client: r.client(via, queues[0])},
	}
	r.converge(via)
	r.net.BytesPerSecond = linkBytes
	flood := func(length time.Duration) (confirmed int) {
		for i := range int(length / step) {
			for _, c := range floods {
				confirmed -= len(c.fates)
				c.send(messageBytes)
			}
			if i%50 == 0 {
				quiet["a queue of its own"].send(100)
				quiet["a flooded queue"].send(100)
			}
			r.RunFor(step)
			for _, c := range floods {
				confirmed += len(c.fates)
			}
		}
		return confirmed
	}
	flood(4 * time.Second)
	r.await("the quiet channels", func() bool { return len(quiet["a flooded queue"].fates) == len(quiet["a flooded queue"].sentAt) })
	for _, c := range quiet {
		c.slowest = 0
	}
	confirmed := flood(2 * time.Second)
	for name, c := range quiet {
		if c.slowest > 250*time.Millisecond || len(c.sentAt)-len(c.fates) > 2 {
			t.Errorf("a quiet channel with %s waited %v, and has %d unanswered", name, c.slowest, len(c.sentAt)-len(c.fates))
		}
	}
	if carried := confirmed * messageBytes / 2; carried < linkBytes/2 {
		t.Errorf("the flood had only %d KiB confirmed in a second", carried>>10)
	}
}

// On starved processors every frame waits for a long turn. Here a round trip grows to 2 s.
func TestElectionsAndDrainsEndThoughEveryRoundTripTakesSeconds(t *testing.T) {
	r := newRig(t, 1, 6)
	var clients []*client
	for i := range 60 {
		clients = append(clients, r.client(r.nodes[i%4], r.declare(r.nodes[0], fmt.Sprint("q", i))))
	}
	r.converge(r.nodes[0])
	for turn := 100 * time.Millisecond; turn <= time.Second; turn += 100 * time.Millisecond {
		r.net.Delay = func(_, _ string) time.Duration { return turn/2 + time.Duration(r.Rand().Int64N(int64(turn))) }
		r.offer(clients, 30, time.Second)
	}
	via, leaver, dead := r.nodes[0], r.nodes[4], r.nodes[5]
	r.crash(dead)
	r.await("every queue has a leader", func() bool {
		leaders := 0
		for _, n := range r.nodes[:5] {
			leaders += n.Raft.Leading()
		}
		return leaders > len(clients)
	})
	order := meta.Drain{Selection: meta.Selection{Nodes: []string{leaver.name, dead.name}}}
	for deadline := r.Now() + 2*time.Minute; len(leaver.Raft.Replicas()) > 0; {
		if r.Now() > deadline {
			t.Fatalf("%d copies have not left", len(leaver.Raft.Replicas()))
		}
		via.loop.Post(func() { via.Feed.Do(order, func(meta.Result, error) {}) })
		for _, c := range clients {
			c.send("m")
			r.RunFor(10 * time.Millisecond)
		}
	}
}
