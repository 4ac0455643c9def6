package sim

import (
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/server/core"
	"github.com/drover-mq/drover/test/lab/history"
)

// TestCramped runs few seeds unless it is asked for more, since each writes many megabytes.
func TestCramped(t *testing.T) {
	if *oneSeed < 0 && *seedRange == flag.Lookup("seeds").DefValue {
		runSeeds(t, Cramped, []uint64{0, 1, 2, 3, 4, 5})
		return
	}
	runChosenSeeds(t, Cramped)
}

func TestGrowingDrains(t *testing.T) { runFewSeeds(t, GrowingDrains, 12) }

const (
	// A small disk has about 9 MiB free, and its alarm starts at 1.6.
	smallDisk  = 32 << 20
	heavyBytes = 8 << 10 // of one message
)

// stageOnSmallDisks is stage, with each node in a rack of its own.
// The last seed has segments that are smaller than a batch of messages.
func stageOnSmallDisks(t *testing.T, nodes int, script func(scene)) {
	stageRoundsOnSmallDisks(t, 1, nodes, script)
}

// stageRoundsOnSmallDisks plays three seeds in each round.
func stageRoundsOnSmallDisks(t *testing.T, rounds, nodes int, script func(scene)) {
	stageOnSmallDisksUntil(t, func(played int) bool { return played >= 3*rounds }, nodes, script)
}

// untilReached ends a scene that few seeds bring to its case: after some rounds, and once three seeds have reached it or a hundred have tried.
func untilReached(rounds int, reached *int) func(played int) bool {
	return func(played int) bool { return played >= 3*rounds && *reached >= 3 || played >= 100 }
}

