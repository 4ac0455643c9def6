package meta

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
)

// NodeTable is the part of the State that has the nodes, and knows which disk holds each name.
type NodeTable struct {
	step  *step
	nodes []Node // in order of ID
	// BalanceAsked counts the reasons there have been to even out the copies.
	BalanceAsked uint64
}

// All returns every node in order of ID. The next Apply may alter the slice.
func (t *NodeTable) All() []Node { return t.nodes }

// Get returns the node with the given ID.
func (t *NodeTable) Get(id ident.Node) (Node, bool) { return (&Cluster{Nodes: t.nodes}).Node(id) }

// putNode adds or replaces a node, and reports whether that changed anything.
func (t *NodeTable) putNode(n Node) bool {
	i, found := slices.BinarySearchFunc(t.nodes, n.ID, compareNodeID)
	if !found {
		t.nodes = slices.Insert(t.nodes, i, Node{})
	}
	old := t.nodes[i]
	if old == n {
		return false
	}
	t.nodes[i] = n
	t.step.changes.Nodes = append(t.step.changes.Nodes, NodeChange{old, n})
	hasRoom := n.Open() && (!found || !old.Open() || old.Site() != n.Site())
	// Evening out in mid-drain would move copies that the rest of the drain is about to make up for.
	endsDrain := old.State == Draining && n.State == Drained && !slices.ContainsFunc(t.nodes, func(o Node) bool { return o.State == Draining })
	if hasRoom || endsDrain {
		t.BalanceAsked++
	}
	return true
}

func (c SetHealth) apply(s *State) (Result, *Error) {
	n, ok := s.Nodes.Get(c.Node)
	if !ok || n.Superseded && n.Down {
		return Result{}, nil
	}
	n.Down, n.Full, n.Sick = c.Down, c.Full, c.Sick
	n.Lost = c.Down && (n.Lost || c.Lost && !n.Maintenance)
	n.Relieved = n.Relieved && (c.Down || s.Upgrade.Active < version.Fourth)
	changed := s.Nodes.putNode(n)
	if n.IsFirst() && !n.Down && !n.Hidden() {
		s.Nodes.setVacant(n.Name, false) // The holder is back, so nobody is to replace it.
	}
	return Result{Changed: changed}, nil
}

// Empty reports whether the selection names nothing.
func (sel Selection) Empty() bool { return len(sel.Nodes)+len(sel.Racks)+len(sel.Zones) == 0 }

// Select returns every cell of the machines that a selection names, in order of name.
func (t *NodeTable) Select(sel Selection) ([]Node, *Error) {
	if sel.Empty() {
		return nil, Errorf(Invalid, "name at least one node, or a rack")
	}
	var found []Node
	var names []string
	var sites []Site
	for _, n := range t.nodes {
		if n.Hidden() || !n.IsFirst() {
			continue
		}
		names, sites = append(names, n.Name), append(sites, n.Site())
		if sel.Has(n.Name, n.Site()) {
			found = append(found, t.CellsOf(n)...)
		}
	}
	if err := sel.checkSites(sites); err != nil {
		return nil, err
	}
	for _, name := range sel.Nodes {
		if !slices.Contains(names, name) {
			return nil, Errorf(NotFound, "there is no node %q; the nodes are %s", name, nearest(name, names))
		}
	}
	slices.SortFunc(found, func(a, b Node) int { return cmp.Or(strings.Compare(a.Name, b.Name), cmp.Compare(a.Cell, b.Cell)) })
	return found, nil
}

// nearest lists the few names that sort next to a mistyped one.
func nearest(typo string, names []string) string {
	const shown = 10
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	if len(names) <= shown {
		return strings.Join(names, ", ")
	}
	i, _ := slices.BinarySearch(names, typo)
	i = min(max(i-shown/2, 0), len(names)-shown)
	return fmt.Sprintf("%s and %d more (see `drover status`)", strings.Join(names[i:i+shown], ", "), len(names)-shown)
}

// copiesToBearOne is the fewest copies with which a queue outlasts the failure of one.
const copiesToBearOne = 3

