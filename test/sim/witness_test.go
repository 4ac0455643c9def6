package sim

import (
	"flag"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
)

func TestWitnesses(t *testing.T) {
	if *oneSeed < 0 && *seedRange == flag.Lookup("seeds").DefValue {
		runSeeds(t, Witnesses, []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9})
	} else {
		runChosenSeeds(t, Witnesses)
	}
}

// besideADeadNode takes one node of three away, for long enough that another would name a witness.
func (s scene) besideADeadNode(stop func(*cluster, *node)) (dead, stopping, witness *node) {
	order := s.rand.Perm(3)
	dead, stopping, witness = s.nodes[order[0]], s.nodes[order[1]], s.nodes[order[2]]
	stop(s.cluster, dead)
	s.pass(5 * time.Second)
	s.atHeal = append(s.atHeal, func() { s.newConsumer(s.queue).start() })
	return dead, stopping, witness
}

func TestTwoNodesOfThreeRebootInTurnBesideADeadOne(t *testing.T) {
	stage(t, 6, 3, 3, func(s scene) {
		_, first, second := s.besideADeadNode(s.anyStop())
		for _, n := range []*node{first, second, first, first} {
			stops[pick(s.cluster, "stopped", "stopped and rebooted", "stopped and rebooted")](s.cluster, n)
			s.pass(s.between(0, time.Minute))
			s.start(n)
			s.expectService(backWithin)
			s.pass(5 * time.Second)
		}
	})
}

func TestARestartedProcessAsksItsWitnessFirst(t *testing.T) {
	stage(t, 4, 3, 3, func(s scene) {
		_, stopping, witness := s.besideADeadNode((*cluster).kill)
		stops["stopped"](s.cluster, stopping)
		s.kill(witness)
		s.startAll(witness)
		s.pass(20 * time.Second)
		s.expect(s.leader(ident.MetaGroup) == nil, "the metadata served without the witness")
		s.expect(strings.Contains(s.warningOf(stopping, health.CopiesWaiting), witness.name), "%s does not say whom it waits for", stopping.name)
		if s.oneIn(2) {
			s.start(witness)
		} else {
			s.waive(stopping, witness)
		}
		s.expectService(backWithin)
	})
}

// The backup names the witness, but a later run has confirmed messages with the third node alone.
func TestAWitnessDoesNotVouchForAColdBackup(t *testing.T) {
	for _, witnessRestarts := range []bool{false, true} {
		stage(t, 4, 3, 3, func(s scene) {
			intact, restored, witness := s.besideADeadNode((*cluster).kill)
			stops["stopped and rebooted"](s.cluster, restored)
			backup := s.snapshotOf(restored)
			s.startAll(nil)
			s.expectService(backWithin)
			s.pass(2 * time.Second)
			mend := s.sever(listed(witness), []*node{intact, restored})
			s.pass(3 * time.Second)
			s.confirm(s.queue, intact, 10, 10*time.Second)
			s.kill(intact)
			s.cutPower(restored)
			if witnessRestarts {
				s.kill(witness)
			}
			s.restore(backup)
			mend()
			s.startAll(intact)
			s.pass(30 * time.Second)
			s.expect(s.leader(ident.MetaGroup) == nil && s.leader(s.group) == nil, "they went on without %s", intact.name)
			s.start(intact)
			s.expectService(backWithin)
		})
	}
}
