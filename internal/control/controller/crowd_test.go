package controller_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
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
