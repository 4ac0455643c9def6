package migrate

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/rabbitmq/amqp091-go"
)

// A queue at its length limit drops its head for each new message. Repeats, of this run or of an earlier one,
// make the target's queue longer than the source's ever was. So the mover sends such a queue only what fits.

// countPatience is less than the 3 s after which Drover answers for a silent queue with old counts.
const countPatience = 2 * time.Second

var (
	errFull = errors.New("the queue is at its max-length or max-length-bytes, and would drop its oldest messages. Consume from it, or raise the limit and run this again")
	// errOverfull is for a queue that is not tried again, since each try would cost a delivery attempt.
	errOverfull = fmt.Errorf("%v. If it is empty, its limit is below one batch: lower --window", errFull)
)

// load is an amount of messages.
type load struct{ messages, bytes int64 }

// room is what is known of a queue at the target that drops its head. A nil room is that of any other queue.
type room struct {
	// used is no less than what the queue holds, unless others publish to it. All that is sent counts, confirmed or not.
	limit, used load
	sentAt      time.Time
	// needsEmpty says that the next move waits for an empty queue. Sizes are not known before a delivery, and to give one back costs it an attempt.
	needsEmpty bool
	// isConsumed lifts the limit on bytes. What consumers have taken shows only in figures that are seconds old, and
	// while the mover waited for those, the source would drop its own head. See journal/bug-migrate-repeats-evict-beside-a-consumer.md.
	isConsumed bool
	// notOurs is the last count, less what had been moved by then. If it falls, somebody takes messages without being a consumer.
	notOurs int
}

// unlimited is out of reach, and far from an overflow.
const unlimited = math.MaxInt64 / 4

// room takes the queue to be full, until it has been measured.
func (l listed) room(atDrover bool) *room {
	least := func(setting string) int64 {
		limit := int64(unlimited)
		for _, v := range l.values(setting) {
			if n, ok := v.(float64); ok && n >= 0 && n < float64(limit) {
				limit = int64(n)
			}
		}
		return limit
	}
	drops := func(overflow any) bool { // RabbitMQ's quorum queues lack reject-publish-dlx.
		return overflow != "reject-publish" && (overflow != "reject-publish-dlx" || !atDrover && l.Type == "quorum")
	}
	r := &room{limit: load{least("max-length"), least("max-length-bytes")}, sentAt: time.Now()}
	if r.limit == (load{unlimited, unlimited}) || l.has("overflow") && !slices.ContainsFunc(l.values("overflow"), drops) {
		return nil
	}
	r.used = load{r.limit.messages % unlimited, r.limit.bytes % unlimited}
	return r
}

// quota returns how many of so many messages fit, by their number.
func (r *room) quota(messages int) int {
	if r == nil {
		return messages
	}
	return int(max(0, min(int64(messages), r.limit.messages-r.used.messages)))
}

// take counts a batch as sent, if it fits.
func (r *room) take(batch []amqp091.Delivery) bool {
	next := load{r.used.messages + int64(len(batch)), r.used.bytes}
	for _, d := range batch {
		next.bytes += int64(len(d.Body))
	}
	if next.messages > r.limit.messages || next.bytes > r.limit.bytes && !r.isConsumed {
		return false
	}
	r.used = next
	return true
}

// measure counts the queue's messages, on the sender's open channel.
func (s *sender) measure() error {
	r, began := s.queue.room, time.Now()
	state, err := look(s.channel, s.queue.Name)
	if err != nil {
		return err
	}
	if time.Since(began) > countPatience {
		return errors.New("the queue has a length limit, and does not say how full it is: it may lack a majority")
	}
	if r.used.messages = int64(state.Messages); state.Messages == 0 {
		r.used.bytes = 0
	}
	r.noteConsumers(state, s.queue.Moved)
	return nil
}

func (r *room) noteConsumers(state amqp091.Queue, moved int) {
	if state.Consumers > 0 || state.Messages-moved < r.notOurs {
		r.isConsumed, r.needsEmpty = true, false
	}
	r.notOurs = state.Messages - moved
}

// checkRoom comes before the source delivers anything, so that its errFull costs no delivery attempt.
func (s *sender) checkRoom() error {
	r := s.queue.room
	if r == nil {
		return nil
	}
	if err := s.measure(); err != nil {
		return err
	}
	waitsForEmpty := r.needsEmpty || s.queue.dropsReturns && r.limit.bytes != unlimited && !r.isConsumed
	if r.quota(1) == 0 || waitsForEmpty && r.used.messages > 0 {
		return errFull
	}
	return nil
}

// reserve makes sure that a batch fits. If it seems not to, it measures again once all that was sent must show.
func (w *worker) reserve(ctx context.Context, out *sender, batch []amqp091.Delivery) error {
	q, r := out.queue, out.queue.room
	if r == nil || r.take(batch) {
		return nil
	}
	if state, err := look(out.channel, q.Name); err == nil { // A consumer may have come during this move.
		if r.noteConsumers(state, q.Moved); r.take(batch) {
			return nil
		}
	}
	age := rabbitMQFiguresAge
	if w.job.toDrover {
		age = droverFiguresAge
	}
	time.Sleep(time.Until(r.sentAt.Add(age)))
	if err := out.measure(); err != nil {
		return err
	}
	if r.limit.bytes != unlimited && r.used.messages > 0 && !r.isConsumed {
		var listed struct {
			Bytes *int64 `json:"message_bytes"` // nil without statistics
		}
		if err := w.job.To.API(context.WithoutCancel(ctx), http.MethodGet, "/api/queues/"+url.PathEscape(q.VHost)+"/"+url.PathEscape(q.Name), nil, &listed); err != nil {
			listed.Bytes = nil // That node may be down, and the bound stands without it.
		}
		if listed.Bytes != nil {
			r.used.bytes = min(r.used.bytes, *listed.Bytes) // Drover's figure includes the properties, which the limit does not.
		}
	}
	switch {
	case r.take(batch):
		return nil
	case r.needsEmpty:
		return errOverfull
	}
	r.needsEmpty = true
	return errFull
}
