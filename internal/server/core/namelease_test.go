package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/test/known"
)

func TestANamedExclusiveQueueOutlastsALongOutageOfTheMetadata(t *testing.T) {
	known.Bug(t, "named-exclusive-queue-stops-in-an-outage", "the queue has stopped")
	r := newRig(t, 0, 7)
	voters, others := r.keepQueuesOff()
	b := r.broadcaster(others[0])
	b.create(broker.QueueDeclare{Name: "replies", Exclusive: true})
	r.stop(voters[:3]...)
	for began := r.Now(); r.Now()-began < 3*time.Minute; r.RunFor(10 * time.Second) {
		if !b.isConfirmed("", "replies") {
			t.Fatalf("the queue has stopped after %v", r.Now()-began)
		}
	}
}
