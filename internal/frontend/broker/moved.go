package broker

import (
	"math"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
)

// This file serves the envelopes of `drover migrate` and `drover republish`: see amqp.Moved.

var errOlderTool = amqp.Errorf(amqp.PreconditionFailed, "this `drover` command is older than the node. Use that of the node's own release")

// isOlderTool reports whether a message has the headers that v0.5.0 sent in place of an envelope.
func (c *Conn) isOlderTool(h amqp.Header) bool {
	return (c.administers || c.impersonates) && (h.HasField(amqp.MoveField) || h.HasField(restoreHeader))
}

// putBackMark stands in the trail of a delayed message that an operator put back before version.Fourth.
const putBackMark = false

func wasPutBack(h amqp.Header) bool {
	field, _ := h.Field(trailHeader)
	trail, _ := field.([]any)
	return slices.Contains(trail, any(putBackMark))
}

// acceptEnvelope takes the message out of an envelope.
func (ch *Channel) acceptEnvelope(envelope amqp.Message) (letter, *amqp.Error) {
	exchange, key, header, body := envelope.Parts()
	moved, isWellFormed := amqp.Unwrap(header, body)
	switch c := ch.conn; {
	case !c.administers && !c.impersonates:
		return letter{}, amqp.Errorf(amqp.AccessRefused, "user '%s' needs the tag administrator or impersonator to bring a message in an envelope", c.user)
	case !isWellFormed, ch.tx != nil:
		return letter{}, amqp.Errorf(amqp.PreconditionFailed, "the message has the header %s, and is malformed or in a transaction", amqp.EnvelopeField)
	}
	m := amqp.NewMessage(string(exchange), string(key), moved.Header, moved.Body)
	if len(exchange) > 0 { // It is routed, and waits for its delay anew.
		l, err := ch.acceptRouted(m, false)
		l.terms.Options |= queue.IsBrought | queue.MayRepeat
		return l, err
	}
	l, err := ch.acceptWithOrigin(m, moved.Exchange, moved.Key)
	l.terms = termsOfMoved(l.terms, &moved)
	if string(key) == meta.QuarantineQueue { // No letter expires there.
		l.origin.diedIn, l.terms.TTLMillis = moved.DiedIn, queue.Limit{}
	}
	return l, err
}

// origin is the exchange and the routing key with which a message was first published, and is as in amqp.Moved.
type origin struct{ exchange, key, diedIn string }

// acceptWithOrigin takes a message that is sent to one queue by its name. It was routed when it was first published,
// so its CC, BCC and reply-to are not checked.
func (ch *Channel) acceptWithOrigin(m amqp.Message, exchange, key string) (letter, *amqp.Error) {
	l := letter{message: ch.withoutReserved(m, true), origin: &origin{exchange: exchange, key: key}, terms: termsOf(m.Header())}
	l.terms.Options = queue.IsRestored
	if _, hasBCC, err := routing.Copies(l.message.Header(), routing.BCC); hasBCC && err == nil {
		l.message = l.message.WithHeader(withHiddenBCC(l.message.Header()))
	}
	if ch.conn.limitsKeys() { // The user answers for the key that the message will show.
		shown := ch.conn.withKeyholder(amqp.NewMessage(exchange, key, l.message.Header(), nil))
		l.message = l.message.WithHeader(shown.Header())
	}
	return l, checkHeaderFits(l.message.Header())
}

// termsOfMoved adds to a message's terms what its envelope asks for.
func termsOfMoved(t queue.Terms, m *amqp.Moved) queue.Terms {
	t.RefuseIfFull, t.Options = true, queue.IsBrought|queue.StartsRun
	if m.Flags&amqp.FollowsLast != 0 {
		t.Options = queue.IsBrought | queue.ContinuesRun
	}
	if m.Flags&amqp.RanksFirst != 0 {
		t.MessagePriority = queue.Priority{Set: true, Value: math.MaxUint8}
	}
	if m.Flags&amqp.MayRepeat != 0 {
		t.Options |= queue.MayRepeat
	}
	if m.Flags&amqp.OutlivesTTL != 0 {
		t.Options |= queue.OutlivesTTL
		if millis := int64(m.TTLSecondsLeft) * 1000; millis > 0 && (!t.TTLMillis.Set || millis < t.TTLMillis.N) {
			t.TTLMillis = queue.LimitOf(millis)
		}
	}
	return t
}

// stored returns the message as its queues keep it.
func (l *letter) stored() amqp.Message {
	if l.origin == nil && !l.packs {
		return l.message
	}
	if l.asStored != nil {
		return l.asStored
	}
	m := l.message
	if l.origin != nil {
		m = amqp.NewMessage(l.origin.exchange, l.origin.key, m.Header(), m.Body())
	}
	if l.packs {
		m = m.Packed()
	}
	if l.origin != nil && l.origin.diedIn != "" {
		m = m.Quarantined(l.origin.diedIn)
	}
	l.asStored = m
	return m
}

// moving is the state of a channel that moves messages for an operator.
type moving struct {
	// isOn says that no delivery of the channel counts as an attempt, however it ends.
	isOn bool
	// envelopeKey, if set, is the routing key of the envelopes in which it gets them.
	envelopeKey string
	// asStored says that those have the hidden headers.
	asStored bool
}

// noteMoving reads the arguments of a consume. Hidden headers hold the keys of BCC, so only an administrator sees them.
func (ch *Channel) noteMoving(args amqp.Table) *amqp.Error {
	if args[amqp.MoveField] != true {
		return nil
	}
	key := shortString(args[amqp.EnvelopeField])
	if key == "" && args[amqp.AsStoredField] != nil {
		return errOlderTool
	}
	ch.moving = moving{isOn: true, envelopeKey: key, asStored: args[amqp.AsStoredField] == true && ch.conn.administers}
	return nil
}

// show gives a stored message the form that the mover gets, which has no counts of attempts.
func (m moving) show(d session.Delivery) amqp.Message {
	from, stored := amqp.Message(d.Payload).CutQuarantine()
	if stored = stored.Unpacked(); !m.asStored {
		stored = withoutTrail(stored)
	}
	if m.envelopeKey == "" {
		return stored
	}
	exchange, key, header, body := stored.Parts()
	moved := amqp.Moved{DiedIn: string(from), Exchange: string(exchange), Key: string(key), Header: header, Body: body}
	if d.Counting&protocol.OutlivesTTL != 0 {
		moved.Flags, moved.TTLSecondsLeft = amqp.OutlivesTTL, d.TTLSecondsLeft
	}
	header, body = moved.Wrap()
	return amqp.NewMessage("", m.envelopeKey, header, body)
}
