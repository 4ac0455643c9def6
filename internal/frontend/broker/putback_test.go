package broker

import (
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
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

func TestVersionThreeNoticesDeduplicationThatBeginsDuringARepublish(t *testing.T) {
	known.Bug(t, "republish-misses-new-deduplication", "it is taken")
	r := newRig(t)
	r.state.Upgrade.Active = version.Third
	a := r.connect(0)
	a.conn.administers = true
	a.ok(a.exchange(ExchangeDeclare{Name: "amq.direct", Passive: true, Args: amqp.Table{amqp.RestoreField: true}}))
	a.durable("q", amqp.Table{"x-message-deduplication": true, "x-message-deduplication-by": "message-id"})
	header := (&amqp.Properties{MessageID: "id", Headers: amqp.Table{amqp.RestoreField: true, "x-delay": int32(5)}}).Encode()
	if a.conn.checkPutBack(amqp.NewMessage("amq.direct", "", header, nil)) == nil {
		t.Error("it is taken, although it could be dropped as a repeat")
	}
}
