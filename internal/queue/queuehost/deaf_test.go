package queuehost

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// deafen has the fourth node hear only some others, while one of its clients goes on publishing.
func (w *world) deafen(hears ...string) {
	w.net.Lose = func(from, to string) bool { return to == "n3" && !slices.Contains(hears, from) }
	var p publisher
	var send func()
	send = func() {
		p.sent = 100
		p.send(w.nodes[3], 1, 0)
		w.nodes[3].loop.After(200*ms, send)
	}
	w.nodes[3].loop.Post(send)
}

func TestAGatewayThatSpeaksButCannotHearHoldsUpNoNewConsumer(t *testing.T) {
	for name, asks := range map[string]bool{"it has a consumer": false, "it also waits at the barrier": true} {
		t.Run(name, func(t *testing.T) {
			w, _ := holding(t, queue.Settings{})
			w.nodes[5].consume(session.ConsumeOptions{Prefetch: 1}, false)
			w.RunFor(time.Second)
			w.deafen()
			if asks {
				w.nodes[3].consume(session.ConsumeOptions{}, false)
			}
			w.RunFor(3 * time.Second)
			c := w.nodes[4].consume(session.ConsumeOptions{}, true)
			w.await("the consumer's start", 3*time.Second, func() bool { return c.began })
			w.await("the repeats", 2*leaseMin, func() bool { return c.hasMessage(0) })
		})
	}
}

// With no prefetch, the leader has a new delivery for it all the time.
func TestAStandbyTakesOverFromAGatewayThatSpeaksButCannotHear(t *testing.T) {
	for _, prefetch := range []int{1, 0} {
		w := newWorld(t, 1, queue.Settings{SingleActiveConsumer: true})
		w.nodes[3].consume(session.ConsumeOptions{Prefetch: prefetch}, false)
		new(publisher).send(w.nodes[3], 1, 0)
		w.RunFor(time.Second)
		standby := w.nodes[4].consume(session.ConsumeOptions{}, true)
		w.RunFor(3 * time.Second)
		w.deafen()
		w.await("the takeover", 2*fenceAfter, func() bool { return standby.hasMessage(0) })
	}
}

func TestAGatewayThatHearsItsLeaderThroughAnotherNodeKeepsItsMessages(t *testing.T) {
	w, old := holding(t, queue.Settings{})
	w.deafen("n1")
	w.RunFor(2 * time.Second)
	c := w.nodes[4].consume(session.ConsumeOptions{}, true)
	w.await("the consumer's start", 3*time.Second, func() bool { return c.began })
	w.RunFor(3 * fenceAfter)
	want(t, []any{old, c.hasMessage(0)}, "[[0 1] false]")
}
