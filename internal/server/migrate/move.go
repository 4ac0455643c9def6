package migrate

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/amqp"
)

const (
	// RepeatHeader marks a message that the source had delivered before, or that the mover has sent
	// before. It stands in for the redelivered flag, which a publisher cannot set.
	RepeatHeader = "x-migrate-redelivered"

	// idleAfter is how long a worker waits for a delivery before it asks whether the queue is empty.
	idleAfter = time.Second
	// fruitlessMax bounds the consumers in a row that are lost before they move anything.
	// Each costs a delivery attempt, and RabbitMQ 4 drops a message after 20.
	fruitlessMax = 3
	// lossesMax bounds them whatever they move, since RabbitMQ delivers other messages ahead of one that has come back.
	lossesMax = 8
)

var (
	errSourceLost = errors.New("the source has stopped delivering")
	// errKilled ends the move of a queue, since each further try would make another dead letter.
	errKilled = errors.New("the queue has refused messages, and if it is full has dead-lettered a copy of each (reject-publish-dlx). Consume from it first")
)

// worker moves one queue at a time.
type worker struct {
	job      *Job
	from, to link
	// out is the sender of the move that is under way, if one is.
	out *sender
}

// move moves as many messages as the queue has now.
func (w *worker) move(ctx context.Context, q *queue) error {
	if state, err := w.count(ctx, q); err != nil || state.Messages == 0 || state.Consumers > 0 {
		return err
	}
	// The target comes first, so that the source delivers nothing that has nowhere to go.
	out := &sender{link: &w.to, queue: q}
	w.out = out
	defer func() { w.out = nil }()
	defer out.close()
	if err := out.openOutOfTurn(ctx); err != nil {
		return fmt.Errorf("at the target: %w", err)
	}
	defer w.awaitRelease(ctx, q)
	for fruitless := 0; ; {
		var in *receiver
		err := retry(ctx, func() (err error) {
			in, err = w.consume(ctx, q)
			return err
		})
		if err != nil {
			return fmt.Errorf("at the source: %w", err)
		}
		before := q.Moved
		err = w.pump(ctx, q, in, out)
		_ = in.Close() // If this fails, so has the connection, and the source takes back what is not acknowledged.
		if fruitless++; q.Moved > before {
			fruitless = 0
		}
		if q.lostSource = errors.Is(err, errSourceLost); !q.lostSource {
			q.losses = 0
			if err == nil && q.Left > 0 && q.room.quota(1) == 0 {
				return fmt.Errorf("at the target: %w", errFull)
			}
			return err
		}
		if q.noteLoss() {
			return fmt.Errorf("%w: %w", errUnreadable, err)
		}
		if fruitless == fruitlessMax || !sleep(ctx, retryEvery) {
			return err
		}
	}
}

// openOutOfTurn lets the queue be renewed at the source while the target is out.
func (s *sender) openOutOfTurn(ctx context.Context) error {
	s.queue.turn.Unlock()
	defer s.queue.turn.Lock()
	return retry(ctx, func() error {
		if err := s.open(); err != nil {
			return err
		}
		return s.checkRoom()
	})
}

// noteLoss counts a consumer that was lost with whatever it held, and reports whether another would risk too much.
func (q *queue) noteLoss() (isLast bool) {
	q.losses++
	return q.losses >= q.lossesMax
}

// receiver is the consumer of one queue at the source. Its channel has no other,
// so the tag of a delivery is its number.
//
// It is sent at most quota messages, because it keeps the last window of them unacknowledged until
// it has cancelled. No delivery can then be on its way, which RabbitMQ 3 would put at the back of the queue.
type receiver struct {
	*amqp091.Channel
	deliveries    <-chan amqp091.Delivery
	quota, window uint64
	// The target has confirmed every delivery up to confirmed, and the source has been told of those up to acked.
	confirmed, acked uint64
}

// consume fails while the queue has another consumer. After a broken connection that is the worker's
// own old one, which holds earlier messages than any that a new one would get.
func (w *worker) consume(ctx context.Context, q *queue) (*receiver, error) {
	state, err := w.count(ctx, q)
	if err != nil {
		return nil, err
	}
	if state.Consumers > 0 {
		return nil, errors.New("the queue has another consumer")
	}
	return w.subscribe(q, q.room.quota(state.Messages))
}

