package queue

import (
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/base/wire"
)

// Spared has, for each consumer that it names, the first of its deliveries that must not time out yet. Its later ones are spared too.
// Under the complement of a consumer's id it has the first that has yet to be written. Those do time out, but count no attempt.
type Spared map[uint64]uint64

// Add spares a consumer's deliveries from number on.
func (s Spared) Add(consumer, number uint64) {
	if first, has := s[consumer]; !has || number < first {
		s[consumer] = number
	}
}

// Covers reports whether d is spared.
func (s Spared) Covers(d *Delivery) bool {
	first, has := s[d.Consumer]
	return has && d.Number >= first
}

// outcome is how d goes back at a timeout.
func (s Spared) outcome(d *Delivery) Outcome {
	if first, has := s[^d.Consumer]; has && d.Number >= first || s.Covers(d) {
		return Return
	}
	return Requeue
}

// Encode gives the same bytes for the same contents.
func (s Spared) Encode() (b []byte) {
	for _, consumer := range slices.Sorted(maps.Keys(s)) {
		b = wire.Uint(wire.Uint(b, consumer), s[consumer])
	}
	return b
}

// Merge adds what Encode wrote.
func (s Spared) Merge(b []byte) {
	for r := wire.NewReader(b); r.Len() > 0 && r.Err() == nil; {
		s.Add(r.Uint(), r.Uint())
	}
}

func (s *Session) firstUnspared(after uint64, spared Spared) *Delivery {
	for d := range s.Deliveries(after) {
		if !spared.Covers(d) {
			return d
		}
	}
	return nil
}
