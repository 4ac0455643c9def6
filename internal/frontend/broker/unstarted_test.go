package broker

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
)

func TestAConsumeThatWasNeverAnsweredDoesNotEndAnAutoDeleteQueue(t *testing.T) {
	for _, patience := range []time.Duration{100 * time.Millisecond, 5 * time.Second, time.Minute} {
		r := newRig(t)
		a, owner := r.connect(1), r.connect(0)
		owner.mustDeclare(QueueDeclare{Name: "q", Durable: true, AutoDelete: true})
		owner.send("", "q", "1")
		r.settle()
		g, resume := r.groups[r.record("q").Group], r.stall("q")
		a.Consume(Consume{Queue: "q"}, func(string, *amqp.Error) {})
		r.world.RunFor(patience)
		a.conn.Close(nil)
		resume()
		if r.world.RunFor(5 * time.Second); g.replay().Sealed() {
			t.Fatalf("the queue has ended, after its client gave up in %v", patience)
		}
		if r.wantQueue("q", "1"); !g.replay().Sealed() {
			t.Error("a real consumer has not ended it")
		}
	}
}

func TestARousedQueueIsFoundButNotUsed(t *testing.T) {
	r := newRig(t)
	r.connect(0).fill("q", nil, "1")
	r.connect(1).Rouse("q")
	r.connect(1).Rouse("missing")
	if r.settle(); r.stateOf("q").Session(r.nodes[1].mesh.Self()) == nil || r.nodes[1].broker.node.Brakes.Memory.Held() != 0 {
		t.Error("the node has no session with the queue, or still holds memory for one")
	}
	r.wantQueue("q", "1")
}
