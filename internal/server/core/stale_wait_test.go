package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

// A copy's wait goes out in a report that the steward did not ask for, and ends before the steward looks at the copy again.
func TestSafeToStopCountsACopyWhoseWaitHasEnded(t *testing.T) {
	t.Parallel()
	const groupsAhead = 300_000 // The steward needs over 2 s for them.
	r := newRig(t, 1, 5)
	g := r.declare(r.nodes[0], "q").Group
	r.converge(r.nodes[0])
	holders, _ := r.holders(g)
	stays, waits, late := holders[0], holders[1], holders[2]
	r.crash(waits, late)
	r.start(waits)
	r.await("the copy waits", func() bool {
		report, _ := waits.Steward.Report(g)
		return len(report.Awaited) > 0
	})
	waits.loop.Post(func() {
		for i := range ident.Group(groupsAhead) {
			waits.Steward.Changed(g + 1 + i)
		}
		waits.Feed.Changed(g)
	})
	r.RunFor(100 * time.Millisecond)
	r.start(late)
	r.RunFor(3 * time.Second)
	r.converge(stays)
	verdict := call(r, stays, func(done func(*meta.StopVerdict, error)) {
		stays.Feed.SafeToStop(meta.StopQuestion{Selection: meta.Selection{Nodes: []string{stays.name}}}, done)
	})
	if !verdict.Safe {
		t.Errorf("every copy is well, but the verdict is %+v", verdict)
	}
}
