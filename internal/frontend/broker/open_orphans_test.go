package broker

import (
	"testing"

	"github.com/drover-mq/drover/test/known"
)

func TestNoLengthLimitRefusesALargeResultOfAJobThatCannotComeAgain(t *testing.T) {
	known.Bug(t, "large-commit-loses-a-deleted-sources-result", `got \["old"\]`)
	r := newRig(t)
	a, _ := newOrphanedBiller(r, 0)
	a.b.opts.AtomicBytesMax = 1
	t.Log(a.try(a.TxCommit))
	r.wantQueue("full", "old", "1")
}
