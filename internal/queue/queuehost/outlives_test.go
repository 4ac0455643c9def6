package queuehost

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
)

// A mover trusts every delivery once any node has told it of version 4. A queue's leader may hear of that later.
func TestALeaderMarksAnOldMessageBeforeItHearsOfVersionFour(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	for _, n := range w.nodes[:3] {
		n.host.options.Version = func() version.Number { return version.Third }
	}
	new(publisher).send(w.nodes[3], 1, 0)
	w.RunFor(time.Second)
	for _, n := range w.nodes[:3] {
		n.host.Configure(group, 2, queue.Since{}.After(2, queue.Settings{}, withTTL), withTTL)
	}
	w.RunFor(time.Second)
	mover := w.nodes[3].consume(session.ConsumeOptions{}, false)
	w.await("the delivery", time.Second, mover.has(1))
	if mover.got[0].Counting&protocol.OutlivesTTL == 0 {
		t.Error("it has no mark, so a move would give it the TTL")
	}
}

var withTTL = queue.Settings{MessageTTLMillis: queue.LimitOf(1)}
