package sim

// The tests here are the failures that brokers of this kind are known for. Three
// more need a finer hand than a whole node allows, and are in package multiraft:
// TestATruncatedChangeDoesNotBlockLaterOnes, TestAHandoverToANodeThatDiesIsGivenUp
// and TestAPromotionThatTheLongestLogHasNotHeardOf.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/net/peer"
)

// A move is the events placed, proposed and changed (AddLearner), created,
// proposed and changed (Promote), elected if the leader leaves, proposed and
// changed (Demote, Remove) and erased. A crash at "proposed" is before a step,
// and one at "changed" is after it.
const eventsOfAMove = 11

func TestACrashAtEveryStepOfAMove(t *testing.T) {
	victims := []struct {
		name string
		find func(s scene, departing *node) *node
	}{
		{"leader", func(s scene, _ *node) *node { return s.lastLeader(s.group) }},
		{"target", func(s scene, _ *node) *node { return s.target() }},
		{"departing", func(_ scene, departing *node) *node { return departing }},
		{"metadata leader", func(s scene, _ *node) *node { return s.lastLeader(ident.MetaGroup) }},
	}
	for _, victim := range victims {
		for leaving, events := range map[string]int{"follower": eventsOfAMove, "leader": eventsOfAMove + 1} {
			for step := range events {
				t.Run(fmt.Sprintf("%s/%s leaves/%d", victim.name, leaving, step), func(t *testing.T) {
					t.Parallel()
					for _, away := range []time.Duration{10 * time.Millisecond, 4 * time.Second} {
						stage(t, 1, 5, 5, func(s scene) {
							s.traffic()
							departing, followers := s.copies()
							if leaving == "follower" {
								departing = followers[0]
							}
							s.drain(departing)
							seen := 0
							s.at("the step", func(string) bool { seen++; return seen > step }, func() {
								s.cutPower(victim.find(s, departing))
							})
							s.pass(away)
						})
					}
				})
			}
		}
	}
}

// lastLeader is the node that was last elected, even if it is handing over.
func (s scene) lastLeader(id ident.Group) *node {
	a := s.groups[id]
	var term uint64
	for t := range a.leaders {
		term = max(term, t)
	}
	m, _ := a.config().Find(a.leaders[term])
	return s.disks[m.Node].node
}

func TestATargetThatDiesForGood(t *testing.T) {
	// The learner is added in version 2 of the configuration.
	for when, version := range map[string]uint64{"as a learner": 2, "as a reserve": 3, "as a voter": 4} {
		t.Run(when, func(t *testing.T) {
			stage(t, 5, 6, 6, func(s scene) {
				s.traffic()
				_, followers := s.copies()
				s.drain(followers[0])
				s.at(when, func(event string) bool {
					return event == "changed" && len(s.config().Members) == 4 && s.config().Version == version
				}, func() {
					target := s.target()
					s.cutPower(target)
					target.scrapped = true
				})
				s.confirm(s.queue, followers[1], 1, 5*time.Second)
			})
		})
	}
}

// The leader begins a move, and then hears no more from the metadata: not even
// that its target is being drained too.
func TestALeaderActingOnStalePlacement(t *testing.T) {
	stage(t, 5, 7, 7, func(s scene) {
		s.traffic()
		leader, followers := s.copies()
		var target *node
		var mend func()
		s.drain(followers[0])
		s.at("the move begins", func(event string) bool { return event == "proposed" }, func() {
			leader.Mesh.Handle(peer.ToFeed, func(ident.Node, []byte) {})
			target = s.target()
			mend = s.sever([]*node{leader}, []*node{target})
		})
		s.drain(target)
		s.await("a new placement", 10*time.Second, func() bool {
			return !slices.Contains(s.metadata.Queues.Record(s.group).Desired, target.identity.id)
		})
		mend()
		s.await("the stale move", 5*time.Second, func() bool { return slices.Contains(s.voters(s.group), target) })
		s.pass(10 * time.Second)
		m, _ := s.record(target)
		s.expect(m.State == meta.Draining, "%s is %v, with a voter on it", target.name, m.State)
		q := s.metadata.Queues.Record(s.group)
		s.expect(q.Settled != q.Generation, "generation %d is settled, and the leader has never heard of it", q.Generation)
		s.kill(leader)
	})
}

// Frames from the leader are held up until long after their addressee has been
// removed, and the node has been given a new copy.
func TestALateMessageForARemovedReplica(t *testing.T) {
	stage(t, 5, 4, 4, func(s scene) {
		s.traffic()
		leader, followers := s.copies()
		late, other := followers[0], s.bystander()
		s.net.Delay = func(from, to string) time.Duration {
			if from == leader.name && to == late.name {
				return 8 * time.Second
			}
			return s.frameDelay(from, to)
		}
		s.pass(500 * time.Millisecond)
		s.net.Delay = s.frameDelay
		removed := late.Raft.Replica(s.group).ID()
		s.drain(late)
		s.await("the removal", 6*time.Second, func() bool { return s.config().Removed(removed) })
		s.pass(10 * time.Second)
		s.expect(!late.Raft.Has(s.group), "the removed replica is still there, or is back")

		s.order(meta.Undrain{Selection: named(late)})
		s.await("the undrain", time.Second, func() bool { return !s.departing(late) })
		s.drain(other)
		s.awaitDrained(other, time.Minute)
		s.expect(late.Raft.Replica(s.group).ID() > removed, "the replica's ID is used again")
	})
}