func stageOnSmallDisksUntil(t *testing.T, isEnough func(played int) bool, nodes int, script func(scene)) {
	t.Parallel()
	for i := 0; !isEnough(i); i++ {
		seed, segmentBytes := uint64(i), []int{smallDisk / 64, smallDisk / 64, 64 << 10}[i%3]
		var story io.Writer
		if *oneSeed == int64(seed) {
			story = os.Stdout
		}
		c := newCluster(seed, story)
		err := c.play(func() {
			c.found(shape{
				nodes: nodes, racks: nodes, netDelay: 500 * time.Microsecond, diskDelay: time.Millisecond,
				diskBytes: []int64{smallDisk}, otherPart: 0.65,
				config: core.Config{SegmentBytes: segmentBytes, CacheBytes: 16 << 10, CheckpointBytes: 4 << 10},
			})
			q := c.declareNow("q", nil)
			c.awaitRest(time.Minute)
			script(scene{c, q, c.recordOf(q).Group})
			if len(q.Consumers) == 0 {
				scene{cluster: c}.consume(q, c.nodes[0])
			}
			c.settle()
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// flood publishes about so many bytes at once through a node, and returns the publisher.
func (s scene) flood(through *node, bytes int, exchange string, queues ...*queue) *publisher {
	p := &publisher{
		c: s.cluster, exchange: exchange, key: queues[0].Name, queues: queues, bodyBytesMax: 2 * heavyBytes,
		stopped: true, suits: func(n *node) bool { return n == through },
	}
	s.publishers = append(s.publishers, p)
	p.connect()
	for range bytes / heavyBytes {
		p.publish()
	}
	return p
}

func (s scene) hoard(q *queue, bytes int) {
	p := s.flood(s.nodes[0], bytes, "", q)
	s.await("the backlog is confirmed", time.Minute, func() bool { return p.unanswered == 0 })
}

// occupy has another program take all but so much of a node's disk, and returns what undoes that.
func (s scene) occupy(n *node, freeBytes int64) (undo func()) {
	free, _, _ := n.disk.Space()
	s.addOtherFile(n.disk, "other", free-freeBytes)
	return func() { s.must(n.disk.Remove("other")) }
}

func (s scene) awaitWarning(code health.Code) *meta.Status {
	for range 20 {
		s.pass(time.Second)
		if status := s.status(); status != nil && slices.ContainsFunc(status.Warnings, func(w health.Warning) bool { return w.Code == code }) {
			return status
		}
	}
	s.expect(false, "status has no warning %s", code)
	return nil
}

func (s scene) consume(q *queue, through *node) {
	o := s.newConsumer(q)
	o.workMax, o.gets, o.prefetch, o.suits = time.Millisecond, false, 100, func(n *node) bool { return n == through }
	o.start()
}

func (s scene) awaitConsumed(q *queue, count int) {
	s.await(fmt.Sprint(count, " messages are consumed"), time.Minute, func() bool {
		return len(q.fates) >= count && !slices.ContainsFunc(q.fates[:count], func(f fate) bool { return !f.acked })
	})
}

func (s scene) expectNobodyRefused() {
	s.expect(s.counts["nacks"] == 0, "%d publishes were nacked", s.counts["nacks"])
}

func TestOneFullDiskBlocksNobodyWhileThereIsRoom(t *testing.T) {
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			stageOnSmallDisks(t, 5, func(s scene) {
				s.hoard(s.queue, 1<<20)
				s.traffic()
				full, followers := s.copies()
				if role == "follower" {
					full = followers[0]
				}
				full.disk.SetFull(true)
				s.await("the copy is replaced", 10*time.Second, func() bool { return !slices.Contains(s.voters(s.group), full) })
				s.awaitWarning(health.DiskFull)
				s.expect(s.counts["channels blocked"] == 0, "a publisher was blocked")
				s.expectNobodyRefused()
				full.disk.SetFull(false)
			})
		})
	}
}

func TestOnlyThePublishersOfAQueueThatCannotMoveAreHeld(t *testing.T) {
	stageOnSmallDisks(t, 4, func(s scene) {
		undoSpare := s.occupy(s.bystander(), 3500<<10)
		s.hoard(s.queue, 2<<20)
		s.pass(10 * time.Second) // Its spills would free room, and end the alarm.
		var others []*queue
		for i := range 4 {
			others = append(others, s.declareNow(fmt.Sprint("other", i), nil))
		}
		gateway, followers := s.copies()
		undo := s.occupy(followers[0], 1<<20)
		s.pass(3 * time.Second)

		held := s.send(s.queue, gateway, 5)
		for _, q := range others {
			s.confirm(q, gateway, 5, time.Second)
			s.consume(q, gateway)
		}
		status := s.awaitWarning(health.PublishersBlocked)
		s.expect(status.Health == health.Critical && !status.Converged, "the status is %+v", status)
		s.expect(len(status.Blocked) == 1 && status.Blocked[0].Queue == "q", "blocked are %+v", status.Blocked)
		s.pass(time.Minute)
		s.expect(held() == 0 && s.counts["channels blocked"] == 1, "%d confirms, %d channels blocked", held(), s.counts["channels blocked"])

		undoSpare()
		s.await("the held publishes are confirmed", 15*time.Second, func() bool { return held() == 5 })
		s.expectNobodyRefused()
		undo()
	})
}

func TestWithOneCopyFullAndAnotherDeadConsumingAndPurgingWork(t *testing.T) {
	stageRoundsOnSmallDisks(t, 7, 3, func(s scene) {
		purged := s.declareNow("purged", nil)
		purged.optional = true
		s.hoard(s.queue, 1<<20)
		s.hoard(purged, 1<<20)
		backlog := len(s.queue.Publishes)
		survivor, followers := s.copies()
		undo := s.occupy(followers[0], 0)
		s.flood(survivor, 256<<10, "", s.queue) // before the full node has noticed
		s.pass(3 * time.Second)
		s.flood(survivor, 4<<20, "", s.queue)
		s.pass(10 * time.Second)
		s.kill(followers[1])

		s.consume(s.queue, survivor)
		s.awaitConsumed(s.queue, backlog)
		dropped := 0
		s.insist("purge", func(ch *broker.Channel, done func(*amqp.Error)) {
			ch.PurgeQueue(purged.Name, func(n int, err *amqp.Error) { dropped += n; done(err) })
		}, nil)
		s.await("the purge", 10*time.Second, func() bool { return dropped == len(purged.Publishes) })
		for i := range purged.Publishes {
			purged.Publishes[i].Outcome = history.Unanswered // They are not to be delivered.
		}
		undo()
	})
}

func TestAFullCopyThatMissedMessagesRecoversOnceTheyAreConsumed(t *testing.T) {
	stageOnSmallDisks(t, 3, func(s scene) {
		s.hoard(s.queue, 3<<20)
		s.pass(10 * time.Second)
		gateway, followers := s.copies()
		mend := s.isolate(followers[0])
		s.pass(3 * time.Second)
		p := s.flood(gateway, 2<<20, "", s.queue)
		s.await("the confirms", time.Minute, func() bool { return p.unanswered == 0 })
		s.occupy(followers[0], 0)
		mend()
		s.awaitWarning(health.DiskFull)

		s.consume(s.queue, gateway)
		s.await("its own copy makes room", time.Minute, func() bool { return !followers[0].DiskFull() })
		s.confirm(s.queue, gateway, 1, 10*time.Second)
	})
}

// The operator knows only what status prints, and that the third machine will never return.
func TestAQueueWhoseOnlyOtherVoterHasNoRoomToFillIsConsumedAfterAWaiver(t *testing.T) {
	stageOnSmallDisks(t, 3, func(s scene) {
		gateway, followers := s.copies()
		s.occupy(followers[0], 3<<20)
		mend := s.isolate(followers[0])
		s.pass(3 * time.Second)
		p := s.flood(gateway, 4<<20, "", s.queue)
		s.await("the confirms", time.Minute, func() bool { return p.unanswered == 0 })
		s.pass(10 * time.Second)
		mend()
		s.await("it is filling", 10*time.Second, followers[0].Raft.Replica(s.group).Filling)
		s.expect(s.scrapOf(followers[1]), "the third machine lives")
		s.consume(s.queue, gateway)
	})
}

// The leader cannot withdraw entries of an earlier term, since the voter that is gone may have committed them.
// The operator knows only what status prints, and that the third machine will never return.
func TestAQueueIsConsumedThoughItsOnlyOtherVoterHasNoRoomForOldEntries(t *testing.T) {
	stageOnSmallDisks(t, 3, func(s scene) {
		s.hoard(s.queue, 1<<20)
		backlog := len(s.queue.Publishes)
		leader, followers := s.copies()
		p := s.flood(leader, heavyBytes, "", s.queue)
		s.pass(10 * time.Second)
		mend := s.isolate(leader)
		p.bodyBytesMin, p.bodyBytesMax = 1<<20, 2<<20 // No spare file of the log holds such a message.
		p.publish()
		s.pass(200 * time.Millisecond)
		s.kill(leader)
		s.expect(s.scrapOf(followers[1]), "the third machine lives")
		undo := s.occupy(followers[0], 0)
		s.pass(3 * time.Second)
		mend()
		s.start(leader)
		s.pass(5 * time.Second)
		s.consume(s.queue, leader)
		s.lookAfter()
		s.await("the backlog is consumed", time.Minute, func() bool { return s.queue.fates[backlog-1].acked })
		undo()
	})
}

// The voter stops at the withheld entry. In the seeds where the leader has not stored that commit, nobody is elected, so no checkpoint can come.
func TestAQueueIsNotCalledWreckedWhenItsLeaderDiesJustAfterWithholding(t *testing.T) {
	reached := 0
	stageOnSmallDisksUntil(t, untilReached(6, &reached), 3, func(s scene) {
		s.hoard(s.queue, 1<<20)
		backlog := len(s.queue.Publishes)
		leader, followers := s.copies()
		p := s.flood(leader, heavyBytes, "", s.queue)
		s.pass(10 * time.Second)
		mend := s.isolate(leader)
		p.bodyBytesMin, p.bodyBytesMax = 1<<20, 2<<20
		p.publish()
		s.pass(200 * time.Millisecond)
		s.kill(leader)
		s.expect(s.scrapOf(followers[1]), "the third machine lives")
		undo := s.occupy(followers[0], 0)
		s.pass(3 * time.Second)
		mend()
		s.start(leader)
		s.pass(5 * time.Second)
		s.consume(s.queue, leader)
		s.lookAfter()
		for deadline := s.Now() + time.Minute; !followers[0].Raft.Replica(s.group).Stream().HasHoles(); s.pass(250 * time.Microsecond) {
			s.expect(s.Now() < deadline, "no entry is withheld")
		}
		s.kill(leader)
		s.pass(3 * time.Second)
		s.start(leader)
		s.pass(20 * time.Second)

		if followers[0].Raft.Replica(s.group).AwaitsRepair() {
			reached++
			saysWhatToDo := false
			for _, w := range s.awaitWarning(health.DamageUnrepaired).Warnings {
				s.expect(w.Code != health.QueuesWrecked, "one copy is sound, and status says: %s", w.Message)
				saysWhatToDo = saysWhatToDo || strings.Contains(w.Message, "until you make room")
			}
			s.expect(saysWhatToDo, "status does not say what ends the wait")
		}
		undo()
		s.await("the backlog is consumed", time.Minute, func() bool { return s.queue.fates[backlog-1].acked })
	})
	if reached == 0 {
		t.Error("in no seed did the copy wait for the entry")
	}
}

func TestAFanOutIsChargedForEveryQueue(t *testing.T) {
	stageOnSmallDisks(t, 3, func(s scene) {
		var queues []*queue
		for i := range 20 {
			q, bound := s.declareNow(fmt.Sprint("fan", i), nil), false
			s.insist("bind", func(ch *broker.Channel, done func(*amqp.Error)) {
				ch.Bind(broker.Binding{Source: "amq.fanout", Destination: q.Name}, done)
			}, func() { bound = true })
			s.await("the binding", time.Minute, func() bool { return bound })
			queues = append(queues, q)
		}
		p := s.flood(s.nodes[0], 1<<20, "amq.fanout", queues...) // 20 MiB for each disk
		s.awaitWarning(health.PublishersBlocked)
		for _, n := range s.nodes {
			free, _, _ := n.disk.Space()
			s.expect(free > 0, "%s has used up its reserve", n.name)
		}
		for _, q := range queues {
			s.consume(q, s.nodes[0])
		}
		s.await("all is confirmed", time.Minute, func() bool { return p.unanswered == 0 })
		s.expectNobodyRefused()
	})
}

func TestHoldingNeedsNoMetadataMajority(t *testing.T) {
	stageOnSmallDisks(t, 9, func(s scene) {
		gateway, _ := s.copies()
		s.confirm(s.queue, gateway, 1, time.Second)
		voters := s.voters(1)
		outsiders := slices.DeleteFunc(slices.Clone(voters), func(n *node) bool { return slices.Contains(s.voters(s.group), n) })
		if len(outsiders) < 3 {
			outsiders = append(outsiders, s.any(func(n *node) bool {
				return n != gateway && slices.Contains(voters, n) && !slices.Contains(outsiders, n)
			}))
		}
		for _, n := range outsiders {
			s.kill(n)
		}
		p := s.flood(gateway, 12<<20, "", s.queue)
		s.await("the publisher is blocked", time.Minute, func() bool { return s.counts["channels blocked"] > 0 })
		s.consume(s.queue, gateway)
		s.await("all is confirmed", time.Minute, func() bool { return p.unanswered == 0 })
		s.expectNobodyRefused()
	})
}

func TestADrainThatDoesNotFitWaitsAndSaysSo(t *testing.T) { drainWhatDoesNotFit(t, 1) }

// In about one seed in fifty, the plan uses a size that is out of date. The next test stages that.
func TestADrainThatDoesNotFitAlwaysSaysSo(t *testing.T) {
	drainWhatDoesNotFit(t, 100)
}

// The drain begins before the metadata has heard of the backlog.
func TestAMoveThatWasPlannedByAnOldSizeIsTakenBack(t *testing.T) {
	reached := 0
	stageOnSmallDisksUntil(t, untilReached(2, &reached), 4, func(s scene) {
		target := s.bystander()
		undo := s.occupy(target, 3500<<10)
		s.pass(3 * time.Second)
		s.hoard(s.queue, 5<<19)
		leaving, _ := s.copies()
		s.drain(leaving)
		if s.within(time.Second, func() bool { return slices.Contains(s.recordOf(s.queue).Desired, target.Mesh.Self()) }) {
			reached++
		}

		s.pass(5 * time.Second)
		status := s.awaitWarning(health.NoRoom)
		s.expect(status.Blocked[0].Reason == meta.NoDiskRoom, "blocked are %+v", status.Blocked)
		s.confirm(s.queue, leaving, 5, time.Second)
		undo()
		s.awaitDrained(leaving, 20*time.Second)
	})
	if reached == 0 {
		t.Error("in no seed was the copy placed")
	}
}

func drainWhatDoesNotFit(t *testing.T, rounds int) {
	stageRoundsOnSmallDisks(t, rounds, 4, func(s scene) {
		undo := s.occupy(s.bystander(), 3500<<10)
		s.hoard(s.queue, 2<<20)
		s.pass(3 * time.Second)
		leaving, _ := s.copies()
		var preview *meta.Preview
		leaving.loop.Post(func() {
			leaving.Feed.PreviewDrain(meta.Drain{Selection: named(leaving)}, func(p *meta.Preview, _ error) { preview = p })
		})
		s.await("a preview", time.Second, func() bool { return preview != nil })
		s.expect(preview.Refusal(true) != nil && preview.MissingBytes > 3<<19, "the preview is %+v", preview)

		s.drain(leaving)
		status := s.awaitWarning(health.NoRoom)
		s.expect(status.Blocked[0].Reason == meta.NoDiskRoom, "blocked are %+v", status.Blocked)
		s.confirm(s.queue, leaving, 5, time.Second)
		undo()
		s.awaitDrained(leaving, 20*time.Second)
	})
}

// The only node that could take the copy is idle, and has room for it only until its log is in use.
func TestADrainIsRefusedIfItFitsOnlyBesideALogThatHasYetToGrow(t *testing.T) {
	stageOnSmallDisks(t, 4, func(s scene) {
		s.hoard(s.queue, 2<<20)
		s.pass(10 * time.Second)
		target := s.bystander() // Only now, since the planner may have moved a copy meanwhile.
		leaving, _ := s.copies()
		copyBytes := leaving.Raft.Replica(s.group).Bytes()
		undo := s.occupy(target, target.Log.LowMarkBytes()+smallDisk/50+copyBytes+128<<10)
		s.pass(3 * time.Second)
		s.expect(s.tryDrain(meta.Drain{Selection: named(leaving)}) != nil, "the drain was accepted")
		undo()
		s.pass(3 * time.Second)
		s.must(s.tryDrain(meta.Drain{Selection: named(leaving)}))
		s.awaitDrained(leaving, 20*time.Second)
	})
}

// The consumer makes what the copy lacks ever smaller, but that is no progress of the move.
func TestACopyWithNoRoomIsNamedThoughItsQueueIsConsumed(t *testing.T) {
	t.Parallel()
	consumeSlowly := func(s scene) {
		o := s.newConsumer(s.queue)
		o.workMax, o.gets, o.prefetch, o.autoAck = 400*time.Millisecond, false, 1, false
		o.start()
	}
	t.Run("a drain's target", func(t *testing.T) {
		stageOnSmallDisks(t, 4, func(s scene) {
			target, limit := s.bystander(), int64(16<<10)
			s.order(meta.SetMoves{Paused: new(true)}) // Or the planner may give the target its copy before there is a limit.
			s.hoard(s.queue, 2<<20)
			s.order(meta.SetMoves{Paused: new(false), BytesPerSecond: &limit})
			s.pass(10 * time.Second)
			consumeSlowly(s)
			leaving, _ := s.copies()
			s.drain(leaving)
			s.pass(time.Second)
			undo := s.occupy(target, target.Log.LowMarkBytes()+512<<10)
			s.awaitWarning(health.MovesBlocked)
			undo()
			s.awaitDrained(leaving, time.Minute)
		})
	})
	// Here the planner has no move to take back, so only the queue's leader can tell.
	t.Run("a voter that returns", func(t *testing.T) {
		stageOnSmallDisks(t, 3, func(s scene) {
			through, followers := s.copies()
			mend := s.isolate(followers[0])
			p := s.flood(through, 2<<20, "", s.queue)
			s.await("the backlog is confirmed", time.Minute, func() bool { return p.unanswered == 0 })
			undo := s.occupy(followers[0], followers[0].Log.LowMarkBytes()+512<<10)
			s.pass(10 * time.Second)
			consumeSlowly(s)
			mend()
			s.awaitWarning(health.MovesBlocked)
			undo()
		})
	})
}

func TestAFillingNodeShedsCopiesBeforeItsAlarm(t *testing.T) {
	stageOnSmallDisks(t, 6, func(s scene) {
		_, followers := s.copies()
		undo := s.occupy(followers[0], 5<<20)
		for range 30 {
			s.hoard(s.queue, 128<<10)
			s.pass(time.Second)
			s.expect(!followers[0].DiskFull(), "%s has reached its alarm", followers[0].name)
		}
		undo()
	})
}
