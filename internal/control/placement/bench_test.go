package placement

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

var sizes = []struct{ nodes, racks, queues int }{{48, 6, 12_000}, {250, 10, 62_500}, {1000, 10, 250_000}}

// event happens to a cluster with the given number of racks.
type event struct {
	name string
	do   func(h *herd, racks int)
}

var events = []event{
	{"nothing", func(*herd, int) {}},
	{"lose a node", func(h *herd, _ int) { h.nodes[7].Departing, h.nodes[7].Down = true, true }},
	{"drain a rack", func(h *herd, _ int) { h.drainRack(1) }},
	{"drain a tenth", func(h *herd, _ int) { h.drainRandom(rand.New(rand.NewPCG(1, 1)), len(h.nodes)/10) }},
	{"add a node", func(h *herd, _ int) { h.addNode(0) }},
	{"add a rack", addRack},
	{"add to each rack", func(h *herd, racks int) {
		for i := range len(h.nodes) / racks {
			h.addNode(i % racks)
		}
	}},
	{"replace a rack", func(h *herd, racks int) { addRack(h, racks); h.drainRack(1) }},
}

func addRack(h *herd, racks int) {
	for range len(h.nodes) / racks {
		h.addNode(racks)
	}
}

func (h *herd) clone() *herd {
	return &herd{append([]Node(nil), h.nodes...), append([]Queue(nil), h.queues...), h.opts}
}

func BenchmarkPlan(b *testing.B) {
	for _, size := range sizes {
		start := newHerd(size.nodes, size.racks, size.queues, 0)
		for _, e := range events {
			b.Run(fmt.Sprintf("%d nodes/%s", size.nodes, e.name), func(b *testing.B) {
				h := start.clone()
				e.do(h, size.racks)
				for b.Loop() {
					Plan(h.nodes, h.queues, h.opts)
				}
			})
		}
	}
}

// BenchmarkPlanWithDisksAndTraffic plans for disks of two sizes that are 60% full of uneven backlogs, under uneven traffic.
func BenchmarkPlanWithDisksAndTraffic(b *testing.B) {
	size, r := sizes[len(sizes)-1], rand.New(rand.NewPCG(1, 1))
	start := newHerdWithDisks(size.nodes, size.racks, size.queues, 300*gib, 300*gib, 100*gib)
	start.fill(r, size.queues/6, 0.6)
	start.zipf(r, 2000*float64(size.nodes), 100)
	start.opts.Traffic, start.opts.Lasting = true, start.allLasting()
	run := func(name string, h *herd) {
		b.Run(fmt.Sprintf("%d nodes/%s", size.nodes, name), func(b *testing.B) {
			for b.Loop() {
				Plan(h.nodes, h.queues, h.opts)
			}
		})
	}
	run("all uneven", start)
	start.runUntilRest(b, 20)
	start.opts.Traffic = false // as in the controller, when nodes change
	for _, e := range events {
		h := start.clone()
		e.do(h, size.racks)
		run(e.name, h)
	}
}

// BenchmarkRoom has 1,000 nodes and 250,000 queues. One queue takes 40% of a disk, on disks that are 60% full.
func BenchmarkRoom(b *testing.B) {
	size := sizes[len(sizes)-1]
	filled := func(fullness float64) *herd {
		h := newHerdWithDisks(size.nodes, size.racks, size.queues, 300*gib)
		for i := range h.queues {
			h.queues[i].Bytes = int64(fullness * 300 * gib / 750)
		}
		h.opts.Balance = false
		return h
	}
	roomy, tight, hopeless := filled(0.6), filled(0.6), filled(0.9)
	tight.queues[0].Bytes = 120 * gib
	for _, id := range tight.queues[0].Desired {
		tight.node(id).DiskBytes += 200 * gib
	}
	for name, h := range map[string]*herd{"roomy": roomy, "tight": tight, "90% full": hopeless} {
		b.Run("irreparable/"+name, func(b *testing.B) {
			for b.Loop() {
				Irreparable(h.nodes, h.queues, h.opts, 0)
			}
		})
	}
	tight.node(tight.queues[0].Desired[0]).Departing = true
	hopeless.drainRack(1)
	for name, h := range map[string]*herd{"one large queue": tight, "a rack that does not fit": hopeless} {
		b.Run("plan/"+name, func(b *testing.B) {
			for b.Loop() {
				r := Plan(h.nodes, h.queues, h.opts)
				b.ReportMetric(float64(len(r.Waiting)), "waiting")
				b.ReportMetric(float64(len(r.Homeless)), "homeless")
			}
		})
		b.Run("forecast/"+name, func(b *testing.B) {
			for b.Loop() {
				Forecast(h.nodes, h.queues, h.opts)
			}
		})
	}
}

func BenchmarkPlace(b *testing.B) {
	for _, size := range sizes {
		b.Run(fmt.Sprintf("%d nodes", size.nodes), func(b *testing.B) {
			h := newHerd(size.nodes, size.racks, 0, 0)
			for p := NewPlacer(h.nodes, nil, h.opts); b.Loop(); {
				p.Place(3, 0)
			}
		})
	}
}

// report gives the planner's counts and times. It is off because it only prints them, and has no gain to measure. Turn it on after
// changing the planner. See journal/placement.md.
var report = flag.Bool("report", false, "print the figures in journal/placement.md")

func TestReport(t *testing.T) {
	if !*report {
		t.Skip("needs -report")
	}
	for _, size := range sizes {
		for _, neighbours := range []int{32, -1} {
			start := newHerd(size.nodes, size.racks, size.queues, neighbours)
			pairs := float64(len(start.census().stalled))
			fmt.Printf("%d nodes, bound %d: %.1f%% of pairs stall a mean of %.1f queues\n", size.nodes, neighbours,
				200*pairs/float64(size.nodes*(size.nodes-1)), 3*float64(size.queues)/pairs)
			for _, e := range events {
				h := start.clone()
				e.do(h, size.racks)
				began := time.Now()
				received, total := h.plan()
				took, most := time.Since(began), 0
				for _, n := range received {
					most = max(most, n)
				}
				fmt.Printf("  %-16s %5d copies to %3d nodes (at most %3d) in %4d ms; %v\n", e.name, total, len(received), most, took.Milliseconds(), h.census())
				h.settle(t)
			}
		}
	}
	h, r := newHerd(1000, 10, 250_000, 32), rand.New(rand.NewPCG(1, 1))
	for round := 1; round <= 10; round++ {
		h.drainRandom(r, 100)
		h.plan()
		h.settle(t)
		for i := range 100 {
			h.addNode(i % 10)
		}
		h.plan()
		h.settle(t)
		fmt.Printf("100 of 1000 nodes drained, then 100 added, %d times: %v\n", round, h.census())
	}
}
