package queue

import (
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

// handoverMillis is time enough for a client to close after its cancel has been answered.
const handoverMillis = 500

// A handover keeps a single active consumer's successor waiting, while one that was cancelled still holds messages.
//
// Some clients cancel their consumers as the first step of a close, and the successor must not be led past what that
// gives back. But an application may also cancel and keep its messages for good, so the wait is short.
type handover struct {
	gateway             ident.Node
	consumer, unsettled uint64
	untilMillis         int64
}

// beginHandover precedes the end of a consumer, which may be nil.
func (q *Queue) beginHandover(c *consumer) {
	if q.settings.SingleActiveConsumer && c != nil && c.unacked > 0 {
		q.handover = handover{c.session.Gateway, c.id, c.unacked, q.nowMillis + handoverMillis}
	}
}

func (h *handover) noteSettled(s *Session, d *Delivery) {
	if h.unsettled > 0 && h.gateway == s.Gateway && h.consumer == d.Consumer {
		h.unsettled--
	}
}

func (h *handover) deadline() int64 {
	if h.unsettled == 0 {
		return Never
	}
	return h.untilMillis
}

func (h *handover) append(b []byte) []byte {
	return wire.Int(wire.Uint(wire.Uint(wire.Fixed(b, h.gateway), h.consumer), h.unsettled), h.untilMillis)
}

func readHandover(r *wire.Reader) handover {
	return handover{ident.Node(r.Fixed()), r.Uint(), r.Uint(), r.Int()}
}
