package migrate

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/rabbitmq/amqp091-go"
)

// The source dead-letters a message that is given back on its last delivery attempt. So the mover keeps such a
// message until the target has it, even if it is interrupted. See journal/bugs/migrate-spends-the-last-attempt.md.

// A kept message is offered less often if each offer sends a large body in vain, or makes a dead letter.
const refusedEvery, killedEvery = 2 * time.Second, 30 * time.Second

func (m message) isOnLastAttempt() bool { return m.isLast }

// mustKeep reports whether the source might drop a part of a batch, or of the deliveries behind it, if they went back.
// If not, it has cancelled the consumer, so that no acknowledgement can admit a delivery which it has not seen.
func (r *receiver) mustKeep(batch []message) bool {
	if r.queue.deliveryLimit == unlimited {
		return false
	}
	// Those on their way come first, since RabbitMQ 3 would put one that crosses a cancel at the back of the queue.
	for r.deliveries != nil && r.received < r.acked+r.window {
		more, _ := r.receive(int(r.acked+r.window-r.received), idleAfter)
		if len(more) == 0 {
			break
		}
		r.ahead = append(r.ahead, more...)
	}
	if !r.holdsLast(batch) {
		_ = r.cancel() // If this fails, the source has taken everything back already.
	}
	return r.holdsLast(batch)
}

func (r *receiver) holdsLast(batch []message) bool {
	return slices.ContainsFunc(r.ahead, message.isOnLastAttempt) ||
		slices.ContainsFunc(batch, func(m message) bool { return m.isLast || r.queue.isFragile && m.mayRepeat })
}

func lacksQueue(err error) bool {
	e, ok := errors.AsType[*amqp091.Error](err)
	return ok && e.Server && (e.Code == amqp091.NoRoute || e.Code == amqp091.NotFound)
}

// keep repeats an offer that has failed, whatever the error, for as long as it must. It tells the operator why it does not stop.
func (s *sender) keep(ctx context.Context, err error, must func(error) bool, offer func(context.Context) error) error {
	ctx = context.WithoutCancel(ctx)
	defer s.job.update(func() { s.queue.KeptFor = "" })
	for ; must(err); err = offer(ctx) {
		reason, rest := err.Error(), retryEvery
		switch {
		case errors.Is(err, errFull):
			reason = "the target's queue is full. Consume from it, or raise its limit"
		case errors.Is(err, errKilled):
			rest = killedEvery
		case lacksQueue(err):
			reason = "the target lacks the queue. Declare it again, or bring its node back"
			s.close() // A new queue needs a new binding.
		case refused(err):
			reason, rest = "the target refuses a message: "+reason+". Mend that, or lift the source's delivery limit before you kill this command", refusedEvery
		}
		s.job.update(func() { s.queue.KeptFor = reason })
		time.Sleep(rest)
	}
	return err
}
