package broker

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

var errAcksUnsaved = amqp.Errorf(amqp.PreconditionFailed,
	"partial tx completion: a message that it settles may come again, since its queue did not answer or had taken it back")

// endAfterPublishes ends a commit that only settles, once the channel's earlier publishes are resolved. It may be called on nil.
func (tx *transaction) endAfterPublishes(ch *Channel) {
	if tx == nil || !tx.awaitsPublishes {
		return
	}
	isStale := func(s settlement) bool { return s.removes() && s.delivery.Lost() == session.ErrStale }
	var err *amqp.Error
	switch {
	case ch.err != nil || ch.closed.begun:
		err = errClosed
	case ch.settling.firstDropped != 0:
		err = errRefused
	case slices.ContainsFunc(tx.underWay, isStale):
		err = errTakenBack
	case ch.hasUnresolvedPublishes():
		return
	}
	tx.awaitsPublishes = false
	tx.end(ch, err)
}

// awaitAcks follows the settling of some deliveries. Its error is nil if their queues have applied that, or have gone.
func awaitAcks(acked []session.Delivery, done func(*amqp.Error)) {
	lastOf := map[ident.Group]session.Delivery{}
	for _, d := range acked {
		lastOf[d.Group()] = d
	}
	awaited, haveAllAnswered := 1+len(lastOf), true
	checked := func(isAnswered bool) {
		haveAllAnswered = haveAllAnswered && isAnswered
		switch awaited--; {
		case awaited > 0:
		case !haveAllAnswered || slices.ContainsFunc(acked, session.Delivery.Void):
			done(errAcksUnsaved)
		default:
			done(nil)
		}
	}
	for _, g := range slices.Sorted(maps.Keys(lastOf)) {
		lastOf[g].Check(checked)
	}
	checked(true)
}
