package placement

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/drover-mq/drover/internal/base/ident"
)

// parseNodes reads nodes such as "A1 B2x": a letter, a rack, and any of x for
// departing, d for down, a for absent, c for closed, f for full and s for MayShareRacks.
func parseNodes(s string) (nodes []Node) {
	for f := range strings.FieldsSeq(s) {
		has := func(flag string) bool { return strings.Contains(f[2:], flag) }
		nodes = append(nodes, Node{ID: ident.Node(f[0]), Name: f[:1], Rack: f[1:2], Departing: has("x"), Down: has("d") || has("a"), Absent: has("a"), Closed: has("c"),
			Full: has("f"), MayShareRacks: has("s")})
	}
	return nodes
}

func parseIDs(s string) (ids []ident.Node) {
	for _, c := range s {
		ids = append(ids, ident.Node(c))
	}
	return ids
}

func sorted(ids []ident.Node) (s string) {
	for _, id := range slices.Sorted(slices.Values(ids)) {
		s += string(rune(id))
	}
	return s
}

func TestRules(t *testing.T) {
	for _, c := range []struct{ name, nodes, desired, holders, want string }{
		{"a departing node is replaced in a free rack", "A1 B2 C3x D1 E3", "ABC", "", "ABE"},
		{"or in any rack", "A1 B2 C3x D1", "ABC", "", "ABD"},
		{"or kept", "A1 B2 C3x D3c E3d", "ABC", "", "ABC"},
		{"an unknown node is departing", "A1 B2 D3", "ABC", "", "ABD"},
		{"down and closed nodes keep their copies", "A1 B2d C3c D2 E3", "ABC", "", "ABC"},
		{"a dead target is replaced at once", "A1 B2 C3 D3d E1", "ABD", "ABC", "ABC"},
		{"a down member goes with a departing one", "A1 B2d C3x D3 E2", "ABC", "", "ADE"},
		{"also when it fails in mid-move", "A1 B2d C3x D3 E2", "ABD", "ABC", "ADE"},
		{"the dead are replaced before the living", "A1 B2x C3xd D2", "ABC", "", "ABD"},
		{"a holder is preferred, even if closed", "A1 B2 C3c D3x E3 F3", "ABD", "ABC", "ABC"},
		{"a short queue grows", "A1 B1 C2 D3", "A", "", "ACD"},
		{"a long one sheds the least needed", "A1 B2d C2 D3 E4x", "ABCDE", "", "ACD"},
		{"copies leave a shared rack when they can", "A1 B2 C1c D3", "ABC", "", "BCD"},
	} {
		t.Run(c.name, func(t *testing.T) {
			q := Queue{Copies: 3, Desired: parseIDs(c.desired), Holders: parseIDs(c.holders)}
			for _, m := range Plan(parseNodes(c.nodes), []Queue{q}, Options{}).Moves {
				q.Desired = m.Desired
			}
			if got := sorted(q.Desired); got != c.want {
				t.Errorf("got %s, want %s", got, c.want)
			}
		})
	}
}

func TestMostEndangeredFirst(t *testing.T) {
	var queues []Queue
	for i, desired := range []string{"ABC", "ACD", "ABE"} {
		queues = append(queues, Queue{Group: ident.Group(i), Copies: 3, Desired: parseIDs(desired)})
	}
	moves := Plan(parseNodes("A1 B2 C3x D4x E5xd F6"), queues, Options{}).Moves
	if len(moves) != 3 || moves[0].Group != 2 || moves[1].Group != 1 {
		t.Errorf("got %v", moves)
	}
}

func TestPlace(t *testing.T) {
	for nodes, want := range map[string]string{
		"A1 B1 C2 D3 E4c F5x": "ACD", "A1 B1 C2 D3d": "ABC", "A1 B2 C1d D3d": "ABD", "A1 B2d C3d": "ABC", "A1 B2": "AB", "A1d": "",
	} {
		got := NewPlacer(parseNodes(nodes), nil, Options{}).Place(3, 'A')
		if sorted(got) != want || len(got) > 0 && got[0] != 'A' {
			t.Errorf("%s: got %v, want %s", nodes, got, want)
		}
	}
}

