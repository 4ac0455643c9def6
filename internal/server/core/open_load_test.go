package core

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/test/known"
)

func TestEveryQueueGoesOnConfirmingInADrainUnderOverload(t *testing.T) {
	known.Bug(t, "single-queues-stall-under-overload", "confirmed nothing for")
	const perSecond, step = 240, 100 * time.Millisecond
	r := newRig(t, 1, 6)
	via, leaver := r.nodes[0], r.nodes[5]
	var clients []*client
	for i := range 60 {
		clients = append(clients, r.client(r.nodes[i%5], r.declare(via, fmt.Sprint("q", i))))
	}
	r.converge(via)
	r.net.BytesPerSecond = 256 << 10 // That carries about half of what is offered.
	r.offer(clients, perSecond, 10*time.Second)
	order := meta.Drain{Selection: meta.Selection{Nodes: []string{leaver.name}}}
	via.loop.Post(func() { via.Feed.Do(order, func(_ meta.Result, err error) { r.must(err) }) })

	var longest time.Duration
	answers, silence := make([]int, len(clients)), make([]time.Duration, len(clients))
	for range 200 {
		r.offer(clients, perSecond, step)
		for i, c := range clients {
			if silence[i] += step; len(c.fates) > answers[i] || len(c.fates) == c.sent {
				answers[i], silence[i] = len(c.fates), 0
			}
			longest = max(longest, silence[i])
		}
	}
	if longest > 2*time.Second {
		t.Errorf("a queue confirmed nothing for %v", longest)
	}
}

// Every vhost of a cell shares its loop and its log, so this counts the bytes that one turn copies into the log.
func TestNoTurnLogsAllOfTheLargestMessage(t *testing.T) {
	known.Bug(t, "largest-messages-delay-other-vhosts", "one turn logged")
	const usualBytesMax = 17 << 20
	r := newRig(t, 1, 1)
	n := r.nodes[0]
	c := r.client(n, r.declare(n, "q"))
	tag := c.send(strings.Repeat("x", 128<<20))
	var pending, most int64
	isAnswered := r.RunUntil(time.Minute, func() bool {
		before := pending
		pending = n.Log.Stats().PendingBytes
		most = max(most, pending-before)
		return len(c.fates) > 0
	})
	if r.must(c.fate(tag)); !isAnswered {
		t.Fatal("the message had no answer for a minute")
	}
	if most > usualBytesMax {
		t.Errorf("one turn logged %d MiB", most>>20)
	}
}
