package broker

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/test/known"
)

func TestAnOrphansMessagesAreKeptIfItsWorkerLeavesWhileItsVHostIsOverfull(t *testing.T) {
	known.Bug(t, "failed-commit-is-not-always-kept", `the jobs were dropped|amq.quarantine: got \[\]`)
	r := newRig(t)
	a := newOrphanWorker(r, false, 0, "")
	a.send("missing", "", "1")
	r.connect(0).fill("other", nil, "old")
	r.limitStoredBytes(0)
	r.world.RunFor(5 * time.Second)
	a.beginCommit()
	r.world.RunFor(time.Minute)
	a.Close(nil)
	r.world.RunFor(time.Minute)
	r.limitStoredBytes(1 << 20)
	r.world.RunFor(time.Minute)
	r.wantKept("1")
}
