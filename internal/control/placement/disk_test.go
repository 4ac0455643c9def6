package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
)

const gib = 1 << 30

// newHerdWithDisks deals the sizes to the nodes of each rack in turn.
func newHerdWithDisks(nodes, racks, queues int, sizes ...int64) *herd {
	h := newHerd(nodes, racks, 0, 0)
	for i := range h.nodes {
		size := sizes[i/racks%len(sizes)]
		h.nodes[i].DiskBytes, h.nodes[i].ReserveBytes = size, size/20
	}
	h.declare(queues, 3)
	return h
}

// fill gives some queues bytes, the nth a share of 1/(n+offset), until the cluster is so full.
// The offset keeps the largest within a disk of even the largest cluster.
func (h *herd) fill(r *rand.Rand, queues int, fullness float64) {
	var disks, shares float64
	offset := max(10, len(h.nodes)/5)
	for _, n := range h.nodes {
		disks += float64(n.DiskBytes)
	}
	for n := range queues {
		shares += 1 / float64(n+offset)
	}
	for n, i := range r.Perm(len(h.queues))[:queues] {
		h.queues[i].Bytes = int64(fullness * disks / 3 / float64(n+offset) / shares)
	}
}

// fullness returns that of the fullest node that stays, and of all those together.
func (h *herd) fullness() (most, cluster float64) {
	used := map[ident.Node]int64{}
	for _, q := range h.queues {
		for _, id := range q.Desired {
			used[id] += q.Bytes
		}
	}
	var all, disks float64
	for _, n := range h.nodes {
		if !n.Departing {
			bytes := float64(used[n.ID] + n.OtherBytes)
			most, all, disks = max(most, bytes/float64(n.DiskBytes)), all+bytes, disks+float64(n.DiskBytes)
		}
	}
	return most, all / disks
}

func (h *herd) run(t *testing.T) (movedBytes int64) { t.Helper(); return h.runUntilRest(t, 4) }

// runUntilRest plans and finishes moves until there are none, and returns the bytes that moved.
func (h *herd) runUntilRest(t testing.TB, plansMax int) (movedBytes int64) {
	t.Helper()
	for range plansMax {
		moves := Plan(h.nodes, h.queues, h.opts).Moves
		if len(moves) == 0 {
			return movedBytes
		}
		for _, m := range moves {
			q := &h.queues[m.Group]
			for _, id := range m.Desired {
				movedBytes += q.Bytes * int64(count(!slices.Contains(q.Desired, id)))
			}
			q.Desired, q.Holders, q.Moving = m.Desired, nil, false
		}
	}
	t.Fatal("the cluster does not come to rest")
	return 0
}

func (h *herd) departingBytes() (bytes int64) {
	for _, q := range h.queues {
		for _, id := range q.Desired {
			bytes += q.Bytes * int64(count(h.node(id).Departing))
		}
	}
	return bytes
}

func TestSharesFollowDisks(t *testing.T) {
	h := newHerdWithDisks(24, 4, 4000, 3*gib, 3*gib, gib)
	h.run(t)
	copies := map[int64]float64{}
	for _, q := range h.queues {
		for _, id := range q.Desired {
			copies[h.node(id).DiskBytes]++
		}
	}
	if ratio := copies[3*gib] / 2 / copies[gib]; ratio < 2.7 || ratio > 3.3 {
		t.Errorf("a disk three times the size has %.2f times the copies", ratio)
	}
}

func TestADrainOfUnevenBacklogsLeavesEvenDisks(t *testing.T) {
	for _, c := range []struct {
		name                 string
		nodes, racks, queues int
		sizes                []int64
		fullness             float64
	}{
		{"half full", 48, 6, 6000, []int64{8 * gib}, 0.5},
		{"85% full afterwards", 48, 6, 6000, []int64{8 * gib}, 0.85 * 5 / 6},
		{"disks of two sizes", 18, 6, 1200, []int64{9 * gib, 9 * gib, 3 * gib}, 0.6},
	} {
		for seed := range uint64(5) {
			t.Run(fmt.Sprint(c.name, "/", seed), func(t *testing.T) {
				t.Parallel()
				h := newHerdWithDisks(c.nodes, c.racks, c.queues, c.sizes...)
				h.fill(rand.New(rand.NewPCG(seed, 0)), c.queues/3, c.fullness)
				h.run(t)
				if most, cluster := h.fullness(); most > cluster+0.1 {
					t.Errorf("once filled, a node is at %.2f and the cluster at %.2f", most, cluster)
				}

				h.drainRack(1)
				needed := h.departingBytes()
				moved := h.run(t)
				if most, cluster := h.fullness(); most > min(cluster+0.1, 0.93) || h.departingBytes() > 0 {
					t.Errorf("a node is at %.2f and the cluster at %.2f, with %d bytes still to go", most, cluster, h.departingBytes())
				}
				if float64(moved) > 1.2*float64(needed) {
					t.Errorf("moved %.2f times the bytes that had to", float64(moved)/float64(needed))
				}
			})
		}
	}
}

