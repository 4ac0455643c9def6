package core

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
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
