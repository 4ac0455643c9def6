package placement

import (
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
			h.opts.Balance, h.opts.Traffic, h.opts.Lasting = false, true, h.allLasting()
			for shift := range 5 {
				h.zipf(r, 2000*float64(c.nodes), c.offset)
				before, _ := h.loads()
				h.runUntilRest(t, 8)
				most, median := h.loads()
				busiest := slices.MaxFunc(h.queues, func(a, b Queue) int { return int(a.Load - b.Load) }).Load
				t.Logf("the busiest node went from %.2f to %.2f times the median; the busiest queue is %.2f", before/median, most/median, busiest/median)
				if most > 1.2*median && most > busiest+median {
					t.Errorf("the busiest node bears %.2f times the median, and the busiest queue %.2f", most/median, busiest/median)
				}

				// Noise does not last. It may take a node over the threshold, which a few leaders then leave for good.
				noisy, handovers := h.clone(), 0
				noisy.opts.Lasting = nil
				for range 20 {
					for i := range noisy.queues {
						noisy.queues[i].Load = h.queues[i].Load * (1 + 0.03*r.NormFloat64())
					}
					for _, m := range Plan(noisy.nodes, noisy.queues, noisy.opts).Moves {
						if sorted(m.Desired) != sorted(h.queues[m.Group].Desired) {
							t.Fatalf("a copy moved for noise after shift %d: %v", shift, m)
						}
						noisy.queues[m.Group].Desired = m.Desired
						handovers++
					}
				}
				if handovers > len(h.queues)/400 {
					t.Errorf("%d leaders moved for noise after shift %d", handovers, shift)
				}
				t.Logf("%d leaders moved for noise", handovers)
			}
		})
	}
}

func TestLightTrafficMovesNothing(t *testing.T) {
	h := newHerd(12, 4, 1200, 0)
	h.zipf(rand.New(rand.NewPCG(1, 5)), 1000, 1)
	h.opts.Traffic, h.opts.Lasting = true, h.allLasting()
	h.wantNoMoves(t, "for light traffic")
}
