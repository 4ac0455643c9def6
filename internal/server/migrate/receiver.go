package migrate

import (
	"context"
	"time"

	"github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/verbatim"
)

// ackTransit is how long a channel stays open after an acknowledgement to RabbitMQ. One for a classic queue on
// another node travels through a helper process there. Every call to the queue, and the news that the channel has
// closed, go directly and can pass it, and the queue then delivers the messages again. AMQP has no way to learn
// that an acknowledgement has arrived. See journal/bugs/migrate-repeats-classic-queues.md.
const ackTransit = time.Second

// counters are the headers in which a broker tells a consumer of a message's earlier deliveries.
var counters = []string{"x-delivery-count", "x-acquired-count"}

// message is a delivery from the source.
type message struct {
	// number counts the deliveries to one receiver, from 1.
	number uint64
	amqp.Moved
	// mayRepeat says that the source has delivered it before, or that the target may have it already.
	mayRepeat bool
	// isLast says that this may be its last delivery attempt.
	isLast bool
	// isConverted says that it has lost its sections of AMQP 1.0.
	isConverted bool
}

// receiver is the consumer of one queue at the source. It uses the link's lasting channel, which has no other.
//
// It is sent at most quota messages, because it keeps the last window of them unacknowledged until
// it has cancelled. No delivery can then be on its way, which RabbitMQ 3 would put at the back of the queue.
type receiver struct {
	*verbatim.Channel
	link          *link
	queue         *queue
	job           *Job
	deliveries    <-chan amqp091.Delivery
	quota, window uint64
	transit       time.Duration
	// The target has confirmed every delivery up to confirmed, and the source has been told of those up to acked.
	confirmed, acked uint64
	// received is the number of the latest delivery.
	received uint64
	// ahead has the deliveries that mustKeep or cancel has read, and take has yet to return.
	ahead []message
}

// consume fails while the queue has another consumer. After a broken connection that is the worker's
// own old one, which holds earlier messages than any that a new one would get.
func (w *worker) consume(ctx context.Context, q *queue) (*receiver, error) {
	state, err := w.count(ctx, q)
	if err != nil {
		return nil, err
	}
	if state.Consumers > 0 {
		return nil, errOtherConsumer
	}
	if q.singles > 0 {
		state.Messages = min(state.Messages, 1)
	}
	return w.subscribe(q, q.room.quota(state.Messages))
}

func (w *worker) subscribe(q *queue, quota int) (*receiver, error) {
	ch, err := w.from.keptChannel(q.VHost)
	if err != nil {
		return nil, err
	}
	in := &receiver{Channel: ch, job: w.job, link: &w.from, queue: q, quota: uint64(quota), window: uint64(min(q.windowNow(), quota))}
	if !w.job.fromProduct.isDrover {
		in.transit = ackTransit
	}
	if in.quota > 0 {
		in.deliveries, err = ch.Consume(q.Name, ownName, int(in.window), w.job.consumerArguments())
	}
	if err != nil {
		w.from.closeKept()
		return nil, err
	}
	return in, nil
}

// consumerArguments ask Drover to count no attempt. Another Drover also gets the hidden headers.
func (j *Job) consumerArguments() amqp091.Table {
	if !j.fromProduct.knowsMovers() {
		return nil
	}
	return amqp091.Table{amqp.MoveField: true, amqp.EnvelopeField: j.envelopeKey, amqp.AsStoredField: j.toProduct.isDrover}
}

// ack acknowledges all deliveries up to a number. It can fail only with the channel, which the caller notices.
func (r *receiver) ack(number uint64) {
	if number > r.acked {
		r.acked, _ = number, r.AckUpTo(r.link.keptTag+number)
		r.link.closableAt = time.Now().Add(r.transit)
	}
}

// cancel ends the consumer, and reads what it was still sent.
func (r *receiver) cancel() error {
	if r.deliveries == nil {
		return nil
	}
	if r.Cancel(ownName) != nil {
		return errSourceLost
	}
	for d := range r.deliveries {
		r.ahead = append(r.ahead, r.messageOf(d))
	}
	r.deliveries = nil
	return nil
}

// finish leaves the channel to the next queue if nothing is outstanding. Otherwise it closes it, which gives the rest back.
func (r *receiver) finish() {
	if r.deliveries == nil && r.acked == r.quota {
		r.link.keptTag += r.acked
	} else {
		r.link.closeKept()
	}
}

// take returns the deliveries that the window admits, up to a number, and whether more can come.
// It waits a limited time for each, since the rest may have expired.
func (r *receiver) take(most int, wait time.Duration) (batch []message, open bool) {
	if n := min(most, len(r.ahead)); n > 0 {
		batch, r.ahead = r.ahead[:n:n], r.ahead[n:]
		return batch, true
	}
	return r.receive(most, wait)
}

func (r *receiver) receive(most int, wait time.Duration) (batch []message, open bool) {
	timer := time.NewTimer(wait)
	defer timer.Stop()
	for len(batch) == 0 || len(batch) < most && r.received < r.acked+r.window {
		select {
		case d, ok := <-r.deliveries:
			if !ok {
				return batch, false
			}
			batch = append(batch, r.messageOf(d))
			if r.queue.isKeyed { // The next may be waiting for this one's ack.
				wait = time.Millisecond
			}
			timer.Reset(wait)
		case <-timer.C:
			// Drover's messages may be ordered by key, whatever the queue's settings are now.
			r.queue.isKeyed = r.queue.isKeyed || r.job.fromProduct.isDrover && r.acked < r.received
			return batch, true
		}
	}
	return batch, true
}

func (r *receiver) messageOf(d amqp091.Delivery) message {
	r.received = d.DeliveryTag - r.link.keptTag
	m := message{number: r.received, mayRepeat: d.Redelivered}
	header, body := verbatim.Content(d.Body)
	isEnvelope := d.RoutingKey == r.job.envelopeKey
	if isEnvelope {
		m.Moved, isEnvelope = amqp.Unwrap(header, body)
	}
	if !isEnvelope {
		m.Moved = amqp.Moved{Exchange: d.Exchange, Key: d.RoutingKey, Header: header, Body: body}
		if r.job.fromProduct.knowsMovers() {
			m.takeStateFromHeaders()
		}
	}
	if !r.job.toProduct.isDrover && m.Header.HasField(amqp.SectionsField) {
		m.Header, m.isConverted = m.Header.WithoutField(amqp.SectionsField).WithoutEmptyTable(), true
	}
	var returns int64
	if value, isCounted := m.Header.Field(counters[0]); d.Redelivered && isCounted {
		returns, _ = amqp.Int(value)
	} else if d.Redelivered && r.queue.countsDeliveries { // Drover's classic queues have a limit, and do not show the count.
		returns = unlimited - 1
	}
	if m.isLast = returns >= r.queue.deliveryLimit; r.queue.countsDeliveries {
		m.Header = withoutCounters(m.Header, d.Redelivered)
	}
	return m
}

// withoutCounters removes what the source has added to a delivery, which includes the mover's own tries. On a first
// delivery a broker adds nothing or a zero, so any other value is the publisher's.
func withoutCounters(h amqp.Header, redelivered bool) amqp.Header {
	for _, name := range counters {
		value, found := h.Field(name)
		if n, isNumber := amqp.Int(value); found && (redelivered || isNumber && n == 0) {
			h = h.WithoutField(name).WithoutEmptyTable()
		}
	}
	return h
}
