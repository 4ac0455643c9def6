package sim

// The tests here are bugs that seeds found (journal/bugs.md), set up by hand.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

func (s scene) wipe(n *node) {
	s.cutPower(n)
	s.replaceDisk(n, memdisk.New())
	n.identity = nil
}

func (s scene) on(n *node) func(*node) bool { return func(o *node) bool { return o == n } }

// Seed 46.
func TestWhatALeavingConsumerNeverSawIsFlaggedIfOthersArePastIt(t *testing.T) {
	stage(t, 2, 4, 4, func(s scene) {
		leader, _ := s.copies()
		far := s.bystander()
		stays := &consumer{c: s.cluster, queue: s.queue, shared: true, prefetch: 50, suits: s.on(leader)}
		leaves := &consumer{c: s.cluster, queue: s.queue, shared: true, prefetch: 50, suits: s.on(far)}
		stays.start()
		leaves.start()
		s.pass(100 * time.Millisecond)
		mend := s.cut([]*node{leader}, []*node{far})
		s.confirm(s.queue, leader, 6, time.Second)
		leaves.stop()
		s.pass(100 * time.Millisecond)
		mend()
	})
}

// Seeds 1254 and 5139.
func TestNothingShrinksToTwoCopiesWhileANodeIsAway(t *testing.T) {
	stage(t, 2, 3, 3, func(s scene) {
		away := s.nodes[2]
		s.kill(away)
		s.pass(70 * time.Second)
		q := s.declareNow("late", nil)
		s.expect(len(s.recordOf(q).InitialMembers) == 3, "a queue was bootstrapped on %s", s.names(s.recordOf(q).InitialMembers))
		s.expect(len(s.voters(ident.MetaGroup)) == 3, "the metadata has %d voters", len(s.voters(ident.MetaGroup)))
		s.start(away)
		s.awaitRest(time.Minute)
		s.wipe(s.nodes[1])
	})
}

// Seed 1810. One follower's disk is gone, but nobody has noticed yet. The other
// is leaving, and restarts just as its replacement is ready.
func TestAVoterIsNotDroppedOnTheWordOfADeadOne(t *testing.T) {
	stage(t, 5, 7, 7, func(s scene) {
		s.traffic()
		_, followers := s.copies()
		s.drain(followers[0])
		s.at("a learner", func(event string) bool {
			if event == "proposed" {
				s.cutPower(followers[1])
			}
			return event == "changed"
		}, func() { s.kill(followers[0]) })
		s.wipe(followers[1])
		s.pass(3 * time.Second)
	})
}

// Seed 3522. The leader loses its majority, and regains it in the same term,
// with a dead gateway's Consume in its log.
func TestALeaderThatResumesKnowsWhatItHadProposed(t *testing.T) {
	stage(t, 2, 5, 5, func(s scene) {
		leader, followers := s.copies()
		s.confirm(s.queue, leader, 6, time.Second)
		mend := s.sever([]*node{leader}, followers)
		mendOthers := s.sever(followers[:1], followers[1:])
		o := &consumer{c: s.cluster, queue: s.queue, prefetch: 3, suits: s.on(s.bystander())}
		o.start()
		s.pass(100 * time.Millisecond)
		o.suits = s.on(leader)
		s.cutPower(o.connection.node)
		s.pass(3 * time.Second)
		mend()
		s.pass(time.Second)
		mendOthers()
	})
}

// Seed 8103.
func TestADeadGatewaysLastConsumeTakesNoMessages(t *testing.T) {
	stage(t, 2, 4, 4, func(s scene) {
		leader, _ := s.copies()
		dies := s.bystander()
		s.confirm(s.queue, dies, 1, time.Second)
		s.net.Delay = func(from, to string) time.Duration {
			if from == dies.name {
				return 50 * time.Millisecond
			}
			return s.frameDelay(from, to)
		}
		o := &consumer{c: s.cluster, queue: s.queue, prefetch: 50, suits: s.on(dies)}
		o.start()
		s.pass(time.Millisecond)
		o.suits, s.net.Delay = s.on(leader), s.frameDelay
		s.cutPower(dies)
		s.pass(100 * time.Millisecond)
		s.confirm(s.queue, leader, 6, time.Second)
		s.pass(7 * time.Second)
	})
}

