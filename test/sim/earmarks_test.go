package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/core"
)

// What was consumed while a node was down will never take its room. So however much has flowed, a backlog may still grow.
func TestTrafficThatIsConsumedUsesNoneOfADownNodesRoom(t *testing.T) {
	t.Parallel()
	c := newCluster(0, nil)
	err := c.play(func() {
		c.found(shape{
			nodes: 4, racks: 4, netDelay: 500 * time.Microsecond, diskDelay: time.Millisecond, diskBytes: []int64{128 << 20},
			config: core.Config{SegmentBytes: 128 << 10, CacheBytes: 16 << 10, CheckpointBytes: 4 << 10},
		})
		q := c.declareNow("q", nil)
		c.awaitRest(time.Minute)
		s := scene{c, q, c.recordOf(q).Group}
		through, followers := s.copies()
		s.hoard(q, 256<<10)
		s.order(meta.SetMoves{Paused: new(true)})
		s.pass(3 * time.Second)
		s.must(s.tryDrain(meta.Drain{Selection: named(followers[0])}))
		s.pass(3 * time.Second)
		planner := s.leader(ident.MetaGroup)
		s.kill(followers[1])
		if planner != followers[1] { // A roomy disk gets an earmark only from a planner that has not heard its size.
			s.kill(planner)
			s.start(planner)
		}
		s.await("the node's room is earmarked", time.Minute, func() bool {
			return len(through.Feed.Cluster().Earmarks) > 0
		})
		publish := func(bytes int) {
			p := s.flood(through, bytes, "", q)
			s.await("the messages are confirmed", 10*time.Second, func() bool { return p.unanswered == 0 })
		}
		o := s.newConsumer(q)
		o.workMax, o.gets, o.prefetch, o.suits = time.Millisecond, false, 100, func(n *node) bool { return n == through }
		o.start()
		for range 10 {
			publish(2 << 20)
			s.awaitConsumed(q, len(q.fates))
		}
		o.stop()
		s.pass(5 * time.Second)
		publish(8 << 20)

		s.start(followers[1])
		s.order(meta.SetMoves{Paused: new(false)})
		s.awaitDrained(followers[0], time.Minute)
		s.consume(q, through)
		c.settle()
	})
	if err != nil {
		t.Error(err)
	}
}

func TestPublishersThatADrainHoldsGoOnWhenItIsCancelled(t *testing.T) {
	for name, strike := range map[string]func(s scene, target *node){
		"with no fault":            func(scene, *node) {},
		"while the target is down": func(s scene, target *node) { s.kill(target) },
		"just after every node has restarted": func(s scene, _ *node) {
			for _, n := range s.nodes {
				s.kill(n)
			}
			s.startAll(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			stageTight(t, 0, func(s scene) {
				s.hoard(s.queue, 2<<20)
				_, followers := s.copies()
				for _, n := range s.where(func(n *node) bool { return !slices.Contains(s.voters(s.group), n) }) {
					s.occupy(n, n.Log.LowMarkBytes()+5<<20)
				}
				s.order(meta.SetMoves{Paused: new(true)})
				s.pass(6 * time.Second)
				s.must(s.tryDrain(meta.Drain{Selection: named(followers[0])}))
				s.pass(3 * time.Second)
				target := s.any(func(n *node) bool {
					return slices.Contains(s.recordOf(s.queue).Desired, n.Mesh.Self()) && !slices.Contains(s.voters(s.group), n)
				})
				strike(s, target)
				s.pass(8 * time.Second)
				p := s.flood(followers[1], 6<<20, "", s.queue)
				s.pass(3 * time.Second)
				s.expect(p.unanswered > 0, "the publisher is not held")
				s.order(meta.Undrain{Selection: named(followers[0])})
				s.await("the publisher goes on", 10*time.Second, func() bool { return p.unanswered == 0 })
				s.startAll(nil)
				s.order(meta.SetMoves{Paused: new(false)})
				s.consume(s.queue, followers[1])
			})
		})
	}
}

// growTheSmallestQueueInADrain has the only target lose its room for a while, and meanwhile offers the smallest queue more than would fit there.
func growTheSmallestQueueInADrain(t *testing.T, largerQueues, placementGroups int, spareBytes int64, isTargetFilled bool) {
	t.Parallel()
	c := newCluster(0, nil)
	c.grouping = grouping{placementGroups: placementGroups, placements: map[revision]*meta.Queue{}}
	err := c.play(func() {
		c.found(shape{
			nodes: 4, racks: 4, netDelay: 500 * time.Microsecond, diskDelay: time.Millisecond, diskBytes: []int64{128 << 20},
			config: core.Config{SegmentBytes: 128 << 10, CacheBytes: 16 << 10, CheckpointBytes: 4 << 10},
		})
		q := c.declareNow("q", nil)
		s := scene{c, q, c.recordOf(q).Group}
		s.pass(5 * time.Second)
		target := s.any(func(n *node) bool { return !slices.Contains(s.voters(s.group), n) })
		s.order(meta.SetMaintenance{Selection: named(target), On: true})
		s.order(meta.SetMoves{Paused: new(true)})
		owner := s.newGuest("owner")
		for i := range largerQueues {
			owner.declare(fmt.Sprint(i), nil, false)
			owner.publish(fmt.Sprint(i), 3*heavyBytes)
		}
		s.hoard(q, heavyBytes)
		through, followers := s.copies()
		s.order(meta.SetMaintenance{Selection: named(target)})
		s.pass(10 * time.Second)
		s.occupy(target, target.Log.LowMarkBytes()+int64(largerQueues*3*heavyBytes)+spareBytes)
		s.pass(6 * time.Second)
		s.must(s.tryDrain(meta.Drain{Selection: named(followers[0])}))
		s.pass(3 * time.Second)
		passingBytes := int64(1)
		if free, _, _ := target.disk.Space(); isTargetFilled {
			passingBytes = free - target.Log.LowMarkBytes()/2
		}
		s.addOtherFile(target.disk, "passing", passingBytes)
		s.pass(8 * time.Second)
		s.flood(through, 16<<20, "", q)
		s.pass(10 * time.Second)
		s.must(target.disk.Remove("passing"))
		s.order(meta.SetMoves{Paused: new(false)})
		s.awaitDrained(followers[0], 5*time.Minute)
		owner.leave()
		s.consume(q, through)
		c.settle()
	})
	if err != nil {
		t.Error(err)
	}
}

func TestADrainKeepsTheRoomOfItsSmallestQueue(t *testing.T) {
	growTheSmallestQueueInADrain(t, 10, 0, 8<<20, true)
}

func TestADrainOfManyQueuesKeepsTheRoomOfItsSmallest(t *testing.T) {
	growTheSmallestQueueInADrain(t, 300, 0, 8<<20, true)
}

func TestADrainKeepsTheRoomOfAPlacementGroupThatIsSplit(t *testing.T) {
	growTheSmallestQueueInADrain(t, 100, 2, 8<<20, true)
}

func TestTheGrowthOfAQueueInAPlacementGroupIsReservedInADrain(t *testing.T) {
	growTheSmallestQueueInADrain(t, 600, 1, 4<<20, false)
}
