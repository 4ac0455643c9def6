package broker

import (
	"testing"

	"github.com/drover-mq/drover/internal/control/meta"
)

// While a declare waits for a queue without a majority, the metadata is recovered, and takes that queue back under another name.
func TestADeclareDeletesNoQueueThatHasMerelyLostItsName(t *testing.T) {
	for _, passive := range []bool{false, true} {
		r := newRig(t)
		a := r.connect(1)
		before := r.state.Snapshot()
		a.durable("spacer", nil)
		a.durable("q", nil)
		forgotten := r.record("q")
		r.groups[forgotten.Group].stalled = true
		a.send("", "q", "m")
		r.settle()

		r.state, _ = meta.Restore(before)
		for _, cmd := range []meta.Command{meta.DeclareQueue{VHost: "/", Name: "q", Durable: true}, meta.Readmit{Queue: forgotten}} {
			if _, err := r.apply(cmd); err != nil {
				t.Fatal(err)
			}
		}
		a.mustDeclare(QueueDeclare{Name: "q", Durable: true, Passive: passive})
		if r.settle(); r.state.Queues.Record(forgotten.Group) == nil {
			t.Errorf("the queue was deleted by a declare (passive: %v)", passive)
		}
	}
}
