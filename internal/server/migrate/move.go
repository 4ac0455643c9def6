package migrate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
)

const (
	// RepeatHeader marks the messages that may be repeats.
	RepeatHeader = amqp.RepeatField

	// idleAfter is how long a worker waits for a delivery before it asks whether the queue is empty.
	idleAfter = time.Second
	// batchMax is half of the deliveries that RabbitMQ lets a consumer of a quorum queue hold, whatever it asks for.
	batchMax = 1000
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
	state, err := w.count(ctx, q)
	if err != nil || state.Messages == 0 || state.Consumers > 0 {
		return err
	}
	w.job.rereadHindrances(ctx, q)
	if err := w.job.hindranceOf(q); err != nil {
		return err
	}
	goal := q.Moved + state.Messages
	if q.isFragile && q.stopsAtPriority() {
		return errMayReorder
	}
	// The target comes first, so that the source delivers nothing that has nowhere to go.
	out := w.newSender(q)
	w.out, out.lookAt = out, time.Now().Add(lookEvery)
	defer func() { w.out = nil }()
	defer out.close()
	if err := out.openOutOfTurn(ctx); lacksQueue(err) && !isAway(err) {
		return fmt.Errorf("%w: %w", absence(q), err)
	} else if err != nil {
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
		in.finish()
		if out.isTightened {
			return errors.Join(errTightened, err)
		}
		if fruitless++; q.Moved > before {
			fruitless = 0
		}
		isCutShort := q.singles > 0 || q.isKeyed && in.confirmed < in.quota
		q.singles = max(q.singles-(q.Moved-before), 0)
		if isCutShort && !q.Withheld && err == nil && ctx.Err() == nil && before < q.Moved && q.Moved < goal {
			continue
		}
		if q.lostSource = errors.Is(err, errSourceLost); !q.lostSource {
			q.losses = 0
			return out.conclude(err, q.Moved > before)
		}
		if q.noteLoss() || fruitless == fruitlessMax {
			return w.job.unreadable(q, in, err)
		}
		if fruitless > 0 {
			q.singles = q.window
		}
		if !sleep(ctx, retryEvery) {
			return err
		}
	}
}

// unreadable says where the last consumer of a queue was lost.
func (j *Job) unreadable(q *queue, last *receiver, cause error) error {
	place := fmt.Sprintf("within the first %d messages that the queue still has", last.window)
	if last.window == 1 {
		place = "at the message that is now the queue's first"
	}
	if j.fromProduct.atLeast(4, 0) {
		place += ". RabbitMQ ends the connection at an AMQP 1.0 message with a property of the type uuid or char: take such a one out with an AMQP 1.0 client"
	}
	return fmt.Errorf("%w: %w after %d messages, %s", errUnreadable, cause, q.Moved, place)
}

// openOutOfTurn lets the queue be renewed at the source while the target is out.
func (s *sender) openOutOfTurn(ctx context.Context) error {
	s.queue.turn.Unlock()
	defer s.queue.turn.Lock()
	return retry(ctx, func() error {
		if err := s.open(); err != nil {
			return err
		}
		return s.checkRoom(ctx)
	})
}

// noteLoss counts a consumer that was lost with whatever it held, and reports whether another would risk too much.
func (q *queue) noteLoss() (isLast bool) {
	q.losses++
	q.consumerLostAt.Store(new(time.Now()))
	return q.losses >= q.lossesMax
}

func (q *queue) noteWithheld(isWithheld bool) {
	if q.Withheld = isWithheld; isWithheld && q.firstWithheldAt.IsZero() {
		q.firstWithheldAt = time.Now()
	}
}

// pump forwards half a window at a time, while the source sends the other half.
func (w *worker) pump(ctx context.Context, q *queue, in *receiver, out *sender) error {
	defer func() { in.ack(in.confirmed) }()
	for isIdle, isWithheld := false, false; in.confirmed < in.quota; {
		batch, open := in.take(min(max(1, q.windowNow()/2), batchMax), idleAfter)
		switch {
		case !open || in.IsClosed():
			if batch, in.ahead = slices.Concat(batch, in.ahead), nil; slices.ContainsFunc(batch, message.isOnLastAttempt) {
				_ = w.forward(ctx, q, in, batch, out) // The mover may have the only copy. This does not fail while it has a last attempt.
			}
			return errSourceLost
		case len(batch) > 0:
			if err := w.forward(ctx, q, in, batch, out); err != nil {
				return err
			}
			if out.watchTarget(ctx); ctx.Err() != nil || out.isTightened {
				in.quota = in.acked + in.window
			}
			in.ack(min(in.confirmed, in.quota-in.window))
			isIdle, isWithheld = false, false
			if q.isKeyed && in.acked < in.confirmed { // The acks that are kept back hold up their keys, so another consumer must take the rest.
				if err := in.cancel(); err != nil || len(in.ahead) == 0 {
					return err
				}
			}
		case isIdle || ctx.Err() != nil || in.deliveries == nil:
			if !in.mustKeep(nil) {
				w.job.update(func() { q.noteWithheld(isWithheld) })
				return nil // The rest has expired, or is left to another consumer or a later turn.
			}
		default:
			state, err := in.look()
			isIdle = err == nil
			isWithheld = isIdle && !isEmptyToItsConsumer(state) && state.Consumers <= 1
		}
	}
	return in.cancel()
}

