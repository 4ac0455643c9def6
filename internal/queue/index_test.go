package queue

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTheIndexFindsWhatAScanWould(t *testing.T) {
	const consumers = 20
	random, s := rand.New(rand.NewPCG(1, 2)), new(Session)
	for range 200 {
		for range random.IntN(400) {
			s.lastDelivery++
			s.held.add(Delivery{Number: s.lastDelivery, Consumer: random.Uint64N(consumers)})
		}
		consumer, after := random.Uint64N(consumers), random.Uint64N(2)*random.Uint64N(s.lastDelivery+1)
		var want, got []uint64
		for d := range s.Deliveries(after) {
			if d.Consumer == consumer {
				want = append(want, d.Number)
			}
		}
		for d := range s.deliveriesTo(consumer, after) {
			got = append(got, d.Number)
			s.held.settle(d)
		}
		s.held.sweep()
		if !slices.Equal(got, want) {
			t.Fatalf("consumer %d after %d: got %v, want %v", consumer, after, got, want)
		}
	}
}
