package queue

import (
	"cmp"

	"github.com/drover-mq/drover/internal/base/wire"
)

// Still is the setting by which a restore holds a queue until it has filled all the others. No message expires or comes due,
// no dead letter leaves, and the queue does not expire. Clients are served as usual. It needs fourthFormat.
//
// The time for which a queue is still counts towards no TTL, and its own expiry starts again. A delay names a time, and so runs on.
type Still bool

// IsSet implements extra.
func (s Still) IsSet() bool          { return bool(s) }
func (Still) append(b []byte) []byte { return b }
func (s *Still) read(*wire.Reader)   { *s = true }

// stillness is what a queue keeps of the times for which it was Still. It is nil until the first.
type stillness struct {
	// totalMillis is their sum, and sinceMillis is when the latest began.
	totalMillis, sinceMillis int64
	// hasOwnDelays says that since then it has held a delayed message which no restore brought.
	hasOwnDelays bool
	// excess is how far a restore lets the queue pass a limit that drops its head. It shrinks by each
	// message that ends, unless that limit has dropped it: one drop must not cause the next. A delivery may yet come back.
	excess amount
}

// advance moves the queue's time on.
func (q *Queue) advance(toMillis int64) {
	toMillis = min(max(q.nowMillis, toMillis), millisMax)
	if q.settings.Still {
		q.still.totalMillis += toMillis - q.nowMillis
	}
	q.nowMillis = toMillis
}

// noteStillness precedes a change of settings.
func (q *Queue) noteStillness(next Still) {
	switch {
	case next == q.settings.Still:
	case next.IsSet():
		q.still = &stillness{totalMillis: q.stillMillis(), sinceMillis: q.nowMillis, hasOwnDelays: q.ready() > 0, excess: q.still.sparedExcess()}
	default:
		q.usedMillis = q.nowMillis
	}
}

func (q *Queue) stillMillis() int64 {
	if q.still == nil {
		return 0
	}
	return q.still.totalMillis
}

// spareExcess follows a restored message that the saved queue had under the same limit, which did not count what consumers held.
func (q *Queue) spareExcess(c *Command) {
	s := &q.settings
	if !s.MaxLength.Set && !s.MaxBytes.Set {
		return
	}
	q.still = cmp.Or(q.still, new(stillness))
	excess := &q.still.excess
	if c.Options&wasHeld != 0 {
		*excess = amount{excess.messages + 1, excess.bodyBytes + int64(c.N)}
	}
	if s.MaxLength.Set {
		excess.messages = max(excess.messages, int64(q.ready())-s.MaxLength.N)
	}
	if s.MaxBytes.Set {
		excess.bodyBytes = max(excess.bodyBytes, q.readyBodyBytes-s.MaxBytes.N)
	}
}

// sparedExcess may be called on nil.
func (s *stillness) sparedExcess() amount {
	if s == nil {
		return amount{}
	}
	return s.excess
}

// setExcess may be called on nil, with no more than sparedExcess.
func (s *stillness) setExcess(a amount) {
	if s != nil {
		s.excess = amount{max(a.messages, 0), max(a.bodyBytes, 0)}
	}
}

// IsStill reports whether a restore holds the queue.
func (q *Queue) IsStill() bool { return q.settings.Still.IsSet() }

// StillSinceMillis is the queue's time at which that began, or else its present time.
func (q *Queue) StillSinceMillis() int64 {
	if q.settings.Still {
		return q.still.sinceMillis
	}
	return q.nowMillis
}

// ttlNowMillis reads the clock by which messages expire.
func (q *Queue) ttlNowMillis() int64 { return q.nowMillis - q.stillMillis() }

// ttlHasReached reports whether what expires at some time of that clock is overdue.
func (q *Queue) ttlHasReached(millis int64) bool { return millis <= q.ttlNowMillis() && !q.IsStill() }

// ttlDeadline is the queue's time at which it will be.
func (q *Queue) ttlDeadline(millis int64) int64 {
	if millis == Never || q.IsStill() {
		return Never
	}
	return millis + q.stillMillis()
}

// append may be called on nil.
func (s *stillness) append(b []byte) []byte {
	if b = wire.Bool(b, s != nil); s == nil {
		return b
	}
	b = wire.Bool(wire.Int(wire.Int(b, s.totalMillis), s.sinceMillis), s.hasOwnDelays)
	return wire.Int(wire.Int(b, s.excess.messages), s.excess.bodyBytes)
}

func (r *messageReader) stillness() *stillness {
	if !r.Bool() {
		return nil
	}
	return &stillness{r.time(0), r.time(0), r.Bool(), amount{r.Int(), r.Int()}}
}
