package meta

import (
	"hash/maphash"
	"slices"
	"sync/atomic"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/codec"
	"github.com/drover-mq/drover/internal/queue"
)

// Most queues have the same arguments and settings as many others. Records never change, so those that this process
// decodes share one table, and the CBOR of their settings is made or read once. See journal/a-million-queues.md.

// sharedBytesMax bounds the encoded arguments that are shared, and so what a memo keeps alive.
const sharedBytesMax = 1 << 10

// memo remembers recent results of a pure function. Any goroutine may use it.
type memo[K comparable, V any] [512]atomic.Pointer[memoEntry[K, V]]

type memoEntry[K comparable, V any] struct {
	key   K
	value V
	err   error
}

var (
	memoSeed        = maphash.MakeSeed()
	decodedTables   memo[string, amqp.Table]
	decodedProfiles memo[string, *Queue]
	decodedSettings memo[string, queue.Settings]
	encodedSettings memo[queue.Settings, []byte]
)

func (m *memo[K, V]) get(key K, compute func() (V, error)) (V, error) {
	slot := &m[maphash.Comparable(memoSeed, key)%uint64(len(m))]
	e := slot.Load()
	if e == nil || e.key != key {
		e = &memoEntry[K, V]{key: key}
		e.value, e.err = compute()
		slot.Store(e)
	}
	return e.value, e.err
}

// lookUp is memo.get for bytes, which it copies only if they are new.
func lookUp[V any](m *memo[string, V], b []byte, decode func([]byte) (V, error)) (V, error) {
	slot := &m[maphash.Bytes(memoSeed, b)%uint64(len(m))]
	e := slot.Load()
	if e == nil || e.key != string(b) {
		e = &memoEntry[string, V]{key: string(b)}
		e.value, e.err = decode(b)
		slot.Store(e)
	}
	return e.value, e.err
}

// decodeArguments returns a table that must not be changed.
func decodeArguments(b []byte) (amqp.Table, error) {
	decode := func(b []byte) (t amqp.Table, err error) {
		err = t.UnmarshalBinary(slices.Clone(b))
		return t, err
	}
	if len(b) == 0 || len(b) > sharedBytesMax {
		return decode(b)
	}
	return lookUp(&decodedTables, b, decode)
}

// shareArguments returns a table that equals one which was decoded.
func shareArguments(t amqp.Table) amqp.Table {
	if len(t) == 0 || t.EncodedBytesMax() > sharedBytesMax {
		return t
	}
	return must(decodeArguments(must(t.MarshalBinary())))
}

// encodeSettings returns no bytes for the zero value. They must not be changed.
func encodeSettings(s queue.Settings) []byte {
	if s == (queue.Settings{}) {
		return nil
	}
	return must(encodedSettings.get(s, func() ([]byte, error) { return encoding.Marshal(s) }))
}

func decodeSettings(b []byte) (queue.Settings, error) {
	if len(b) == 0 {
		return queue.Settings{}, nil
	}
	return lookUp(&decodedSettings, b, func(b []byte) (s queue.Settings, err error) {
		err = codec.Unmarshal(b, &s)
		return s, err
	})
}
