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
)

// A queue at its length limit drops its head for each new message. Repeats, of this run or of an earlier one, make
// the target's queue longer than the source's ever was. Drover refuses a moved message instead (amqp.MoveField).
// RabbitMQ cannot be asked to, so the mover keeps an upper bound of what such a queue holds, and sends only what surely fits.
//
// With either broker, a message that the mover gives back to the source loses a delivery attempt. So it takes no
// more than fit by their number, and after a refusal it waits until the queue is much shorter.

const (
	// roomEvery is how often a batch is offered to a full queue, for refusalPatience.
	roomEvery       = 50 * time.Millisecond
	refusalPatience = 5 * time.Second
	// After these times a broker answers for a silent queue with old counts: Drover after 3 s, and RabbitMQ's quorum queues after 250 ms.
	countPatience, quorumCountPatience = 2 * time.Second, 200 * time.Millisecond
)

var (
	errFull = errors.New("the queue is at its max-length or max-length-bytes, and would drop its oldest messages or refuse these. Consume from it, or raise the limit and run this again")
	// errOverfull is for a queue that is not tried again, since each try would cost a delivery attempt.
	errOverfull = errors.New("the next message does not fit under the queue's max-length-bytes, even when the queue is empty. Raise the limit and run this again")
)

// load is an amount of messages.
type load struct{ messages, bytes int64 }

// room is what is known of a queue at the target that has a length limit, and does not simply refuse at it or has a fragile source. A nil room is that of any other queue.
type room struct {
	// used is no less than what the queue holds, unless others publish to it. All that is sent counts, confirmed or not.
	limit, used load
	sentAt      time.Time
	// refuses says that the target checks each message itself, so the bytes need no bound.
	refuses bool
	// isQuorum says that it is a quorum queue of RabbitMQ, which is said to be empty while it has no leader.
	isQuorum bool
	// isDoubted says that it was last called empty, and that no figures have borne that out.
	isDoubted bool
}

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

func (l listed) lengthLimit() load {
	return load{least(l.values("max-length")), least(l.values("max-length-bytes"))}
}

// room takes the queue's bytes to be at their limit, until it has been measured. For a fragile source even a refusal must be avoided.
func (l listed) room(at product, isFragile bool) *room {
	r := &room{limit: l.lengthLimit(), sentAt: time.Now(), refuses: at.isDrover, isQuorum: !at.isDrover && l.Type == "quorum"}
	drops := func(overflow any) bool { // RabbitMQ's quorum queues lack reject-publish-dlx.
		return overflow != "reject-publish" && (overflow != "reject-publish-dlx" || r.isQuorum || r.refuses)
	}
	if r.limit == (load{unlimited, unlimited}) || !isFragile && l.has("overflow") && !slices.ContainsFunc(l.values("overflow"), drops) {
		return nil
	}
	r.used = load{int64(l.Messages), r.limit.bytes % unlimited}
	return r
}

// quota returns how many of so many messages fit, by their number.
func (r *room) quota(messages int) int {
	if r == nil {
		return messages
	}
	return int(max(0, min(int64(messages), r.limit.messages-r.used.messages)))
}

// take counts as sent those first messages of a batch that may be, and returns how many they are.
func (r *room) take(batch []message) int {
	for i, m := range batch {
		next := load{r.used.messages + 1, r.used.bytes + int64(len(m.body))}
		if !r.refuses && (next.messages > r.limit.messages || next.bytes > r.limit.bytes) {
			return i
		}
		r.used = next
	}
	return len(batch)
}

func (r *room) noteSent() {
	if r != nil {
		r.sentAt = time.Now()
	}
}

// reserve returns how many of a batch's first messages may be sent, or errFull if none may.
func (s *sender) reserve(ctx context.Context, batch []message) (int, error) {
	r := s.queue.room
	if r == nil {
		return len(batch), nil
	}
	if n := r.take(batch); n > 0 {
		return n, nil
	}
	if _, err := s.measure(ctx); err != nil {
		return 0, err
	}
	if n := r.take(batch); n > 0 {
		return n, nil
	}
	return 0, errFull
}

