package meta

import (
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
)

// cellOf is the claim of one life of a cell, on the machine of another claim.
func cellOf(machine Node, cell ident.Cell, life int) Node {
	machine.ID = ident.NewNode(machine.ID.Machine(), uint64(life*256+int(cell))<<32)
	machine.Cell, machine.Addr = cell, cell.Address(machine.Addr)
	return machine
}

// joinWithCells joins a machine, and returns its cells in order.
func (f fixture) joinWithCells(first Node, cells int) []Node {
	f.t.Helper()
	first.LastCell = ident.Cell(cells - 1)
	claims := []Node{first}
	for cell := range first.LastCell {
		claims = append(claims, cellOf(first, cell+1, 0))
	}
	for _, claim := range claims {
		f.ok(Join{Node: claim})
	}
	return claims
}

func (f fixture) wantAll(cells []Node, what string, holds func(Node) bool) {
	f.t.Helper()
	for _, cell := range cells {
		if n := f.node(cell.ID); !holds(n) {
			f.t.Fatalf("this is not %s: %+v", what, n)
		}
	}
}

func isReplaced(n Node) bool { return n.Superseded && n.Down }

func TestAFurtherCellWaitsForItsFirstAndForTheUpgrade(t *testing.T) {
	newFixture(t, 3).refused(Join{Node: cellOf(nodeOf(4), 1, 0)}, Refused, "waits for its first cell")
	f, first := newOlderFixture(t), nodeOf(2)
	first.LastCell = 1
	if f.ok(Join{Node: first}); f.node(2).LastCell != 0 {
		t.Error("the record has a field that the older release would drop")
	}
	f.refused(Join{Node: cellOf(first, 1, 0)}, Refused, "until the upgrade is finalized")
}

func TestACellKeepsItsNumber(t *testing.T) {
	f := newFixture(t, 3)
	moved := f.joinWithCells(nodeOf(2), 3)[1]
	moved.Cell = 2
	f.refused(Join{Node: moved}, Refused, "move them back")
}

func TestAnEmptiedMachineReplacesAllItsCellsAndItsOldDiskBringsThemBack(t *testing.T) {
	f := newFixture(t, 3)
	old := f.joinWithCells(nodeOf(2), 3)
	f.ok(SetMaintenance{Selection: named("n2"), On: true})
	fresh := f.joinWithCells(otherDisk(20, "a2").Node, 2)
	f.wantAll(old, "replaced", isReplaced)
	f.wantAll(fresh, "in maintenance", func(n Node) bool { return n.Maintenance && !n.Departing() })

	f.ok(Join{Node: old[2]}) // A further cell cannot take the name back.
	f.wantAll(old, "superseded", func(n Node) bool { return n.Superseded })
	f.ok(Join{Node: old[0]})
	f.wantAll(fresh, "replaced", isReplaced)
	f.wantAll(old, "wanted", func(n Node) bool { return !n.Departing() })
}

func TestOneCellIsReplacedBesideItsSiblings(t *testing.T) {
	for cell := range ident.Cell(2) {
		f := newFixture(t, 3)
		cells := f.joinWithCells(nodeOf(2), 3)
		reborn := cellOf(cells[0], cell, 1)
		f.ok(Join{Node: reborn})
		f.wantAll(cells[cell:cell+1], "replaced", isReplaced)
		cells[cell] = reborn
		f.wantAll(cells, "open", Node.Open)
	}
}

func TestACopyOfTheDirectoryElsewhereDisplacesNoCell(t *testing.T) {
	f := newFixture(t, 3)
	cells := f.joinWithCells(nodeOf(2), 2)
	clone := cellOf(cells[0], 1, 1)
	clone.Addr = "elsewhere/1"
	f.ok(Join{Node: clone})
	f.wantAll(cells, "open", Node.Open)
	f.wantAll([]Node{clone}, "departing", Node.Departing)
}

func TestFewerCellsRetireTheRestAndMoreTakeThemBack(t *testing.T) {
	f := newFixture(t, 3)
	cells := f.joinWithCells(nodeOf(2), 3)
	f.joinWithCells(nodeOf(2), 2)
	f.wantAll(cells, "open", Node.Open)
	f.wantAll([]Node{cells[0], cells[2]}, "bare", Node.IsBare)
	q := f.declare("q", 1, cells[2].ID, 3)
	for _, cell := range cells {
		f.ok(FinishDrain{Node: cell.ID})
	}
	if selected, _ := f.Nodes.Select(named("n2")); len(selected) != 3 || f.node(cells[2].ID).Replaced {
		t.Errorf("a stop of the machine would be judged without a cell that still votes: %+v", selected)
	}
	f.ok(DeleteQueue{Group: q.Group})
	f.ok(FinishDrain{Node: cells[2].ID})
	f.wantAll(cells[2:], "retired", func(n Node) bool { return n.Replaced && n.Departing() })
	f.joinWithCells(nodeOf(2), 3)
	f.wantAll(cells[1:], "in use", func(n Node) bool { return n.Open() && !n.IsBare() })
}

func TestAStopLeaseEndsWithTheFirstCellsRun(t *testing.T) {
	f := newFixture(t, 3)
	cells := f.joinWithCells(nodeOf(2), 2)
	f.ok(SetStopLease{Nodes: []ident.Node{cells[0].ID, cells[1].ID}, Lasts: StopLeaseMax})
	cells[1].Boot++
	f.ok(Join{Node: cells[1]})
	f.wantAll(cells, "leased", func(n Node) bool { return n.StopLease > 0 })
	cells[0].Boot++
	f.ok(Join{Node: cells[0]})
	f.wantAll(cells, "free", func(n Node) bool { return n.StopLease == 0 })
}

func TestAnOperatorRetiresAndAdmitsWholeMachines(t *testing.T) {
	f := newFixture(t, 4)
	cells := f.joinWithCells(nodeOf(2), 3)
	f.joinWithCells(nodeOf(3), 3)
	q := f.declare("q", 1, cells[2].ID, 3)
	f.refused(Drain{Selection: named("n2", "n4")}, Unsafe, "would leave 2 working nodes")
	if r := f.ok(Drain{Selection: named("n2")}); !slices.Equal(r.Nodes, []string{"n2"}) {
		t.Errorf("it names %v", r.Nodes)
	}
	f.ok(FinishDrain{Node: 2})
	f.wantAll(cells, "draining", func(n Node) bool { return n.State == Draining })
	f.ok(DeleteQueue{Group: q.Group})
	f.remove(2)
	f.wantAll(cells, "removed", func(n Node) bool { return n.State == Removed })
	f.ok(Admit{Selection: named("n2")})
	f.wantAll(cells, "open", Node.Open)
}

func TestTheMetadataRefusesPlacementsThatBreakTheRule(t *testing.T) {
	f := newFixture(t, 3)
	second := f.joinWithCells(nodeOf(2), 2)[1].ID
	q := f.declare("q", 1, 2, 3)
	for _, c := range []struct {
		group   ident.Group
		desired []ident.Node
		takes   bool
	}{{q.Group, []ident.Node{1, 2, second}, false}, {ident.MetaGroup, []ident.Node{1, second, 3}, false}, {q.Group, []ident.Node{1, second, 3}, true}} {
		if r := f.ok(Place{Placements: []Placement{{Group: c.group, Generation: 1, Desired: c.desired}}}); r.Changed != c.takes {
			t.Errorf("group %d on %v: changed is %t", c.group, c.desired, r.Changed)
		}
	}
}
