package rabbit

import (
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
)

// A message gets its TTL when it arrives. So a TTL sheds no backlog, and a retry queue that is without one for a moment stops for ever.
// A policy that is set without its limits therefore keeps its TTL for the sake of queues that had one, or are new.

const ttlKey = "message-ttl"

func hasTTL(p meta.Policy) bool { return p.Definition[ttlKey] != nil }

// neededTTLs names the policies that had a TTL, or are to govern a queue that had one or has just been made.
func neededTTLs(policies []meta.Policy, made []*meta.Queue, existing *meta.Definitions) map[policyName]bool {
	if !slices.ContainsFunc(policies, hasTTL) {
		return nil
	}
	now, old, needed := newSide(origin{}, existing.Policies, existing.Queues), policiesByName(existing.Policies), map[policyName]bool{}
	for name, p := range old {
		needed[name] = hasTTL(p)
	}
	final := newSide(origin{}, slices.Concat(existing.Policies, where(policies, func(p meta.Policy) bool { return !isRefused(p) })), slices.Concat(made, existing.Queues))
	for name, q := range final.queues {
		_, exists := now.queues[name]
		had := now.governors(q)
		for _, p := range final.governors(q) {
			needed[p] = needed[p] || !exists || hasTTL(old[had[0]]) || hasTTL(old[had[1]])
		}
	}
	return needed
}

// earlyForms returns the early policies without their limits. No new route exists yet, so one loses its TTL too
// if an existing queue would get its first by it, or if any queue would get one that is not meant for it.
func earlyForms(early, all []meta.Policy, fallback []*meta.Queue, existing *meta.Definitions) []meta.Policy {
	premature := map[policyName]bool{}
	if slices.ContainsFunc(early, hasTTL) {
		now, old := newSide(origin{}, existing.Policies, existing.Queues), policiesByName(existing.Policies)
		then := newSide(origin{}, slices.Concat(existing.Policies, early), slices.Concat(fallback, existing.Queues))
		final, fresh := newSide(origin{}, slices.Concat(existing.Policies, all), nil), policiesByName(early)
		for name, q := range then.queues {
			_, exists := now.queues[name]
			had, p := old[now.governors(q)[0]], then.governors(q)[0]
			if exists && hasTTL(had) && amqp.EqualValues(had.Definition[ttlKey], fresh[p].Definition[ttlKey]) {
				continue
			}
			premature[p] = premature[p] || exists && !hasTTL(had) || p != final.governors(q)[0]
		}
	}
	return each(early, func(p meta.Policy) meta.Policy { return withoutLimits(p, !premature[nameOfPolicy(p)]) })
}
