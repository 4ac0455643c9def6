package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/reconcile"
)

func withCells(count int) func(*cluster) {
	return func(c *cluster) { c.drawLastCell = func() ident.Cell { return ident.Cell(count - 1) } }
}

// restartWithCells returns once the machine has joined again.
func (s scene) restartWithCells(n *node, count int) {
	s.stopInOrder(n)
	n.lastCell = ident.Cell(count - 1)
	s.start(n)
	s.await("the machine is back", time.Minute, func() bool { return s.serving(n) })
}

func TestOneMachineIsNotAClusterOfThree(t *testing.T) {
	stage(t, 2, 1, 1, func(s scene) {
		s.expect(s.config().Voters() == 1 && len(s.voters(ident.MetaGroup)) == 1, "the queue has %s", s.describe(s.config()))
		status := s.status()
		s.expect(len(status.Nodes) == 1 && status.Nodes[0].Cells == 3 && status.Nodes[0].Desired == 1, "status shows %+v", status.Nodes)
		s.traffic()
		second := s.addNode()
		s.pass(10 * time.Second)
		s.expect(!second.Joined(), "the cluster grew, although its founder's --join names no other machine")
		s.kill(s.nodes[0]) // After a reboot, a sole voter would wait for the node that it has refused.
		s.start(s.nodes[0])
		s.await("the queue has two copies", time.Minute, func() bool { return s.config().Voters() == 2 })
		s.addNode()
	}, withCells(3), func(c *cluster) { c.isSmall = true })
}

// With one rack, nothing but the rule keeps copies apart.
func TestAnyMachineOfThreeMayFail(t *testing.T) {
	stage(t, 2, 3, 1, func(s scene) {
		for _, n := range s.machines() {
			s.cutPower(n)
			s.confirm(s.queue, s.any(s.serving), 5, 20*time.Second)
			s.start(n)
			s.awaitRest(time.Minute)
		}
		s.traffic()
	}, withCells(3))
}

func TestCopiesMoveBetweenSiblingsWhenTheNumberOfCellsChanges(t *testing.T) {
	stage(t, 2, 3, 3, func(s scene) {
		s.declareThrough(s.nodes[0], 60)
		s.traffic()
		n := s.nodes[1]
		held := func(cell int) int { return len(n.cells[cell].Raft.Replicas()) }
		s.restartWithCells(n, 3)
		s.await("the new cells take their share", time.Minute, func() bool {
			return len(n.runningCells()) == 3 && held(1) >= 10 && held(2) >= 10
		})
		s.restartWithCells(n, 1)
		s.await("they give it back", time.Minute, func() bool { return len(n.runningCells()) == 3 && held(1)+held(2) == 0 })
	}, withCells(1))
}

func TestTwoMachinesKeepACellUntilAThirdComes(t *testing.T) {
	stage(t, 2, 2, 1, func(s scene) {
		s.declareThrough(s.nodes[0], 10)
		s.awaitRest(time.Minute)
		n := s.nodes[1]
		s.restartWithCells(n, 1)
		s.pass(20 * time.Second)
		s.confirm(s.queue, s.nodes[0], 5, 10*time.Second)
		status := s.status()
		isWrong := func(b meta.Blocked) bool { return b.Reason == reconcile.NoMajority.String() }
		s.expect(!status.Converged && len(status.Blocked) > 0 && !slices.ContainsFunc(status.Blocked, isWrong), "status shows %+v", status.Blocked)
		s.addNode()
		s.traffic()
	}, withCells(2), func(c *cluster) { c.isSmall = true })
}

// Its own cells are half of all there are.
func TestAMachineThatHearsOnlyItselfIsCutOff(t *testing.T) {
	stage(t, 2, 3, 3, func(s scene) {
		n := s.nodes[1]
		s.restartWithCells(n, 3)
		s.awaitRest(time.Minute)
		mend := s.isolate(n)
		s.await("every cell lets its clients go", 30*time.Second, func() bool {
			return !slices.ContainsFunc(n.cells, func(cell *node) bool { return !cell.CutOff() })
		})
		mend()
	}, withCells(1))
}

func TestOneDeadMachineOfManyCellsIsNoMassFailure(t *testing.T) {
	stage(t, 2, 4, 4, func(s scene) {
		n := s.nodes[3]
		s.restartWithCells(n, 3)
		s.awaitRest(time.Minute)
		s.scrapOf(n)
		s.await("its cells are given up", 2*time.Minute, func() bool {
			return !slices.ContainsFunc(n.cells, func(cell *node) bool { m, _ := s.record(cell); return !m.Lost })
		})
	}, withCells(1))
}
