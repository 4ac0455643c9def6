package controller_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
)

func TestALongListComesWholeAndInOrder(t *testing.T) {
	// One ends exactly where a part does.
	for _, count := range []int{5000, 5001} {
		r := newRig(t, 1, 6, 3)
		r.declare(count)
		list := r.queues(meta.QueueQuery{})
		byName := func(a, b meta.QueueStatus) int { return cmp.Compare(a.Name, b.Name) }
		distinct := len(slices.CompactFunc(slices.Clone(list.Queues), func(a, b meta.QueueStatus) bool { return a.Name == b.Name }))
		if list.Total != count || len(list.Queues) != count || distinct != count || !slices.IsSortedFunc(list.Queues, byName) {
			t.Errorf("of %d queues: a total of %d, %d listed, %d distinct, or out of order", count, list.Total, len(list.Queues), distinct)
		}
	}
}

func TestAListInALargeClusterAsksForNoReportsAndShowsNoOldRates(t *testing.T) {
	r := newRig(t, 1, 6, 3)
	r.declare(3000)
	r.converge(5 * time.Second)
	fastest := func() meta.QueueStatus { return r.queues(meta.QueueQuery{Sort: "publish-rate", Limit: 1}).Queues[0] }
	g := r.byNum[r.queues(meta.QueueQuery{Offset: 1234, Limit: 1}).Queues[0].Record.Group]
	r.world.RunFor(2 * time.Second)

	g.published = 500
	if q := fastest(); q.PublishRate != 0 {
		t.Errorf("the list had %s report", q.Name)
	}
	for range 2 {
		r.world.RunFor(protocol.StatsPeriod)
		g.published += 500
		g.leader.feed.Changed(g.id)
	}
	r.world.RunFor(time.Second)
	if q := fastest(); q.Record.Group != g.id || q.PublishRate < 99 || q.PublishRate > 101 {
		t.Errorf("the fastest queue is %s, with %v a second", q.Name, q.PublishRate)
	}
	r.world.RunFor(2 * protocol.StatsPeriod)
	if q := fastest(); q.PublishRate != 0 {
		t.Errorf("%s has stopped, and still shows %v a second", q.Name, q.PublishRate)
	}
}

func TestANewLeaderHearsFromMoreNodesThanItLetsInAtOnce(t *testing.T) {
	r := newRig(t, 2, 80, 5)
	r.declare(200)
	old := r.metaLeader()
	old.kill()
	r.world.RunFor(2 * time.Second)
	old.start()
	r.converge(3 * time.Second)
	r.checkCopies()
}
