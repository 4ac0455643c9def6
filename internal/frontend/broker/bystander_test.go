package broker

import (
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue/session"
)

// Subscribers come and go, and their queues with them. The exchange has an alternate, which might have taken the message.
func TestASubscriberThatLeavesDoesNotCloseAChannelThatOnlyPublishes(t *testing.T) {
	r := newRig(t)
	w := newLaborer(r, 1, nil, nil, "1")
	w.ok(w.exchange(ExchangeDeclare{Name: "x", Type: "fanout", Args: amqp.Table{"alternate-exchange": "amq.direct"}}))
	w.ok(w.bind(Binding{Source: "x", Destination: "out"}))
	w.durable("spare", nil)
	w.ok(w.bind(Binding{Source: "amq.direct", Destination: "spare"}))
	w.b.node.Handle(r.record("out")).Seal(session.SealOptions{}, always, func(int, error) {})
	r.settle()
	w.emit("x", "", "news", false)
	if r.settle(); w.failed != nil {
		t.Errorf("the publisher's channel was closed: %v", w.failed)
	}
	w.Settle(1, false, Ack)
	r.settle()
	w.ok(w.failed)
	w.Close(nil)
	r.wantQueue("spare", "news*")
	r.wantQueue("in")
}

// Its jobs fill the vhost, and each result is far smaller than its job.
func TestAWorkerEmptiesTheVHostThatItsJobsHaveFilled(t *testing.T) {
	r := newRig(t)
	job := strings.Repeat("j", storedMax/2)
	w := newLaborer(r, 1, nil, nil, job, job, job)
	r.apply(meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{VHost: "/"}, Kind: meta.MaxStoredBytes, Value: storedMax}})
	r.world.RunFor(5 * time.Second)
	for tag := 1; tag <= 3 && tag <= len(w.deliveries); tag++ {
		w.finish("", uint64(tag))
		r.world.RunFor(time.Minute)
	}
	if stored := r.storedBytes(); stored >= storedMax {
		t.Fatalf("the vhost is still full, with %d bytes", stored)
	}
	r.wantQueue("out", "r1", "r2", "r3")
}
