package release_test

import (
	"errors"
	"strings"

	amqp "github.com/rabbitmq/amqp091-go"
)

const quarantine = "amq.quarantine"

// writeEnds leaves a closed queue whose letters wait, and a message that a tool has brought.
func (s site) writeEnds() {
	t, ch := s.t, s.channel(admin, "/")
	s.declareBound(ch, "heir", amqp.Table{"x-max-length": 1, "x-overflow": "reject-publish"})
	s.declareBound(ch, "closed", amqp.Table{"x-dead-letter-exchange": "amq.direct", "x-dead-letter-routing-key": "heir"})
	s.writeSeries(ch, "amq.direct", "closed", perLine, func(int, *amqp.Publishing) {})
	check(t, s.get(ch, "closed", perLine).Nack(true, false))
	s.awaitCounts("closed", counts{Letters: perLine - 1})
	_, err := ch.QueueDelete("closed", false, false, false)
	check(t, err)

	s.declareBound(ch, "brought", amqp.Table{"x-delivery-limit": 0})
	s.writeSeries(ch, "amq.direct", "brought", 1, func(int, *amqp.Publishing) {})
	check(t, s.get(ch, "brought", 1).Nack(false, true))
	s.awaitCounts(quarantine, counts{Ready: 1})
	s.operate("quarantine", "move-back", "--vhost", "/")
	s.awaitCounts("brought", counts{Ready: 1})
}

// standsForClosedQueue reports whether an exported queue is one that a restore has made for a closed queue's letters.
func standsForClosedQueue(item any) bool {
	name, _ := item.(map[string]any)["name"].(string)
	return strings.HasPrefix(name, "ended.")
}

func (s site) readEnds() {
	t, ch := s.t, s.channel(admin, "/")
	s.expect(ch, "heir", perLine, diedOf("rejected", "closed"))

	// Any other message would be dropped, since its queue has no dead-letter route.
	check(t, s.get(ch, "brought", 1).Reject(false))
	s.awaitCounts(quarantine, counts{Ready: 1})
	kept := s.get(ch, quarantine, 1)
	if kept.MessageId != message("brought", 0).MessageId {
		t.Errorf("the quarantine has %q", kept.MessageId)
	}
	check(t, errors.Join(kept.Ack(false), ch.Close()))
}
