package deadletter

import (
	"iter"
	"math"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/drover-mq/drover/internal/base/wire"
)

// none is above every position.
const none = math.MaxUint64

// positions is a compressed set. A run of any length takes a few bytes, and a scattered position about two.
type positions struct{ roaring64.Bitmap }

func (s *positions) first() uint64 {
	if s.IsEmpty() {
		return none
	}
	return s.Minimum()
}

// from yields up to count positions, from one on.
func (s *positions) from(position uint64, count int) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		if s.IsEmpty() {
			return
		}
		it := s.Iterator()
		it.AdvanceIfNeeded(position)
		for left := count; left > 0 && it.HasNext() && yield(it.Next()); left-- {
		}
	}
}

// addRest adds what another set has from a position on.
func (s *positions) addRest(other *set, position uint64) {
	rest := other.Clone()
	rest.RemoveRange(0, position)
	s.Or(rest)
}

// set is a part of the plan. It remembers what has changed, so that a commit costs no more than its changes.
type set struct {
	positions
	flipped roaring64.Bitmap
}

func (s *set) put(position uint64, isIn bool) {
	if isIn && s.CheckedAdd(position) || !isIn && s.CheckedRemove(position) {
		if !s.flipped.CheckedRemove(position) {
			s.flipped.Add(position)
		}
	}
}

// append encodes the positions that have changed since the last call, or else all.
func (s *set) append(b []byte, isWhole bool) []byte {
	part := s.flipped
	s.flipped = (roaring64.Bitmap{})
	if isWhole {
		part = s.Bitmap
	}
	if part.IsEmpty() {
		return wire.Count(b, 0)
	}
	part.RunOptimize()
	encoded, _ := part.MarshalBinary() // It writes to memory.
	return wire.Bytes(b, encoded)
}

func (s *set) read(r *wire.Reader) {
	var flipped roaring64.Bitmap
	if b := r.Bytes(); len(b) > 0 && flipped.UnmarshalBinary(b) != nil {
		r.Fail()
		return
	}
	s.Xor(&flipped)
}