// CheckDrain returns the nodes that a drain would retire, or why it is refused. It is not refused for the sake of
// copies that queues ask for and cannot have anyway. The planner then drops those for which no machine is left.
func (s *State) CheckDrain(sel Selection) ([]Node, *Error) {
	nodes, err := s.Nodes.Select(sel)
	if err != nil || !slices.ContainsFunc(nodes, func(n Node) bool { return n.State == Active }) {
		return nodes, err
	}
	staying, runningLeavers, areReplaced := 0, 0, true
	for _, n := range s.Nodes.nodes {
		switch {
		case !n.IsFirst() || n.Departing():
		case slices.Contains(nodes, n):
			areReplaced = areReplaced && n.Down && n.Relieved
			if !n.Down {
				runningLeavers++
			}
		case !n.Lost:
			staying++
		}
	}
	if staying == 0 {
		return nil, Errorf(Unsafe, "the drain would leave no working node: add nodes first")
	}
	mayShrink := s.Upgrade.Active >= version.Fourth
	if mayShrink && areReplaced {
		return nodes, nil
	}
	for _, copies := range slices.Backward(sortedKeys(s.VHosts.queuesWith)) {
		count := s.VHosts.queuesWith[copies]
		if mayShrink && copies > staying+runningLeavers {
			copies = min(copies, copiesToBearOne) // These queues bear no more than one failure as it is.
		}
		if count > 0 && copies > staying {
			return nil, Errorf(Unsafe, "the drain would leave %d working nodes, but %d queues need %d copies each: add %d more first",
				staying, count, copies, copies-staying)
		}
	}
	return nodes, nil
}

func (c Drain) apply(s *State) (Result, *Error) {
	nodes, err := s.CheckDrain(c.Selection)
	if err != nil {
		return Result{}, err
	}
	r := s.editNodes(nodes, c.By, "drain", c.Mark)
	for _, n := range nodes {
		if n.IsFirst() && n.State == Active && !n.Relieved {
			s.Nodes.spendRelief()
		}
	}
	return r, nil
}

// Mark does to a node's record what the drain does.
func (c Drain) Mark(n *Node) {
	n.State = max(n.State, Draining)
	n.MayShareRacks = n.MayShareRacks || c.AllowSharedRacks && n.State == Draining
}

func (c Undrain) apply(s *State) (Result, *Error) {
	nodes, err := s.Nodes.Select(c.Selection)
	if err != nil {
		return Result{}, err
	}
	return s.editNodes(nodes, c.By, "undrain", func(n *Node) { n.State, n.MayShareRacks = Active, false }), nil
}

func (c Remove) apply(s *State) (Result, *Error) {
	// Removing again what was removed is a success.
	sel := Selection{
		Nodes: without(c.Nodes, func(name string) bool { return s.Nodes.onlyRemoved(func(n Node) bool { return n.Name == name }) }),
		Racks: without(c.Racks, func(rack string) bool { return s.Nodes.wereRemoved(Selection{Racks: []string{rack}, Zones: c.Zones}) }),
		Zones: without(c.Zones, func(zone string) bool { return s.Nodes.wereRemoved(Selection{Racks: c.Racks, Zones: []string{zone}}) }),
	}
	if len(c.Racks) > 0 && len(c.Zones) > 0 && (len(sel.Racks) == 0) != (len(sel.Zones) == 0) {
		sel.Racks, sel.Zones = c.Racks, c.Zones // One of them names nothing. Alone, it would name more than was asked for.
	}
	if sel.Empty() && !c.Empty() {
		return Result{}, nil
	}
	nodes, err := s.Nodes.Select(sel)
	if err != nil {
		return Result{}, err
	}
	for _, n := range nodes {
		if n.State != Drained {
			return Result{}, Errorf(Unsafe, "node %q is %s, not drained: run `drover drain %s` and let it finish first", n.Name, n.State, n.Name)
		}
	}
	for _, n := range nodes {
		s.Nodes.setVacant(n.Name, false)
	}
	return s.editNodes(nodes, c.By, "remove", func(n *Node) { n.State = Removed }), nil
}

func (t *NodeTable) wereRemoved(sel Selection) bool {
	return t.onlyRemoved(func(n Node) bool { return sel.Has(n.Name, n.Site()) })
}

