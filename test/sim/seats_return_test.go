package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
)

// unseatARack kills the rack with the most voters of the metadata, and waits for as long as it takes them to lose their seats.
func (s scene) unseatARack() (rack, others []*node) {
	rack, _ = s.fullestRack()
	for _, n := range rack {
		s.kill(n)
	}
	s.pass(seatsWithin)
	return rack, s.where((*node).running)
}

// Two voters of five fail, which is no majority. Had the group shrunk beside the dead rack, they would be two of three on their snapshots.
func TestTwoMachinesRestoredToWhenARackWasDownBeginNoSecondHistory(t *testing.T) {
	stage(t, 4, 5, 3, func(s scene) {
		rack, others := s.unseatARack()
		// The laggard has a copy of the queue, so that only one of the queue's copies is restored.
		laggard := s.any(func(n *node) bool { return n.running() && slices.Contains(s.voters(s.group), n) })
		restored := slices.DeleteFunc(others, func(n *node) bool { return n == laggard })
		backups := []snapshot{s.snapshotOf(restored[0]), s.snapshotOf(restored[1])}
		s.kill(laggard)
		for _, n := range rack {
			s.start(n)
		}
		s.await("the metadata has five voters again", seatsWithin, func() bool { return len(s.voters(ident.MetaGroup)) == 5 })
		s.expectService(backWithin)
		for _, n := range rack {
			s.kill(n)
		}
		for i, n := range restored {
			s.cutPower(n)
			s.restore(backups[i])
		}
		for _, n := range append(restored, laggard) {
			s.start(n)
		}
		s.pass(20 * time.Second)
		s.expect(s.leader(ident.MetaGroup) == nil, "the old voters have elected a leader")
		s.startAll(nil)
		s.expectServiceThrough(rack[0], time.Minute)
		s.newConsumer(s.queue).start()
	})
}

func (s scene) twoRacksFailAndTheFirstReturns() {
	first, _ := s.unseatARack()
	s.unseatARack()
	for _, n := range first {
		s.start(n)
	}
	s.expectService(backWithin)
	s.newConsumer(s.queue).start()
}

func TestFiveNodesGoOnWhenTheFirstOfTwoFailedRacksReturns(t *testing.T) {
	stage(t, 3, 5, 3, scene.twoRacksFailAndTheFirstReturns)
}

func TestTwoRacksFailInTurnAndOnlyTheFirstReturns(t *testing.T) {
	for _, nodes := range []int{6, 9} {
		stage(t, 3, nodes, 3, scene.twoRacksFailAndTheFirstReturns)
	}
}

func TestFiveNodesWaitForADeadRackAfterAnotherReboot(t *testing.T) {
	stage(t, 3, 5, 3, func(s scene) {
		_, others := s.unseatARack()
		stops["stopped and rebooted"](s.cluster, others[0])
		s.start(others[0])
		s.pass(10 * time.Second)
		s.expect(s.leader(ident.MetaGroup) == nil, "the rebooted voter went on with two answers")
		s.startAll(nil)
		s.expectService(backWithin)
		s.newConsumer(s.queue).start()
	})
}

// The two that run cannot tell a dead witness from one that is cut off, and that would later attest a backup of the stop.
func TestAStoppedVoterWaitsForItsDeadWitnessAndSaysWhatAWaiverRisks(t *testing.T) {
	stage(t, 4, 3, 3, func(s scene) {
		returning, stopping, witness := s.besideADeadNode((*cluster).kill)
		stops["stopped"](s.cluster, stopping)
		s.cutPower(witness)
		s.start(returning)
		s.pass(10 * time.Second)
		s.start(stopping)
		s.pass(20 * time.Second)
		s.expect(s.leader(ident.MetaGroup) == nil, "the metadata served without the witness")
		warning := s.warningOf(stopping, health.CopiesWaiting)
		s.expect(strings.Contains(warning, "proceed-without "+witness.name) && strings.Contains(warning, "loses nothing unless"), "it says %q", warning)
		s.waive(stopping, witness)
		s.expectService(backWithin)
	})
}

func TestAStoppedVoterGoesOnWithTheNodeThatReturnedOnceItsWitnessHasDied(t *testing.T) {
	stage(t, 12, 3, 3, func(s scene) {
		returning, stopping, witness := s.besideADeadNode((*cluster).kill)
		stops["stopped"](s.cluster, stopping)
		s.start(returning)
		s.pass(3 * time.Second)
		s.confirm(s.queue, returning, 3, time.Second)
		if s.cutPower(witness); s.oneIn(2) {
			s.kill(returning)
			s.start(returning)
		}
		s.start(stopping)
		s.expectService(backWithin)
	})
}

// The backup names the witness, which was cut off while the other two went on.
func TestAWitnessThatHasResignedDoesNotVouchForAColdBackup(t *testing.T) {
	stage(t, 6, 3, 3, func(s scene) {
		intact, restored, witness := s.besideADeadNode((*cluster).kill)
		stops["stopped"](s.cluster, restored)
		backup := s.snapshotOf(restored)
		s.start(intact)
		s.pass(3 * time.Second)
		mend := s.isolate(witness)
		s.start(restored)
		s.pass(5 * time.Second)
		s.confirm(s.queue, intact, 10, 10*time.Second)
		s.kill(intact)
		s.cutPower(restored)
		s.restore(backup)
		mend()
		s.startAll(intact)
		s.pass(30 * time.Second)
		s.expect(s.leader(ident.MetaGroup) == nil && s.leader(s.group) == nil, "they went on without %s", intact.name)
		s.start(intact)
		s.expectService(backWithin)
	})
}
