package policy

import (
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/queue"
)

// RabbitMQ does not apply a policy at all to a queue whose type lacks one of its keys. Drover applies it, but
// spares such a queue the limits by which it would drop messages. See journal/bugs/later-queue-takes-a-skipped-policy.md.
// The queue also takes the safeguards of the policy that RabbitMQ would apply. See journal/bugs/skipped-policy-displaces-a-route.md.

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

// ApplyTo is Apply without the limits that the queue is spared, and with the safeguards of a displaced policy.
// A policy whose apply-to names the queue's type is meant for it.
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
	own := spare(s.named(m.Policy, false)) // This comes first, so that no safeguard brings a limit back.
	if s.isSkipped(q, m) {
		own.Definition = s.withSafeguards(q, own.Definition, s.named(m.Displaced, false).Definition)
	}
	return join(own, spare(s.named(m.OperatorPolicy, true)))
}

// isSkipped reports whether RabbitMQ would skip the policy that a queue has matched.
func (s *Set) isSkipped(q Queue, m Match) bool {
	return s.Get(m.Displaced, false) != nil || s.named(m.Policy, false).isForAnotherType(q)
}

// reroutes reports whether a queue has dead letters under one definition, and sends them another way under another.
func reroutes(q Queue, meant, actual amqp.Table) bool {
	a, b := sources{args: q.Args, policy: meant}.settings(q), sources{args: q.Args, policy: actual}.settings(q)
	return a.DeadLetter && (a.DeadLetterExchange != b.DeadLetterExchange || a.ReplacesKey != b.ReplacesKey || a.DeadLetterKey != b.DeadLetterKey)
}

// withSafeguards adds to a definition those keys of a displaced one, which may be nil, that keep messages. It only fills in what the queue's
// arguments and its own policy leave open. A queue that is not spared may rely on its limits, so it takes only the route.
func (s *Set) withSafeguards(q Queue, own, displaced amqp.Table) amqp.Table {
	isOpen := func(key string) bool { return displaced[key] != nil && own[key] == nil && q.Args["x-"+key] == nil }
	joined := amqp.Table{}
	maps.Copy(joined, own)
	if isOpen(deadLetterExchange) {
		joined[deadLetterExchange] = displaced[deadLetterExchange]
		delete(joined, deadLetterKey) // It was not written for that exchange.
		if key := displaced[deadLetterKey]; key != nil {
			joined[deadLetterKey] = key
		}
	}
	if isOpen(deadLetterStrategy) && (q.IsSpared || isOpen(deadLetterExchange)) {
		joined[deadLetterStrategy] = displaced[deadLetterStrategy]
	}
	// If RabbitMQ would send the letters another way, either may have the binding. So the queue's stays, and they wait if they find no route.
	if q.IsSpared && reroutes(q, displaced, joined) && joined[deadLetterStrategy] == nil {
		joined[deadLetterStrategy] = "at-least-once"
	}
	if isOpen(overflow) && q.IsSpared && own[deadLetterExchange] == nil && q.Args["x-"+deadLetterExchange] == nil {
		joined[overflow] = displaced[overflow]
	}
	if byDefault := s.defaultsOf(q).DeliveryLimit; isOpen(deliveryLimit) && q.IsSpared && byDefault != nil && isStricter(*byDefault, displaced[deliveryLimit]) {
		joined[deliveryLimit] = displaced[deliveryLimit]
	}
	return joined
}

// Under returns m without what a cluster of some version does not know.
func (m Match) Under(v version.Number) Match {
	if v < version.Fourth {
		m.Displaced = ""
	}
	return m
}
