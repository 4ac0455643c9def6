package transaction

import (
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/queue/session"
)

// Commit-ok says that none of a transaction's acks and rejects will be undone. An atomicCommit carries those of one queue.
// Any others are sent as ordinary settlements, and the answer waits until their queues have applied them.
// See journal/jobs-that-come-again.md.

// ErrAcksUnsaved says that a commit has stored its messages, and that one of those settlements is not known to be applied.
var ErrAcksUnsaved = amqp.Errorf(amqp.PreconditionFailed,
	"partial tx completion: a message that it settles may come again, since its queue did not answer or had taken it back")

// AwaitAcks follows the settling of some deliveries. Its error is nil if their queues have applied that, or have gone.
func AwaitAcks(acked []session.Delivery, done func(*amqp.Error)) {
	checkQueues(acked, func(haveAllAnswered bool) {
		if !haveAllAnswered || slices.ContainsFunc(acked, session.Delivery.Void) {
			done(ErrAcksUnsaved)
		} else {
			done(nil)
		}
	})
}

// checkQueues is session.Delivery.Check for the queues of some deliveries.
func checkQueues(deliveries []session.Delivery, done func(haveAllAnswered bool)) {
	lastOf := map[ident.Group]session.Delivery{}
	for _, d := range deliveries {
		lastOf[d.Group()] = d
	}
	awaited, haveAllAnswered := 1+len(lastOf), true
	checked := func(isAnswered bool) {
		haveAllAnswered = haveAllAnswered && isAnswered
		awaited--
		if awaited == 0 {
			done(haveAllAnswered)
		}
	}
	for _, g := range slices.Sorted(maps.Keys(lastOf)) {
		lastOf[g].Check(checked)
	}
	checked(true)
}
