package queuehost

import (
	"errors"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// deleteAtOnce requires an answer within a second.
func (w *world) deleteAtOnce(t *testing.T) {
	t.Helper()
	err := errors.New("no answer")
	w.nodes[4].queue.Seal(session.SealOptions{}, always, func(_ int, e error) { err = e })
	if w.RunFor(time.Second); err != nil {
		t.Fatal(err)
	}
}

func TestAClosedQueuePassesOnItsLettersBehindOneThatIsTurnedAway(t *testing.T) {
	const count = 200
	for _, hasRoute := range []bool{false, true} {
		w, p := newDelayQueue(t, 1), new(publisher)
		full, slow := w.targets.addStalled("full", false), w.targets.add("slow", narrow(5))
		w.targets.matches = func(t *target, id int) bool { return t == slow && id > 0 || t == full && id == 0 && hasRoute }
		p.send(w.nodes[3], count+1, 0)
		w.RunFor(time.Second)
		w.deleteAtOnce(t)
		for range 120 {
			w.RunFor(time.Second)
			slow.consume()
		}
		if state, _ := w.leader.host.End(group); hasRoute && state != queue.Closed || len(slow.got) != count {
			t.Errorf("with a route %v, %d letters arrived, and the queue is %v", hasRoute, len(slow.got), state)
		}
	}
}

// A limit has taken most of a backlog, whose pages then cannot be read for a minute.
func TestAClosedQueueWaitsForItsDiskToReadWhatALimitHasTaken(t *testing.T) {
	const messages, kept = 5000, 10
	w := backlog(t, 1, queue.Settings{}, messages)
	to := w.targets.add("dead", queue.Settings{})
	w.RunFor(10 * time.Second)
	w.readsFrom = w.Now() + time.Minute
	s := queue.Settings{MaxLength: queue.LimitOf(kept), DeadLetter: true}
	for _, n := range w.nodes[:3] {
		n.host.Configure(group, 2, queue.Since{}.After(2, queue.Settings{DeadLetter: true}, s), s)
	}
	w.RunFor(100 * ms)
	w.deleteAtOnce(t)
	w.RunFor(2 * time.Minute)
	if state, _ := w.leader.host.End(group); state != queue.Sealed || to.state.Stats().Ready != messages-kept {
		t.Errorf("%d were dead-lettered, and the queue is %v", to.state.Stats().Ready, state)
	}
}