// onlyRemoved reports whether some nodes match, and all of them were removed.
func (t *NodeTable) onlyRemoved(match func(Node) bool) bool {
	return slices.ContainsFunc(t.nodes, match) &&
		!slices.ContainsFunc(t.nodes, func(n Node) bool { return match(n) && n.State != Removed })
}

func (c SetMaintenance) apply(s *State) (Result, *Error) {
	nodes, err := s.Nodes.Select(c.Selection)
	if err != nil {
		return Result{}, err
	}
	action := "end maintenance"
	if c.On {
		action = "begin maintenance"
	}
	return s.editNodes(nodes, c.By, action, func(n *Node) { n.Maintenance = c.On }), nil
}

// editNodes carries out an operator's command on nodes and on their former disks.
func (s *State) editNodes(nodes []Node, by, action string, edit func(*Node)) (r Result) {
	for _, current := range nodes {
		if !current.IsFirst() {
			continue // It is among the namesakes of its first cell.
		}
		r.Nodes = append(r.Nodes, current.Name)
		for _, n := range s.Nodes.namesakes(current.Name) {
			edit(&n)
			r.Changed = s.Nodes.putNode(n) || r.Changed
		}
	}
	if r.Changed {
		s.Audit.note(by, action, r.Nodes)
	}
	return r
}

func (c SetMoves) apply(s *State) (Result, *Error) {
	old := s.Moves
	if c.BytesPerSecond != nil && *c.BytesPerSecond < 0 {
		return Result{}, Errorf(Invalid, "the bandwidth cap cannot be negative; 0 means none")
	}
	if c.Pace != nil && !c.Pace.Valid() {
		return Result{}, Errorf(Invalid, "there is no such pace")
	}
	if c.Rebalance && old.MovesPaused {
		return Result{}, Errorf(Refused, "moves are paused, so nothing would be rebalanced: run `drover moves resume` first")
	}
	if c.Rebalance {
		s.Nodes.BalanceAsked++
		s.Audit.note(c.By, "rebalance the queues", nil)
	}
	if c.Pace != nil && *c.Pace != old.MovePace {
		s.Moves.MovePace = *c.Pace
		s.Audit.note(c.By, "set the pace of moves to "+c.Pace.String(), nil)
	}
	if c.BytesPerSecond != nil && *c.BytesPerSecond != old.MoveBytesPerSecond {
		s.Moves.MoveBytesPerSecond = *c.BytesPerSecond
		action := "lift the limit on moves"
		if *c.BytesPerSecond > 0 {
			action = fmt.Sprintf("limit moves to %d bytes/s", *c.BytesPerSecond)
		}
		s.Audit.note(c.By, action, nil)
	}
	if c.Paused != nil && *c.Paused != old.MovesPaused {
		s.Moves.MovesPaused = *c.Paused
		s.Audit.note(c.By, map[bool]string{true: "pause moves", false: "resume moves"}[*c.Paused], nil)
	}
	s.changes.Cluster = s.Moves != old || c.Rebalance
	return Result{Changed: s.changes.Cluster}, nil
}

// Vacated reports whether no record names a node, or a former disk of its name.
func (s *State) Vacated(id ident.Node) bool {
	holds := func(n Node) bool {
		desired, leaving := s.Queues.Load(n.ID)
		return desired+leaving > 0
	}
	n, _ := s.Nodes.Get(id)
	return !holds(n) && !slices.ContainsFunc(s.Nodes.namesakes(n.Name), holds)
}

func (c FinishDrain) apply(s *State) (Result, *Error) {
	n, _ := s.Nodes.Get(c.Node)
	if s.MayRetire(n) {
		n.Replaced, n.Superseded = true, true
		return Result{Changed: s.Nodes.putNode(n)}, nil
	}
	hasErasedLate := n.State == Drained && !n.Erased && !n.Down && !c.Unerased && s.Upgrade.Active >= version.Seventh
	if !n.IsFirst() || n.State != Draining && !hasErasedLate || !s.Vacated(n.ID) {
		return Result{}, nil
	}
	for _, n := range s.Nodes.namesakes(n.Name) {
		n.State, n.Erased = Drained, !n.Down && !c.Unerased && s.Upgrade.Active >= version.Sixth
		s.Nodes.putNode(n)
	}
	return Result{Changed: true}, nil
}
