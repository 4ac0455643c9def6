package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
)

// parseTight reads nodes as parseNodes does, and queues such as "ABC:40", with their sizes in GiB.
// Every node has room for 100 GiB of copies.
func parseTight(nodes, queues string) *herd {
	h := &herd{nodes: parseNodes(nodes)}
	for i := range h.nodes {
		h.nodes[i].DiskBytes, h.nodes[i].ReserveBytes = 200*gib, 96*gib
	}
	for f := range strings.FieldsSeq(queues) {
		desired, size, _ := strings.Cut(f, ":")
		bytes, _ := strconv.ParseInt(size, 10, 64)
		h.queues = append(h.queues, Queue{Group: ident.Group(len(h.queues)), Copies: len(desired), Desired: parseIDs(desired), Bytes: bytes * gib})
	}
	return h
}

// begin records moves as the metadata would.
func (h *herd) begin(moves []Move) {
	for _, m := range moves {
		q := &h.queues[m.Group]
		if q.Holders == nil {
			q.Holders = q.Desired
		}
		q.Desired, q.Moving = m.Desired, true
	}
}

// finish ends the moves that are picked, and reports whether any remain.
func (h *herd) finish(pick func() bool) (remain bool) {
	for i := range h.queues {
		if q := &h.queues[i]; q.Moving && pick() {
			q.Holders, q.Moving = nil, false
		}
		remain = remain || h.queues[i].Moving
	}
	return remain
}

func always() bool { return true }

func TestMakingRoom(t *testing.T) {
	// Each plan is listed as the queues' new places, and the plans are separated by bars.
	for _, c := range []struct{ name, nodes, queues, want string }{
		{"a smaller copy moves first", "A1x B1 C1", "A:60 B:30 B:20 C:70", "2:C | 0:B"},
		{"for a repair as for a drain", "A1xd B2 C3 D4 E5", "ABC:60 D:30 D:20 E:70", "2:B | 0:BCD"},
		{"the node that takes the fewest bytes is cleared", "A1x B1 C1 D1", "A:60 B:45 C:35 C:20 D:50", "3:B | 0:C"},
		{"a larger copy moves if it can go where this one cannot", "A1x B2 C3", "AB:30 C:70 C:31", "2:B | 0:BC"},
		{"a chain begins at its end", "A1x B2 C3 D4", "AC:30 B:40 B:46 C:25 C:10 D:90", "4:B | 1:C | 0:BC"},
		{"a drain makes room in its own rack", "A1 B2 C3x D3 E3 F1", "ABC:60 D:30 D:20 E:70", "2:F | 0:ABD"},
		{"five copies share a rack sooner than wait", "A1 B2 C3 D4 E5x F5 G1", "ABCDE:60 F:90", "0:ABCDG"},
		{"smaller departing copies leave the room alone", "A1x B1 C1 D1", "A:60 A:10 B:35 B:20 C:70 D:90", "1:D 3:C | 0:B"},
		{"nothing moves in vain", "A1x B1 C1", "A:60 B:55 B:5 C:55", ""},
	} {
		t.Run(c.name, func(t *testing.T) {
			h, plans := parseTight(c.nodes, c.queues), []string(nil)
			for plan := Plan(h.nodes, h.queues, h.opts); len(plan.Moves) > 0 && len(plans) < 5; plan = Plan(h.nodes, h.queues, h.opts) {
				var moves []string
				for _, m := range plan.Moves {
					moves = append(moves, fmt.Sprint(int(m.Group), ":", sorted(m.Desired)))
				}
				plans = append(plans, strings.Join(moves, " "))
				h.begin(plan.Moves)
				// With every reason to even out, nothing may take the room.
				if len(plan.Waiting) > 0 {
					(&herd{h.nodes, h.queues, Options{Balance: true, Traffic: true}}).wantNoMoves(t, "while room is made")
				}
				h.finish(always)
			}
			if got := strings.Join(plans, " | "); got != c.want {
				t.Errorf("got %q, want %q", got, c.want)
			}
		})
	}
}

