package broker

import (
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
)

// A letter that is moved back may die again at once, and its priority may put it ahead of those that have yet to move.
// So it carries a mark of the channel that has moved it, beside the names in undoneHeader.

// moveMarkPrefix begins no name of a death that Drover has recorded.
const moveMarkPrefix = "#"

func (ch *Channel) moveMark() string {
	if ch.moving.mark == "" {
		ch.moving.mark = ch.b.randomName(moveMarkPrefix)
	}
	return ch.moving.mark
}

// withMoveMark leaves a letter as it is if the mark does not fit.
func withMoveMark(m amqp.Message, undone []any, mark string) amqp.Message {
	if h := m.Header().WithField(undoneHeader, append(undone, mark)); len(h) <= amqp.HeaderBytesMax {
		return m.WithHeader(h)
	}
	return m
}

// HasMovedBack reports whether a letter has died again since this channel moved it back.
func (ch *Channel) HasMovedBack(d *Delivery) bool {
	names, _ := d.undone.([]any)
	return slices.Contains(names, any(ch.moveMark()))
}

// Unget gives back what Get has just taken, and no client has seen, without flagging it.
func (ch *Channel) Unget(d *Delivery) {
	ch.Passed(d.Tag)
	ch.ledger.take(d.Tag, false, func(e entry) { e.delivery.Undo() })
}
