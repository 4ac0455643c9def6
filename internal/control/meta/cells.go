package meta

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
)

// A machine's first cell speaks for it. Only that cell holds a name (names.go), and it says how many cells the machine
// wants. The records of the other cells follow from it, in alignCells, so a name passes between whole machines.

// IsFirst reports whether n is the first cell of its machine.
func (n Node) IsFirst() bool { return n.Cell == ident.FirstCell }

// IsBare reports whether n should have no queues and no clients. A first cell that has siblings is kept for the metadata.
// A bare cell is a member like any other for the copies that it still has, and some of those may never move.
func (n Node) IsBare() bool { return n.LastCell > 0 || n.Surplus }

// MayRetire reports whether n is a surplus cell that no record names any more. FinishDrain then takes its number.
func (s *State) MayRetire(n Node) bool {
	if !n.Surplus || n.Superseded {
		return false
	}
	desired, leaving := s.Queues.Load(n.ID)
	return desired+leaving == 0
}

func (t *NodeTable) isFurtherCell(id ident.Node) bool {
	n, _ := t.Get(id)
	return !n.IsFirst()
}

// Machines returns the machines of the nodes that match.
func Machines(nodes []Node, match func(Node) bool) ident.Machines {
	machines := ident.Machines{}
	for _, n := range nodes {
		if match(n) {
			machines.Add(n.ID)
		}
	}
	return machines
}

// firstCell returns the record that speaks for n's machine. There are several if that cell has been replaced.
func (t *NodeTable) firstCell(n Node) (first Node, found bool) {
	for _, o := range t.nodes {
		if !o.IsFirst() || o.ID.Machine() != n.ID.Machine() || o.Name != n.Name {
			continue
		}
		if !found || first.Hidden() && !o.Hidden() || first.State == Removed && o.State != Removed {
			first, found = o, true
		}
	}
	return first, found
}

// Incumbent returns the disk that a claim would take the place of: the holder of its name or, for a further cell, of its number.
func (t *NodeTable) Incumbent(claim Node) (Node, bool) {
	if claim.IsFirst() {
		return t.Holder(claim.Name)
	}
	i := slices.IndexFunc(t.nodes, func(n Node) bool {
		return n.ID.Machine() == claim.ID.Machine() && n.Cell == claim.Cell && !n.Replaced
	})
	if i < 0 {
		return Node{}, false
	}
	return t.nodes[i], true
}

// joinFurtherCell finishes the Join of a cell that is not the first. n is its record, with what it has claimed.
func (t *NodeTable) joinFurtherCell(n Node) (Result, *Error) {
	first, found := t.firstCell(n)
	switch {
	case t.step.upgrade.Active < version.Third:
		return Result{}, Errorf(Refused, "a node runs only one cell until the upgrade is finalized")
	case !found:
		return Result{}, Errorf(Refused, "cell %d of node %q waits for its first cell to join", n.Cell, n.Name)
	}
	// A copy of the data directory that runs somewhere else must not displace the cell that runs beside the first.
	incumbent, taken := t.Incumbent(n)
	taken = taken && incumbent.ID != n.ID
	n.Replaced = taken && n.Addr != n.Cell.Address(first.Addr)
	if taken && !n.Replaced {
		incumbent.Replaced, incumbent.Down = true, true
		t.putNode(incumbent.following(first))
	}
	return Result{Changed: t.putNode(n.following(first))}, nil
}

// following returns the record of a further cell, with what it takes from its machine's first.
func (n Node) following(first Node) Node {
	n.State, n.Maintenance, n.Rack, n.MayShareRacks = first.State, first.Maintenance, first.Rack, first.MayShareRacks
	n.Superseded, n.Surplus = first.Superseded || n.Replaced, n.Cell > first.LastCell
	n.Zone, n.StopLease = first.Zone, first.StopLease
	return n
}

// alignCells brings the further cells of the machines that have or had a name into line with their first cells.
func (t *NodeTable) alignCells(name string) {
	for _, n := range t.nodesWhere(func(n Node) bool { return n.Name == name && !n.IsFirst() }) {
		first, _ := t.firstCell(n)
		if first.Superseded && !n.Superseded {
			n.Down = n.Down || first.Down
		}
		t.putNode(n.following(first))
	}
}

// MayRunBesideFirst reports whether n is a further cell that its machine may be running.
// That includes one which it no longer wants, since that votes until its copies have moved.
func (n Node) MayRunBesideFirst() bool { return !n.IsFirst() && (!n.Superseded || !n.Down) }

// CellsOf returns a first cell and those that may run beside it, in order of ID.
func (t *NodeTable) CellsOf(first Node) []Node {
	return t.nodesWhere(func(n Node) bool {
		return n.ID == first.ID || n.MayRunBesideFirst() && n.ID.IsSibling(first.ID) && n.Name == first.Name
	})
}
