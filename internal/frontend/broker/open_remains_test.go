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

// The gateway defers the close of a connection that has ended, so a stopping node may ask before it.
func TestAStopWaitsForTheCommitOfAConnectionThatIsAboutToClose(t *testing.T) {
	known.Bug(t, "stop-overtakes-its-last-connections-close", "its node would stop before the result is kept")
	r := newRig(t)
	r.connect(0).durable("full", nil)
	a := newOrphanWorker(r, false, 0, "")
	a.send("", "full", "1")
	r.stall("full")
	a.beginCommit()
	r.world.RunFor(5 * time.Second)
	waits := false
	a.b.loop.Post(func() {
		a.b.loop.Defer(func() { a.conn.Close(nil) })
		waits = a.b.IsKeepingRemains()
	})
	r.settle()
	if r.wantKept("1"); !waits && !t.Failed() {
		t.Error("its node would stop before the result is kept")
	}
}
