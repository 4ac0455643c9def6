package backup

import (
	"testing"

	"github.com/drover-mq/drover/internal/queue"
)

func TestARestoredQueueStaysBoundedWhileItsExcessIsHeld(t *testing.T) {
	r, settings := newRig(t), queue.Settings{MaxLength: queue.LimitOf(2)}
	q := r.declare("q", settings)
	for _, label := range []string{"a", "b", "c"} {
		q.fill(label, 1)
		q.do(queue.Command{Verb: queue.Get, Consumer: 1})
	}
	s := r.take()
	r.queues = nil
	q = r.declare("q", settings)
	r.restore(s, RestoreOptions{})
	for range 3 {
		q.do(queue.Command{Verb: queue.Get, Consumer: 1})
	}
	q.fill("new", 9)
	r.want(q.state.Length(), "5")
	for n := range uint64(3) {
		q.do(queue.Command{Verb: queue.Settle, Outcome: queue.Ack, Data: queue.AppendDelivery(nil, 0, n+1)})
	}
	q.fill("late", 1)
	r.want(q.labels(), "[new8 late0]")
}
