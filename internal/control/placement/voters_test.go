package placement

import (
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
)

func TestADrainingVoterKeepsItsSeatWhileItsOnlySuccessorIsAbsent(t *testing.T) {
	nodes := []Node{
		{ID: 1, Rack: "a"},
		{ID: 2, Rack: "b"},
		{ID: 3, Rack: "c", Departing: true, Draining: true, Retired: true},
		{ID: 4, Rack: "c", Down: true, Absent: true},
	}
	current := []ident.Node{1, 2, 3}
	if voters := MetaVoters(nodes, current); !slices.Equal(voters, current) {
		t.Errorf("the voters are %v", voters)
	}
}

func TestADrainGivesASlowNodeASeatOnlyIfThreeAreNeeded(t *testing.T) {
	for size, want := range map[int]bool{3: true, 5: false} {
		nodes := []Node{{ID: 9, Rack: "a", Slow: true}}
		var current []ident.Node
		for i := range size {
			id, leaves := ident.Node(i+1), i == 0
			nodes = append(nodes, Node{ID: id, Rack: string(rune('a' + i%3)), Departing: leaves, Draining: leaves, Retired: leaves})
			current = append(current, id)
		}
		if voters := MetaVoters(nodes, current); len(voters) != 3 || slices.Contains(voters, 1) || slices.Contains(voters, 9) != want {
			t.Errorf("of %d voters one leaves, and they become %v", size, voters)
		}
	}
}
