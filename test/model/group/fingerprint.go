package group

import (
	"hash/maphash"
	"math/bits"
)

// A state is a small graph: some of it is about one node, and some about an ordered
// pair. Its fingerprint hashes the nodes in an order that depends only on what is said
// about them, and not on their names. Nodes that tie stay in the order of their names,
// so two symmetric states may now and then both be visited. That costs only time.

var seed = maphash.MakeSeed()

func mix(a, b uint64) uint64 {
	high, low := bits.Mul64(a^0x9e3779b97f4a7c15, b^0xd1b54a32d192ed03)
	return high ^ low
}

// bitsOf has one bit for each set, which says whether n is in it.
func bitsOf(n Node, sets ...set) (b uint64) {
	for _, s := range sets {
		b = b<<1 | uint64(s>>n&1)
	}
	return b
}

type graph struct {
	nodes [nodesMax]uint64
	pairs [nodesMax][nodesMax]uint64
}

// Fingerprint implements search.Model.
func (m *Model) Fingerprint(s *State) uint64 {
	var g graph
	for n := range m.nodes {
		m.addReplica(&g, s, n)
	}
	for i := range s.saved {
		if d := &s.saved[i]; d.of != 0 {
			g.addSavedDisk(d)
		}
	}
	for _, msg := range s.late {
		if from, to := msg.from, msg.to; msg.kind != 0 && !s.obsolete(&msg) {
			msg.from, msg.to = 0, 0
			g.pairs[from][to] += maphash.Comparable(seed, msg)
		}
	}
	return g.hash(m.nodes, s.history.hash()) ^ maphash.Comparable(seed, s.left)
}

// Richer implements search.Model. It visits the states that have spent one thing less.
func (m *Model) Richer(s *State, fingerprint uint64, visit func(uint64)) {
	fingerprint ^= maphash.Comparable(seed, s.left)
	richer := s.left
	whole := m.scene.Budget.items()
	for i, left := range richer.items() {
		if *left < *whole[i] {
			*left++
			visit(fingerprint ^ maphash.Comparable(seed, richer))
			*left--
		}
	}
}

func (h *history) hash() uint64 {
	return mix(maphash.Comparable(seed, h.branches), maphash.Comparable(seed, h.led)+when(h.waived, uint64(1)))
}

func (s store) hash() uint64 {
	s.vote, s.excused, s.witness.node = 0, 0, 0
	return maphash.Comparable(seed, s)
}

func (m *Model) addReplica(g *graph, s *State, n Node) {
	r := &s.replicas[n]
	d := &m.rejoiner.state(r.rejoin).digest
	small := uint64(s.boots[n])<<40 | uint64(r.known)<<32 | uint64(r.role)<<24 | when(s.left.Campaigns > 0, uint64(s.reached[n])<<16) | when(r.caretaker, uint64(1<<8)) | when(r.mayBegin, uint64(1<<9)) | bitsOf(n, s.damaged, s.away)
	h := r.store.hash()
	if r.disk != r.store {
		h = mix(h, r.disk.hash())
	}
	g.nodes[n] = mix(mix(h, small), m.kinds[n]+d.common)
	for o := range m.nodes {
		g.pairs[n][o] = d.about[o] + uint64(r.match[o])<<8 + bitsOf(o, r.vote, r.disk.vote, r.excused, r.disk.excused, r.votes, r.suspended, r.witness.node)
		g.pairs[n][o] += uint64(r.askers[o].latest)<<16 + uint64(r.askers[o].earlier)<<24 + uint64(r.askers[o].attestsFrom)<<32
	}
	if t := s.testaments[n]; t.standing || t.heeded {
		for heir := range t.heir.all() {
			t.heir = 0
			g.pairs[n][heir] += maphash.Comparable(seed, t)
		}
	}
}

func (g *graph) addSavedDisk(d *savedDisk) {
	for n := range d.of.all() {
		h := d.disk.hash()
		for o := range Node(nodesMax) {
			g.pairs[n][o] += mix(h, bitsOf(o, d.disk.vote, d.disk.excused, d.suspended, d.disk.witness.node))
		}
	}
}

func (g *graph) hash(nodes Node, h uint64) uint64 {
	var keys [nodesMax]uint64
	var order [nodesMax]Node
	for n := range nodes {
		keys[n] = mix(g.nodes[n], g.pairs[n][n])
		for o := range nodes {
			keys[n] += mix(mix(g.pairs[n][o], g.nodes[o]), g.pairs[o][n])
		}
		i := n
		for ; i > 0 && keys[order[i-1]] > keys[n]; i-- {
			order[i] = order[i-1]
		}
		order[i] = n
	}
	for _, n := range order[:nodes] {
		h = mix(h, g.nodes[n])
		for _, o := range order[:nodes] {
			h = mix(h, g.pairs[n][o])
		}
	}
	return h
}