// Seed 776.
func TestAFounderThatWasDownStillVotesWhileItIsLeaving(t *testing.T) {
	stage(t, 3, 3, 3, func(s scene) {
		late := s.nodes[2]
		s.kill(late)
		s.pass(2 * time.Second)
		q := s.declareNow("late", nil)
		s.confirm(q, s.nodes[0], 3, 5*time.Second)
		s.newConsumer(q).start()
		paused := true
		s.order(meta.SetMoves{Paused: &paused})
		s.pass(100 * time.Millisecond)
		s.addNode()
		s.pass(2 * time.Second)
		s.drain(late)
		s.await("a placement", 5*time.Second, func() bool { return len(s.recordOf(q).Leaving) > 0 })
		s.wipe(s.leader(s.recordOf(q).Group)) // It would have offered the late one a copy.
		s.start(late)
		s.await("a new leader", 2*time.Minute, func() bool { return s.leader(s.recordOf(q).Group) != nil })
		resume := false
		s.order(meta.SetMoves{Paused: &resume})
	})
}

// Found on real processes. No mark exposes the old disk, and the only other copy of what it forgot is late.
func TestAnOldDiskAfterABlackoutLosesNothing(t *testing.T) {
	stage(t, 8, 3, 3, func(s scene) {
		leader, followers := s.copies()
		s.pass(3 * time.Second)
		old, mend := followers[0].disk.Clone(), s.isolate(followers[1])
		s.confirm(s.queue, leader, 10, time.Second)
		s.blackout(leader)
		s.replaceDisk(followers[0], old)
		mend()
		s.pass(10 * time.Second)
		s.newConsumer(s.queue).start()
	})
}

// Found by reading. A learner waits for a voter that is down to be given up, and
// dies just as it is. Promoted, it would leave two live voters of four.
func TestALearnerIsNotPromotedOnItsLastWords(t *testing.T) {
	stage(t, 5, 7, 7, func(s scene) {
		s.traffic()
		leader, followers := s.copies()
		s.drain(followers[0])
		var learner *node
		s.at("a learner", func(event string) bool { return event == "changed" }, func() {
			learner = s.target()
			s.kill(followers[1])
		})
		s.at("a placement without the voter", func(event string) bool { return event == "placed" }, func() { s.cutPower(learner) })
		s.pass(100 * time.Millisecond)
		s.confirm(s.queue, leader, 3, 10*time.Second)
	})
}

// Seed 24714. Two nodes have just lost their disks, and nobody has noticed yet.
func TestQueuesAreNotFoundedOnNodesThatHaveJustDied(t *testing.T) {
	stage(t, 3, 7, 7, func(s scene) {
		leader := s.leader(ident.MetaGroup)
		doomed := s.where(func(n *node) bool { return n != leader && !slices.Contains(s.voters(s.group), n) })[:2]
		s.wipe(doomed[0])
		s.wipe(doomed[1])
		s.pass(50 * time.Millisecond) // Their last answers count for 20 ms.
		var names []meta.Name
		for i := range 40 {
			d := meta.DeclareQueue{VHost: "/", Name: fmt.Sprint("late", i), Durable: true}
			names = append(names, meta.Name{VHost: d.VHost, Name: d.Name})
			leader.loop.Post(func() { leader.Feed.Do(d, func(_ meta.Result, err error) { s.must(err) }) })
		}
		for _, name := range names {
			s.await(name.Name+" has a leader", 10*time.Second, func() bool {
				record := s.metadata.Queues.Lookup(name)
				return record != nil && s.leader(record.Group) != nil
			})
		}
	})
}

// As seed 24714, but for imported definitions.
func TestImportedQueuesAreNotFoundedOnNodesThatHaveJustDied(t *testing.T) {
	stage(t, 3, 7, 7, func(s scene) {
		var d meta.Definitions
		for i := range 40 {
			d.Queues = append(d.Queues, &meta.Queue{VHost: "/", Name: fmt.Sprint("imported", i), Durable: true})
		}
		leader := s.leader(ident.MetaGroup)
		doomed := s.where(func(n *node) bool { return n != leader && !slices.Contains(s.voters(s.group), n) })[:2]
		s.wipe(doomed[0])
		s.wipe(doomed[1])
		leader.loop.Post(func() { leader.Feed.Do(meta.Import{Definitions: d}, func(_ meta.Result, err error) { s.must(err) }) })
		for _, q := range d.Queues {
			name := meta.Name{VHost: q.VHost, Name: q.Name}
			s.await(q.Name+" has a leader", 10*time.Second, func() bool {
				record := s.metadata.Queues.Lookup(name)
				return record != nil && s.leader(record.Group) != nil
			})
		}
	})
}

