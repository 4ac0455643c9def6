package core

import (
	"fmt"
	"testing"
	"time"
)

func TestAQueueBoardsOnceItsSilenceIsUnusualForIt(t *testing.T) {
	const queues = 12
	r := newRig(t, 1, 3, func(c *Config) { c.PlacementGroups = 1 })
	clients := make([]*client, queues)
	for i := range clients {
		clients[i] = r.client(r.nodes[0], r.declare(r.nodes[0], fmt.Sprint("queue-", i)))
		clients[i].consume()
	}
	wantSeatsAfter := func(pause time.Duration, seats int, why string) {
		t.Helper()
		if r.RunFor(pause); r.nodes[0].Raft.Shelves().Seats() != seats {
			t.Fatalf("%s: %d are aboard, want %d", why, r.nodes[0].Raft.Shelves().Seats(), seats)
		}
	}
	use := func() {
		for _, c := range clients {
			c.send("x")
		}
	}
	wantSeatsAfter(10*time.Second, queues, "they have had no message")
	use()
	wantSeatsAfter(10*time.Second, queues, "one message makes no rhythm")
	for range 4 {
		use()
		wantSeatsAfter(50*time.Second, 0, "they are in regular use")
	}
	wantSeatsAfter(10*time.Minute, queues, "their use has ended")
	use()
	wantSeatsAfter(15*time.Second, queues, "they have had one message in ten minutes")
}
