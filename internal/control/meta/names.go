package meta

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/version"
)

// A name outlives its disks. At most one disk holds it at a time; those that held
// it before are Superseded, and may still join, since a queue may be waiting for one. What an operator has said of the name (its rack, a
// drain, maintenance, removal) passes to whichever disk comes up under it.

// namesakes returns the disks that have or had a name, unless it was removed.
func (t *NodeTable) namesakes(name string) []Node {
	return t.nodesWhere(func(n Node) bool { return n.Name == name && n.State != Removed })
}

func (t *NodeTable) nodesWhere(match func(Node) bool) []Node {
	var found []Node
	for _, n := range t.nodes {
		if match(n) {
			found = append(found, n)
		}
	}
	return found
}

// Holder returns the first cell of the machine that has a name now. A removed name has none.
func (t *NodeTable) Holder(name string) (Node, bool) {
	i := slices.IndexFunc(t.nodes, func(n Node) bool { return n.Name == name && n.IsFirst() && !n.Hidden() })
	if i < 0 {
		return Node{}, false
	}
	return t.nodes[i], true
}

// apply has a node that was drained in its absence, or is on a disk from before its drain, drain again, until it too has said that it is empty.
func (c Join) apply(s *State) (Result, *Error) {
	_, known := s.Nodes.Get(c.Node.ID)
	r, err := c.enter(s)
	n, _ := s.Nodes.Get(c.Node.ID)
	mayHaveMessages := known && n.State == Drained && (!n.Erased || c.Unerased) && !n.Superseded
	if err == nil && mayHaveMessages && s.Upgrade.Active >= version.Sixth {
		s.reopenDrain(n.ID, "until it has erased its copies")
	}
	return r, err
}

func (c Join) enter(s *State) (Result, *Error) {
	claim := c.Node
	if claim.ID == 0 || claim.Name == "" {
		return Result{}, Errorf(Invalid, "a node needs a name")
	}
	n, known := s.Nodes.Get(claim.ID)
	if claim.Boot < n.Boot {
		return Result{}, Errorf(Refused, "a later run of node %q has joined: this one is on an old copy of its disk", n.Name)
	}
	if err := claim.Versions.Check("the cluster", s.Upgrade.Active); err != nil {
		return Result{}, Errorf(Refused, "%v", err)
	}
	if known && claim.Cell != n.Cell {
		return Result{}, Errorf(Refused, "the files of cell %d of node %q have been moved to the directory of cell %d: move them back", n.Cell, n.Name, claim.Cell)
	}
	if claim.Boot > n.Boot {
		n.StopLease = 0
	}
	n.ID, n.Name, n.Addr, n.Boot, n.Release, n.Versions = claim.ID, claim.Name, claim.Addr, claim.Boot, claim.Release, claim.Versions
	n.Down, n.Lost, n.Superseded, n.Cell = false, false, false, claim.Cell
	n.Relieved = false
	if !n.IsFirst() {
		return s.Nodes.joinFurtherCell(n)
	}
	if s.Upgrade.Active >= version.Third {
		n.LastCell = claim.LastCell
	} else {
		claim.Zone = ""
	}
	defer s.Nodes.alignCells(n.Name)

	holder, held := s.Nodes.Holder(n.Name)
	switch {
	case held && (holder.ID == n.ID || n.State == Removed):
		// The holder itself, or a removed disk whose name has since been given to another.
	case held && c.mayReplace(holder) == nil:
		s.Nodes.succeed(&n, holder, claim.Site())
	case held && known:
		n.Superseded = true
		return Result{Changed: s.Nodes.putNode(n)}, nil
	case held:
		return Result{}, c.mayReplace(holder)
	case s.Nodes.vacant(n.Name):
		n.State, n.Maintenance = Active, false
		n.moveTo(claim.Site())
	case known || s.Nodes.onlyRemoved(func(old Node) bool { return old.Name == n.Name }):
		// It joins all the same, to be told that it may erase its files.
		n.State = Removed
	}
	if n.State != Removed {
		s.Nodes.setVacant(n.Name, false)
	}
	if !known && !held && n.State == Active {
		s.Nodes.relieveOne()
	}
	s.Nodes.displace(n)
	n.Vacant = n.Vacant && n.State == Removed
	n.claim(claim.Site())
	return Result{Changed: s.Nodes.putNode(n)}, nil
}

