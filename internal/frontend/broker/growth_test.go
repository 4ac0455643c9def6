package broker

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/test/known"
)

const storedMax = 100_000

func newLimitedRig(t *testing.T) (*rig, *app) {
	r := newRig(t)
	r.apply(meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{VHost: "/"}, Kind: meta.MaxStoredBytes, Value: storedMax}})
	return r, r.connect(1)
}

func (r *rig) wantRoomKept() {
	r.t.Helper()
	for range 60 {
		if r.world.RunFor(time.Second); r.storedBytes() > letterRoomFactor*storedMax {
			r.t.Fatalf("the vhost stores %d bytes, under a limit of %d", r.storedBytes(), storedMax)
		}
	}
}

func TestRecordsOfDeathsDoNotTakeAVHostFarPastItsLimit(t *testing.T) {
	const count = 3000
	r, a := newLimitedRig(t)
	a.durable("dead", nil)
	a.durable("q", deadLetterTo("dead", 1000))
	for range count {
		a.send("", "q", "")
	}
	r.wantRoomKept()
	a.ok(a.consume(Consume{Queue: "dead", NoAck: true}))
	if !r.world.RunUntil(5*time.Minute, func() bool { return len(a.deliveries) == count }) {
		t.Errorf("%d of %d letters came once they were consumed", len(a.deliveries), count)
	}
}

func TestCopiesOfDeadLettersDoNotTakeAVHostFarPastItsLimit(t *testing.T) {
	r, a := newLimitedRig(t)
	for i := range 20 {
		a.durable(fmt.Sprint(i), nil)
		a.ok(a.bind(Binding{Source: "amq.fanout", Destination: fmt.Sprint(i)}))
	}
	a.durable("q", amqp.Table{"x-message-ttl": 1000, "x-dead-letter-exchange": "amq.fanout"})
	tooLarge := strings.Repeat("m", storedMax/2)
	a.send("", "q", tooLarge)
	for range 10 {
		a.send("", "q", strings.Repeat("m", 2000))
	}
	r.wantRoomKept()
	r.wantQueue(meta.QuarantineQueue, tooLarge)
	for i := range 20 {
		a.ok(a.consume(Consume{Queue: fmt.Sprint(i), NoAck: true}))
	}
	if !r.world.RunUntil(5*time.Minute, func() bool { return len(a.deliveries) == 200 }) {
		t.Errorf("%d of 200 copies came once they were consumed", len(a.deliveries))
	}
}

// The messages fit the limit. Their first deaths take the vhost to twice that, so there is no room for their second.
func TestSmallMessagesGetThroughTwoDelaysInAVHostThatTheyFill(t *testing.T) {
	known.Bug(t, "small-letters-stall-a-vhost", `\d+ of 3000 messages came`)
	const count = 3000
	r, a := newLimitedRig(t)
	a.durable("last", nil)
	a.durable("second", deadLetterTo("last", 60_000))
	a.durable("first", deadLetterTo("second", 5000))
	a.ok(a.consume(Consume{Queue: "last", NoAck: true}))
	for range count {
		a.send("", "first", "")
	}
	if !r.world.RunUntil(5*time.Minute, func() bool { return len(a.deliveries) == count }) {
		t.Errorf("%d of %d messages came", len(a.deliveries), count)
	}
}