// No dry run refuses a drain for the metadata's sake, so its copy must not wait for room.
func TestTheMetadataMayMoveToADiskThatIsNearItsAlarm(t *testing.T) {
	nodes := parseNodes("A1 B2 C3x D3")
	nodes[3].DiskBytes, nodes[3].OtherBytes, nodes[3].ReserveBytes = 1000, 940, 50
	if got := sorted(MetaVoters(nodes, parseIDs("ABC"))); got != "ABD" {
		t.Errorf("got %s", got)
	}
}

func TestTheMetadataGrowsOntoLargeDisksWithLittleFree(t *testing.T) {
	nodes := parseNodes("A1 B2 C3")
	for i := range nodes {
		nodes[i].DiskBytes, nodes[i].OtherBytes, nodes[i].ReserveBytes = 2000<<30, 1990<<30, 1<<30
	}
	if got := sorted(MetaVoters(nodes, parseIDs("A"))); got != "ABC" {
		t.Errorf("got %s", got)
	}
}

func TestMetaVoters(t *testing.T) {
	for _, c := range []struct{ nodes, current, want string }{
		{"A1", "", "A"},
		{"A1x", "A", "A"},
		{"A1x B1", "A", "B"},
		{"A1 B1 C1x", "ABC", "AB"},
		{"A1 B1 C2 D3", "A", "ACD"},
		{"A1 B1 C1 D1", "DBC", "BCD"},
		{"A1 B1 C1 D1 E1d", "ABC", "ABC"},
		{"A1 B1 C2 D3 E4 F5", "ACD", "ACDEF"},
		{"A1 B2 C3 D3d E4x", "ABCDE", "ABC"},
		{"A1 B2 C3 D4 E5d F5", "ABCDE", "ABCDE"},
		{"A1 B2 C3 D4 E5a F5", "ABCDE", "ABCDF"},
		{"A1a B2 C3 D1", "ABC", "BCD"},
		{"A1a B2 C3", "ABC", "ABC"},
		{"A1a B2 C3 D1 E2", "ABCDE", "ABCDE"},
		{"A1a B2 C3 D1a E2", "ABCDE", "ABCDE"},
		{"A1a B2 C3 D1a E2 F3", "ABCDE", "BCDEF"},
		{"A1a B2 C3 D1a E2 F3 G1a H2", "ABCDE", "ABCEF"},
		{"A1a B2 C3 D1a E2 F3 G1a H2 I4", "ABCDE", "BCEFI"},
		{"A1a B2 C3 D1a E2 F2 G2", "ABCDE", "BCEFG"},
		{"A1ax B2 C3 D1ax E2 F3 H2", "ABCEF", "BCEFH"},
		{"A1a B2a C3 D1a E2 F3 G1a H2", "ABCEF", "ACEFH"},
		{"A1a B2 C3 D1 E2 F3 G1a H2", "ABCEF", "BCDEF"},
		{"A1a B2x C3 D1a E2 F3 G1a H2 I3", "ABCEF", "CEFHI"},
		{"A1 B2 C3 E2c F3 H2c", "BCEFH", "ACEFH"},
		{"A1 B2 C3 D4x E5d F5 G4", "ABCDE", "ABCFG"},
		{"A1 B2 C3 D4x E5d F5 G4", "ABCEGABCDE", "ABCFG"},
	} {
		nodes := parseNodes(c.nodes)
		got := MetaVoters(nodes, parseIDs(c.current))
		if sorted(got) != c.want || !slices.Equal(MetaVoters(nodes, got), got) {
			t.Errorf("%s from %s: got %s, want %s for good", c.nodes, c.current, sorted(got), c.want)
		}
	}
}

