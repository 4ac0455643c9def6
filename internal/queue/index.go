package queue

import (
	"iter"
	"slices"
)

const (
	// scanMax is how many deliveries are always simply scanned for one consumer's.
	scanMax = 256
	// scansPerIndex is about how many scans cost as much as building the index.
	scansPerIndex = 4
)

// consumerIndex lists a session's deliveries by consumer. When a connection with many
// consumers closes, a scan for each would take the product of the two numbers, on every copy
// and again at each replay. It is built only when needed, and is no part of the state.
type consumerIndex struct {
	// numbers are ascending, and cover the deliveries up to through. Some are settled by now.
	numbers map[uint64][]uint64
	through uint64
	size    int
}

// deliveriesTo is Deliveries for one consumer.
func (s *Session) deliveriesTo(consumer, after uint64) iter.Seq[*Delivery] {
	count := int(min(uint64(s.held.live), s.lastDelivery-min(after, s.lastDelivery)))
	s.scanned += count
	if s.held.live <= scanMax {
		s.scanned, s.byConsumer = 0, nil
	}
	if count <= scanMax || s.scanned <= scansPerIndex*s.held.live {
		return func(yield func(*Delivery) bool) {
			for d := range s.Deliveries(after) {
				if d.Consumer == consumer && !yield(d) {
					return
				}
			}
		}
	}
	return func(yield func(*Delivery) bool) {
		numbers := s.index().numbers[consumer]
		first, _ := slices.BinarySearch(numbers, after+1)
		for _, number := range numbers[first:] {
			if d := s.held.find(number); d != nil && !yield(d) {
				return
			}
		}
		if s.held.live <= scanMax {
			s.byConsumer = nil
		}
	}
}

// index brings the index up to date. It starts afresh once most of it is settled.
func (s *Session) index() *consumerIndex {
	if s.byConsumer == nil || s.byConsumer.size > 2*s.held.live {
		s.byConsumer = &consumerIndex{numbers: make(map[uint64][]uint64)}
	}
	x := s.byConsumer
	for d := range s.Deliveries(x.through) {
		x.numbers[d.Consumer] = append(x.numbers[d.Consumer], d.Number)
		x.size++
	}
	x.through = s.lastDelivery
	return x
}
