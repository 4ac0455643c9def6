package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// withCopies returns the scene with a new queue of so many copies in place of its own.
func (s scene) withCopies(copies int) scene {
	s.queue = s.declareNow("sized", amqp.Table{"x-quorum-initial-group-size": int64(copies)})
	s.group = s.recordOf(s.queue).Group
	s.awaitRest(time.Minute)
	return s
}

// The two may share a rack. A queue of five loses one of the copies that stay as well.
func TestTheLeaverAndItsSuccessorDieTogether(t *testing.T) {
	for _, copies := range []int{3, 5} {
		for _, leaderLeaves := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d copies, the leader leaves: %t", copies, leaderLeaves), func(t *testing.T) {
				stage(t, 3, 7, 7, func(s scene) {
					s = s.withCopies(copies)
					s.confirm(s.queue, s.bystander(), 1, 5*time.Second)
					leader, stayers := s.copies()
					if stayers = append(stayers, leader); leaderLeaves {
						slices.Reverse(stayers)
					}
					dying, survivor := slices.Clone(stayers[:copies/2]), stayers[copies-1]
					s.drain(dying[0])
					s.at("the voters change", func(string) bool { return s.config().Voters() != copies }, func() {
						dying = append(dying, s.target())
						for _, n := range dying {
							s.kill(n)
						}
					})
					s.confirm(s.queue, survivor, 1, 8*time.Second)
					for _, n := range dying {
						s.start(n)
					}
					s.consume(s.queue, survivor)
				}, func(c *cluster) { c.copiesAsked = map[string]int{"sized": copies} })
			})
		}
	}
}

// Its node is up, so nothing but its silence tells the leader to count on the reserves.
func TestAStalledStayerHoldsUpNoMove(t *testing.T) {
	stage(t, 3, 7, 7, func(s scene) {
		leader, followers := s.copies()
		s.confirm(s.queue, leader, 1, 5*time.Second)
		s.drain(followers[0])
		s.at("two voters", func(string) bool { return s.config().Voters() == 2 }, func() { s.stall(followers[1], 10*time.Second) })
		s.confirm(s.queue, leader, 1, 500*time.Millisecond)
		s.consume(s.queue, leader)
	})
}

func (s scene) safeToStop(through, n *node) bool {
	var verdict *meta.StopVerdict
	through.loop.Post(func() {
		through.Feed.SafeToStop(meta.StopQuestion{Selection: named(n)}, func(v *meta.StopVerdict, _ error) { verdict = cmp.Or(v, &meta.StopVerdict{}) })
	})
	s.await("a verdict", 15*time.Second, func() bool { return verdict != nil })
	return verdict.Safe
}

func TestItIsNotSafeToStopTheOnlyRelay(t *testing.T) {
	stage(t, 3, 3, 3, func(s scene) {
		relay, others := s.copies()
		s.traffic()
		mend := s.sever(others[:1], others[1:])
		s.pass(10 * time.Second)
		s.expect(!s.safeToStop(relay, relay), "it is safe to stop %s", relay.name)
		s.expect(s.safeToStop(relay, others[0]), "it is not safe to stop %s", others[0].name)
		mend()
		s.pass(time.Minute)
		s.expect(s.safeToStop(relay, relay), "it is not safe to stop %s once the link works", relay.name)
	})
}

// Stopping a node whose copy waits does no harm at once, but the queue needs that copy to resume.
func TestItIsNotSafeToStopANodeThatIsRejoining(t *testing.T) {
	stage(t, 4, 9, 9, func(s scene) {
		leader, followers := s.copies()
		s.cutPower(followers[0])
		s.cutPower(followers[1])
		s.start(followers[0])
		s.pass(10 * time.Second)
		s.expect(!s.safeToStop(leader, followers[0]), "it is safe to stop %s", followers[0].name)
	})
}

// A voter of the metadata stores nothing of a move, and restarts. The node that left is gone, and so are two
// of the five that vote now. Most of the voters that its own log names can therefore never vouch for its disk.
func TestAVoterWithAnOutdatedConfigurationIsVouchedForByTheNewOne(t *testing.T) {
	stage(t, 4, 8, 8, func(s scene) {
		leader := s.leader(ident.MetaGroup)
		others := slices.DeleteFunc(s.voters(ident.MetaGroup), func(n *node) bool { return n == leader })
		outdated, leaver := others[0], others[1]
		isDeleted := false // The nodes that go may have a majority of the queue's copies.
		s.insist("delete the queue", func(ch *broker.Channel, done func(*amqp.Error)) {
			ch.DeleteQueue(s.queue.Name, false, false, func(_ int, err *amqp.Error) { done(err) })
		}, func() { isDeleted = true })
		s.await("the queue is deleted", time.Second, func() bool { return isDeleted })
		s.queues = nil
		s.stall(outdated, 5*time.Second)
		s.drain(leaver)
		s.await("the metadata has moved", 4*time.Second, func() bool {
			config := s.groups[ident.MetaGroup].config()
			return len(config.Members) == 5 && !slices.Contains(s.voters(ident.MetaGroup), leaver)
		})
		s.pass(time.Second)
		s.kill(outdated)
		for _, n := range others[1:] {
			s.scrapOf(n)
		}
		s.pass(5 * time.Second)
		s.start(outdated)
		s.await("a leader", 20*time.Second, func() bool { return s.leader(ident.MetaGroup) != nil })
	})
}

// A copy of the metadata stops at an entry from before a move, so all the other voters in its configuration
// have left. Two more voters then lose power, and cannot rejoin while its disk counts as damaged.
func TestAMetadataCopyThatStopsBeforeAMoveIsRepairedByTheNewVoters(t *testing.T) {
	stage(t, 3, 10, 10, func(s scene) {
		const text = "an entry from before the move"
		s.order(meta.PutVHost{Name: text})
		s.pass(time.Second)
		voters := s.voters(ident.MetaGroup)
		damaged := voters[0]
		s.drain(voters[1:]...)
		for _, n := range voters[1:] {
			s.awaitDrained(n, time.Minute)
		}
		others := slices.DeleteFunc(s.voters(ident.MetaGroup), func(n *node) bool { return n == damaged })
		for _, n := range append(others[:2:2], damaged) {
			s.cutPower(n)
			s.reap(n)
		}
		s.harm(damaged, []byte(text))
		s.start(damaged)
		s.await("the damaged node runs", time.Second, damaged.running)
		copied := damaged.Raft.Replica(ident.MetaGroup)
		s.expect(copied != nil && copied.AwaitsRepair(), "the copy has not stopped, so the scene shows nothing")
		s.startAll(damaged)
		s.await("a leader", 20*time.Second, func() bool { return s.leader(ident.MetaGroup) != nil && copied.IsUpToDate() })
	})
}

func TestItIsNotSafeToStopANodeWhileAnotherIsStopping(t *testing.T) {
	stage(t, 3, 3, 3, func(s scene) {
		leader, followers := s.copies()
		s.expect(s.safeToStop(leader, followers[1]), "it is not safe to stop %s at first", followers[1].name)
		followers[0].loop.Post(followers[0].StepDown)
		s.pass(2 * time.Second)
		s.expect(!s.safeToStop(leader, followers[1]), "it is safe to stop %s", followers[1].name)
	})
}