func TestEventsLeaveTheClusterEven(t *testing.T) {
	for _, size := range []struct{ nodes, racks, queues int }{{12, 4, 3000}, {48, 6, 6000}, {150, 10, 15_000}} {
		start := newHerd(size.nodes, size.racks, size.queues, 0)
		for _, e := range events {
			t.Run(fmt.Sprintf("%d nodes/%s", size.nodes, e.name), func(t *testing.T) {
				t.Parallel()
				h := start.clone()
				e.do(h, size.racks)
				_, moved := h.plan()
				h.check(t)
				c := h.census()
				if c.copies.max > 1.101*c.copies.mean || c.copies.min < 0.85*c.copies.mean || c.leaders.max > 1.2*c.leaders.mean {
					t.Errorf("uneven: %v", c)
				}
				if c.links.mean > 32 || c.links.max > 48 {
					t.Errorf("too many links: %v", c)
				}
				leaving := 0
				for _, n := range h.nodes {
					leaving += count(n.Departing)
				}
				needed := max(float64(leaving)*3*float64(size.queues)/float64(size.nodes), float64(len(h.nodes)-size.nodes)*c.copies.mean)
				if float64(moved) > 1.1*needed {
					t.Errorf("moved %d copies where %.0f would do", moved, needed)
				}
				h.settle(t)
			})
		}
	}
}

func TestRepairIsShared(t *testing.T) {
	h := newHerd(200, 10, 20_000, 0)
	h.nodes[7].Departing = true
	if received, _ := h.plan(); len(received) < 20 {
		t.Errorf("only %d nodes share the repair", len(received))
	}
}

func TestUndoneDrainMovesAlmostNothing(t *testing.T) {
	h := newHerd(48, 6, 6000, 0)
	h.drainRack(1)
	_, planned := h.plan()
	for i := range h.nodes {
		h.nodes[i].Departing = false
	}
	h.plan()
	left := 0
	for _, q := range h.queues {
		left += count(q.Holders != nil && sorted(q.Holders) != sorted(q.Desired))
	}
	if left > planned/20 {
		t.Errorf("%d of %d moves remain", left, planned)
	}
}

func TestWithDisksUnknownBytesOnlySteerMoves(t *testing.T) {
	h, r := newHerd(48, 6, 6000, 0), rand.New(rand.NewPCG(1, 2))
	for i := range h.queues {
		h.queues[i].Bytes = int64(count(r.IntN(20) == 0)) * r.Int64N(100<<20)
	}
	h.wantNoMoves(t, "for bytes")
	before := h.census().bytes
	h.drainRack(1)
	h.plan()
	if after := h.census().bytes; after.max/after.mean >= before.max/before.mean {
		t.Errorf("bytes went from %v to %v", before, after)
	}
}

func TestOrdinaryUseCausesNoMoves(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 3))
	for _, size := range [][2]int{{3, 1}, {5, 1}, {7, 3}, {10, 4}, {48, 6}, {50, 3}, {120, 7}} {
		h := newHerd(size[0], size[1], 0, 0)
		for queues := 1; queues < 4000; queues *= 2 {
			h.declare(queues, 3)
			h.wantNoMoves(t, fmt.Sprintf("after placing %d queues on %v", len(h.queues), size))
		}
		h.queues = slices.DeleteFunc(h.queues, func(Queue) bool { return r.IntN(100) == 0 })
		h.wantNoMoves(t, fmt.Sprintf("after a few deletions on %v", size))
	}
}

var histories = flag.Int("histories", 200, "how many random histories to try")

// TestRandomHistories puts odd clusters through random events.
func TestRandomHistories(t *testing.T) {
	for seed := range uint64(*histories) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 0))
			racks := 1 + r.IntN(7)
			h := newHerd(1+r.IntN(1+r.IntN(60)), racks, r.IntN(600), []int{0, 6, -1}[r.IntN(3)])
			for range 6 {
				h.disturb(r, racks)
				before, shuffled := h.clone(), h.clone()
				for i, q := range before.queues {
					before.queues[i].Desired, before.queues[i].Holders = slices.Clone(q.Desired), slices.Clone(q.Holders)
				}
				r.Shuffle(len(h.nodes), func(i, j int) { shuffled.nodes[i], shuffled.nodes[j] = shuffled.nodes[j], shuffled.nodes[i] })
				if diff := cmp.Diff(Plan(h.nodes, h.queues, h.opts).Moves, Plan(shuffled.nodes, h.queues, h.opts).Moves); diff != "" {
					t.Fatalf("the order of nodes matters: %s", diff)
				}
				if !slices.Equal(before.nodes, h.nodes) || !slices.EqualFunc(before.queues, h.queues, func(a, b Queue) bool {
					return slices.Equal(a.Desired, b.Desired) && slices.Equal(a.Holders, b.Holders)
				}) {
					t.Fatal("the input was modified")
				}
				h.plan()
				h.check(t)
				h.checkAgainst(t, before)
				if h.wantNoMoves(t, "while moving"); r.IntN(2) == 0 {
					h.settle(t)
				}
			}
		})
	}
}

