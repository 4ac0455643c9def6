package broker

import (
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

const unfinished = "its queue had ended, and its worker did not finish it"

// deletionOf returns what the metadata must be told once a handle has found that its queue has ended.
func deletionOf(q *meta.Queue, handle *session.Queue, isLate bool) meta.DeleteQueue {
	return meta.DeleteQueue{Group: q.Group, Unlinks: !handle.IsSealed(), Late: isLate}
}

// bury frees the name of a queue that has turned out to have ended. Whoever ended it may have died before
// telling the metadata. The queue's leader reports its end as well, so one attempt is enough.
func (b *Broker) bury(g ident.Group) {
	if !b.deleting[g] {
		b.deleting[g] = true
		b.metadata.Do(meta.DeleteQueue{Group: g, Unlinks: true}, func(meta.Result, error) { delete(b.deleting, g) })
	}
}

// mayHaveUndoneAcks reports whether the deliveries that a closing channel holds may be ones that its client has tried to finish.
func (ch *Channel) mayHaveUndoneAcks() bool {
	return ch.err != nil || ch.tx != nil
}

// keepIfClosed precedes the return of deliveries that their worker has not chosen to give up. Those of a queue
// that has ended cannot come again, so they go to the quarantine.
func keepIfClosed(held []entry) { keepHeld(held, 0) }

func keepHeld(held []entry, o queue.Options) {
	for _, part := range byQueue(held) {
		deliveries := make([]session.Delivery, len(part))
		for i, e := range part {
			deliveries[i] = e.delivery
		}
		session.KeepHeld(deliveries, o)
	}
}
