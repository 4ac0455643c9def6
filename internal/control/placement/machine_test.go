package placement

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode"

	"github.com/drover-mq/drover/internal/base/ident"
)

// cellID makes a small letter the second cell of its capital's machine.
func cellID(letter rune) ident.Node {
	return ident.NewNode(ident.Machine(unicode.ToUpper(letter)), uint64(count(unicode.IsLower(letter)))<<32)
}

func parseCells(s string) []Node {
	nodes := parseNodes(s)
	for i := range nodes {
		n := &nodes[i]
		n.ID, n.Name = cellID(rune(n.ID)), strings.ToUpper(n.Name)
		n.Cell = ident.Cell(n.ID >> 32)
	}
	return nodes
}

func cellIDs(s string) (ids []ident.Node) {
	for _, letter := range s {
		ids = append(ids, cellID(letter))
	}
	return ids
}

func sameCells(a, b []ident.Node) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}

func TestAMachineHasOneCopy(t *testing.T) {
	for _, c := range []struct{ name, nodes, desired, holders, want string }{
		{"one machine is not three", "A1 a1", "A", "", "A"},
		{"two machines have two copies", "A1 a1 B1 b1", "AB", "", "AB"},
		{"a dead machine's copy stays rather than go to a survivor", "A1 a1 B1 b1 C1xd", "ABC", "", "ABC"},
		{"a cell that is not wanted gives its copy to its sibling", "A1 a1x B2 C3", "aBC", "", "ABC"},
		{"and no other copy takes that place", "A1 a1x B2xd C3", "aBC", "", "ABC"},
		{"a full disk is not relieved by a sibling", "A1f a1 B2 C3", "ABC", "", "ABC"},
		{"a cell that was full when it died is replaced by its sibling", "A1fxd a1 B2 C3", "ABC", "", "aBC"},
		{"two voters cannot swap siblings", "A1 a1x B2", "aB", "", "aB"},
		{"so such a move is called off", "A1 a1 B2", "AB", "aB", "aB"},
		{"siblings that a recovery left together are parted", "A1 a1 B2 C3", "AaB", "", "ABC"},
	} {
		t.Run(c.name, func(t *testing.T) {
			q := Queue{Copies: 3, Desired: cellIDs(c.desired), Holders: cellIDs(c.holders), Moving: c.holders != ""}
			r := Plan(parseCells(c.nodes), []Queue{q}, Options{Balance: true})
			for _, m := range r.Moves {
				q.Desired = m.Desired
			}
			if !sameCells(q.Desired, cellIDs(c.want)) || len(r.Homeless) > 0 {
				t.Errorf("got %v, homeless %v, want %s", q.Desired, r.Homeless, c.want)
			}
		})
	}
}

func TestOnlyFirstCellsVoteInTheMetadata(t *testing.T) {
	if got := MetaVoters(parseCells("A1 a1 B2 b2 C3 c3"), cellIDs("A")); !sameCells(got, cellIDs("ABC")) {
		t.Errorf("got %v", got)
	}
}

func TestNewCellsTakeTheirShare(t *testing.T) {
	queues := make([]Queue, 300)
	for i := range queues {
		queues[i] = Queue{Group: ident.Group(i), Desired: cellIDs("ABC")}
	}
	copies := map[ident.Node]int{}
	for _, m := range Plan(parseCells("A1 a1 B2 b2 C3 c3"), queues, Options{Balance: true}).Moves {
		for _, n := range m.Desired {
			copies[n]++
		}
	}
	for _, n := range cellIDs("abc") {
		if copies[n] < 120 || copies[n] > 180 {
			t.Errorf("%v has %d of its machine's 300 copies", n, copies[n])
		}
	}
}

// Every pass of the planner gets cause to move copies, among few machines and racks.
func TestNoPlanPutsTwoCopiesOnAMachine(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		var nodes []Node
		for machine := range 1 + r.IntN(7) {
			rack := string(rune('1' + r.IntN(3)))
			for cell := range 1 + r.IntN(3) {
				nodes = append(nodes, Node{ID: ident.NewNode(ident.Machine(machine+1), uint64(cell)<<32), Name: string(rune('A' + machine)), Rack: rack, Cell: ident.Cell(cell)})
			}
		}
		check := func(desired []ident.Node) {
			if slices.ContainsFunc(desired, func(n ident.Node) bool { return slices.ContainsFunc(desired, n.IsSibling) }) {
				t.Fatalf("seed %d: %v", seed, desired)
			}
		}
		disturb := func() {
			for i := range nodes {
				n := &nodes[i]
				n.Departing, n.Down, n.Closed, n.Full = r.IntN(6) == 0, r.IntN(8) == 0, r.IntN(12) == 0, r.IntN(12) == 0
				n.Draining, n.DiskBytes = n.Departing && r.IntN(2) == 0, int64(200+r.IntN(800))<<20
			}
		}
		var queues []Queue
		for range 6 {
			disturb()
			o := Options{Neighbours: 3 * r.IntN(2), Balance: r.IntN(2) == 0, Traffic: true, Lasting: map[Imbalance]bool{}}
			for placer := NewPlacer(nodes, queues, o); r.IntN(12) > 0; {
				q := Queue{Group: ident.Group(len(queues)), Copies: 1 + r.IntN(5), Bytes: int64(r.IntN(60)) << 20, Load: float64(r.IntN(100) * r.IntN(100))}
				if q.Desired = placer.Place(q.Copies, 0); len(q.Desired) > 0 {
					check(q.Desired)
					queues = append(queues, q)
				}
			}
			for _, n := range nodes {
				o.Lasting[Imbalance{n.ID, Bytes}], o.Lasting[Imbalance{n.ID, Load}] = true, true
			}
			for _, m := range Plan(nodes, queues, o).Moves {
				check(m.Desired)
				q := &queues[m.Group]
				q.Holders, q.Desired, q.Moving = q.Desired, m.Desired, true
				if r.IntN(2) == 0 {
					q.Holders, q.Moving = nil, false
				}
			}
		}
	}
}