func TestACopyMovesOnlyOnceItsRoomIsThere(t *testing.T) {
	h := parseTight("A1x B1 C1", "A:60 B:30 C:20 C:70")
	b := &h.nodes[1]
	b.HeldBytes, b.Erasing = 50*gib, true
	if plan := Plan(h.nodes, h.queues, h.opts); len(plan.Moves) > 0 || len(plan.Waiting) != 1 {
		t.Errorf("while the evicted copy is being erased: %+v", plan)
	}
	b.Erasing = false
	if plan := Plan(h.nodes, h.queues, h.opts); len(plan.Moves) != 1 || plan.Moves[0].Group == 0 {
		t.Errorf("if the node needs those bytes for good, more must move, but: %+v", plan)
	}
}

func TestNoRoomIsExpectedFromABlockedMove(t *testing.T) {
	h := parseTight("A1x B1 C1 D1", "A:60 B:20 C:20 B:25 C:60 D:70")
	h.queues[2].Holders, h.queues[2].Moving, h.queues[2].Blocked = parseIDs("B"), true, true
	if plan := Plan(h.nodes, h.queues, h.opts); len(plan.Moves) != 1 || plan.Moves[0].Group != 3 {
		t.Errorf("planned %+v", plan)
	}
}

func TestACrampedCopyIsReplaced(t *testing.T) {
	for _, c := range []struct{ name, nodes, desired, holders, want string }{
		{"a voter", "A1 B2 C3 D3", "ABC", "", "ABD"},
		{"a learner", "A1 B2 C3 D3 E3x", "ABC", "ABE", "ABD"},
		{"in a shared rack if need be", "A1 B2 C3 D1 E3f", "ABC", "", "ABD"},
	} {
		q := Queue{Copies: 3, Desired: parseIDs(c.desired), Holders: parseIDs(c.holders), Moving: c.holders != "", Blocked: true, Cramped: 'C'}
		if moves := Plan(parseNodes(c.nodes), []Queue{q}, Options{Balance: true}).Moves; len(moves) != 1 || sorted(moves[0].Desired) != c.want {
			t.Errorf("%s: planned %v", c.name, moves)
		}
	}
}

// newTightHerd returns a small cluster with few and large queues, placed at random where they have room.
func newTightHerd(r *rand.Rand) *herd {
	h, racks := &herd{}, 1+r.IntN(9)
	for i := range 4 + r.IntN(7) {
		h.addNode(i % racks)
		h.nodes[i].DiskBytes, h.nodes[i].ReserveBytes = (60+r.Int64N(80))*gib, 5*gib
	}
	fullness, used := 0.5+0.45*r.Float64(), map[ident.Node]int64{}
	for tries := range 40 {
		q := Queue{Group: ident.Group(len(h.queues)), Copies: []int{1, 3, 3, 3, 5}[r.IntN(5)], Bytes: gib + r.Int64N(int64(50-tries)*gib)}
		for _, i := range r.Perm(len(h.nodes)) {
			if n := &h.nodes[i]; len(q.Desired) < q.Copies && float64(used[n.ID]+q.Bytes) < fullness*float64(n.RoomBytes()) {
				q.Desired = append(q.Desired, n.ID)
			}
		}
		if len(q.Desired) == q.Copies {
			h.queues = append(h.queues, q)
			for _, id := range q.Desired {
				used[id] += q.Bytes
			}
		}
	}
	return h
}

// slack returns each node's room, if it holds all the copies that it has or is to get.
func (h *herd) slack() map[ident.Node]int64 {
	slack := map[ident.Node]int64{}
	for _, n := range h.nodes {
		slack[n.ID] = n.RoomBytes()
		for _, q := range h.queues {
			slack[n.ID] -= q.Bytes * int64(count(slices.Contains(q.Desired, n.ID) || slices.Contains(q.Holders, n.ID)))
		}
	}
	return slack
}

