package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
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
		s.await("the new cells take all the queues", time.Minute, func() bool {
			return len(n.runningCells()) == 3 && held(0) == 1 && held(1) >= 25 && held(2) >= 25
		})
		s.restartWithCells(n, 1)
		s.await("they give them back, and are deleted", time.Minute, func() bool { return n.cells[1].isAbsent() && n.cells[2].isAbsent() })
		s.restartWithCells(n, 2)
		s.await("a new cell takes a deleted one's number", time.Minute, func() bool { return len(n.runningCells()) == 2 && held(0) == 1 })
	}, withCells(1))
}

func TestOneMachineChangesItsCells(t *testing.T) {
	stage(t, 2, 1, 1, func(s scene) {
		n := s.nodes[0]
		s.declareThrough(n, 10)
		s.confirm(s.queue, n, 5, 10*time.Second)
		s.restartWithCells(n, 1)
		s.await("its further cells are deleted", time.Minute, func() bool { return n.cells[1].isAbsent() && n.cells[2].isAbsent() })
		s.traffic()
		s.addNode()
		s.kill(n) // Its --join now names another machine.
		s.start(n)
	}, withCells(3), func(c *cluster) { c.isSmall = true })
}

// Two voters cannot move between siblings. That must not look like trouble.
func TestTwoMachinesKeepACellUntilAThirdComes(t *testing.T) {
	stage(t, 2, 2, 1, func(s scene) {
		s.declareThrough(s.nodes[0], 10)
		s.awaitRest(time.Minute)
		n := s.machines()[1]
		s.restartWithCells(n, 1)
		s.pass(20 * time.Second)
		s.confirm(s.queue, s.nodes[0], 5, 10*time.Second)
		status := s.status()
		s.expect(status.Converged && len(status.Blocked) == 0 && n.cells[1].running(), "status shows %+v and %v", status.Blocked, status.Waiting)
		s.addNode()
		s.await("the cell is deleted", time.Minute, n.cells[1].isAbsent)
		s.traffic()
	}, withCells(2), func(c *cluster) { c.isSmall = true })
}

// The first cells have no queues, and would by themselves find that they are cut off.
func TestSurvivorsServeWhileAnyCellHearsAMajority(t *testing.T) {
	stage(t, 2, 7, 7, func(s scene) {
		var survivors []*node
		for _, m := range s.config().Members[:2] {
			survivors = append(survivors, s.disks[m.Node].node.first())
		}
		others := slices.DeleteFunc(s.machines(), func(n *node) bool { return slices.Contains(survivors, n) })
		for _, n := range others {
			s.kill(n)
		}
		s.pass(30 * time.Second)
		for _, cell := range slices.Concat(survivors[0].cells, survivors[1].cells) {
			s.expect(!cell.CutOff() && !cell.ServesNobody(), "%s turns its clients away", cell.name)
		}
		for _, n := range others {
			s.start(n)
		}
	}, withCells(3))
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

func TestCellsOnSmallDisks(t *testing.T) {
	if *oneSeed < 0 && *seedRange == flag.Lookup("seeds").DefValue {
		runSeeds(t, SharedDisks, []uint64{0, 1, 2, 3, 4, 5})
		return
	}
	runChosenSeeds(t, SharedDisks)
}
