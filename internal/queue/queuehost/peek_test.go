package queuehost

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// look has a gateway count the messages and try a get. It returns -1 for no answer.
func (w *world) look(n *node) (ready, got int) {
	ready, got = -1, -1
	n.loop.Post(func() {
		n.queue.Stats(func(s queue.Stats, _ error) {
			ready = s.Ready
			n.queue.Get(false, func(d *session.Delivery, _ int, _ error) {
				got = 0
				if d != nil {
					got = 1
				}
			})
		})
	})
	w.RunUntil(10*time.Second, func() bool { return got >= 0 })
	return ready, got
}

func TestCountsAndEmptyGetsNeedNoEntry(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	w.look(w.nodes[3])
	entries := len(w.log)
	ready, got := w.look(w.nodes[3])
	want(t, []int{ready, got, len(w.log) - entries}, "[0 0 0]")
}

func TestADeposedLeaderAnswersNoPeek(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	w.look(w.nodes[3])
	// One follower and the old leader hear nothing of the election.
	w.term, w.leader = w.term+1, w.nodes[1]
	w.nodes[1].loop.Post(w.nodes[1].follow)
	var p publisher
	p.send(w.nodes[4], 1, 0)
	w.await("a confirm", time.Minute, p.answered)
	ready, got := w.look(w.nodes[3])
	want(t, []int{ready, got}, "[1 1]")
}

func TestAGetIsNotEmptyWhileADeadGatewayHoldsMessages(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	w.look(w.nodes[3])
	var p publisher
	p.send(w.nodes[4], 1, 0)
	w.await("a delivery", time.Second, w.nodes[4].consume(session.ConsumeOptions{}, false).has(1))
	w.nodes[4].kill()
	_, got := w.look(w.nodes[3])
	want(t, got, "1")
}

func TestLookingIsAUseOfAQueueThatExpires(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{Expires: time.Second})
	for range 5 {
		w.look(w.nodes[3])
		w.RunFor(600 * ms)
	}
	want(t, w.sealedSaid, "0")
}
