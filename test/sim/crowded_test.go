package sim

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/core"
)

// stageCrowded founds four nodes with small disks, and declares a queue.
func stageCrowded(t *testing.T, racks int, config core.Config, script func(scene)) {
	t.Parallel()
	c := newCluster(0, nil)
	config.SegmentBytes, config.CheckpointBytes = 128<<10, 4<<10
	err := c.play(func() {
		c.found(shape{nodes: 4, racks: racks, netDelay: 500 * time.Microsecond, diskDelay: time.Millisecond, diskBytes: []int64{smallDisk}, config: config})
		q := c.declareNow("q", nil)
		c.awaitRest(time.Minute)
		script(scene{c, q, c.recordOf(q).Group})
		c.settle()
	})
	if err != nil {
		t.Error(err)
	}
}

// The backlog came in a burst, as large pages. A trickle replaces it before its copy has moved.
func TestABacklogThatATrickleReplacesStillFitsWhereItsDrainWasToPutIt(t *testing.T) {
	stageCrowded(t, 4, core.Config{SpillBytes: 8, SpillAfter: 100 * time.Millisecond}, func(s scene) {
		const depth = 1000
		stock := s.newStock(s.queue, depth, 2<<10)
		s.await("the backlog is confirmed", time.Minute, func() bool { return stock.confirmed() == depth })
		s.pass(5 * time.Second)
		leaving, _ := s.copies()
		s.occupy(s.bystander(), smallDisk*7/100+leaving.Raft.Replica(s.group).Bytes()*3/2)
		s.order(meta.SetMoves{Paused: new(true)})
		stock.consumer(100 * time.Millisecond).start()
		s.await("the backlog is replaced", 5*time.Minute, func() bool { return stock.taken > depth })

		s.order(meta.SetMoves{Paused: new(false)})
		s.drain(leaving)
		s.awaitDrained(leaving, time.Minute)
	})
}

// The only node of one rack is short of its alarm, but within the margin that moves keep.
func TestStatusNamesTheNodeWhoseLackOfRoomKeepsAQueueOnTwoRacks(t *testing.T) {
	stageCrowded(t, 3, core.Config{}, func(s scene) {
		n := s.nodes[2]
		n.identity.damaged = true
		s.must(n.disk.Mkdir("set-aside-old"))
		free, _, _ := n.disk.Space()
		s.addOtherFile(n.disk, "set-aside-old/log", free-smallDisk*6/100)
		undo := s.occupy(n, 0)
		s.await("its copy has left", time.Minute, func() bool { return !n.Raft.Has(s.group) })
		undo()
		s.await("its alarm ends", time.Minute, func() bool { return !n.DiskFull() })
		s.pass(10 * time.Second)
		s.awaitWarning(health.SharedRacks)
	})
}
