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
