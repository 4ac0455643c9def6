package sim

import (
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
)

// tighten gives the scene's queue 4 MiB, and twelve others 512 KiB each. It then leaves
// every node room for only 3 MiB more. It returns all the queues.
func (s scene) tighten() []*queue {
	queues := []*queue{s.queue}
	for i := range 12 {
		q := s.declareNow(fmt.Sprint("small", i), nil)
		s.hoard(q, 512<<10)
		queues = append(queues, q)
	}
	s.hoard(s.queue, 4<<20)
	s.pass(20 * time.Second)
	for _, n := range s.nodes {
		s.occupy(n, n.Log.LowMarkBytes()+smallDisk/50+3<<20)
	}
	s.pass(3 * time.Second)
	return queues
}

// copiesMade counts the copies that some queues have ever had, plus one for each queue.
func (s scene) copiesMade(queues []*queue) (copies int) {
	for _, q := range queues {
		most := 0
		for _, n := range s.where((*node).running) {
			if r := n.Raft.Replica(s.recordOf(q).Group); r != nil {
				most = max(most, int(r.Config().NextReplica))
			}
		}
		copies += most
	}
	return copies
}

// drainWhereNothingFits retires a node, dead or alive, whose largest queue fits on no other.
func (s scene) drainWhereNothingFits(dead bool) {
	queues := s.tighten()
	_, followers := s.copies()
	leaving := followers[0]
	var preview *meta.Preview
	leaving.loop.Post(func() {
		leaving.Feed.PreviewDrain(meta.Drain{Selection: named(leaving)}, func(p *meta.Preview, _ error) { preview = p })
	})
	s.await("a preview", time.Second, func() bool { return preview != nil })
	s.expect(preview.Refusal(false) == nil, "it is refused: %v", preview.Refusal(false))

	before, id := s.copiesMade(queues[1:]), leaving.Mesh.Self()
	if dead {
		s.kill(leaving)
	}
	s.drain(leaving)
	s.await("the large queue is given a place", time.Minute, func() bool {
		s.expect(!slices.ContainsFunc(s.where((*node).running), func(n *node) bool { return n.DiskFull() }), "a disk is full")
		return !slices.Contains(s.recordOf(s.queue).Desired, id)
	})
	moved := s.copiesMade(queues[1:]) - before
	s.expect(moved < preview.Copies, "%d small copies moved, and the dry run said %d", moved, preview.Copies-1)
	s.awaitDrained(leaving, time.Minute)
	s.expect(s.counts["channels blocked"] == 0, "a publisher was blocked")
	for _, q := range queues {
		s.consume(q, s.any(func(n *node) bool { return n != leaving }))
	}
}

func TestRoomIsMadeForALargeQueue(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { stageTight(t, seed, func(s scene) { s.drainWhereNothingFits(seed%2 == 1) }) })
	}
}

func stageTight(t *testing.T, seed uint64, script func(scene)) {
	t.Parallel()
	var story io.Writer
	if *oneSeed == int64(seed) {
		story = os.Stdout
	}
	c := newCluster(seed, story)
	err := c.play(func() {
		c.found(shape{
			nodes: 9, racks: 9, netDelay: 500 * time.Microsecond, diskDelay: time.Millisecond, diskBytes: []int64{smallDisk},
			config: core.Config{SegmentBytes: 128 << 10, CacheBytes: 16 << 10, CheckpointBytes: 4 << 10},
		})
		q := c.declareNow("q", nil)
		c.awaitRest(time.Minute)
		script(scene{c, q, c.recordOf(q).Group})
		c.settle()
	})
	if err != nil {
		t.Error(err)
	}
}

// The large queue has no target until others have made room for it, and grows before that.
func TestAnAcceptedDrainEndsThoughAQueueGrowsWhileRoomIsMade(t *testing.T) {
	stageTight(t, 0, func(s scene) {
		queues := s.tighten()
		_, followers := s.copies()
		for _, n := range s.voters(s.group) {
			s.must(n.disk.Remove("other"))
		}
		s.order(meta.SetMoves{Paused: new(true)})
		s.must(s.tryDrain(meta.Drain{Selection: named(followers[0])}))
		s.flood(s.nodes[0], 8<<20, "", s.queue)
		s.pass(10 * time.Second)
		s.order(meta.SetMoves{Paused: new(false)})
		s.awaitDrained(followers[0], 5*time.Minute)
		for _, q := range queues {
			s.consume(q, followers[1])
		}
	})
}

