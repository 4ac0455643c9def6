package policy

import (
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/queue"
)

// RabbitMQ does not apply a policy at all to a queue whose type lacks one of its keys. Drover applies it, but
// spares such a queue the limits by which it would drop messages. See journal/bugs/later-queue-takes-a-skipped-policy.md.

// These are the keys that Drover accepts, and that RabbitMQ's classic or quorum queues lack.
var (
	NotForClassic = []string{deliveryLimit, deadLetterStrategy, retryType, retryMin, retryMax}
	// Release 3.10 applies these to classic queues. Some later ones do not.
	NotForLaterClassic = []string{"max-in-memory-length", "max-in-memory-bytes", "target-group-size"}
	NotForQuorum       = []string{"queue-mode", masterLocator, "ha-mode", "ha-params", "ha-sync-mode", "ha-promote-on-shutdown", "ha-promote-on-failure"}
)

// isForAnotherType is false for an untyped queue, which could have either type in RabbitMQ.
func (p Policy) isForAnotherType(q Queue) bool {
	has := func(key string) bool { return p.Definition[key] != nil }
	if q.Type() == classic {
		return slices.ContainsFunc(NotForClassic, has) || slices.ContainsFunc(NotForLaterClassic, has)
	}
	return q.IsDeclaredQuorum() && slices.ContainsFunc(NotForQuorum, has)
}

// ApplyTo is Apply without the limits that the queue is spared. A policy whose apply-to names the queue's type is meant for it.
func (s *Set) ApplyTo(q Queue, m Match) Applied {
	spare := func(p Policy) Policy {
		if !q.IsSpared || p.ApplyTo == q.Type()+"_queues" || !p.isForAnotherType(q) {
			return p
		}
		whole := sources{args: q.Args, policy: s.Apply(m).Definition}.settings(q)
		p.Definition = maps.Clone(p.Definition)
		delete(p.Definition, expires)
		if !whole.DeadLetter {
			delete(p.Definition, messageTTL)
		}
		if !whole.DeadLetter && whole.Overflow == queue.DropHead {
			delete(p.Definition, maxLength)
			delete(p.Definition, maxLengthBytes)
			delete(p.Definition, overflow) // It could displace an argument that refuses.
		}
		return p
	}
	return join(spare(s.named(m.Policy, false)), spare(s.named(m.OperatorPolicy, true)))
}
