package salvage

import (
	"strings"
	"testing"

	"github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/amqp"
)

func publisherTo(to Destination, capabilities ...string) *publisher {
	table := amqp091.Table{}
	for _, name := range capabilities {
		table[name] = true
	}
	return &publisher{to: to, capabilities: table}
}

func envelopeOf(t *testing.T, m Message, to Destination) amqp.Moved {
	t.Helper()
	m.Queue, m.Header = "q", []byte{0, 0}
	header, body, err := publisherTo(to, amqp.EnvelopeField).content(&m, false)
	moved, ok := amqp.Unwrap(header, body)
	if err != nil || !ok {
		t.Fatalf("there is no envelope: %v", err)
	}
	return moved
}

func TestAMessageThatIsOlderThanItsTTLTakesNoneInANamedQueue(t *testing.T) {
	for _, name := range []string{"", "q", "other"} {
		if envelopeOf(t, Message{OutlivesTTL: true}, Destination{Queue: name}).Flags&amqp.OutlivesTTL == 0 {
			t.Errorf("with --queue %q it would take the TTL", name)
		}
		if envelopeOf(t, Message{OutlivesTTL: true}, Destination{Queue: name, AllowNewTTL: true}).Flags&amqp.OutlivesTTL != 0 {
			t.Errorf("with --queue %q and consent, it takes none", name)
		}
	}
}

func TestAMessageKeepsItsLongerTTLInANamedQueue(t *testing.T) {
	if left := envelopeOf(t, Message{OutlivesTTL: true, TTLSecondsLeft: 19}, Destination{Queue: "other"}).TTLSecondsLeft; left != 19 {
		t.Errorf("%d of 19 seconds are left, where zero is for ever", left)
	}
}

func TestABrokerThatCouldDropMessagesIsSentNoneWithoutConsent(t *testing.T) {
	for _, scene := range []struct {
		to           Destination
		capabilities []string
		refusal      string
	}{
		{Destination{AllowNewTTL: true}, nil, "--allow-drops"},
		{Destination{AllowDrops: true}, nil, ""},
		{Destination{AllowDrops: true}, []string{amqp.OriginField, amqp.MoveField}, "upgrade finalize"},
		{Destination{}, []string{amqp.OriginField, amqp.EnvelopeField}, ""},
	} {
		err := publisherTo(scene.to, scene.capabilities...).checkBroker()
		if (err == nil) != (scene.refusal == "") || err != nil && !strings.Contains(err.Error(), scene.refusal) {
			t.Errorf("%+v: %v", scene, err)
		}
	}
}

func TestALineWithTooLongANameIsRefused(t *testing.T) {
	m := Message{Header: []byte{0, 0}, RoutingKey: strings.Repeat("k", amqp.ShortStringMax+1)}
	if _, _, err := publisherTo(Destination{}, amqp.EnvelopeField).content(&m, false); err == nil {
		t.Error("it would be sent with another key")
	}
}
