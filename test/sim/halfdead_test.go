package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/verdict"
)

func TestHalfDeadMachines(t *testing.T) { runChosenSeeds(t, HalfDead) }

func TestWhatOneCellFindsHoldsForItsMachine(t *testing.T) {
	stage(t, 2, 4, 4, func(s scene) {
		s.traffic()
		n := s.nodes[3]
		for range 3 {
			n.cells[2].loop.Pause()
			s.pass(500 * time.Millisecond)
			n.cells[2].loop.Resume()
			s.pass(500 * time.Millisecond)
		}
		for _, cell := range s.nodes {
			v, isSick := cell.Verdict(), cell.sharesHost(n)
			s.expect(v.Sick == isSick && (v.Part == verdict.Process) == isSick, "%s has the verdict %+v", cell.name, v)
		}
		s.await("no cell leads", 5*time.Second, func() bool {
			return !slices.ContainsFunc(n.cells, func(cell *node) bool { return cell.Leaders() > 0 })
		})
	}, withCells(3))
}

func TestAMachineOfSeveralCellsWhoseDiskHangsIsNamedAndLetsItsClientsGo(t *testing.T) {
	stage(t, 2, 4, 4, func(s scene) {
		s.traffic()
		n := s.nodes[3]
		s.stall(n, 20*time.Second)
		s.await("it lets its clients go", 9*time.Second, func() bool { return slices.ContainsFunc(n.cells, (*node).CutOffByDisk) })
		for _, shown := range s.statusBeside(n).Nodes {
			s.expect((shown.SickPart == "disk") == (shown.Name == n.claim), "status has %+v", shown)
		}
		s.await("it takes clients again", 30*time.Second, func() bool { return !slices.ContainsFunc(n.cells, (*node).CutOff) })
	}, withCells(3))
}
