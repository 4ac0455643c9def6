package broker

import (
	"cmp"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/amqp1"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/deadletter"
)

// version is the cluster's, as far as this node has heard. An answer of the metadata brings news of the version under which it was given.
func (b *Broker) version() version.Number {
	if cluster := b.metadata.Cluster(); cluster != nil {
		return cluster.Upgrade.Active
	}
	return version.OldestServed
}

// termsOf reads what a message asks of its queues. An expiration that is not valid is none.
func termsOf(h amqp.Header) (t queue.Terms) {
	if ttl, ok := h.TTL(); ok {
		t.TTLMillis = queue.LimitOf(ttl.Milliseconds())
	}
	priority, hasPriority := h.Priority()
	t.MessagePriority, t.DelayMillis = queue.Priority{Set: hasPriority, Value: priority}, routing.DelayMillis(h)
	if !hasPriority && h.HasField(amqp.SectionsField) {
		t.MessagePriority.Implied = amqp1.DefaultPriority
	}
	return t
}

// afterDelay makes a message that is due ready to be routed. Its delay turns negative, which
// tells its consumer how long it waited, and keeps it from waiting again.
func afterDelay(m amqp.Message) deadletter.Message {
	h := m.Header()
	cc, _, _ := routing.Copies(h, routing.CC)
	bcc, _, _ := routing.Copies(h, bccHeader)
	if delay := routing.DelayMillis(h); delay > 0 { // One that is moved back from the quarantine shows its wait already.
		h = h.WithoutField(routing.DelayHeader)
		if waited := h.WithField(routing.DelayHeader, -delay); len(waited) <= amqp.HeaderBytesMax {
			h = waited
		}
	}
	copies, _ := h.Field(copiesHeader)
	trail, _ := h.Field(trailHeader)
	return deadletter.Message{
		Payload: m.WithHeader(h), BodyBytes: len(m.Body()), MoreKeys: slices.Concat(cc, bcc),
		Copies: countOfCopies(copies), NeedsTarget: hasKeepMark(trail) || h.HasField(mandatoryHeader),
	}
}

// firstExchange is where a letter's route begins.
func (c *courier) firstExchange(m amqp.Message) string {
	return cmp.Or(c.delayedExchange, view(m.Exchange()))
}
