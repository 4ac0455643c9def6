package steward

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
)

func (s *Steward) isSick(n ident.Node) bool {
	if said := s.mesh.Sick(n); said || s.cluster == nil {
		return said
	}
	node, _ := s.cluster.Node(n)
	return node.Sick
}

// avoidSick narrows mayLead to the nodes with a healthy disk and links, provided that one of a
// group's desired nodes can then lead. Otherwise a sick leader is better than a move that waits.
func (s *Steward) avoidSick(desired []ident.Node, mayLead func(ident.Node) bool) func(ident.Node) bool {
	return func(n ident.Node) bool {
		healthy := func(other ident.Node) bool { return !s.isSick(other) && s.mesh.Alive(other) && mayLead(other) }
		return mayLead(n) && !(s.isSick(n) && slices.ContainsFunc(desired, healthy))
	}
}
