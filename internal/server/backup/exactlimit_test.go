package backup

import (
	"testing"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/test/known"
)

func TestALengthLimitIsExactForARestore(t *testing.T) {
	known.Bug(t, "reject-publish-is-not-exact", "under a limit of 1, the queue has 2")
	r, settings := newRig(t), queue.Settings{MaxLength: queue.LimitOf(1), Overflow: queue.RejectPublish}
	q := r.declare("q", settings)
	q.fill("held", 1)
	q.do(queue.Command{Verb: queue.Get, Consumer: 1})
	q.fill("ready", 1)
	s := r.take()
	r.queues = nil
	q = r.declare("q", settings)
	if r.restore(s, RestoreOptions{}); q.state.Length() > 1 {
		t.Errorf("under a limit of 1, the queue has %d", q.state.Length())
	}
}