func (h *herd) disturb(r *rand.Rand, racks int) {
	h.opts.Balance = r.IntN(4) > 0
	for range 1 + r.IntN(5) {
		switch n := &h.nodes[r.IntN(len(h.nodes))]; r.IntN(8) {
		case 0:
			n.Departing = true
		case 1:
			n.Down = true
		case 2:
			n.Closed = true
		case 3:
			n.Departing, n.Down, n.Closed = false, false, false
		case 4:
			h.drainRack(r.IntN(2 * racks))
		case 5:
			h.declare(r.IntN(100), 1+r.IntN(5))
		default:
			h.addNode(r.IntN(racks + 1))
		}
	}
	for i := range h.queues {
		h.queues[i].Bytes = int64(count(r.IntN(10) == 0)) << r.IntN(32)
	}
}

// check tests the rules that hold whenever a node is free to take a copy.
func (h *herd) check(t *testing.T) {
	t.Helper()
	for _, q := range h.queues {
		inRack, departing, down := map[string]int{}, false, false
		for i, id := range q.Desired {
			n := h.node(id)
			inRack[n.Rack]++
			departing, down = departing || n.Departing, down || n.Down
			if slices.Contains(q.Desired[:i], id) {
				t.Fatalf("%+v has a node twice", q)
			}
		}
		crowding := 0
		for _, id := range q.Desired {
			crowding = max(crowding, count(h.node(id).open() && !down)*inRack[h.node(id).Rack])
		}
		for _, n := range h.nodes {
			// A live copy waits for a node in a better rack, if that was stopped for maintenance.
			mayWait := departing && !slices.ContainsFunc(q.Desired, func(id ident.Node) bool { return h.node(id).Departing && h.node(id).Down }) &&
				slices.ContainsFunc(h.nodes, func(o Node) bool {
					return o.Closed && o.Down && !o.Departing && !slices.Contains(q.Desired, o.ID) && h.staying(q, o.Rack) < h.staying(q, n.Rack)
				})
			if n.open() && (departing && !mayWait || len(q.Desired) != q.Copies || crowding > 1 && inRack[n.Rack]+1 < crowding) && !slices.Contains(q.Desired, n.ID) {
				t.Fatalf("%+v should have used %+v", q, n)
			}
		}
	}
}

// staying counts the copies of q that are to stay in a rack.
func (h *herd) staying(q Queue, rack string) (copies int) {
	for _, id := range q.Desired {
		copies += count(h.node(id).Rack == rack && !h.node(id).Departing)
	}
	return copies
}

// checkAgainst tests that no queue shrank, and that only open nodes gained copies, or closed ones in a better rack than any of those.
func (h *herd) checkAgainst(t *testing.T, before *herd) {
	t.Helper()
	for i, q := range h.queues {
		was := before.queues[i]
		if len(q.Desired) < len(was.Desired) {
			t.Fatalf("%+v shrank to %v", was, q.Desired)
		}
		for _, id := range q.Desired {
			n := h.node(id)
			isNeeded := n.Closed && !n.Down && !n.Departing && !slices.ContainsFunc(h.nodes, func(o Node) bool {
				return o.open() && !slices.Contains(q.Desired, o.ID) && h.staying(q, o.Rack)-count(o.Rack == n.Rack) < h.staying(q, n.Rack)
			})
			if !n.open() && !isNeeded && !slices.Contains(was.Desired, id) && !slices.Contains(was.Holders, id) {
				t.Fatalf("%+v was given %+v", was, h.node(id))
			}
		}
	}
}