// measure counts the queue's ready messages on the sender's open channel, and lowers the bound of its room by what it learns.
func (s *sender) measure(ctx context.Context) (messages int, _ error) {
	r, began := s.queue.room, time.Now()
	state, err := look(s.channel, s.queue.Name)
	if err != nil || r == nil {
		return state.Messages, err
	}
	if took := time.Since(began); took > countPatience || r.isQuorum && took > quorumCountPatience {
		return 0, errors.New("the queue has a length limit, and does not say how full it is: it may lack a majority")
	}
	isDoubtful := r.isQuorum && mayBeMadeUp(state) && r.used.messages > 0
	if !isDoubtful {
		r.used.messages = int64(state.Messages)
	}
	if isDoubtful || !r.refuses && r.limit.bytes != unlimited && r.used.messages > 0 {
		s.readFigures(ctx, isDoubtful)
	}
	if r.isDoubted = isDoubtful && r.used.messages > 0; r.used.messages == 0 {
		r.used.bytes = 0
	}
	return int(r.used.messages), nil
}

// targetFigures are the management API's counts of a queue. Each is nil without statistics.
type targetFigures struct {
	Messages *int64
	Bytes    *int64 `json:"message_bytes"`
}

func (q *queue) apiPath() string {
	return "/api/queues/" + url.PathEscape(q.VHost) + "/" + url.PathEscape(q.Name)
}

func (s *sender) figures(ctx context.Context) (f targetFigures) {
	if s.job.To.API(ctx, http.MethodGet, s.queue.apiPath(), nil, &f) != nil {
		return targetFigures{} // That node may be down, and the mover can do without.
	}
	return f
}

// readFigures lowers the bound by the management API's figures, once those must show all that was sent.
func (s *sender) readFigures(ctx context.Context, withMessages bool) {
	r := s.queue.room
	if time.Since(r.sentAt) < s.job.toProduct.figuresAge() {
		return
	}
	figures := s.figures(ctx)
	if figures.Messages != nil && withMessages {
		r.used.messages = min(r.used.messages, *figures.Messages)
	}
	if figures.Bytes != nil {
		r.used.bytes = min(r.used.bytes, *figures.Bytes)
	}
}

// roomPatience is how long the mover holds a batch for which the target has no room.
func (s *sender) roomPatience() time.Duration {
	switch r := s.queue.room; {
	case r == nil && !s.job.Follow:
		return patience
	case r != nil && !r.refuses:
		return s.job.toProduct.figuresAge() + time.Second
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
	messages, err := s.measure(ctx)
	// A single run has no later pass, so it waits for figures that can show a queue which has just been emptied.
	if r := q.room; err == nil && r != nil && r.isDoubted && !s.job.Follow && sleep(ctx, time.Until(r.sentAt.Add(s.job.toProduct.figuresAge()))) {
		messages, err = s.measure(ctx)
	}
	if err != nil {
		return err
	}
	// What the source holds fits into an empty queue with the same limit, so none of it has to be given back.
	mayRefuse := q.isFragile && q.room != nil && q.room.limit.bytes != unlimited && messages > 0
	if q.room.quota(1) == 0 || q.pause != nil && messages > q.pause.resumeAt || mayRefuse && (q.dropsReturns || !s.isHalfEmpty(ctx, messages)) {
		return errFull
	}
	return s.checkBacklog(ctx)
}

// isHalfEmpty reports whether figures that show all of a queue's messages put it under half of its limit on bytes. Each refusal then follows much progress.
func (s *sender) isHalfEmpty(ctx context.Context, messages int) bool {
	f := s.figures(ctx)
	return f.Messages != nil && f.Bytes != nil && *f.Messages >= int64(messages) && *f.Bytes <= s.queue.room.limit.bytes/2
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
