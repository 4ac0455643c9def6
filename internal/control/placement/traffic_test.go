package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// zipf deals a total load to the queues in a new order, the nth getting a share of 1/(n+offset)^1.1.
func (h *herd) zipf(r *rand.Rand, total, offset float64) {
	share := func(n int) float64 { return math.Pow(float64(n)+offset, -1.1) }
	sum := 0.0
	for n := range h.queues {
		sum += share(n)
	}
	for n, i := range r.Perm(len(h.queues)) {
		h.queues[i].Load = total * share(n) / sum
	}
}

func (h *herd) loads() (most, median float64) {
	loads := make([]float64, len(h.nodes))
	for _, q := range h.queues {
		for i, id := range q.Desired {
			loads[id-1] += q.Load * max(float64(count(i == 0)), followerLoad)
		}
	}
	slices.Sort(loads)
	return loads[len(loads)-1], loads[len(loads)/2]
}

func TestBusyQueuesAreSpreadAndThenStayPut(t *testing.T) {
	for _, c := range []struct {
		name   string
		nodes  int
		offset float64
	}{{"12 nodes", 12, 3}, {"48 nodes", 48, 10}, {"one queue outweighs a node", 48, 1}} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			h, r := newHerd(c.nodes, 6, 100*c.nodes, 0), rand.New(rand.NewPCG(1, 4))
			h.opts.Balance = false
			for shift := range 5 {
				h.zipf(r, 2000*float64(c.nodes), c.offset)
				before, _ := h.loads()
				h.opts.BusyAbove = BusyStill
				h.runUntilRest(t, 8)
				most, median := h.loads()
				busiest := slices.MaxFunc(h.queues, func(a, b Queue) int { return int(a.Load - b.Load) }).Load
				t.Logf("the busiest node went from %.2f to %.2f times the median; the busiest queue is %.2f", before/median, most/median, busiest/median)
				if most > 1.2*median && most > busiest+median {
					t.Errorf("the busiest node bears %.2f times the median, and the busiest queue %.2f", most/median, busiest/median)
				}

				h.opts.BusyAbove = BusyAtFirst
				for range 20 {
					noisy := h.clone()
					for i := range noisy.queues {
						noisy.queues[i].Load *= 1 + 0.03*r.NormFloat64()
					}
					noisy.wantNoMoves(t, fmt.Sprint("for noise after shift ", shift))
				}
			}
		})
	}
}

func TestLightTrafficMovesNothing(t *testing.T) {
	h := newHerd(12, 4, 1200, 0)
	h.zipf(rand.New(rand.NewPCG(1, 5)), 1000, 1)
	h.opts.BusyAbove = BusyStill
	h.wantNoMoves(t, "for light traffic")
}
