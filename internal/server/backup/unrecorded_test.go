package backup

import (
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/courier"
	"github.com/drover-mq/drover/internal/queue"
)

func TestARestoreDoesNotGoOnFromOneThatKeptNoRecord(t *testing.T) {
	inThirdsOrder := []string{"m1", "m0", "m2"} // A worker holds m1, and m0 waits for its retry.
	for had, want := range map[int]string{1: "[1 [m1]]", 2: "[1 [m1 m0]]"} {
		r := newRig(t)
		first := r.declare("q", queue.Settings{Work: queue.WorkOf(queue.WorkRules{Retry: queue.Retry{Type: queue.RetryAll, MinMillis: 1000, MaxMillis: 1000}})})
		first.fill("m", 3)
		for range 2 {
			first.do(queue.Command{Verb: queue.Get, Consumer: 1})
		}
		first.do(queue.Command{Verb: queue.Settle, Outcome: queue.Requeue, Data: queue.AppendDelivery(nil, 0, 1)})
		s := r.take()
		r.queues = nil
		q := r.declare("q", queue.Settings{})

		source := (&restoring{report: RestoreReport{ID: s.ID}}).sourceOf(&target{saved: &savedQueue{Group: 1}}, queue.Queued)
		begun := &courier.Restoration{Group: 1, Stamp: queue.Stamp{Source: source, Round: queue.Round{Term: 2}, Number: 1, Ticket: q.state.Inbox().Receipt(source).Ticket}}
		for _, label := range inThirdsOrder[:had] {
			begun.Messages = append(begun.Messages, queue.Exported{Payload: amqp.NewMessage("", "q", nil, []byte(label+"                  "))})
		}
		_, err := r.Restore(t.Context(), begun)
		r.must(err)

		for range 2 {
			r.want([]any{len(r.restore(s, RestoreOptions{}).Gaps), q.labels()}, want)
		}
		if had == 1 {
			r.restore(s, RestoreOptions{Selection: Selection{"/", "q"}, Again: true, Occupied: Append})
			r.want(q.labels(), "[m1 m0 m1 m2]")
		}
	}
}