// displace notes that no other removed disk of n's name runs at n's address. The metadata leader
// takes seconds to notice that, and an admission meanwhile must know which disk is meant.
func (t *NodeTable) displace(n Node) {
	for _, old := range t.nodesWhere(func(o Node) bool { return o.Name == n.Name && o.Addr == n.Addr && o.ID != n.ID && o.State == Removed }) {
		old.Superseded, old.Down = true, true
		t.putNode(old)
	}
}

// succeed passes a name, and what an operator has said of it, from its holder to n.
func (t *NodeTable) succeed(n *Node, holder Node, claimed Site) {
	n.State, n.Maintenance, n.Superseded = holder.State, holder.Maintenance, false
	n.moveTo(holder.Site())
	if holder.Addr != n.Addr {
		n.moveTo(claimed) // It is another machine, which may well stand elsewhere.
	}
	holder.Superseded, holder.Down = true, true
	t.putNode(holder)
}

// mayReplace says why a disk cannot have the name that another holds, if it cannot.
// At the holder's address it is the same machine with another disk. From anywhere
// else it may be a mistake, and the holder may be only restarting.
func (c Join) mayReplace(holder Node) *Error {
	switch {
	case holder.Addr == c.Node.Addr, holder.Vacant && holder.Down, holder.Lost && !c.Stray:
		return nil
	case !holder.Down:
		return NameInUse(holder)
	case c.Stray:
		return Errorf(Refused, "the name %q belongs to the node at %s, which was running at the same time as this one: "+
			"give this one another --name, or replace that one with `drover admit %[1]s`", holder.Name, holder.Addr)
	}
	return Errorf(Refused, "the name %q belongs to the node at %s, which may only be restarting: "+
		"this one takes its place when it is given up for lost, or at once after `drover admit %[1]s`", holder.Name, holder.Addr)
}

// NameInUse refuses the name of a node that is running.
func NameInUse(holder Node) *Error {
	return Errorf(Refused, "the name %q belongs to the running node at %s: give this one another --name, "+
		"or stop that one and run `drover admit %[1]s`", holder.Name, holder.Addr)
}

func (t *NodeTable) vacant(name string) bool {
	return slices.ContainsFunc(t.nodes, func(n Node) bool { return n.Name == name && n.Vacant })
}

func (t *NodeTable) setVacant(name string, vacant bool) (changed bool) {
	for _, n := range t.nodesWhere(func(n Node) bool { return n.Name == name && n.IsFirst() }) {
		n.Vacant = vacant
		changed = t.putNode(n) || changed
	}
	return changed
}

func (c Admit) apply(s *State) (Result, *Error) {
	if len(c.Racks)+len(c.Zones) > 0 || len(c.Nodes) == 0 {
		return Result{}, Errorf(Invalid, "name each node that is to be admitted")
	}
	for _, name := range c.Nodes {
		if s.Nodes.onlyRemoved(func(n Node) bool { return n.Name == name }) {
			if running := s.Nodes.running(name); len(running) > 1 {
				return Result{}, Errorf(Refused, "the removed name %q is in use at %s and at %s: stop the node that is not meant, and try again in a few seconds",
					name, running[0].Addr, running[1].Addr)
			}
			continue
		}
		if _, err := s.Nodes.Select(Selection{Nodes: []string{name}}); err != nil {
			return Result{}, err
		}
	}
	r := Result{Nodes: c.Nodes}
	for _, name := range c.Nodes {
		r.Changed = s.Nodes.admit(name) || r.Changed
		s.Nodes.alignCells(name)
	}
	if r.Changed {
		s.Audit.note(c.By, "admit", c.Nodes)
	}
	return r, nil
}

func (t *NodeTable) running(name string) []Node {
	return t.nodesWhere(func(n Node) bool { return n.Name == name && n.IsFirst() && !n.Down })
}

// admit accepts the node that runs under a name as it is. If none does, it accepts
// the next that comes.
func (t *NodeTable) admit(name string) (changed bool) {
	running := t.running(name)
	holder, held := t.Holder(name)
	switch {
	case held && !holder.Down:
		holder.acceptClaim()
		changed = t.putNode(holder)
	case held && len(running) == 1 && running[0].Superseded:
		n := running[0]
		t.succeed(&n, holder, n.ClaimedSite())
		changed = t.putNode(n)
	case !held && len(running) == 1:
		n := running[0]
		n.Superseded = false
		n.State, n.Maintenance = Active, false
		n.acceptClaim()
		changed = t.putNode(n)
	default:
		return t.setVacant(name, true)
	}
	return t.setVacant(name, false) || changed
}