// roomWithin tries every sequence of so many moves of other queues' copies, each to a node that
// has room and without harm to racks. It reports whether one leaves room for a copy of the first queue.
func (h *herd) roomWithin(moves int, slack map[ident.Node]int64) bool {
	takes := func(n Node, q Queue) bool {
		return n.open() && !slices.Contains(q.Desired, n.ID) && slack[n.ID] >= q.Bytes
	}
	if slices.ContainsFunc(h.nodes, func(n Node) bool { return takes(n, h.queues[0]) }) {
		return true
	}
	for _, q := range h.queues[1 : 1+(len(h.queues)-1)*min(moves, 1)] {
		for i, from := range q.Desired {
			beside := func(n ident.Node) (others int) {
				for _, id := range q.Desired {
					others += count(id != from && h.node(id).Rack == h.node(n).Rack)
				}
				return others
			}
			for _, to := range h.nodes {
				if !takes(to, q) || beside(to.ID) > beside(from) {
					continue
				}
				q.Desired[i], slack[from], slack[to.ID] = to.ID, slack[from]+q.Bytes, slack[to.ID]-q.Bytes
				found := h.roomWithin(moves-1, slack)
				q.Desired[i], slack[from], slack[to.ID] = from, slack[from]-q.Bytes, slack[to.ID]+q.Bytes
				if found {
					return true
				}
			}
		}
	}
	return false
}

// runInAnyOrder plans as the controller does, while moves end in a random order, until the
// cluster is at rest. It checks every plan, and returns the last.
func (h *herd) runInAnyOrder(t *testing.T, r *rand.Rand) Result {
	t.Helper()
	for range 200 {
		plan, before := Plan(h.nodes, h.queues, h.opts), h.slack()
		h.begin(plan.Moves)
		for id, slack := range h.slack() {
			if slack < min(before[id], 0) {
				t.Fatalf("node %d is sent more than it has room for", id)
			}
		}
		if len(plan.Waiting) > 0 || !h.opts.Balance {
			h.wantNoMoves(t, "though nothing has changed")
		}
		if !h.finish(func() bool { return false }) {
			if len(plan.Waiting) > 0 {
				t.Fatalf("%v wait, but nothing moves", plan.Waiting)
			}
			return plan
		}
		h.finish(func() bool { return r.IntN(3) == 0 })
	}
	t.Fatal("the cluster does not come to rest")
	return Result{}
}

// TestRoomIsFoundIfTwoMovesMakeIt compares the planner with a search of all sequences of moves.
func TestRoomIsFoundIfTwoMovesMakeIt(t *testing.T) {
	var needing [4]int // by the fewest moves that make room
	foundDeeper := 0
	for seed := range uint64(5 * *histories) {
		r := rand.New(rand.NewPCG(seed, 2))
		h := newTightHerd(r)
		if len(h.queues) == 0 {
			continue
		}
		// The first queue gains a copy, on a node that is then lost.
		h.addNode(0)
		lost := &h.nodes[len(h.nodes)-1]
		lost.Departing, lost.Down = true, true
		q := &h.queues[0]
		q.Desired, q.Copies = append(q.Desired[:min(q.Copies, 4)], lost.ID), min(q.Copies, 4)+1
		moves := 0
		for moves < 3 && !h.roomWithin(moves, h.slack()) {
			moves++
		}
		needing[moves]++
		if moves == 3 && len(Plan(h.nodes, h.queues, h.opts).Waiting) > 0 {
			foundDeeper++
		} else if moves == 3 {
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if h.runInAnyOrder(t, r); slices.Contains(q.Desired, lost.ID) {
				t.Errorf("%d moves would have made room", moves)
			}
		})
	}
	t.Logf("clusters by the moves that they need, from 0 to more than 2: %v; room was made in %d of the last", needing, foundDeeper)
	if slices.Contains(needing[:], 0) {
		t.Error("the clusters are not varied enough")
	}
}

