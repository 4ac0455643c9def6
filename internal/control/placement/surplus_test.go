package placement

import (
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
)

func TestAQueueOfFiveGivesUpALostCopyWithADrainedOne(t *testing.T) {
	nodes := []Node{
		{ID: 1, Rack: "a"}, {ID: 2, Rack: "b"}, {ID: 3, Rack: "c"},
		{ID: 4, Rack: "d", Departing: true, Draining: true, Retired: true},
		{ID: 5, Rack: "e", Departing: true, Lost: true, Down: true},
	}
	all := []ident.Node{1, 2, 3, 4, 5}
	c := newCluster(nodes, []Queue{{Copies: 5, Desired: all, Holders: all}}, Options{})
	c.repair()
	if got := c.ids(c.queues[0].members); !slices.Equal(got, all[:3]) {
		t.Errorf("it is wanted on %v", got)
	}
}
