package meta

import (
	"fmt"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
)

// The cluster's version rises in two steps. Finalize sets a target. Each node then pins its disk
// to the target, after which no older binary starts on it, and reports that. Raise follows once all have.
//
// Invariant: the disk of every node that counts is pinned to the active version, or has joined since
// it became active. With one step, a node could go back just after it had said that it was ready.

// Upgrade is the cluster's version.
type Upgrade struct {
	// Active says which rules hold. Target is greater only while an upgrade is being finalized.
	Active, Target version.Number
}

// Finalize begins to raise the cluster to the newest version that its nodes know. It is refused
// unless all of them know it and are up.
type Finalize struct{ By string }

// Raise makes the target active. It comes only from the controller, and is ignored unless
// Pinned has every node that counts. So a node that joined meanwhile is not overlooked.
type Raise struct {
	To     version.Number
	Pinned []ident.Node
}

// CountsForUpgrade reports whether an upgrade must wait for the node. One that was removed or
// replaced may be gone for good. If it returns with an old binary, its peers refuse it.
func (n Node) CountsForUpgrade() bool { return !n.Hidden() || !n.Down }

// NewestVersion is the newest that any node knows.
func (t *NodeTable) NewestVersion() version.Number {
	newest := t.step.upgrade.Target
	for _, n := range t.nodes {
		if n.CountsForUpgrade() {
			newest = max(newest, n.Versions.Newest)
		}
	}
	return newest
}

func (c Finalize) apply(s *State) (Result, *Error) {
	target := s.Nodes.NewestVersion()
	if target == s.Upgrade.Target {
		return Result{}, nil
	}
	if down := s.Nodes.namesForUpgrade(func(n Node) bool { return n.Down }); down != "" {
		return Result{}, Errorf(Refused, "these nodes are down, and might come back with an older release: %s. Start them, or drain and remove them", down)
	}
	if old := s.Nodes.namesForUpgrade(func(n Node) bool { return !n.Versions.Has(target) }); old != "" {
		return Result{}, Errorf(Refused, "these nodes run a release that does not know cluster version %d: %s. Upgrade them first, or stop any that has been removed", target, old)
	}
	s.Upgrade.Target, s.changes.Cluster = target, true
	s.Audit.note(c.By, fmt.Sprint("finalize the upgrade to cluster version ", target), nil)
	return Result{Changed: true}, nil
}

func (t *NodeTable) namesForUpgrade(match func(Node) bool) string {
	const namesMax = 10
	var names []string
	for _, n := range t.nodesWhere(func(n Node) bool { return n.CountsForUpgrade() && match(n) }) {
		names = append(names, n.Name)
	}
	slices.Sort(names)
	if names = slices.Compact(names); len(names) > namesMax {
		names = append(names[:namesMax], fmt.Sprintf("and %d more", len(names)-namesMax))
	}
	return strings.Join(names, ", ")
}

func (c Raise) apply(s *State) (Result, *Error) {
	isUnready := func(n Node) bool {
		return n.CountsForUpgrade() && !(n.Versions.Has(c.To) && slices.Contains(c.Pinned, n.ID))
	}
	if c.To != s.Upgrade.Target || c.To == s.Upgrade.Active || slices.ContainsFunc(s.Nodes.nodes, isUnready) {
		return Result{}, nil
	}
	if s.Upgrade.Active < version.Third && c.To >= version.Third {
		s.raiseQueuesToThird()
	}
	if s.Upgrade.Active < version.Fourth && c.To >= version.Fourth {
		s.raiseQueuesToFourth()
	}
	if s.Upgrade.Active < version.Fifth && c.To >= version.Fifth {
		s.closeAbandoned()
		s.VHosts.rematchAll() // Older queues keep the letters that a skipped policy would send astray.
	}
	if s.Upgrade.Active < version.Seventh && c.To >= version.Seventh {
		s.raiseSessionsToSeventh()
	}
	s.Upgrade.Active, s.changes.Cluster = c.To, true
	return Result{Changed: true}, nil
}
