package migrate

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/rabbitmq/amqp091-go"
)

// The source drops a message that is given back on its last delivery attempt. So the mover keeps such a
// message until the target has it, even if it is interrupted. See journal/bug-migrate-spends-the-last-attempt.md.

func (m message) isOnLastAttempt() bool { return m.isLast }

// holdsLast reports whether a delivery that has not been taken yet is on its last attempt. It waits for those that are on their way.
func (r *receiver) holdsLast() bool {
	for r.queue.deliveryLimit != unlimited && r.deliveries != nil && !slices.ContainsFunc(r.ahead, message.isOnLastAttempt) {
		more, _ := r.receive(int(r.window), idleAfter)
		if len(more) == 0 {
			break
		}
		r.ahead = append(r.ahead, more...)
	}
	return slices.ContainsFunc(r.ahead, message.isOnLastAttempt)
}

// mustKeep reports whether the source might drop a part of a batch, or of the deliveries behind it, if they went back.
func (q *queue) mustKeep(batch []message) bool {
	return slices.ContainsFunc(batch, func(m message) bool { return m.isLast || q.isFragile && m.mayRepeat })
}

// mayPass reports whether the target may take later what it has not taken now.
func mayPass(err error) bool {
	return errors.Is(err, errFull) || lacksQueue(err) || err != nil && !refused(err) && !isFinal(err)
}

func lacksQueue(err error) bool {
	e, ok := errors.AsType[*amqp091.Error](err)
	return ok && e.Server && (e.Code == amqp091.NoRoute || e.Code == amqp091.NotFound)
}

// keep repeats an offer that has failed, for as long as that may help. It tells the operator why it does not stop.
func (s *sender) keep(ctx context.Context, err error, offer func(context.Context) error) error {
	ctx = context.WithoutCancel(ctx)
	defer s.job.update(func() { s.queue.KeptFor = "" })
	for ; mayPass(err); err = offer(ctx) {
		reason := err.Error()
		if errors.Is(err, errFull) {
			reason = "the target's queue is full. Consume from it, or raise its limit"
		} else if lacksQueue(err) {
			reason = "the target lacks the queue. Declare it again, or bring its node back"
			s.close() // A new queue needs a new binding.
		}
		s.job.update(func() { s.queue.KeptFor = reason })
		time.Sleep(retryEvery)
		s.rereadLimit(ctx)
	}
	return err
}

// rereadLimit lets an operator make room at a target for which the mover itself keeps the bound.
func (s *sender) rereadLimit(ctx context.Context) {
	var l listed
	if r := s.queue.room; r != nil && !r.refuses && s.job.To.API(ctx, http.MethodGet, s.queue.apiPath(), nil, &l) == nil && !lacksPolicy(l) {
		r.limit = l.lengthLimit()
	}
}

// checkBacklog refuses a queue whose every message would have to be kept, if the source's figures show that the target cannot take them all.
// Drover's figures cannot, since they count more than the bodies.
func (s *sender) checkBacklog(ctx context.Context) error {
	var f targetFigures
	q := s.queue
	if !q.dropsReturns || q.room == nil || q.room.limit.bytes == unlimited || s.job.fromProduct.isDrover {
		return nil
	}
	if s.job.From.API(ctx, http.MethodGet, q.apiPath(), nil, &f) == nil && f.Bytes != nil && *f.Bytes > q.room.limit.bytes {
		return fmt.Errorf("the source has %d bytes, the target takes %d, and a delivery limit of 0 lets no message go back, so none was taken: %w", *f.Bytes, q.room.limit.bytes, errFull)
	}
	return nil
}
