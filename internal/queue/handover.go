package queue

import (
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

// A handover keeps a single active consumer's successor waiting, while one that was cancelled still holds messages.
//
// Some clients cancel their consumers as the first step of a close, and the successor must not be led past what that
// gives back. But an application may also cancel and keep its messages for good. Only its gateway can tell which,
// since a fault may delay either the answer to the cancel or the close. So the wait ends with its Keep, or its fence.
type handover struct {
	gateway             ident.Node
	consumer, unsettled uint64
}

// beginHandover precedes the end of a consumer.
func (ss *sessions) beginHandover(e *env, c *consumer) {
	if e.settings.SingleActiveConsumer && c.unacked > 0 {
		ss.handover = handover{c.session.Gateway, c.id, c.unacked}
	}
}

// keep applies a Keep.
func (ss *sessions) keep(s *Session, consumer uint64) {
	if ss.handover.awaits(s, consumer) {
		ss.handover = handover{}
	}
}

// yield replaces an active consumer that is outranked, as RabbitMQ's quorum queues do. It reports that nobody may have
// a message while that consumer still holds some: it may give those back, and its successor must not be led past them.
//
// A consumer without credit outranks nobody. After a fence it has none until its client has shown that it is still there.
func (ss *sessions) yield(e *env) (isWaiting bool) {
	if e.settings.activeMode() != oneActiveYields {
		return false
	}
	active := ss.consumers.first()
	next := ss.consumers.firstWithCredit(active)
	if next == nil || next.priority <= active.priority {
		return false
	}
	if active.unacked > 0 {
		return true
	}
	ss.consumers.remove(active)
	ss.consumers.remove(next)
	ss.consumers.insertAfter(nil, next)
	ss.lineUp(e, active)
	return false
}

func (h *handover) awaits(s *Session, consumer uint64) bool {
	return h.unsettled > 0 && h.gateway == s.Gateway && h.consumer == consumer
}

func (h *handover) append(b []byte) []byte {
	return wire.Uint(wire.Uint(wire.Fixed(b, h.gateway), h.consumer), h.unsettled)
}

func readHandover(r *wire.Reader) handover {
	return handover{ident.Node(r.Fixed()), r.Uint(), r.Uint()}
}
