package broker

import (
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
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

func TestNoLengthLimitRefusesTheResultOfADeletedJobBehindALiveOne(t *testing.T) {
	known.Bug(t, "large-commit-loses-a-deleted-sources-result", `got \["old"\]`)
	r := newRig(t)
	a, janitor := newBiller(r, nil, "1"), r.connect(0)
	janitor.fill("full", amqp.Table{"x-max-length": 1, "x-overflow": "reject-publish"}, "old")
	janitor.fill("brief", nil, "2")
	a.bill("out")
	a.Settle(a.mustGet("brief", false).Tag, false, Ack)
	a.send("", "full", "2")
	janitor.ok(refusal(janitor.delete("brief", false, false)))
	t.Log(a.try(a.TxCommit))
	r.wantQueue("full", "old", "2")
}
