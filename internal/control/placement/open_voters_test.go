package placement

import (
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/test/known"
)

// The last plan has given the leaver's seat to node 9, which only then proved slow.
func TestADrainTakesBackTheSeatThatASlowNodeCannotFill(t *testing.T) {
	known.Bug(t, "slow-new-voter-stops-a-drain", "the drain still waits")
	nodes := []Node{
		{ID: 1, Rack: "a", Departing: true, Draining: true, Retired: true},
		{ID: 2, Rack: "b"}, {ID: 3, Rack: "c"}, {ID: 4, Rack: "a"}, {ID: 5, Rack: "b"},
		{ID: 9, Rack: "c", Slow: true},
	}
	if voters := MetaVoters(nodes, []ident.Node{9, 2, 3, 4, 5}); slices.Contains(voters, 9) {
		t.Errorf("the drain still waits for node 9, among %v", voters)
	}
}
