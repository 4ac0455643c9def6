package group

import "github.com/drover-mq/drover/internal/base/ident"

// Siblings maps each further cell to the node whose machine it shares. A further cell must be among a scene's first nodes.
//
// The cells of a machine count as one failure. Each may still fail by itself, at any moment, which includes failing together.
type Siblings map[Node]Node

// id is the ID that package rejoin sees. nodeOf reverses it.
func (s Siblings) id(n Node) ident.Node {
	if first, isFurther := s[n]; isFurther {
		return ident.NewNode(first.id().Machine(), uint64(n.id())<<32)
	}
	return n.id()
}

func (s Siblings) ids(nodes set) (ids []ident.Node) {
	for n := range nodes.all() {
		ids = append(ids, s.id(n))
	}
	return ids
}

// machines returns the first cell of each machine that has one of the nodes.
func (s Siblings) machines(nodes set) set {
	for further, first := range s {
		if nodes.has(further) {
			nodes = nodes&^only(further) | only(first)
		}
	}
	return nodes
}

// distinguish keeps the cells of a shared machine from trading places with any other node.
func (s Siblings) distinguish(kinds [nodesMax]uint64) [nodesMax]uint64 {
	for further, first := range s {
		kinds[further], kinds[first] = uint64(further), uint64(first)
	}
	return kinds
}
