package controller_test

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
)

// Its leader has nothing more to report, so no report would come to settle it.
func TestAQueueThatLeavesItsGroupAfterItsOwnMoveIsSettledAtOnce(t *testing.T) {
	t.Parallel()
	r := newGroupedRig(t, 8, 8, 4)
	var name string
	sizes := r.groupSizes()
	for _, q := range r.queues(meta.QueueQuery{Node: "n7"}).Queues {
		if name == "" && sizes[q.Record.Shared.Group] > 1 {
			name = q.Name
		} else {
			r.byNum[q.Record.Group].waits = true
		}
	}
	r.metaLeader().do(meta.Drain{Selection: named("n7")})
	r.world.RunFor(time.Second)
	busy := r.byNum[r.describeQueue(name).Record.Group]
	busy.load, busy.terse = 40, true
	busy.leader.feed.Changed(busy.id)
	// A query would make every leader report, so the test looks at the record that the leader was sent.
	r.until("it leaves its group", 5*time.Second, func() bool { return !busy.leader.records[busy.id].IsGrouped() })
	r.world.RunFor(200 * time.Millisecond)
	if q := busy.leader.records[busy.id]; q.Settled != q.Generation {
		t.Errorf("its generation is %d, and it has settled at %d", q.Generation, q.Settled)
	}
}