// TestWhatIsForecastToFitFinishes drains or loses nodes of tight clusters.
func TestWhatIsForecastToFitFinishes(t *testing.T) {
	fitted, madeRoom := 0, 0
	for seed := range uint64(5 * *histories) {
		r := rand.New(rand.NewPCG(seed, 3))
		h := newTightHerd(r)
		h.opts.Balance = r.IntN(2) == 0
		for range 1 + r.IntN(2) {
			n := &h.nodes[r.IntN(len(h.nodes))]
			n.Departing, n.Down, n.MayShareRacks = true, r.IntN(3) == 0, r.IntN(3) == 0
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			fits, first := len(Forecast(h.nodes, h.queues, h.opts).Homeless) == 0, Plan(h.nodes, h.queues, h.opts)
			fitted, madeRoom = fitted+count(fits), madeRoom+count(fits && len(first.Waiting) > 0)
			if last := h.runInAnyOrder(t, r); fits && len(last.Homeless) > 0 {
				t.Errorf("it was to fit, but %v are homeless", last.Homeless)
			}
		})
	}
	t.Logf("%d fitted, %d of them by making room", fitted, madeRoom)
}

// TestADrainThatFitsOutlastsAPassingFault has one node block its queues' moves for some plans.
// Each of the listed seeds once gave the drain's room to another copy meanwhile.
func TestADrainThatFitsOutlastsAPassingFault(t *testing.T) {
	seeds := []uint64{2076, 3298, 4934, 7483, 9890, 11322, 14729, 17295}
	for seed := range uint64(*histories) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		for _, seenDown := range []bool{false, true} {
			r := rand.New(rand.NewPCG(seed, 3))
			h := newTightHerd(r)
			for range 3 {
				h.begin(Plan(h.nodes, h.queues, h.opts).Moves)
				h.finish(always)
			}
			drained := r.IntN(len(h.nodes))
			h.nodes[drained].Departing, h.nodes[drained].MayShareRacks = true, r.IntN(3) != 0
			if len(Forecast(h.nodes, h.queues, h.opts).Homeless) > 0 {
				continue
			}
			victim := &h.nodes[(drained+1+r.IntN(len(h.nodes)-1))%len(h.nodes)]
			if last := h.runPastFault(r, victim, seenDown); len(last.Homeless)+len(last.Waiting) > 0 {
				t.Errorf("seed %d, seen down %t: it was to fit, but the last plan is %+v", seed, seenDown, last)
			}
		}
	}
}

// runPastFault plans until the cluster is at rest, and returns the last plan. As in a real
// cluster, the victim's return asks for evening out before its moves are known to go on.
func (h *herd) runPastFault(r *rand.Rand, victim *Node, seenDown bool) (plan Result) {
	from := 1 + r.IntN(3)
	back := from + 1 + r.IntN(3)
	for step, moving := 0, true; step < 200 && (moving || step <= back+1); step++ {
		victim.Down = seenDown && from <= step && step < back
		for i := range h.queues {
			q := &h.queues[i]
			q.Blocked = from <= step && step <= back && q.Moving && slices.Contains(slices.Concat(q.Desired, q.Holders), victim.ID)
		}
		plan = Carry(h.nodes, h.queues, Options{Balance: step == back})
		h.begin(plan.Moves)
		moving = false
		for i := range h.queues {
			q := &h.queues[i]
			if moving = moving || q.Moving; q.Moving && !q.Blocked && r.IntN(3) == 0 {
				q.Holders, q.Moving = nil, false
			}
		}
	}
	return plan
}

func TestIrreparableAgreesWithTheLossOfEachNode(t *testing.T) {
	for seed := range uint64(*histories) {
		h := newTightHerd(rand.New(rand.NewPCG(seed, 4)))
		var want []Loss
		for i, n := range h.nodes {
			after := h.clone()
			after.nodes[i].Departing, after.nodes[i].Down = true, true
			r := Forecast(after.nodes, after.queues, after.opts)
			after.begin(r.Moves)
			for _, g := range r.Homeless {
				if q := after.queues[g]; q.Copies > 2 && slices.Contains(q.Desired, n.ID) {
					want = append(want, Loss{n.ID, g})
				}
			}
		}
		if got, _ := Irreparable(h.nodes, h.queues, h.opts, 0); !slices.Contains(want, got) && (got != Loss{} || want != nil) {
			t.Errorf("seed %d: got %v, want one of %v", seed, got, want)
		}
	}
}