func (w *worker) subscribe(q *queue, quota int) (*receiver, error) {
	ch, err := w.from.channel(q.VHost)
	if err != nil {
		return nil, err
	}
	in := &receiver{Channel: ch, quota: uint64(quota), window: uint64(min(q.window, quota))}
	if in.quota > 0 {
		err = ch.Qos(int(in.window), 0, false)
	}
	if err == nil && in.quota > 0 {
		in.deliveries, err = ch.Consume(q.Name, ownName, false, false, false, false, nil)
	}
	if err != nil {
		_ = ch.Close()
		return nil, err
	}
	return in, nil
}

// ack acknowledges all deliveries up to a tag. It can fail only with the channel, which the caller notices.
func (r *receiver) ack(tag uint64) {
	if tag > r.acked {
		r.acked, _ = tag, r.Ack(tag, true)
	}
}

// take returns the deliveries that have arrived, up to a number, and whether more can come.
// It waits a limited time for the first.
func (r *receiver) take(most int, wait time.Duration) (batch []amqp091.Delivery, open bool) {
	// The client library hands over deliveries one by one, so the next is never ready at once.
	const gap = time.Millisecond
	timer := time.NewTimer(wait)
	defer timer.Stop()
	for len(batch) < most {
		select {
		case d, ok := <-r.deliveries:
			if !ok {
				return batch, false
			}
			batch = append(batch, d)
			timer.Reset(gap)
		case <-timer.C:
			return batch, true
		}
	}
	return batch, true
}

// pump forwards half a window at a time, while the source sends the other half.
func (w *worker) pump(ctx context.Context, q *queue, in *receiver, out *sender) error {
	defer func() { in.ack(in.confirmed) }()
	for lastMoved, seenEmpty := time.Now(), false; in.confirmed < in.quota; {
		batch, open := in.take(max(1, q.window/2), idleAfter)
		switch {
		case !open || in.IsClosed():
			return errSourceLost
		case len(batch) > 0:
			if err := w.forward(ctx, q, in, batch, out); err != nil {
				return fmt.Errorf("at the target: %w", err)
			}
			if ctx.Err() != nil {
				in.quota = in.acked + in.window
			}
			in.ack(min(in.confirmed, in.quota-in.window))
			lastMoved, seenEmpty = time.Now(), false
		case seenEmpty || ctx.Err() != nil:
			return nil // The rest has expired, or another consumer has it.
		case time.Since(lastMoved) > patience:
			return fmt.Errorf("the source has delivered nothing for %v", patience)
		default:
			state, err := look(in.Channel, q.Name)
			seenEmpty = err == nil && (isEmptyToItsConsumer(state) || state.Consumers > 1)
		}
	}
	if in.quota > 0 && in.Cancel(ownName, false) != nil {
		return errSourceLost
	}
	return nil
}

// forward publishes a batch until the target has confirmed all of it. It keeps the
// deliveries while it tries again, since giving them back would cost them a delivery attempt.
func (w *worker) forward(ctx context.Context, q *queue, in *receiver, batch []amqp091.Delivery, out *sender) error {
	last := batch[len(batch)-1].DeliveryTag
	return retry(ctx, func() error {
		if err := out.open(); err != nil {
			return err
		}
		if err := w.reserve(ctx, out, batch); err != nil {
			return err
		}
		confirmed, rest, err := out.send(batch)
		if q.room != nil {
			q.room.sentAt = time.Now()
		}
		w.job.update(func() { q.count(confirmed) })
		if len(rest) == 0 {
			in.confirmed = last
			return nil
		}
		for i := range rest {
			rest[i].Redelivered = true
		}
		batch, in.confirmed = rest, rest[0].DeliveryTag-1
		return err
	})
}

func (q *queue) count(moved []amqp091.Delivery) {
	for _, d := range moved {
		q.Moved, q.MovedBytes, q.Left = q.Moved+1, q.MovedBytes+int64(len(d.Body)), max(0, q.Left-1)
		if d.Redelivered {
			q.Repeats++
		}
	}
}

// sender publishes to one queue of the target, and to no other.
//
// Drover lets it name a message's first exchange and routing key. RabbitMQ does not, so there the
// routing key is kept by publishing through a fanout exchange that leads only to the queue.
type sender struct {
	link  *link
	queue *queue

	channel *amqp091.Channel
	closed  chan *amqp091.Error
	returns chan amqp091.Return
	fanout  string // empty for Drover
}