// Only one node has room for the queue, and another queue has a copy there that can go nowhere else. Both are flooded during a fault.
func TestAnAcceptedDrainKeepsItsRoomThroughAFault(t *testing.T) {
	for name, strike := range map[string]func(s scene, target, stayer *node) (mend func()){
		"the target is down": func(s scene, target, _ *node) func() {
			s.kill(target)
			return func() { s.start(target) }
		},
		"a copy that stays is down": func(s scene, target, stayer *node) func() {
			s.must(target.disk.Remove("other"))
			s.occupy(stayer, stayer.Log.LowMarkBytes()+2<<20)
			s.pass(3 * time.Second)
			s.kill(stayer)
			return func() { s.start(stayer) }
		},
		"the queue has no leader": func(s scene, _, stayer *node) func() {
			s.kill(s.disks[s.recordOf(s.queue).Leaving[0]].node)
			s.kill(stayer)
			return func() { s.startAll(nil) }
		},
		"the target looks fuller for a moment, as in a spill": func(s scene, target, stayer *node) func() {
			s.flood(stayer, 6<<20, "", s.queues[len(s.queues)-1])
			s.pass(10 * time.Second)
			free, _, _ := target.disk.Space()
			s.addOtherFile(target.disk, "passing", free-target.Log.LowMarkBytes()-1<<20)
			s.pass(3 * time.Second)
			s.must(target.disk.Remove("passing"))
			return func() {}
		},
		"another program fills the target": func(s scene, target, _ *node) func() {
			free, _, _ := target.disk.Space()
			s.addOtherFile(target.disk, "passing", free-target.Log.LowMarkBytes()/2)
			return func() { s.must(target.disk.Remove("passing")) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			stageTight(t, 0, func(s scene) {
				s.hoard(s.queue, 2<<20)
				through, followers := s.copies()
				isSpare := func(n *node) bool { return !slices.Contains(s.voters(s.group), n) }
				target := s.any(isSpare)
				closed := named(s.where(func(n *node) bool { return isSpare(n) && n != target })...)
				s.order(meta.SetMaintenance{Selection: closed, On: true})
				s.order(meta.SetMaintenance{Selection: named(followers[0]), On: true})
				s.pass(2 * time.Second)
				other := s.declareNow("other", nil)
				s.hoard(other, 256<<10)
				s.occupy(target, target.Log.LowMarkBytes()+5<<20)
				s.order(meta.SetMoves{Paused: new(true)})
				s.pass(6 * time.Second)
				s.must(s.tryDrain(meta.Drain{Selection: named(followers[0])}))

				mend := strike(s, target, followers[1])
				s.pass(8 * time.Second)
				s.flood(through, 6<<20, "", other)
				if s.leader(s.group) != nil {
					s.flood(through, 6<<20, "", s.queue)
				}
				s.pass(10 * time.Second)
				mend()
				s.order(meta.SetMoves{Paused: new(false)})
				s.awaitDrained(followers[0], time.Minute)
				s.order(meta.SetMaintenance{Selection: closed})
				s.consume(other, followers[1])
				s.consume(s.queue, followers[1])
			})
		})
	}
}

// rejectALargeLetter leaves one disk with less than twice the room that the letter needs, until undo is called.
func (g *guest) rejectALargeLetter() (undo func()) {
	g.declare("work", toQueue("dead"), false)
	g.declare("dead", nil, false)
	g.connection.send(func(ch *broker.Channel) { ch.Publish(amqp.NewMessage("", "work", nil, make([]byte, 2<<20)), false, 0) })
	g.pass(20 * time.Second)
	undo = g.occupy(g.nodes[0], 3900<<10)
	g.pass(3 * time.Second)
	g.consume("work", 1)
	g.consume("dead", 0)
	return undo
}

func TestStatusNamesADeadLetterThatIsTooLargeForADiskWithoutAlarm(t *testing.T) {
	stageOnSmallDisks(t, 3, func(s scene) {
		g := s.newGuest("owner")
		undo := g.rejectALargeLetter()
		s.awaitWarning(health.NoRoom)
		isNamed := func() bool {
			return slices.ContainsFunc(s.nodes, func(n *node) bool {
				return strings.Contains(s.warningOf(n, health.NoRoom), `2.0 MiB waits for room in queue "dead"`)
			})
		}
		for range 30 {
			s.expect(isNamed() && !s.nodes[0].DiskFull() && g.consumed == 0, "the letter does not wait, or is not named")
			s.pass(time.Second)
		}
		undo()
		s.await("the letter arrives, and the warning ends", 20*time.Second, func() bool { return g.consumed == 1 && !isNamed() })
		g.leave()
	})
}

func TestAQueueThatIsBeingDrainedDoesNotOutgrowADeadNodeThatWasRoomy(t *testing.T) {
	stageTight(t, 0, func(s scene) {
		s.hoard(s.queue, 1<<20)
		through, followers := s.copies()
		leaver, stayer := followers[0], followers[1]
		s.occupy(stayer, smallDisk/3)
		s.order(meta.SetMoves{Paused: new(true)})
		s.pass(6 * time.Second)
		s.must(s.tryDrain(meta.Drain{Selection: named(leaver)}))
		s.kill(stayer)
		s.pass(5 * time.Second)
		const offeredBytes = 12 << 20
		p := s.flood(through, offeredBytes, "", s.queue)
		s.pass(10 * time.Second)
		free, _, _ := stayer.disk.Space()
		takenBytes := int64(offeredBytes - p.unanswered*heavyBytes)
		s.expect(takenBytes < free, "the queue has taken about %d bytes, and the dead node has %d free", takenBytes, free)
		s.start(stayer)
		s.order(meta.SetMoves{Paused: new(false)})
		s.awaitDrained(leaver, time.Minute)
		s.consume(s.queue, through)
	})
}
