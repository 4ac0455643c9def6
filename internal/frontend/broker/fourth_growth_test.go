package broker

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
)

func TestLettersKeepToTheirRoomWithoutGrantsAndGoOnAfterFinalizing(t *testing.T) {
	const count = 6000 // Their letters are more than the vhost may store.
	r := newFourthRig(t)
	r.apply(meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{VHost: "/"}, Kind: meta.MaxStoredBytes, Value: storedMax}})
	a := r.connect(1)
	a.durable("dead", nil)
	a.durable("q", deadLetterTo("dead", 1000))
	for range count {
		a.send("", "q", "")
	}
	if r.wantRoomKept(); r.stateOf("dead").Stats().Ready == 0 || r.claims > 0 {
		t.Errorf("%d letters have come, after %d claims that v0.5.0 would refuse", r.stateOf("dead").Stats().Ready, r.claims)
	}
	r.finalize()
	a.ok(a.consume(Consume{Queue: "dead", NoAck: true}))
	if !r.world.RunUntil(5*time.Minute, func() bool { return len(a.deliveries) == count }) || r.claims == 0 {
		t.Errorf("%d of %d letters came, after %d claims", len(a.deliveries), count, r.claims)
	}
}