func TestAQueueDeletedAndDeclaredAgainMidMove(t *testing.T) {
	for step := range eventsOfAMove - 1 {
		stage(t, 2, 5, 5, func(s scene) {
			leader, followers := s.copies()
			s.confirm(s.queue, leader, 20, time.Second)
			s.queues = nil // Its messages are meant to be lost.
			var next *queue
			s.drain(followers[0])
			seen := 0
			s.at("the step", func(string) bool { seen++; return seen > step }, func() {
				s.stall(s.target(), 300*time.Millisecond)
				s.insist("delete q", func(ch *broker.Channel, done func(*amqp.Error)) {
					ch.DeleteQueue("q", false, false, func(_ int, err *amqp.Error) { done(err) })
				}, func() { s.declare("q", nil, func(q *queue) { next = q }) })
			})
			s.await("the new queue", 10*time.Second, func() bool { return next != nil })
			s.expect(s.recordOf(next).Group != s.group, "the new queue is the old group")
			s.confirm(next, leader, 5, 5*time.Second) // Its node still has the old record.
			s.newConsumer(next).start()
		})
	}
}

// F is cut off, messages are confirmed on L and N, L stops, N returns with an
// empty or old disk, and F heals. F and N must not make a majority.
func TestAForgetfulCopyAndALaggardConfirmNothing(t *testing.T) {
	for _, kind := range []string{"empty", "old"} {
		t.Run(kind, func(t *testing.T) {
			stage(t, 5, 9, 9, func(s scene) {
				l, followers := s.copies()
				n, f, client := followers[0], followers[1], s.bystander()
				disk := memdisk.New()
				if kind == "old" {
					disk = n.disk.Clone()
				}
				mend := s.isolate(f)
				s.confirm(s.queue, l, 10, time.Second)
				s.pass(3 * time.Second)
				s.kill(l)
				s.kill(n)
				s.replaceDisk(n, disk)
				s.start(n)
				mend()

				confirmed, answered := s.send(s.queue, client, 1), false
				s.connect(func(n *node) bool { return n == f }, func(k *connection) {
					k.send(func(ch *broker.Channel) {
						ch.Get("q", false, func(_ *broker.Delivery, err *amqp.Error) { answered = answered || err == nil })
					})
					s.After(24*time.Second, k.abandon)
				})
				s.pass(25 * time.Second)
				s.expect(confirmed() == 0 && !answered, "the queue answered without its confirmed messages")
				s.start(l)
				s.newConsumer(s.queue).start()
			})
		})
	}
}

func TestAConsumerThatReconnectsAtOnceDoesNotOvertake(t *testing.T) {
	for name, stop := range map[string]func(*cluster, *node){"killed": (*cluster).kill, "silent": (*cluster).cutPower} {
		t.Run(name, func(t *testing.T) {
			stage(t, 8, 5, 5, func(s scene) {
				q := s.queue
				s.confirm(q, s.nodes[0], 10, time.Second)
				o := &consumer{c: s.cluster, queue: q, prefetch: 3, workMax: 1000 * time.Hour}
				o.start()
				s.await("three deliveries", time.Second, func() bool { return len(q.Deliveries) == 3 })
				o.workMax = 0
				stop(s.cluster, o.connection.node)
				s.await("three more", 5*time.Second, func() bool { return len(q.Deliveries) >= 6 })
				for i, d := range q.Deliveries[3:6] {
					s.expect(int(d.Message) == i && d.Redelivered, "after the reconnection, delivery %d is %+v", i, d)
				}
			})
		})
	}
}

// Nothing answers for the rack, not even with a refusal. A drain that waited out
// one silence for each queue would take minutes.
func TestARackThatVanishesSilentlyIsWaitedForOnce(t *testing.T) {
	stage(t, 2, 12, 4, func(s scene) {
		for i := range 200 {
			s.declare(fmt.Sprint("idle", i), nil, func(*queue) {})
		}
		s.await("the declares", time.Minute, func() bool { return len(s.queues) == 201 })
		s.awaitRest(time.Minute)
		s.traffic()
		rack := s.oneRack()
		for _, n := range rack {
			s.cutPower(n)
		}
		s.drain(rack...)
		deadline := s.Now() + 6*time.Second
		for _, n := range rack {
			s.awaitDrained(n, deadline-s.Now())
		}
	})
}
