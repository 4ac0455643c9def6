package broker

import (
	"testing"

	"github.com/drover-mq/drover/test/known"
)

func TestALengthLimitIsExactForADeletedSourcesResults(t *testing.T) {
	known.Bug(t, "reject-publish-is-not-exact", "under a limit of 1, the queue has 2")
	r := newRig(t)
	a, _ := newOrphanedBiller(r, 0)
	t.Log(a.try(a.TxCommit))
	r.settle()
	if stats, _ := r.host.Stats(r.record("full").Group); stats.Ready > 1 {
		t.Errorf("under a limit of 1, the queue has %d", stats.Ready)
	}
}