// forward is the only way from the source to the target.
func (w *worker) forward(ctx context.Context, q *queue, in *receiver, batch []message, out *sender) error {
	if err := w.publish(ctx, q, in, batch, out); err != nil {
		return fmt.Errorf("at the target: %w", err)
	}
	return nil
}

// publish sends a batch until the target has confirmed all of it. It keeps the
// deliveries while it tries again, since giving them back would cost them a delivery attempt.
func (w *worker) publish(ctx context.Context, q *queue, in *receiver, batch []message, out *sender) error {
	last, most := batch[len(batch)-1].number, len(batch)
	// sendSome reports whether the target has confirmed anything.
	sendSome := func() (bool, error) {
		if err := out.open(); err != nil {
			return false, err
		}
		n, err := q.mayReorderAfter(batch)
		if err != nil && in.mustKeep(nil) { // To stop would drop that one.
			n, err = len(batch), nil
		}
		if err == nil && q.mayJudgeMessages() {
			n, err = w.job.wholeAfter(batch[:n])
		}
		if err != nil {
			return false, err
		}
		n = min(n, most)
		confirmed, rest, err := out.send(batch[:n])
		if q.room.noteStored(len(confirmed)); !errors.Is(err, errFull) {
			q.room.noteStored(len(rest)) // The target may have these too.
		}
		w.job.update(func() { q.count(confirmed) })
		if batch, in.confirmed = slices.Concat(rest, batch[n:]), last; len(batch) > 0 {
			in.confirmed = batch[0].number - 1
		}
		return len(confirmed) > 0, err
	}
	sendAll := func(ctx context.Context) error {
		for waitingSince := time.Now(); len(batch) > 0; {
			progressed, err := sendSome()
			if progressed && !w.job.Follow { // With Follow, the queue has later turns, and others may need its worker.
				waitingSince = time.Now()
			}
			switch {
			case err == nil:
			case !errors.Is(err, errFull), time.Since(waitingSince) > out.roomPatience():
				return err
			case !progressed && !sleep(ctx, roomEvery):
				return err
			}
		}
		return nil
	}
	err := retry(ctx, func() error { return sendAll(ctx) })
	if isAboutAMessage(err) && len(batch) > 1 { // The error does not say which.
		most = 1
		err = retry(ctx, func() error { return sendAll(ctx) })
	}
	// errReorders comes only when no last attempt is in hand.
	mustKeep := func(err error) bool { return err != nil && !errors.Is(err, errReorders) && in.mustKeep(batch) }
	if mustKeep(err) {
		most = 1 // A refusal can leave the messages before its cause unconfirmed, and each offer would repeat them.
		err = out.keep(ctx, err, mustKeep, sendAll)
	}
	if isAboutAMessage(err) {
		return fmt.Errorf("it refuses %v, which is now the first at the source: %w", batch[0], err)
	}
	return err
}

func isAboutAMessage(err error) bool {
	return refused(err) && !lacksQueue(err) && !isConnectionLimit(err)
}

func (m message) String() string {
	text := fmt.Sprintf("the message of %d bytes with the routing key %q", len(m.Body), m.Key)
	if id := m.Header.MessageID(); id != nil {
		text += fmt.Sprintf(" and the ID %q", id)
	}
	return text
}

func (q *queue) count(moved []message) {
	for _, m := range moved {
		q.Moved, q.MovedBytes, q.Left = q.Moved+1, q.MovedBytes+int64(len(m.Body)), max(0, q.Left-1)
		if m.mayRepeat {
			q.Repeats++
		}
		if q.Moved <= q.Found { // New arrivals must not keep a single run going.
			q.firstWithheldAt = time.Time{}
		}
	}
}
