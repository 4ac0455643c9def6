package sim

// A queue with a living leader and a majority must not wait for a node that has
// fallen silent, even before the detector has missed it (journal/silent-stalls.md).

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

// A handover closes the queue until the transferee has taken over, or for handoverLimit.
// This transferee answered a moment ago, and the detector will not miss it for a second.
func TestAQueueIsNotClosedForAnHeirThatHasFallenSilent(t *testing.T) {
	stage(t, 5, 7, 7, func(s scene) {
		s.traffic()
		leader, _ := s.copies()
		transferee := s.disks[s.metadata.Queues.Record(s.group).Desired[1]].node
		s.confirm(s.queue, leader, 1, time.Second)
		s.isolate(transferee)
		s.pass(100 * time.Millisecond)
		leader.loop.Post(func() {
			leader.Feed.Do(meta.SetMaintenance{Selection: named(leader), On: true}, func(meta.Result, error) {})
		})
		for range 100 {
			s.confirm(s.queue, leader, 1, 100*time.Millisecond)
			s.pass(30 * time.Millisecond)
		}
		s.expect(s.leader(s.group) != leader, "%s still leads", leader.name)
	})
}

// The gateway has been quiet, but still has its session, and so its idea of who leads.
func TestAQuietPublisherDoesNotWaitForAFormerLeader(t *testing.T) {
	stage(t, 5, 7, 7, func(s scene) {
		former, followers := s.copies()
		s.confirm(s.queue, followers[1], 1, time.Second)
		s.pass(50 * time.Second)
		s.order(meta.SetMaintenance{Selection: named(former), On: true})
		s.pass(time.Second)
		s.expect(s.leader(s.group) != former, "%s still leads", former.name)
		s.isolate(former)
		s.confirm(s.queue, followers[1], 1, 100*time.Millisecond)
		s.traffic()
	})
}

// As above, but meanwhile the former leader was briefly without its majority.
func TestAQuietPublisherIsRememberedAcrossAnOutage(t *testing.T) {
	stage(t, 5, 12, 12, func(s scene) {
		former, followers := s.copies()
		gateway := s.bystander()
		s.confirm(s.queue, gateway, 1, time.Second)
		s.pass(20 * time.Second)
		s.net.NoRelays = true // Otherwise these cuts would part nobody.
		mendOne, mendOther := s.sever([]*node{former, followers[1]}, followers[:1]), s.sever([]*node{former}, followers[1:])
		s.await("the queue closes", 5*time.Second, func() bool { return s.leader(s.group) == nil })
		mendOne()
		mendOther()
		s.pass(5 * time.Second)
		s.await(former.name+" leads again", 10*time.Second, func() bool { return s.leader(s.group) == former })
		s.order(meta.SetMaintenance{Selection: named(former), On: true})
		s.pass(time.Second)
		s.expect(s.leader(s.group) != former, "%s still leads", former.name)
		s.isolate(former)
		s.confirm(s.queue, gateway, 1, 100*time.Millisecond)
		s.traffic()
	})
}

// A new session begins with the preferred leader, which need not be the one that leads.
func TestANewSessionDoesNotWaitForASilentPreferredLeader(t *testing.T) {
	stage(t, 5, 7, 7, func(s scene) {
		preferred, _ := s.copies()
		gateway := s.bystander()
		gateway.loop.Post(func() { gateway.Feed.LookupFresh("/", s.queue.Name, func(*meta.Queue, error) {}) })
		s.pass(100 * time.Millisecond)
		s.order(meta.SetMaintenance{Selection: named(preferred), On: true})
		s.pass(time.Second)
		s.expect(s.leader(s.group) != preferred, "%s still leads", preferred.name)
		s.isolate(preferred)
		s.confirm(s.queue, gateway, 1, 100*time.Millisecond)
		s.traffic()
	})
}

// The transferee falls silent in mid-move, so it answered only milliseconds before the handover is due.
func TestAQueueIsNotClosedForAnHeirThatFellSilentDuringTheMove(t *testing.T) {
	stage(t, 5, 7, 7, func(s scene) {
		s.traffic()
		leader, _ := s.copies()
		s.confirm(s.queue, leader, 1, time.Second) // A node's first publish asks the metadata's leader for the queue, and that may be the heir.
		s.drain(leader)
		s.at("a learner", func(event string) bool { return event == "changed" }, func() {
			s.isolate(s.disks[s.metadata.Queues.Record(s.group).Desired[0]].node)
		})
		for range 100 {
			s.confirm(s.queue, leader, 1, 100*time.Millisecond)
			s.pass(30 * time.Millisecond)
		}
		s.expect(s.leader(s.group) != leader, "%s still leads", leader.name)
	})
}

// The leader is left with one follower in direct reach, which goes on trusting it.
func TestTheMetadataOutlivesADeadVoterAndTwoBrokenLinks(t *testing.T) {
	stage(t, 5, 5, 5, func(s scene) {
		leader := s.leader(ident.MetaGroup)
		others := s.where(func(n *node) bool { return n != leader })
		s.kill(others[0])
		s.mends = append(s.mends, s.sever([]*node{leader}, others[1:3]))
		for range 20 {
			s.timeCommand(pick(s.cluster, leader, others[1], others[2], others[3]))
			s.pass(500 * time.Millisecond)
		}
		s.pass(servedWithin)
	})
}

func TestAQueueWhoseLeaderFallsSilentStallsForUnderASecond(t *testing.T) {
	stage(t, 20, 7, 7, func(s scene) {
		s.traffic()
		leader, _ := s.copies()
		gateway := s.bystander()
		s.confirm(s.queue, gateway, 1, time.Second)
		s.pass(s.between(0, time.Second))
		s.isolate(leader)
		s.confirm(s.queue, gateway, 1, time.Second)
	})
}
