package placement

import (
	"cmp"
	"slices"
)

const defaultNeighbours = 32

// What a new link is worth, as a part of a node's share of copies. No price can
// put a copy on a node that is over its share.
const (
	linkWithinBound = 0.2
	linkOverBound   = 0.6
)

// graph records which nodes share queues. Departing nodes are left out, since
// their links are about to go.
//
// A copy can move without making new links only to a common neighbour of the
// other copies, so the graph should be rich in triangles. Left to chance it is
// not. So nodes are also laid out on a ring, with the racks interleaved, and
// first links are made to nodes nearby. The ring is only a seed: when it shifts,
// because nodes came or went, existing links still count for more.
type graph struct {
	bound  int
	size   int
	shared []int32   // size × size: the queues that two nodes have in common
	peers  [][]index // of each node
	ring   []index
	place  []int // of each node on the ring
}

func newGraph(nodes []node, bound int) *graph {
	size := len(nodes)
	g := &graph{bound: bound, size: size, shared: make([]int32, size*size), peers: make([][]index, size), place: make([]int, size)}
	rackSize, rank := map[int]float64{}, map[int]float64{}
	for i := range nodes {
		rackSize[nodes[i].rack]++
	}
	angle := make([]float64, size)
	for i := range nodes {
		n := &nodes[i]
		angle[i] = (rank[n.rack] + fraction(hash(n.Rack))) / rackSize[n.rack]
		rank[n.rack]++
		g.ring = append(g.ring, index(i))
	}
	slices.SortStableFunc(g.ring, func(a, b index) int { return cmp.Compare(angle[a], angle[b]) })
	for at, n := range g.ring {
		g.place[n] = at
	}
	return g
}

// reach is how far along the ring first links go, each way. It leaves some of
// the bound for the links that later moves cannot avoid.
func (g *graph) reach() int { return max(g.bound*7/16, 1) }

func (g *graph) covers(n index) bool { return int(n) < g.size }

func (g *graph) linked(a, b index) bool { return g.shared[int(a)*g.size+int(b)] > 0 }

// add changes the number of queues that a and b share.
func (g *graph) add(a, b index, delta int) {
	if g.covers(a) && g.covers(b) {
		g.addOneWay(a, b, int32(delta))
		g.addOneWay(b, a, int32(delta))
	}
}

func (g *graph) addOneWay(a, b index, delta int32) {
	shared := &g.shared[int(a)*g.size+int(b)]
	*shared += delta
	switch *shared {
	case delta:
		g.peers[a] = append(g.peers[a], b)
	case 0:
		i := slices.Index(g.peers[a], b)
		g.peers[a] = slices.Delete(g.peers[a], i, i+1)
	}
}

// strain prices the links that n would need in order to join others. First
// links along the ring are free.
func (g *graph) strain(others *set, n index) (price float64) {
	for _, m := range others.all() {
		if !g.covers(m) || g.linked(m, n) {
			continue
		}
		degree := max(len(g.peers[m]), len(g.peers[n]))
		apart := max(g.place[m]-g.place[n], g.place[n]-g.place[m])
		switch {
		case degree >= g.bound:
			price += linkOverBound
		case degree >= 2*g.reach() || min(apart, g.size-apart) > g.reach():
			price += linkWithinBound
		}
	}
	return price
}

// newLinks counts the links that n would need in order to join others.
func (g *graph) newLinks(others *set, n index) (links int) {
	for _, m := range others.all() {
		links += count(g.covers(m) && !g.linked(n, m))
	}
	return links
}
