package queue

import (
	"unique"

	"github.com/drover-mq/drover/internal/base/wire"
)

// RetryType says which returns make a message pause. It is a set of bits.
type RetryType uint8

// The retry types, named as in RabbitMQ.
const (
	RetryReturned RetryType = 1 << iota // after Requeue
	RetryFailed                         // after Fail or Crash
	RetryAll      = RetryReturned | RetryFailed
)

// Retry says how long a message pauses after an attempt. The zero value is no pause.
type Retry struct {
	Type RetryType
	// The first pause is MinMillis. Each later one is Multiplier times the one before or,
	// if that is zero, longer by MinMillis. None is longer than MaxMillis.
	MinMillis, MaxMillis int64
	Multiplier           uint8
}

// PauseMillis is how long a message pauses after an attempt, which counts from 1, has ended in some way.
func (r Retry) PauseMillis(o Outcome, attempt uint32) int64 {
	needed := RetryFailed
	if o == Requeue {
		needed = RetryReturned
	}
	if r.Type&needed == 0 {
		return 0
	}
	return r.pauseAfter(attempt)
}

func (r Retry) pauseAfter(attempt uint32) int64 {
	pause := r.MinMillis
	if r.Multiplier == 0 {
		pause *= min(int64(attempt), r.MaxMillis/max(pause, 1)+1)
	}
	for ; r.Multiplier > 1 && attempt > 1 && 0 < pause && pause < r.MaxMillis; attempt-- {
		pause *= int64(r.Multiplier)
	}
	return min(pause, r.MaxMillis)
}

// WorkRules are the settings of delayed retry and of order by key. The zero value turns both off.
type WorkRules struct {
	Retry Retry
	// BlamesOldest has a Crash count against the oldest of its messages, and not against all. That keeps a poison message from killing
	// those prefetched behind it. It is off because it can stall a worker that acks only full batches. Turn it on for any other
	// whose queue has a delivery limit. See journal/delayed-retry.md.
	BlamesOldest bool
	// A message's key is its routing key, or else the value of KeyHeader unless that is empty.
	KeyIsRoutingKey bool
	KeyHeader       string
	// KeyPrefetch is how many messages of a key one consumer may hold. Zero is one. More make a busy key that much faster, but keep its order
	// only if the worker handles them in turn, and gives back the rest after a failure. So it is for such workers. See journal/order-by-key.md.
	KeyPrefetch uint16
}

// IsSuspect reports whether the message was last given back as the one that a Crash is blamed on.
func (m *Message) IsSuspect() bool { return m.tag&isSuspect != 0 }

// OrdersByKey reports whether new messages can have keys.
func (r WorkRules) OrdersByKey() bool { return r.KeyIsRoutingKey || r.KeyHeader != "" }

// Work holds WorkRules in one word, since every queue's Settings have it. It can be compared with ==.
type Work struct{ rules unique.Handle[WorkRules] }

// WorkOf returns the Work that has some rules.
func WorkOf(r WorkRules) Work {
	if r == (WorkRules{}) {
		return Work{}
	}
	return Work{unique.Make(r)}
}

// IsSet reports whether any rule is on.
func (w Work) IsSet() bool { return w != Work{} }

// Rules returns what WorkOf was given.
func (w Work) Rules() WorkRules {
	if !w.IsSet() {
		return WorkRules{}
	}
	return w.rules.Value()
}

func (w Work) append(b []byte) []byte {
	r := w.Rules()
	b = wire.Uint(wire.Uint(append(b, byte(r.Retry.Type)), uint64(r.Retry.MinMillis)), uint64(r.Retry.MaxMillis))
	b = wire.Bool(wire.Bool(append(b, r.Retry.Multiplier), r.BlamesOldest), r.KeyIsRoutingKey)
	return wire.Uint(wire.Bytes(b, r.KeyHeader), r.KeyPrefetch)
}

func (w *Work) read(r *wire.Reader) {
	retry := Retry{RetryType(r.Byte()), int64(min(r.Uint(), DelayMillisMax)), int64(min(r.Uint(), DelayMillisMax)), r.Byte()}
	*w = WorkOf(WorkRules{retry, r.Bool(), r.Bool(), r.Text(), uint16(r.Uint())})
}

// MarshalBinary implements encoding.BinaryMarshaler, for the metadata's records.
func (w Work) MarshalBinary() ([]byte, error) { return w.append(nil), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (w *Work) UnmarshalBinary(b []byte) error {
	r := wire.NewReader(b)
	w.read(r)
	return r.Err()
}
