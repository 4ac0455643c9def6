package broker

import (
	"math"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/form"
	"github.com/drover-mq/drover/internal/frontend/publisher"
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

// declareQuarantine lets a tool bring letters to a vhost that has had none of its own. No definitions make that queue.
func (t *topology) declareQuarantine(done answer[QueueInfo]) {
	if c := t.conn; !c.administers && !c.impersonates {
		t.declarePassive(meta.QuarantineQueue, done)
		return
	}
	t.b.node.Metadata.Do(meta.DeclareQueue{VHost: t.conn.vhost, Name: meta.QuarantineQueue, Durable: true}, func(meta.Result, error) {
		t.declarePassive(meta.QuarantineQueue, done) // It tells of a failure.
	})
}

// acceptEnvelope takes the message out of an envelope.
func (a *acceptor) acceptEnvelope(envelope amqp.Message) (publisher.Message, *amqp.Error) {
	exchange, key, header, body := envelope.Parts()
	moved, isWellFormed := amqp.Unwrap(header, body)
	switch c := a.conn; {
	case !c.administers && !c.impersonates:
		return publisher.Message{}, amqp.Errorf(amqp.AccessRefused, "user '%s' needs the tag administrator or impersonator to bring a message in an envelope", c.user)
	case !isWellFormed, a.hasTransactions:
		return publisher.Message{}, amqp.Errorf(amqp.PreconditionFailed, "the message has the header %s, and is malformed or in a transaction", amqp.EnvelopeField)
	}
	m := amqp.NewMessage(string(exchange), string(key), moved.Header, moved.Body)
	if len(exchange) > 0 { // It is routed, and waits for its delay anew.
		msg, err := a.acceptRouted(m, false)
		msg.Terms.Options |= queue.IsBrought | queue.MayRepeat
		return msg, err
	}
	msg, err := a.acceptWithOrigin(m, moved.Exchange, moved.Key)
	msg.Terms = termsOfMoved(msg.Terms, &moved)
	if string(key) == meta.QuarantineQueue { // Nothing expires there.
		msg.Origin.DiedIn, msg.Terms.TTLMillis = moved.DiedIn, queue.Limit{}
	}
	return msg, err
}

// acceptWithOrigin takes a message that is sent to one queue by its name. It was routed when it was first published,
// so its CC, BCC and reply-to are not checked.
func (a *acceptor) acceptWithOrigin(m amqp.Message, exchange, key string) (publisher.Message, *amqp.Error) {
	msg := publisher.Message{Payload: a.withoutReserved(m, true), Origin: &publisher.Origin{Exchange: exchange, Key: key}, Terms: form.TermsOf(m.Header())}
	msg.Terms.Options = queue.IsRestored
	if _, hasBCC, err := routing.Copies(msg.Payload.Header(), routing.BCC); hasBCC && err == nil {
		msg.Payload = msg.Payload.WithHeader(withHiddenBCC(msg.Payload.Header()))
	}
	if a.conn.limitsKeys() { // The user answers for the key that the message will show.
		shown := a.conn.withKeyholder(amqp.NewMessage(exchange, key, msg.Payload.Header(), nil))
		msg.Payload = msg.Payload.WithHeader(shown.Header())
	}
	return msg, checkHeaderFits(msg.Payload.Header())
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

// moving is the state of a channel that moves messages for an operator.
type moving struct {
	// isOn says that no delivery of the channel counts as an attempt, however it ends.
	isOn bool
	// envelopeKey, if set, is the routing key of the envelopes in which it gets them.
	envelopeKey string
	// asStored says that those have the hidden headers.
	asStored bool
}

// noteMoving reads the arguments of a consume. Hidden headers have the keys of BCC, so only an administrator sees them.
func (ch *Channel) noteMoving(args amqp.Table) *amqp.Error {
	if args[amqp.MoveField] != true {
		return nil
	}
	key := form.ShortString(args[amqp.EnvelopeField])
	if key == "" && args[amqp.AsStoredField] != nil {
		return errOlderTool
	}
	ch.moving = moving{isOn: true, envelopeKey: key, asStored: args[amqp.AsStoredField] == true && ch.conn.administers}
	return nil
}

// show gives a stored message the form that the mover gets, which has no counts of attempts.
func (m moving) show(d session.Delivery) amqp.Message {
	from, stored := amqp.Message(d.Payload).CutQuarantine()
	stored = stored.Unpacked()
	if !m.asStored {
		stored = form.WithoutTrail(stored)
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
