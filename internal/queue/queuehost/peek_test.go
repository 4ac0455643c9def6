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

// The gateway that asks is the one that crashed, so only the epoch tells its two sessions apart.
func TestAPeekDoesNotTakeAGatewaysLastRunForItsOwn(t *testing.T) {
	for _, question := range []string{"count", "get"} {
		w := newWorld(t, 1, queue.Settings{})
		n := w.nodes[3]
		new(publisher).send(w.nodes[4], 1, 0)
		w.await("a delivery", time.Second, n.consume(session.ConsumeOptions{}, false).has(1))
		w.RunFor(10 * ms)
		w.slowness = time.Second // The fence has yet to apply when the question comes.
		n.kill()
		n.restart()
		w.hearOldLeader(n) // So it peeks at once.
		messages := -1
		if question == "count" {
			n.queue.Stats(func(s queue.Stats, _ error) { messages = s.Ready })
		} else {
			n.queue.Get(false, func(d *session.Delivery, _ int, _ error) { messages = map[bool]int{true: 1}[d != nil] })
		}
		w.await("an answer", 10*time.Second, func() bool { return messages >= 0 })
		want(t, []any{question, messages}, "["+question+" 1]")
	}
}

func TestADeleteOrAPurgeSeesWhatADeadGatewayHeld(t *testing.T) {
	type answer = func(int, error)
	for _, c := range []struct {
		name, want string
		ask        func(*session.Queue, answer)
	}{
		{"if empty", "[0 queue has messages]", func(q *session.Queue, done answer) { q.Seal(session.SealOptions{IfEmpty: true}, always, done) }},
		{"if unused", "[1 <nil>]", func(q *session.Queue, done answer) { q.Seal(session.SealOptions{IfUnused: true}, always, done) }},
		{"purge", "[1 <nil>]", func(q *session.Queue, done answer) { q.Purge(always, done) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t, 1, queue.Settings{})
			new(publisher).send(w.nodes[4], 1, 0)
			w.await("a delivery", time.Second, w.nodes[3].consume(session.ConsumeOptions{}, false).has(1))
			w.nodes[3].kill()
			if c.name == "if unused" { // Only that shows at once that the consumer is gone.
				w.nodes[3].restart()
			}
			var got []any
			c.ask(w.nodes[4].queue, func(messages int, err error) { got = []any{messages, err} })
			w.await("an answer", 2*time.Second, func() bool { return got != nil })
			want(t, got, c.want)
		})
	}
}

func TestAPeekDoesNotOutlastItsSession(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{AutoDelete: true})
	gateway := w.nodes[3]
	c := gateway.consume(session.ConsumeOptions{}, true)
	w.RunFor(time.Second)
	var began, took time.Duration
	gateway.loop.Post(func() {
		c.Cancel(func() {
			began = w.Now()
			gateway.queue.Stats(func(queue.Stats, error) { took = w.Now() - began })
		})
	})
	w.RunFor(time.Second)
	if took == 0 || took > 20*ms {
		t.Errorf("to learn that the queue had ended took %v", took)
	}
}
