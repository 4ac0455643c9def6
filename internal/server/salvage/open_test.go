package salvage

import (
	"testing"

	"github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/test/known"
)

func TestAnOlderBrokerGivesNoTTLThatCameAfterTheCopy(t *testing.T) {
	known.Bug(t, "republish-gives-a-ttl-that-came-after-the-copy", "it would take a TTL")
	p := &publisher{conn: &amqp091.Connection{Properties: amqp091.Table{"capabilities": amqp091.Table{amqp.OriginField: true}}}}
	if _, err := p.header(&Message{Queue: "q", HasNoTTL: true, Header: []byte{0, 0}}, false); err == nil {
		t.Error("it would take a TTL that its queue has got since")
	}
}
