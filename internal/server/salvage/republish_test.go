package salvage

import (
	"testing"

	"github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/amqp"
)

func TestAMessageThatIsOlderThanItsTTLTakesNoneInANamedQueue(t *testing.T) {
	capabilities := amqp091.Table{amqp.MoveField: true, amqp.OriginField: true}
	p := &publisher{conn: &amqp091.Connection{Properties: amqp091.Table{"capabilities": capabilities}}}
	for _, p.to.Queue = range []string{"", "q", "other"} {
		h, err := p.header(&Message{Queue: "q", OutlivesTTL: true, Header: []byte{0, 0}}, false)
		if flags, _ := h.Move(); err != nil || flags&amqp.OutlivesTTL == 0 {
			t.Errorf("with --queue %q it would take the TTL: %v", p.to.Queue, err)
		}
	}
}

func TestAnOlderBrokerIsNotSentAMessageThatANamedQueueCouldExpire(t *testing.T) {
	old := &Message{Queue: "q", OutlivesTTL: true, Header: []byte{0, 0}}
	for _, capabilities := range []amqp091.Table{{}, {amqp.OriginField: true}} {
		p := &publisher{conn: &amqp091.Connection{Properties: amqp091.Table{"capabilities": capabilities}}}
		for _, name := range []string{"", "q", "other"} {
			p.to = Destination{Queue: name}
			if _, err := p.header(old, false); err == nil {
				t.Errorf("with --queue %q it would take the TTL", name)
			}
			p.to.AllowNewTTL = true
			h, err := p.header(old, false)
			if flags, _ := h.Move(); err != nil || flags&amqp.OutlivesTTL != 0 {
				t.Errorf("with --queue %q and consent, it has the flags %b and the error %v", name, flags, err)
			}
		}
	}
}

func TestAMessageKeepsItsLongerTTLInANamedQueue(t *testing.T) {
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
