package core

import (
	"testing"

	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/test/known"
)

func TestASilentSubscribersLengthLimitIsExact(t *testing.T) {
	known.Bug(t, "reject-publish-is-not-exact", "under a limit of 1, the queue has 2")
	b, _ := newRig(t, 1, 3).silentSubscriber(broker.QueueDeclare{AutoDelete: true})
	b.broadcast(false)
	if length := b.expectTheQueue().Messages; length > 1 {
		t.Errorf("under a limit of 1, the queue has %d", length)
	}
}
