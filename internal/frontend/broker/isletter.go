package broker

import "github.com/drover-mq/drover/internal/control/meta"

// IsDeadLetter reports whether a message that Get has taken came to its queue by dying in another. Only such a one can move back.
func (d *Delivery) IsDeadLetter() bool {
	death, _ := d.lastDeath()
	return death != nil || d.quarantinedFrom != ""
}

// IsDeadLetter is Delivery.IsDeadLetter for a message that was browsed in a queue. Any goroutine may call it.
func IsDeadLetter(q *meta.Queue, payload []byte) bool {
	d := asDelivered(q, payload, 0, 0)
	d.gotFrom = q.Name
	return d.IsDeadLetter()
}