// open makes sure that there is a channel, and that the queue exists.
func (s *sender) open() error {
	if s.channel != nil && !s.channel.IsClosed() {
		return nil
	}
	ch, err := s.link.channel(s.queue.VHost)
	if err != nil {
		return err
	}
	s.closed = ch.NotifyClose(make(chan *amqp091.Error, 1))
	s.returns = ch.NotifyReturn(make(chan amqp091.Return, s.queue.window))
	if _, err := look(ch, s.queue.Name); err != nil {
		return err
	}
	if capabilities, _ := s.link.conn.Properties["capabilities"].(amqp091.Table); capabilities[amqp.OriginField] != true {
		// The name is the same in each run, so that a later one deletes what a killed one has left.
		s.fanout = fmt.Sprintf("%s.%x", ownName, sha256.Sum224([]byte(s.queue.Name)))
		if err := ch.ExchangeDeclare(s.fanout, amqp091.ExchangeFanout, true, false, false, false, nil); err != nil {
			return err
		}
		if err := ch.QueueBind(s.queue.Name, "", s.fanout, false, nil); err != nil {
			return err
		}
	}
	s.channel = ch
	return ch.Confirm(false)
}

func (s *sender) close() {
	if s.channel == nil {
		return
	}
	if s.fanout != "" {
		_ = s.channel.ExchangeDelete(s.fanout, false, false) // One that stays does no harm.
	}
	_ = s.channel.Close()
}

// send publishes a batch, and divides it into what was confirmed and the rest. The error says why there is a rest.
func (s *sender) send(batch []amqp091.Delivery) (confirmed, rest []amqp091.Delivery, err error) {
	// A broker that is short of room stops reading, and only closing the socket ends a write.
	socket := s.link.socket
	defer time.AfterFunc(patience, func() { socket.Close() }).Stop()

	confirms := make([]*amqp091.DeferredConfirmation, len(batch))
	for i := 0; i < len(batch) && err == nil; i++ {
		exchange, key, message := s.address(batch[i])
		confirms[i], err = s.channel.PublishWithDeferredConfirm(exchange, key, true, false, message)
	}
	for i, d := range batch {
		if confirms[i] != nil && confirms[i].Wait() {
			confirmed = append(confirmed, d)
		} else {
			rest = append(rest, d)
		}
	}
	// A broker confirms a message that it has no queue for, but returns it first.
	if len(s.returns) > 0 {
		return nil, batch, &amqp091.Error{Code: amqp091.NoRoute, Reason: "the queue has been deleted", Server: true}
	}
	select {
	case reason := <-s.closed:
		if reason != nil {
			err = reason
		}
	default:
		if err == nil && len(rest) > 0 && s.queue.killsRefused && !s.channel.IsClosed() {
			err = errKilled
		}
	}
	return confirmed, rest, cmp.Or(err, errors.New("the queue does not confirm: it may be full, or lack a majority"))
}

// address returns where to publish a delivery, and as what.
func (s *sender) address(d amqp091.Delivery) (exchange, key string, _ amqp091.Publishing) {
	headers := amqp091.Table{}
	maps.Copy(headers, d.Headers)
	delete(headers, "x-delivery-count") // The source's count includes the mover's own tries.
	if d.Redelivered {
		headers[RepeatHeader] = true
	}
	_, hasCopies := headers["CC"]
	sentDirectly := d.Exchange == "" && d.RoutingKey == s.queue.Name && !hasCopies
	exchange, key = "", s.queue.Name
	if sentDirectly {
		delete(headers, amqp.OriginField) // The target would believe it from the mover, whoever had set it.
	} else {
		headers[amqp.OriginField] = []any{d.Exchange, d.RoutingKey}
		if s.fanout != "" {
			exchange, key = s.fanout, d.RoutingKey
		}
	}
	return exchange, key, amqp091.Publishing{
		Headers: headers, ContentType: d.ContentType, ContentEncoding: d.ContentEncoding, DeliveryMode: d.DeliveryMode,
		Priority: d.Priority, CorrelationId: d.CorrelationId, ReplyTo: d.ReplyTo, Expiration: d.Expiration,
		MessageId: d.MessageId, Timestamp: d.Timestamp, Type: d.Type, UserId: d.UserId, AppId: d.AppId, Body: d.Body,
	}
}
