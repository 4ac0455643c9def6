// Package wire encodes the few primitive types of Drover's hot formats.
//
// Writing appends to a slice. Reading never panics and never allocates more
// than the input could hold: the first error sticks, later reads give zeros,
// and the caller checks once at the end.
package wire

import (
	"encoding/binary"
	"errors"
	"slices"
)

// ErrMalformed reports input that is cut short or impossible.
var ErrMalformed = errors.New("malformed encoding")

// Uint appends v in as few bytes as it needs.
func Uint[T ~uint64 | ~uint32 | ~uint16 | ~uint8](b []byte, v T) []byte {
	return binary.AppendUvarint(b, uint64(v))
}

// Int appends a signed v in as few bytes as it needs.
func Int[T ~int64 | ~int32 | ~int](b []byte, v T) []byte { return binary.AppendVarint(b, int64(v)) }

// Fixed appends v in eight bytes, which suits random identities.
func Fixed[T ~uint64](b []byte, v T) []byte { return binary.LittleEndian.AppendUint64(b, uint64(v)) }

// Count appends the length of a list.
func Count(b []byte, n int) []byte { return binary.AppendUvarint(b, uint64(n)) }

// Bytes appends v after its length.
func Bytes[T ~[]byte | ~string](b []byte, v T) []byte { return append(Count(b, len(v)), v...) }

// Bool appends one byte.
func Bool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// Ascending appends a sorted list, as its length and the gaps between its items.
func Ascending(b []byte, list []uint64) []byte {
	b = Count(slices.Grow(b, len(list)+binary.MaxVarintLen64), len(list))
	var previous uint64
	for _, v := range list {
		b, previous = Uint(b, v-previous), v
	}
	return b
}

// Reader decodes what the functions of this package appended.
//
// It advances an index and not a slice, since each write of a pointer costs a miss of the cache while the collector runs.
type Reader struct {
	data []byte
	at   int
	err  error
}

// NewReader reads b, and returns slices of it.
func NewReader(b []byte) *Reader { return &Reader{data: b} }

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

// Len is the number of bytes not yet read.
func (r *Reader) Len() int { return len(r.data) - r.at }

// Fail marks the input as malformed.
func (r *Reader) Fail() { *r = Reader{err: ErrMalformed} }

// Uint reads what Uint wrote.
func (r *Reader) Uint() uint64 {
	v, n := binary.Uvarint(r.data[r.at:])
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.at += n
	return v
}

// Int reads what Int wrote.
func (r *Reader) Int() int64 {
	v := r.Uint()
	return int64(v>>1) ^ -int64(v&1)
}

// Fixed reads what Fixed wrote.
func (r *Reader) Fixed() uint64 {
	if b := r.Take(8); b != nil {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if b := r.Take(1); b != nil {
		return b[0]
	}
	return 0
}

// Bool reads what Bool wrote.
func (r *Reader) Bool() bool { return r.Byte() != 0 }

// Count reads the length of a list whose items take at least a byte each.
func (r *Reader) Count() int {
	n := r.Uint()
	if n > uint64(r.Len()) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Ascending reads what Ascending wrote. Each item must exceed the one before it,
// or zero, by at least gapMin, and none may exceed itemMax.
func (r *Reader) Ascending(gapMin, itemMax uint64) []uint64 {
	n := r.Count()
	if n == 0 {
		return nil
	}
	list := make([]uint64, n)
	var v uint64
	for i := range list {
		gap := r.Uint()
		if r.err != nil || gap < gapMin || gap > itemMax-v {
			r.Fail()
			return nil
		}
		v += gap
		list[i] = v
	}
	return list
}

// Bytes reads what Bytes wrote, without copying.
func (r *Reader) Bytes() []byte { return r.Take(r.Count()) }

// Text reads what Bytes wrote, as a string.
func (r *Reader) Text() string { return string(r.Bytes()) }

// Take returns the next n bytes, without copying.
func (r *Reader) Take(n int) []byte {
	if n < 0 || n > r.Len() {
		r.Fail()
		return nil
	}
	r.at += n
	return r.data[r.at-n : r.at : r.at]
}

// List appends a count, and then each value as Fixed does.
func List[T ~uint64](b []byte, values []T) []byte {
	b = Count(b, len(values))
	for _, v := range values {
		b = Fixed(b, v)
	}
	return b
}

// ReadList reverses List. An empty list is nil.
func ReadList[T ~uint64](r *Reader) (values []T) {
	if count := r.Count(); count > 0 {
		values = make([]T, count)
	}
	for i := range values {
		values[i] = T(r.Fixed())
	}
	return values
}
