package salvage

import (
	"testing"

	"github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/test/known"
)

func TestAMessageKeepsItsLongerTTLInANamedQueue(t *testing.T) {
	known.Bug(t, "move-takes-a-ttl-away", "seconds are left")
	capabilities := amqp091.Table{amqp.OriginField: true, amqp.MoveField: true}
	p := &publisher{to: Destination{Queue: "other"}, conn: &amqp091.Connection{Properties: amqp091.Table{"capabilities": capabilities}}}
	h, err := p.header(&Message{Queue: "q", OutlivesTTL: true, TTLSecondsLeft: 19, Header: []byte{0, 0}}, false)
	if err != nil {
		t.Fatal(err)
	}
	if left := h.TTLLeft(); left != 19 {
		t.Errorf("%d of 19 seconds are left, where zero is for ever", left)
	}
}
