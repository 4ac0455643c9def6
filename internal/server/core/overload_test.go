package core

import (
	"fmt"
	"strings"
	"testing"
	"time"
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
