package placement

import (
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
)

// The departing copy has gone, but the move cannot settle with a copy down.
func TestADownCopyIsReplacedWhileADrainAwaitsItsQueue(t *testing.T) {
	nodes := []Node{
		{ID: 1, Rack: "a"}, {ID: 2, Rack: "b"}, {ID: 3, Rack: "c", Down: true},
		{ID: 4, Rack: "c"}, {ID: 5, Rack: "d", Departing: true},
	}
	q := Queue{Group: 2, Copies: 3, Desired: []ident.Node{1, 2, 3}, Moving: true}
	if moves := Plan(nodes, []Queue{q}, Options{}).Moves; len(moves) != 0 {
		t.Errorf("a node within its grace period lost a copy: %v", moves)
	}
	q.Awaited = true
	if moves := Plan(nodes, []Queue{q}, Options{}).Moves; len(moves) != 1 || !slices.Equal(moves[0].Desired, []ident.Node{1, 2, 4}) {
		t.Errorf("planned %v", moves)
	}
}
