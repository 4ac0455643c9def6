package queuehost

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

func TestASessionWithoutAHintTakesItsNodesGuess(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	n, members := w.nodes[3], w.members()
	n.client.Guess = func(ident.Group) []ident.Node { return members }
	n.queue = n.client.Queue(group, nil)
	w.deleted = true // So the Directory would have the publish refused.
	var p publisher
	p.send(n, 1, 0)
	w.await("an answer", time.Second, p.answered)
	want(t, p.answers, "[<nil>]")
}

// None of the queues answers, so only the sender's patience lets it go on to the next 128.
func TestASenderWakesFewerQueuesWhileItsLoopLags(t *testing.T) {
	for lag, wantBegun := range map[time.Duration]int{0: 11 * 128, 4 * ms: 3 * 128, time.Second: 128} {
		w := newWorld(t, 1, queue.Settings{})
		n, begun := w.nodes[3], map[ident.Group]bool{}
		n.client.Guess = func(g ident.Group) []ident.Node {
			begun[g] = true
			return nil
		}
		n.loop.FeignedLag = lag
		var from session.Sender
		for g := range ident.Group(2000) {
			q := n.client.Queue(group+1+g, nil)
			from.Send(q, func() { q.Publish([]byte("x"), 1, queue.Terms{}, new(publisher), 0) })
		}
		if w.RunFor(210 * ms); len(begun) != wantBegun {
			t.Errorf("with a lag of %v it has gone to %d queues, want %d", lag, len(begun), wantBegun)
		}
	}
}
