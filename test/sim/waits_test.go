package sim

import (
	"testing"

	"github.com/drover-mq/drover/test/known"
)

// expectToGoOn plays a row of the manual's table of sizes, after which every queue has a running majority.
func expectToGoOn(t *testing.T, nodes int, row string) {
	stage(t, 1, nodes, 3, func(s scene) {
		s.manyQueues()
		sizeRows[row](s)
		s.expectService(apart)
	})
}

func TestQueuesGoOnAfterABlackoutBesideADeadNode(t *testing.T) {
	known.Bug(t, "blackout-beside-a-dead-node", "not within 10s: (.* serves|every queue confirms)")
	expectToGoOn(t, 5, "A node is dead and not yet replaced, and all others lose power briefly.")
}

func TestQueuesGoOnAfterAPowerCutBesideADeadNode(t *testing.T) {
	known.Bug(t, "power-cut-beside-a-dead-node", "not within 10s: (.* serves|every queue confirms)")
	expectToGoOn(t, 3, "A node is dead, and another machine loses power briefly.")
}
