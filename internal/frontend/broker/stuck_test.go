package broker

import (
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
)

// Nobody publishes, but the source keeps every letter behind the one that has no route.
func TestARetryLoopBehindALetterThatWaitsDoesNotGrowWithoutBound(t *testing.T) {
	const limit = 4 << 20
	r := newRig(t)
	r.apply(meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{VHost: "/"}, Kind: meta.MaxStoredBytes, Value: limit}})
	a := r.connect(1)
	a.durable("work", amqp.Table{"x-dead-letter-exchange": "amq.direct", "x-dead-letter-strategy": "at-least-once"})
	a.ok(a.bind(Binding{Source: "amq.direct", Destination: "work", Key: "retry"}))
	a.send("", "work", "without a route")
	for range 500 {
		a.send("amq.direct", "retry", strings.Repeat("m", 1000))
	}
	a.ok(a.consume(Consume{Queue: "work"}))
	retry := func() (count int) {
		for range 40 {
			r.world.RunFor(time.Second)
			for _, d := range a.deliveries {
				a.Settle(d.Tag, false, Reject)
			}
			if count, a.deliveries = count+len(a.deliveries), nil; r.storedBytes() > 3*limit {
				t.Fatalf("the vhost stores %d bytes", r.storedBytes())
			}
		}
		return count
	}
	retry()
	a.ok(a.bind(Binding{Source: "amq.direct", Destination: "work", Key: "work"}))
	if count := retry(); count < 10_000 {
		t.Errorf("only %d messages came round once the letter had a route", count)
	}
}
