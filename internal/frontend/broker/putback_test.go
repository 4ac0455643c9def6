package broker

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/test/known"
)

func TestNothingIsPutBackThatVersionThreeCouldDrop(t *testing.T) {
	for exchange, headers := range map[string]amqp.Table{
		"amq.direct": {amqp.RestoreField: true, "x-delay": int32(5), queue.DedupHeader: "id"},
		"":           {amqp.RestoreField: true, amqp.MoveField: int32(amqp.OutlivesTTL)},
	} {
		r := newRig(t)
		r.state.Upgrade.Active = version.Third
		wantRefusal(t, r.connect(0).publishing(exchange, amqp.Properties{Headers: headers}), "406 de-duplication or a TTL could drop")
	}
}

func TestVersionThreeTakesBackADelayedMessageOnlyIfNoQueueWouldDropIt(t *testing.T) {
	for _, drops := range []bool{false, true} {
		r := newRig(t)
		r.state.Upgrade.Active = version.Third
		a := r.connect(0)
		a.durable("q", amqp.Table{"x-message-deduplication": drops, "x-message-deduplication-by": "message-id"})
		a.conn.administers = true
		a.ok(a.exchange(ExchangeDeclare{Name: "amq.direct", Passive: true, Args: amqp.Table{amqp.RestoreField: true}}))
		header := (&amqp.Properties{MessageID: "id", Headers: amqp.Table{amqp.RestoreField: true, "x-delay": int32(5)}}).Encode()
		if err := a.conn.checkPutBack(amqp.NewMessage("amq.direct", "", header, nil)); (err != nil) != drops {
			t.Errorf("de-duplication is %t, and the refusal %v", drops, err)
		}
	}
}

func TestDeduplicationThatBeginsLaterDropsNoRepublishedDelayedMessage(t *testing.T) {
	for _, whenDue := range []version.Number{version.Third, version.Fourth} {
		r := newRig(t)
		r.state.Upgrade.Active = version.Third
		a := r.connect(0)
		a.conn.administers = true
		a.ok(a.exchange(ExchangeDeclare{Name: "later", Type: routing.Delayed, Args: amqp.Table{routing.DelayedType: "fanout"}}))
		a.ok(a.exchange(ExchangeDeclare{Name: "later", Passive: true, Args: amqp.Table{amqp.RestoreField: true}}))
		a.sendWith("later", "", "salvaged", amqp.Properties{MessageID: "id", Headers: amqp.Table{amqp.RestoreField: true, routing.DelayHeader: 60_000}})
		a.sendWith("later", "", "repeat", amqp.Properties{MessageID: "id", Headers: amqp.Table{trailHeader: []any{putBackMark}, routing.DelayHeader: 60_000}})
		a.durable("q", amqp.Table{"x-message-deduplication": true, "x-message-deduplication-by": "message-id"})
		a.ok(a.bind(Binding{Source: "later", Destination: "q"}))
		a.sendWith("", "q", "live", amqp.Properties{MessageID: "id"})
		r.settle()
		r.state.Upgrade.Active = whenDue
		r.world.RunFor(2 * time.Minute)
		r.wantQueue("q", "live", "salvaged")
	}
}

// Its rule is that of v0.4.0, by which only a message with x-death passes de-duplication when it is due.
func TestALeaderOfTheThirdReleaseDropsNoRepublishedDelayedMessage(t *testing.T) {
	known.Bug(t, "republish-misses-new-deduplication", "it is taken")
	r := newRig(t)
	r.state.Upgrade.Active = version.Third
	a := r.connect(0)
	a.conn.administers = true
	a.ok(a.exchange(ExchangeDeclare{Name: "amq.direct", Passive: true, Args: amqp.Table{amqp.RestoreField: true}}))
	a.durable("q", amqp.Table{"x-message-deduplication": true, "x-message-deduplication-by": "message-id"})
	header := (&amqp.Properties{MessageID: "id", Headers: amqp.Table{amqp.RestoreField: true, "x-delay": int32(5)}}).Encode()
	if l, err := a.accept(amqp.NewMessage("amq.direct", "", header, nil)); err == nil && !l.message.Header().HasField("x-death") {
		t.Error("it is taken, although it could be dropped as a repeat")
	}
}