func TestAFillingNodeShedsLittleMoreThanItMust(t *testing.T) {
	h := newHerdWithDisks(12, 4, 600, 100*gib)
	for i := range h.queues {
		h.queues[i].Bytes = gib / 2 * int64(count(slices.Contains(h.queues[i].Desired, 1)))
	}
	before, cluster := h.fullness()
	moved := h.run(t)
	after, _ := h.fullness()
	t.Logf("%.2f to %.2f in a cluster at %.2f, by moving %d GiB", before, after, cluster, moved/gib)
	if after > cluster+toleranceMax || after < cluster {
		t.Errorf("the fullest node went from %.2f to %.2f, in a cluster at %.2f", before, after, cluster)
	}
}

func TestAGrowingQueueMovesBeforeItsNodeIsFull(t *testing.T) {
	nodes := parseNodes("A1 B2 C3 D3")
	for i, size := range []int64{100, 100, 10, 100} {
		nodes[i].DiskBytes = size * gib
	}
	q := Queue{Copies: 3, Desired: parseIDs("ABC"), Bytes: gib / 2}
	if moves := Plan(nodes, []Queue{q}, Options{}).Moves; len(moves) > 0 {
		t.Errorf("a queue at rest moved: %v", moves)
	}
	q.GrowthBytes = 2 * gib
	burst := Plan(nodes, []Queue{q}, Options{})
	if len(burst.Moves) > 0 || !slices.Equal(burst.Imbalances, []Imbalance{{'C', Bytes}}) {
		t.Errorf("for what may be a burst: %+v", burst)
	}
	lasting := Options{Lasting: map[Imbalance]bool{{'C', Bytes}: true}}
	if moves := Plan(nodes, []Queue{q}, lasting).Moves; len(moves) != 1 || sorted(moves[0].Desired) != "ABD" {
		t.Errorf("for a lasting imbalance, planned %v", moves)
	}
	q.GrowthBytes = 10 * gib
	if moves := Plan(nodes, []Queue{q}, Options{}).Moves; len(moves) != 1 || sorted(moves[0].Desired) != "ABD" {
		t.Errorf("for a disk that is about to fill, planned %v", moves)
	}
}

func TestRoomRules(t *testing.T) {
	// Every disk has 100 GiB, and the queue 10. Those in tight have only 12 free, of which 5 are the reserve.
	for _, c := range []struct {
		name, nodes, tight, desired, holders, want string
		homeless                                   bool
	}{
		{"a node without room is passed over", "A1 B2 C3x D3 E3", "D", "ABC", "", "ABE", false},
		{"with no room anywhere the copy stays", "A1 B2 C3x D3 E1", "DE", "ABC", "", "ABC", true},
		{"a drain waits rather than share a rack", "A1 B2 C3x D3 E1", "D", "ABC", "", "ABC", true},
		{"also for a node that is full", "A1 B2 C3x D3f E1", "D", "ABC", "", "ABC", true},
		{"unless it was allowed to", "A1 B2 C3xs D3 E1", "D", "ABC", "", "ABE", false},
		{"a repair does not wait", "A1 B2 C3xd D3 E1", "D", "ABC", "", "ABE", false},
		{"a full node's copy is replaced", "A1 B2 C3f D3", "", "ABC", "", "ABD", false},
		{"in a shared rack if need be", "A1 B2 C3f D3 E1", "D", "ABC", "", "ABE", false},
		{"but not while the node is down", "A1 B2 C3fd D3", "", "ABC", "", "ABC", false},
		{"a target that has run out of room is replaced", "A1 B2 C3x D3 E3", "D", "ABD", "ABC", "ABE", false},
		{"or, if none can, the full node keeps its copy", "A1 B2 C3f D3", "D", "ABD", "ABC", "ABC", true},
		{"a shared rack stays while the other lacks room", "A1 B2 C1 D3", "D", "ABC", "", "ABC", false},
	} {
		t.Run(c.name, func(t *testing.T) {
			nodes := parseNodes(c.nodes)
			for i := range nodes {
				n := &nodes[i]
				n.DiskBytes, n.ReserveBytes = 100*gib, 5*gib
				n.OtherBytes = 88 * gib * int64(count(slices.Contains(parseIDs(c.tight), n.ID)))
			}
			q := Queue{Copies: 3, Bytes: 10 * gib, Desired: parseIDs(c.desired), Holders: parseIDs(c.holders), Moving: c.holders != ""}
			plan := Plan(nodes, []Queue{q}, Options{})
			for _, m := range plan.Moves {
				q.Desired = m.Desired
			}
			if got := sorted(q.Desired); got != c.want || (plan.MissingBytes == q.Bytes) != c.homeless || len(plan.Homeless) != count(c.homeless) {
				t.Errorf("got %s with %d bytes missing, want %s", got, plan.MissingBytes, c.want)
			}
		})
	}
}

