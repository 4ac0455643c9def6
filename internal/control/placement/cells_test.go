package placement

import (
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
)

func numberOf(id ident.Node) int { return int(id >> 32) }

// machinesOf returns machines with so many cells each. A first cell that has siblings is bare.
func machinesOf(cells ...int) (nodes []Node) {
	for m, count := range cells {
		name := string(rune('A' + m))
		for cell := range count {
			nodes = append(nodes, Node{ID: ident.NewNode(ident.Machine('A'+m), uint64(cell)<<32), Name: name, Rack: name, Cell: ident.Cell(cell), Bare: cell == 0 && count > 1})
		}
	}
	return nodes
}

func declareOn(nodes []Node, count int) (queues []Queue) {
	placer := NewPlacer(nodes, nil, Options{})
	for i := range count {
		queues = append(queues, Queue{Group: ident.Group(i), Desired: placer.Place(3, 0)})
	}
	return queues
}

func copiesByCell(queues []Queue) map[ident.Node]int {
	copies := map[ident.Node]int{}
	for _, q := range queues {
		for _, id := range q.Desired {
			copies[id]++
		}
	}
	return copies
}

func TestAMachinesShareIsDividedAmongItsCells(t *testing.T) {
	cells := []int{1, 2, 3, 5, 9, 1}
	nodes := machinesOf(cells...)
	queues := declareOn(nodes, 1600)
	copies := copiesByCell(queues)
	for _, n := range nodes {
		want := 800 / max(cells[n.Name[0]-'A']-1, 1) * count(!n.Bare)
		if got := copies[n.ID]; got < want*85/100 || got > want*115/100 {
			t.Errorf("cell %d of %s has %d copies, and not about %d", n.Cell, n.Name, got, want)
		}
	}
	if r := Plan(nodes, queues, Options{Balance: true}); len(r.Moves) > 0 {
		t.Errorf("%d queues move at once", len(r.Moves))
	}
}

func TestAQueuesCopiesAreOnLikeCells(t *testing.T) {
	nodes := machinesOf(5, 5, 5, 5, 5, 5)
	upgraded := declareOn(machinesOf(1, 1, 1, 1, 1, 1), 2000)
	for name, queues := range map[string][]Queue{"new": declareOn(nodes, 2000), "upgraded": settled(upgraded, Plan(nodes, upgraded, Options{}).Moves)} {
		unlike := 0
		for _, q := range queues {
			first := numberOf(q.Desired[0])
			unlike += count(first == 0 || numberOf(q.Desired[1]) != first || numberOf(q.Desired[2]) != first)
		}
		if unlike > len(queues)/10 {
			t.Errorf("%s: %d queues are on unlike cells, or on the first", name, unlike)
		}
	}
}

func TestAMachinesRoomCountsOnce(t *testing.T) {
	for sizes, homeless := range map[[2]int64]int{{800, 100}: 0, {600, 600}: 1} {
		nodes := machinesOf(1, 1, 1, 5)
		for i := range nodes {
			nodes[i].DiskBytes = 1000 << 20 * int64(1+9*count(i < 3))
		}
		nodes[0].Departing = true
		queues := []Queue{{Group: 1, Desired: cellIDs("ABC"), Bytes: sizes[0] << 20}, {Group: 2, Desired: cellIDs("ABC"), Bytes: sizes[1] << 20}}
		if r := Forecast(nodes, queues, Options{}); len(r.Homeless) != homeless {
			t.Errorf("of queues of %v MiB, %d do not fit a disk of 1000", sizes, len(r.Homeless))
		}
	}
}

func TestSiblingsCopiesAreNotForeignFiles(t *testing.T) {
	nodes := machinesOf(3)
	for i, held := range []int64{10, 200, 300} {
		nodes[i].DiskBytes, nodes[i].HeldBytes, nodes[i].OtherBytes = 1000, held, 560-held
	}
	if m := Machines(nodes); len(m) != 1 || m[0].HeldBytes != 510 || m[0].OtherBytes != 50 || m[0].DiskBytes != 1000 {
		t.Errorf("got %+v", m)
	}
}

func TestABacklogIsNotCopiedForNewCells(t *testing.T) {
	queues := []Queue{{Group: 1, Desired: cellIDs("ABC"), Bytes: 1 << 30}, {Group: 2, Desired: cellIDs("ABC")}}
	if r := Plan(machinesOf(3, 3, 3), queues, Options{Balance: true}); len(r.Moves) != 1 || r.Moves[0].Group != 2 {
		t.Errorf("got %v", r.Moves)
	}
}

func TestAMachineTakesNothingWhileItsCellsComeBack(t *testing.T) {
	nodes := machinesOf(4, 4, 4, 4)
	queues := declareOn(nodes, 400)
	nodes[2].Down, nodes[3].Down = true, true
	if r := Plan(nodes, queues, Options{Balance: true}); len(r.Moves) > 0 {
		t.Errorf("%d queues move", len(r.Moves))
	}
}

func TestBusyQueuesOnOneCellPartOnceThatHasLasted(t *testing.T) {
	nodes := machinesOf(3, 3, 3)
	queues := []Queue{{Group: 1, Desired: cellIDs("abc"), Load: 5000}, {Group: 2, Desired: cellIDs("abc"), Load: 5000}}
	first, lasting := Plan(nodes, queues, Options{}), map[Imbalance]bool{}
	for _, imbalance := range first.Imbalances {
		lasting[imbalance] = true
	}
	queues = settled(queues, Plan(nodes, queues, Options{Lasting: lasting}).Moves)
	if len(first.Moves) > 0 || len(copiesByCell(queues)) != 6 || len(Plan(nodes, queues, Options{Lasting: lasting}).Moves) > 0 {
		t.Errorf("the first plan moves %v, and the second leaves %v", first.Moves, queues)
	}
}
