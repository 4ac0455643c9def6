package broker

import "github.com/drover-mq/drover/internal/control/meta"

// IsDeadLetter reports whether a message that Get has taken came to its queue by dying in another. Only such a one can move back.
func (d *Delivery) IsDeadLetter() bool { return d.lastDeath() != nil || d.quarantinedFrom != "" }

// IsBackAlready reports whether a message that Get has taken is in the queue in which it last died.
func (d *Delivery) IsBackAlready() bool { return !d.IsDeadLetter() && d.firstOfDeaths() != nil }

// Browsed returns what Get would know of a message that was browsed in a queue. Any goroutine may call it.
func Browsed(q *meta.Queue, payload []byte) *Delivery {
	d := asDelivered(q, payload, 0, 0)
	d.gotFrom = q.Name
	return &d
}

// Unget gives back what Get has just taken, and no client has seen, without flagging it.
func (ch *Channel) Unget(d *Delivery) {
	ch.Passed(d.Tag)
	ch.ledger.take(d.Tag, false, func(e entry) { e.delivery.Undo() })
}