// Seed 462111. Of the nodes that stay, only one is up.
func TestAQueueIsNotFoundedOnOneNodeWhileOthersAreDraining(t *testing.T) {
	stage(t, 3, 5, 5, func(s scene) {
		s.kill(s.nodes[1])
		s.kill(s.nodes[2])
		s.pass(3 * time.Second)
		s.drain(s.nodes[3], s.nodes[4])
		s.await("a drain", 5*time.Second, func() bool { return s.departing(s.nodes[3]) })
		q := s.declareNow("late", nil)
		s.confirm(q, s.nodes[0], 3, 5*time.Second)
		s.expect(len(s.recordOf(q).InitialMembers) == 3, "a queue was bootstrapped on %s", s.names(s.recordOf(q).InitialMembers))
		s.newConsumer(q).start()
	})
}

// Seeds 461120 and 1070104. The last that a voter does is to let in the learner
// that replaces a retired one. That one is down, but will return.
func TestAVoterIsNotDroppedOnAnAnswerFromBeforeItsReplacementJoined(t *testing.T) {
	stage(t, 5, 7, 7, func(s scene) {
		s.traffic()
		_, followers := s.copies()
		s.kill(followers[0])
		s.pass(2 * time.Second)
		s.drain(followers[0])
		s.at("a learner", func(event string) bool { return event == "changed" }, func() { s.cutPower(followers[1]) })
		s.wipe(followers[1])
		s.pass(3 * time.Second)
	})
}

// Seed 1219459 and five more. A retired voter is away, and is demoted. Before its
// replacement is promoted, one of the two that are left loses its disk.
func TestAPairThatLosesADiskGoesOnWhenTheDemotedVoterReturns(t *testing.T) {
	for _, leaderIsLost := range []bool{false, true} {
		stage(t, 5, 7, 7, func(s scene) {
			s.traffic()
			leader, followers := s.copies()
			s.kill(followers[0])
			s.pass(2 * time.Second)
			s.drain(followers[0])
			s.at("two voters", func(string) bool { return s.config().Voters() == 2 }, func() {
				if leaderIsLost {
					followers[1] = leader
				}
				s.cutPower(followers[1])
			})
			s.wipe(followers[1])
			s.pass(3 * time.Second)
		})
	}
}

// Seed 4461348 and three more. Two nodes are open, one is draining, and one is gone
// for good. Bootstrapped on that one, a queue would not survive the loss of another.
func TestAQueueIsFoundedOnADrainingNodeRatherThanADownOne(t *testing.T) {
	stage(t, 3, 4, 4, func(s scene) {
		gone := s.bystander()
		s.kill(gone)
		s.pass(3 * time.Second)
		leaving := s.voters(s.group)[0]
		s.drain(leaving)
		s.await("a drain", 5*time.Second, func() bool { return s.departing(leaving) })
		q := s.declareNow("late", nil)
		initialMembers := s.recordOf(q).InitialMembers
		s.expect(len(initialMembers) == 3 && !slices.Contains(initialMembers, gone.identity.id), "a queue was bootstrapped on %s", s.names(initialMembers))
	})
}

// Seed 6010181. A node has just died, and the metadata has yet to say so.
func TestAQueueIsNotFoundedOnEvenOneNodeThatHasJustDied(t *testing.T) {
	stage(t, 3, 4, 4, func(s scene) {
		leader := s.leader(ident.MetaGroup)
		dead := s.any(func(n *node) bool { return n != leader && !slices.Contains(s.voters(s.group), n) })
		if dead == nil {
			dead = s.any(func(n *node) bool { return n != leader })
		}
		s.cutPower(dead)
		s.pass(50 * time.Millisecond)
		for _, q := range s.declareThrough(leader, 8) {
			s.expect(!slices.Contains(q.InitialMembers, dead.identity.id), "%s was bootstrapped on %s", q.Name, s.names(q.InitialMembers))
		}
	})
}

func (s scene) declareThrough(n *node, count int) (records []*meta.Queue) {
	for i := range count {
		q := meta.Queue{VHost: "/", Name: fmt.Sprint("new", i), Durable: true}
		n.loop.Post(func() {
			n.Feed.Do(q.Declaration(), func(r meta.Result, err error) {
				s.must(err)
				records = append(records, r.Queue)
			})
		})
	}
	s.await("the declarations", 30*time.Second, func() bool { return len(records) == count })
	return records
}
