package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
)

// herd is a cluster for tests. Node i has ID i+1, and queue i has group i.
type herd struct {
	nodes  []Node
	queues []Queue
	opts   Options
}

func newHerd(nodes, racks, queues, neighbours int) *herd {
	h := &herd{opts: Options{Neighbours: neighbours, Balance: true}}
	for i := range nodes {
		h.addNode(i % racks)
	}
	h.declare(queues, 3)
	return h
}

func (h *herd) addNode(rack int) {
	id := len(h.nodes) + 1
	h.nodes = append(h.nodes, Node{ID: ident.Node(id), Name: fmt.Sprint("n", id), Rack: fmt.Sprint("r", rack)})
	h.node(ident.Node(id)).DiskBytes, h.node(ident.Node(id)).ReserveBytes = h.nodes[0].DiskBytes, h.nodes[0].ReserveBytes
}

func (h *herd) node(id ident.Node) *Node { return &h.nodes[id-1] }

// allLasting says that whatever imbalance there may be has lasted.
func (h *herd) allLasting() map[Imbalance]bool {
	lasting := map[Imbalance]bool{}
	for _, n := range h.nodes {
		lasting[Imbalance{n.ID, Bytes}], lasting[Imbalance{n.ID, Load}] = true, true
	}
	return lasting
}

func (h *herd) declare(queues, copies int) {
	p := NewPlacer(h.nodes, h.queues, h.opts)
	for range queues {
		if desired := p.Place(copies, 0); len(desired) > 0 {
			h.queues = append(h.queues, Queue{Group: ident.Group(len(h.queues)), Copies: copies, Desired: desired})
		}
	}
}

func (h *herd) drainRack(rack int) {
	for i := range h.nodes {
		h.nodes[i].Departing = h.nodes[i].Departing || h.nodes[i].Rack == fmt.Sprint("r", rack)
	}
}

func (h *herd) drainRandom(r *rand.Rand, count int) {
	for count > 0 {
		if n := &h.nodes[r.IntN(len(h.nodes))]; !n.Departing {
			n.Departing = true
			count--
		}
	}
}

// plan records a plan as the metadata would, and returns the copies to be sent to each node.
func (h *herd) plan() (received map[ident.Node]int, total int) {
	received = map[ident.Node]int{}
	for _, m := range Plan(h.nodes, h.queues, h.opts).Moves {
		q := &h.queues[m.Group]
		if q.Holders == nil {
			q.Holders = q.Desired
		}
		q.Desired, q.Moving = m.Desired, true
		for _, n := range m.Desired {
			if !slices.Contains(q.Holders, n) {
				received[n]++
				total++
			}
		}
	}
	return received, total
}

// settle checks that nothing more is planned, before and after the moves finish.
func (h *herd) settle(t testing.TB) {
	t.Helper()
	h.wantNoMoves(t, "while moving")
	for i := range h.queues {
		h.queues[i].Holders, h.queues[i].Moving = nil, false
	}
	h.wantNoMoves(t, "once settled")
}

func (h *herd) wantNoMoves(t testing.TB, when string) {
	t.Helper()
	if moves := Plan(h.nodes, h.queues, h.opts).Moves; len(moves) > 0 {
		t.Fatalf("%d moves %s, such as %v", len(moves), when, moves[0])
	}
}

// spread is a quantity over the nodes that stay.
type spread struct{ min, mean, max float64 }

func (s spread) String() string { return fmt.Sprintf("%.0f/%.0f/%.0f", s.min, s.mean, s.max) }

func (h *herd) spreadOf(values []float64) spread {
	var staying []float64
	sum := 0.0
	for i, n := range h.nodes {
		if !n.Departing {
			staying, sum = append(staying, values[i]), sum+values[i]
		}
	}
	return spread{slices.Min(staying), sum / float64(len(staying)), slices.Max(staying)}
}

type census struct {
	copies, leaders, bytes, links spread
	stalled                       map[[2]ident.Node]int // by the failure of each pair
}

func (h *herd) census() census {
	size := len(h.nodes)
	copies, leaders, bytes, links := make([]float64, size), make([]float64, size), make([]float64, size), make([]float64, size)
	stalled := map[[2]ident.Node]int{}
	for _, q := range h.queues {
		leaders[q.Desired[0]-1]++
		for i, a := range q.Desired {
			copies[a-1]++
			bytes[a-1] += float64(q.Bytes)
			for _, b := range q.Desired[:i] {
				stalled[[2]ident.Node{min(a, b), max(a, b)}]++
			}
		}
	}
	for pair := range stalled {
		links[pair[0]-1]++
		links[pair[1]-1]++
	}
	return census{h.spreadOf(copies), h.spreadOf(leaders), h.spreadOf(bytes), h.spreadOf(links), stalled}
}

func (c census) String() string {
	return fmt.Sprintf("copies %v, leaders %v, links %v", c.copies, c.leaders, c.links)
}
