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

// speaksForOthers reports whether the user is believed about a message's origin and user ID.
func (c *Conn) speaksForOthers(h amqp.Header) bool {
	return c.impersonates || c.administers && h.HasField(amqp.RestoreField)
}

// restoresDelayed reports whether the client asks to put a delayed message back through its exchange.
func (ch *Channel) restoresDelayed(h amqp.Header) bool {
	return !ch.isSession && h.HasField(amqp.RestoreField)
}

// putBackMark stands in the trail of a delayed message that an operator put back before version.Fourth.
const putBackMark = false

func wasPutBack(h amqp.Header) bool {
	field, _ := h.Field(trailHeader)
	trail, _ := field.([]any)
	return slices.Contains(trail, any(putBackMark))
}

// acceptMoved takes a message whose origin is believed. It was routed when it was first published,
// so its CC, BCC and reply-to are not checked.
func (b *Broker) acceptMoved(l letter) (letter, *amqp.Error) {
	h := l.message.Header()
	l.imported, l.terms = true, b.termsOfMoved(l.terms, h)
	if l.isMovedToQuarantine() { // No letter expires there.
		l.terms.TTLMillis = queue.Limit{}
	}
	if _, hasBCC, err := routing.Copies(h, routing.BCC); hasBCC && err == nil {
		h = withHiddenBCC(h)
		l.message = l.message.WithHeader(h)
	}
	if len(h) > amqp.HeaderBytesMax {
		return l, checkHeaderFits(h.AsFirstPublished())
	}
	return l, nil
}

func (l *letter) isMovedToQuarantine() bool {
	return l.imported && view(l.message.RoutingKey()) == meta.QuarantineQueue
}

// withQueueOfDeath gives a letter that is moved to the quarantine the name of the queue in which it died.
func (l *letter) withQueueOfDeath(stored amqp.Message) amqp.Message {
	if !l.isMovedToQuarantine() {
		return stored
	}
	if from := l.message.Header().DiedIn(); from != "" {
		return stored.Quarantined(from)
	}
	return stored
}

// termsOfMoved adds to a message's terms what amqp.MoveField asks for.
func (b *Broker) termsOfMoved(t queue.Terms, h amqp.Header) queue.Terms {
	t.Options = queue.IsRestored
	flags, isMoved := h.Move()
	if !isMoved {
		return t
	}
	t.RefuseIfFull = true
	if flags&amqp.RanksFirst != 0 {
		t.MessagePriority = queue.Priority{Set: true, Value: math.MaxUint8}
	}
	if t.Options = queue.StartsRun; flags&amqp.FollowsLast != 0 {
		t.Options = queue.ContinuesRun
	}
	if flags&(amqp.OutlivesTTL|amqp.MayOutliveTTL) != 0 {
		t.Options |= queue.OutlivesTTL
		if millis := int64(h.TTLLeft()) * 1000; millis > 0 && (!t.TTLMillis.Set || millis < t.TTLMillis.N) {
			t.TTLMillis = queue.LimitOf(millis)
		}
	}
	if h.HasField(amqp.RestoreField) { // Consumers, or an earlier run, may have had it.
		t.Options |= queue.MayRepeat
	}
	return t
}

// refusalOf returns what tells the mover that a full queue has refused m.
func refusalOf(m amqp.Message) amqp.Message {
	h := amqp.Properties{Headers: amqp.Table{amqp.MoveField: int32(amqp.WasRefused)}}.Encode()
	return amqp.NewMessage("", view(m.RoutingKey()), h, nil)
}

// moving is the state of a channel that moves messages for an operator.
type moving struct {
	// isOn says that no delivery of the channel counts as an attempt, however it ends.
	isOn bool
	// asStored says that deliveries keep their hidden headers.
	asStored bool
	// mark is for the dead letters that it moves back: see movemark.go.
	mark string
}

// noteMoving reads the arguments of a consume. Hidden headers hold the keys of BCC, so only an administrator sees them.
func (ch *Channel) noteMoving(args amqp.Table) {
	if args[amqp.MoveField] == true {
		ch.moving = moving{isOn: true, asStored: args[amqp.AsStoredField] == true && ch.conn.administers}
	}
}

// show gives a stored message the form that the mover gets, which has no counts of attempts.
func (m moving) show(d session.Delivery) amqp.Message {
	shown := m.showHeaders(d.Payload)
	if d.Counting&protocol.OutlivesTTL != 0 {
		return shown.WithHeader(shown.Header().WithOutlivesMark().WithTTLLeft(d.TTLSecondsLeft))
	}
	return shown
}

// moversFieldsBytesMax is more than all the fields that a message gains on its way through a mover.
const moversFieldsBytesMax = 1 << 10

func (m moving) showHeaders(payload amqp.Message) amqp.Message {
	from, stored := payload.CutQuarantine()
	stored = stored.Unpacked()
	if !m.asStored {
		stored = withoutTrail(stored)
	} else if len(from) > 0 {
		stored = stored.WithHeader(stored.Header().WithDiedIn(string(from), moversFieldsBytesMax))
	}
	switch h := stored.Header(); {
	case !h.HasField(amqp.SectionsField):
		return stored
	case m.asStored:
		return stored.WithHeader(h.ShowingSections())
	default:
		return stored.WithHeader(h.WithoutField(amqp.SectionsField).WithField(amqp.MovingSectionsField, true))
	}
}