// TestRandomDisks checks that odd clusters come to rest, and that no move overfills a disk.
func TestRandomDisks(t *testing.T) {
	for seed := range uint64(*histories) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 1))
			racks := 1 + r.IntN(6)
			h := newHerdWithDisks(4+r.IntN(40), racks, 10+r.IntN(500), gib<<r.IntN(4), gib<<r.IntN(4))
			h.opts.Traffic, h.opts.Lasting = true, h.allLasting()
			for range 4 {
				n := &h.nodes[r.IntN(len(h.nodes))]
				n.Departing, n.Full, n.OtherBytes = r.IntN(3) == 0, r.IntN(3) == 0, r.Int64N(n.DiskBytes)
				for i := range h.queues {
					h.queues[i].Bytes, h.queues[i].Load = 0, float64(count(r.IntN(10) == 0)*r.IntN(2000))
				}
				h.fill(r, 1+r.IntN(len(h.queues)), r.Float64())
				plan := Plan(h.nodes, h.queues, h.opts)
				for _, m := range plan.Moves {
					for _, id := range m.Desired {
						n := h.node(id)
						if !slices.Contains(h.queues[m.Group].Desired, id) && plan.UsedBytes[id] > n.DiskBytes-n.ReserveBytes {
							t.Fatalf("%+v is sent a copy, and ends with %d bytes", n, plan.UsedBytes[id])
						}
					}
				}
				h.runUntilRest(t, 20)
			}
		})
	}
}

// B is about to fill, so its copy is on its way to D, in the same rack. C's alarm has come and gone meanwhile,
// and B was wanted again for that time. To call off D's copy would only have the next plan begin it anew.
func TestAnAlarmThatPassesCallsOffNoMoveFromADiskThatIsAboutToFill(t *testing.T) {
	nodes := parseNodes("A1 B2 C3 D2")
	for i, other := range []int64{50, 85, 80, 10} {
		nodes[i].DiskBytes, nodes[i].ReserveBytes, nodes[i].OtherBytes = 100*gib, 5*gib, other*gib
	}
	q := Queue{Copies: 3, Desired: parseIDs("ADB"), Holders: parseIDs("ABC"), Moving: true, Bytes: 9 * gib}
	moves := Plan(nodes, []Queue{q}, Options{}).Moves
	if len(moves) != 1 || sorted(moves[0].Desired) != "ACD" {
		t.Errorf("the moves are %+v", moves)
	}
}

func TestAMoveThatFitsIsNotTakenBackWhileItsCopyCountsTwice(t *testing.T) {
	for otherBytes, isTakenBack := range map[int64]bool{100: false, 400: true} {
		nodes := []Node{
			{ID: 1, Name: "a", Rack: "1", Departing: true, Draining: true, DiskBytes: 1000, HeldBytes: 600},
			{ID: 2, Name: "b", Rack: "2", DiskBytes: 1000, ReserveBytes: 50, OtherBytes: otherBytes, HeldBytes: 1200, UnfetchedBytes: 600},
		}
		moving := Queue{Group: 7, Copies: 1, Desired: []ident.Node{2}, Holders: []ident.Node{1}, Moving: true, Bytes: 600}
		if moves := Plan(nodes, []Queue{moving}, Options{}).Moves; (len(moves) > 0) != isTakenBack {
			t.Errorf("beside %d other bytes, the moves are %v", otherBytes, moves)
		}
	}
}
