package broker

import (
	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/form"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
)

// The header x-delivery-count follows RabbitMQ 4.2. A classic queue never adds it. A quorum queue shows how often the message
// has been given back to it. Until that has happened, it shows how often quorum queues have dead-lettered the message as
// rejected, so the count grows in a retry loop. Only the former counts towards a delivery limit.
const deliveryCountHeader = "x-delivery-count"

// acquiredCountHeader is how RabbitMQ 4.3 shows the times that a message was given back. Only a queue with delayed retry adds it.
const acquiredCountHeader = "x-acquired-count"

// asDelivered gives a message of q, which has been given back so many times, the form that clients see.
func asDelivered(q *meta.Queue, payload []byte, attempts int, counting protocol.Counting) Delivery {
	from, stored := amqp.Message(payload).CutQuarantine()
	stored = stored.Unpacked()
	d, count := Delivery{Message: form.WithoutTrail(stored), quarantinedFrom: string(from)}, int64(attempts)
	if len(d.Message) < len(stored) {
		d.latest, _ = stored.Header().Field(form.LatestHeader)
		d.bcc, _ = stored.Header().Field(form.BccHeader)
		if count == 0 && q.IsDeclaredQuorum() {
			rejections, _ := stored.Header().Field(form.RejectionsHeader)
			count = form.CountOfRejections(rejections)
		}
	}
	if count > 0 && counting&^protocol.OutlivesTTL == 0 {
		counting = protocol.CountingOf(&q.Settings)
	}
	if count > 0 && q.ShowsAttempts(counting&protocol.HasDeliveryLimit != 0) {
		h := d.Message.Header().WithField(deliveryCountHeader, count)
		isRetry := attempts > 0 && counting&protocol.HasDelayedRetry != 0
		if isRetry {
			h = h.WithField(acquiredCountHeader, count)
		}
		if len(h) <= amqp.HeaderBytesMax {
			d.Message, d.isCounted, d.isRetry = d.Message.WithHeader(h), true, isRetry
		}
	}
	return d
}

// uncounted is the message without the counts that asDelivered has added.
func (d *Delivery) uncounted() amqp.Message {
	if !d.isCounted {
		return d.Message
	}
	h := d.Message.Header().WithoutField(deliveryCountHeader)
	if d.isRetry {
		h = h.WithoutField(acquiredCountHeader)
	}
	return d.Message.WithHeader(h)
}
