package placement

import (
	"math"

	"github.com/drover-mq/drover/internal/ident"
)

// Placer places new queues. Making one takes a pass over all queues; using it
// takes microseconds. It is not safe for concurrent use.
type Placer struct {
	*cluster
}

// NewPlacer returns a Placer for a cluster as it is now. It keeps no reference
// to its arguments.
func NewPlacer(nodes []Node, queues []Queue, o Options) *Placer {
	c := newCluster(nodes, queues, o)
	c.input, c.queues = nil, nil
	return &Placer{c}
}

// Place returns the nodes for a new queue, preferred leader first, and counts
// them against later calls. That leader is first, if it is not zero and can
// take a copy. There are fewer nodes than copies if too few can take one. Down
// nodes make up the number only while the live ones stay a majority.
func (p *Placer) Place(copies int, first ident.Node) []ident.Node {
	if len(p.open) == 0 {
		return nil
	}
	q := queue{copies: int32(min(max(copies, 1), maxCopies))}
	leader, known := p.byID[first]
	if lightest := p.survey(int(q.copies)); !known || !p.nodes[leader].open() {
		leader = lightest
	}
	for n := leader; n != none; n = p.choose(&q, q.members) {
		if p.join(&q, n); q.members.size == q.copies {
			break
		}
	}
	for live := q.members.size; q.members.size < min(q.copies, 2*live-1); {
		n := p.bestDown(&q)
		if n == none {
			break
		}
		p.join(&q, n)
	}
	return p.ids(q.members)
}

// survey brings shares up to date, and returns the node that should lead next.
// A share is here the mean of the node's rack: racks may force racks apart, but
// nothing forces the nodes of one rack apart.
func (p *Placer) survey(copies int) index {
	p.draws++
	total := 0
	best, least := none, math.Inf(1)
	for _, i := range p.open {
		n := &p.nodes[i]
		total += n.copies
		if load := float64(n.leaders*copies + n.copies); load < least {
			if load += fraction(p.draws<<20 ^ uint64(i)); load < least {
				best, least = i, load
			}
		}
	}
	p.meanCopies = float64(total) / float64(len(p.open))
	for _, i := range p.open {
		p.nodes[i].share = p.meanCopies
	}
	return best
}

// bestDown returns the down node that suits q best, or none.
func (p *Placer) bestDown(q *queue) index {
	best, least := none, math.MaxInt64
	for i := range p.nodes {
		if n := &p.nodes[i]; n.Down && !n.Departing && !n.Closed && !q.members.has(index(i)) {
			if cost := p.inRack(&q.members, n.rack)<<24 + n.copies; cost < least {
				best, least = index(i), cost
			}
		}
	}
	return best
}

// MetaVoters returns the nodes that should vote in the metadata group: five if
// there are that many, else three, else all there are. They are spread over
// racks and otherwise differ from current as little as possible.
//
// Current is the desired voters so far, preferred leader first. While the group
// is moving its actual voters should follow, repeats allowed: as with a queue,
// a voter that is down is replaced early only if another is leaving.
func MetaVoters(nodes []Node, current []ident.Node) []ident.Node {
	staying, open := 0, 0
	for i := range nodes {
		staying += count(!nodes[i].Departing)
		open += count(nodes[i].open())
	}
	if open == 0 {
		return append([]ident.Node(nil), current[:min(len(current), maxCopies)]...)
	}
	size := metaSize(staying)
	c := newCluster(nodes, []Queue{{Copies: size, Desired: current[:min(len(current), size)], Holders: current}}, Options{Neighbours: -1})
	c.repair()
	c.spreadOverRacks()
	return c.ids(c.queues[0].members)
}

func metaSize(nodes int) int {
	if nodes == 4 {
		return 3
	}
	return min(nodes, maxCopies)
}
