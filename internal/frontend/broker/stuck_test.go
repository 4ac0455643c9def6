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

// A letter is routed again each time that it is read, and the time in its x-death is then a later one.
func TestALetterKeepsTheQueueThatLocalRandomChoseForIt(t *testing.T) {
	const count = 100
	r := newRig(t)
	a := r.connect(1)
	a.ok(a.exchange(ExchangeDeclare{Name: "any", Type: "x-local-random"}))
	a.durable("source", amqp.Table{"x-dead-letter-exchange": "any", "x-max-length": int64(0)})
	a.durable("sound", nil)
	a.durable("narrow", amqp.Table{"x-max-length": int64(1), "x-overflow": "reject-publish"})
	for _, name := range []string{"sound", "narrow"} {
		a.ok(a.bind(Binding{Source: "any", Destination: name}))
	}
	for range count {
		a.send("", "source", "the same")
	}
	r.world.RunFor(time.Minute)
	share := r.ready("sound")
	if share < count/4 || share > count*3/4 {
		t.Fatalf("the sound queue has %d of %d letters", share, count)
	}
	a.ok(a.consume(Consume{Queue: "narrow", NoAck: true}))
	if r.world.RunFor(time.Minute); r.ready("sound") != share || len(a.deliveries) != count-share {
		t.Errorf("the sound queue had %d letters and now has %d, and the other got %d", share, r.ready("sound"), len(a.deliveries))
	}
}
