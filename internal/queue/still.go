package queue

import (
	"cmp"

	"github.com/drover-mq/drover/internal/base/wire"
)

// Still is the setting by which a restore stops a queue's time until it has filled all the others. No message expires or comes due,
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
	// hasOwnDelays says that since then it has had a delayed message which no restore brought.
	hasOwnDelays bool
	// excess is how far a restore lets the queue pass a limit that drops its head. It shrinks by each
	// message that ends, unless that limit has dropped it: one drop must not cause the next. A delivery may yet come back.
	excess amount
}

// passTime precedes the advance of the queue's time.
func (b *backlog) passTime(e *env, millis int64) {
	if e.IsStill() {
		b.still.totalMillis += millis
	}
}

// beginStillness precedes the change of settings that makes the queue Still.
func (b *backlog) beginStillness(e *env) {
	b.still = &stillness{totalMillis: b.still.millis(), sinceMillis: e.nowMillis, hasOwnDelays: b.len() > 0, excess: b.still.sparedExcess()}
}

// stillSinceMillis is the queue's time at which it became Still, or else its present time.
func (b *backlog) stillSinceMillis(e *env) int64 {
	if e.IsStill() {
		return b.still.sinceMillis
	}
	return e.nowMillis
}

// spareExcess follows a restored message that the saved queue had under the same limit, which did not count what consumers held.
func (b *backlog) spareExcess(e *env, c *Command) {
	s := &e.settings
	if !s.hasLengthLimit() {
		return
	}
	b.still = cmp.Or(b.still, new(stillness))
	excess := &b.still.excess
	if c.Options&wasHeld != 0 {
		*excess = excess.plus(amount{1, int64(c.N)})
	}
	if s.MaxLength.Set {
		excess.messages = max(excess.messages, int64(b.len())-s.MaxLength.N)
	}
	if s.MaxBytes.Set {
		excess.bodyBytes = max(excess.bodyBytes, b.bodyBytes-s.MaxBytes.N)
	}
}

// millis returns totalMillis. It may be called on nil.
func (s *stillness) millis() int64 {
	if s == nil {
		return 0
	}
	return s.totalMillis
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

// append may be called on nil.
func (s *stillness) append(b []byte) []byte {
	b = wire.Bool(b, s != nil)
	if s == nil {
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
