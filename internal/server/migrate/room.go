package migrate

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"
)

// A full queue of Drover refuses a moved message, whatever its overflow. The mover then gives that back to the source,
// where it may lose a delivery attempt. So the mover takes no more messages than fit by their number,
// and after a refusal it waits until the queue is much shorter. With Config.AllowEviction that number is all that protects a queue of RabbitMQ.

const (
	// roomEvery is how often a batch is offered to a full queue, for refusalPatience.
	roomEvery       = 50 * time.Millisecond
	refusalPatience = 5 * time.Second
)

var (
	errFull = errors.New("the queue is at its max-length or max-length-bytes, and would drop its oldest messages or refuse these. Consume from it, or raise the limit and run this again")
	// errOverfull is for a queue that is not tried again, since each try would cost a delivery attempt.
	errOverfull = errors.New("the next message does not fit under the queue's max-length-bytes, even when the queue is empty. Raise the limit and run this again")
)

// unlimited is out of reach, and far from an overflow.
const unlimited = math.MaxInt64 / 4

// least returns the lowest of some values that are limits, or unlimited.
func least(values []any) int64 {
	limit := int64(unlimited)
	for _, v := range values {
		if n, ok := v.(float64); ok && n >= 0 && n < float64(limit) {
			limit = int64(n)
		}
	}
	return limit
}

// room has the length limits of a queue at the target, and how many messages it held when it was last counted.
type room struct{ messagesMax, bytesMax, messages int64 }

// room returns nil if the queue has no length limit. So it does if its own overflow refuses, and the source can bear that.
func (l listed) room(isFragile bool) *room {
	r := &room{messagesMax: least(l.values("max-length")), bytesMax: least(l.values("max-length-bytes"))}
	if min(r.messagesMax, r.bytesMax) == unlimited || !isFragile && l.hasOnlyOverflow("reject-publish") {
		return nil
	}
	return r
}

// quota returns how many of so many messages fit, by their number. It may be called on nil.
func (r *room) quota(messages int) int {
	if r == nil {
		return messages
	}
	return int(max(0, min(int64(messages), r.messagesMax-r.messages)))
}

// noteStored may be called on nil.
func (r *room) noteStored(messages int) {
	if r != nil {
		r.messages += int64(messages)
	}
}

// roomPatience is how long the mover holds a batch for which the target has no room.
func (s *sender) roomPatience() time.Duration {
	if s.queue.room == nil && !s.job.Follow {
		return patience
	}
	return refusalPatience
}

// pause follows a move that has given messages back. The next one begins when the target's queue has no
// more than resumeAt messages, and holds about as many at a time as have left it by then.
type pause struct{ resumeAt, window int }

func (q *queue) windowNow() int {
	if q.dropsReturns && q.room != nil { // A message that is kept must be the only one that the source's consumer timeout can take.
		return 1
	}
	if q.pause != nil {
		return min(q.window, q.pause.window)
	}
	return q.window
}

// checkRoom comes before the source delivers anything, so that its errFull costs no delivery attempt.
func (s *sender) checkRoom(ctx context.Context) error {
	q := s.queue
	if q.room == nil && q.pause == nil {
		return nil
	}
	state, err := look(s.channel, q.Name)
	if err != nil {
		return err
	}
	if q.room != nil {
		q.room.messages = int64(state.Messages)
	}
	if q.room.quota(1) == 0 || q.pause != nil && state.Messages > q.pause.resumeAt {
		return errFull
	}
	if !q.isFragile || q.room == nil || q.room.bytesMax == unlimited {
		return nil
	}
	// What the source holds fits into an empty queue with the same limit, so none of it has to be given back.
	if state.Messages > 0 && (q.dropsReturns || !s.isHalfEmpty(ctx, state.Messages)) {
		return errFull
	}
	return s.checkBacklog(ctx)
}

// queueFigures are the management API's counts of a queue. Each is nil without statistics.
type queueFigures struct {
	Messages *int64
	Bytes    *int64 `json:"message_bytes"`
}

// isHalfEmpty reports whether figures that show all of a queue's messages put it under half of its limit on bytes. Each refusal then follows much progress.
func (s *sender) isHalfEmpty(ctx context.Context, messages int) bool {
	var f queueFigures
	err := s.job.To.API(ctx, http.MethodGet, s.queue.apiPath(), nil, &f)
	return err == nil && f.Messages != nil && f.Bytes != nil && *f.Messages >= int64(messages) && *f.Bytes <= s.queue.room.bytesMax/2
}

// checkBacklog refuses a queue whose every message would have to be kept, if the source's figures show that the target cannot take them all.
// Drover's figures cannot, since they count more than the bodies.
func (s *sender) checkBacklog(ctx context.Context) error {
	var f queueFigures
	q := s.queue
	if !q.dropsReturns || s.job.fromProduct.isDrover {
		return nil
	}
	if err := s.job.From.API(ctx, http.MethodGet, q.apiPath(), nil, &f); err == nil && f.Bytes != nil && *f.Bytes > q.room.bytesMax {
		return fmt.Errorf("the source has %d bytes, the target takes %d, and a delivery limit of 0 lets no message go back, so none was taken: %w", *f.Bytes, q.room.bytesMax, errFull)
	}
	return nil
}

// conclude gives the error with which a move ends, and sets the queue's pause.
func (s *sender) conclude(err error, movedAny bool) error {
	q, last := s.queue, s.queue.pause
	if !errors.Is(err, errFull) {
		if q.pause = nil; err == nil && q.Left > 0 && q.room.quota(1) == 0 {
			return fmt.Errorf("at the target: %w", errFull)
		}
		return err
	}
	if !movedAny && last != nil && last.resumeAt == 0 {
		return fmt.Errorf("at the target: %w", errOverfull)
	}
	state, _ := look(s.channel, q.Name) // Without an answer, the pause is the most careful one.
	if q.pause = (&pause{state.Messages / 2, max(1, state.Messages/2)}); !movedAny && last != nil {
		q.pause.resumeAt = 0
	}
	return err
}
