package rabbit

import (
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
)

// Policies take effect a batch at a time, and within a batch in any order. So one that gives a safeguard, such as
// an alternate exchange, is set without its limits at first. No limit is set until all of those are in force.

// safeguardKeys are those that say what becomes of a message which a queue or an exchange cannot keep.
var safeguardKeys = []string{"dead-letter-exchange", "dead-letter-routing-key", "dead-letter-strategy", "overflow", "alternate-exchange"}

func hasSafeguard(p meta.Policy) bool {
	return slices.ContainsFunc(safeguardKeys, func(key string) bool { return p.Definition[key] != nil })
}

func changesSafeguard(from, to meta.Policy) bool {
	return hasSafeguard(from) && slices.ContainsFunc(safeguardKeys, func(key string) bool { return !amqp.EqualValues(from.Definition[key], to.Definition[key]) })
}

const (
	// A message gets its TTL when it arrives. So a TTL sheds no backlog, and a retry queue that is without one for a moment stops for ever.
	// A policy that is set without its limits therefore keeps ttlKey for the sake of queues that had a TTL, or are new.
	ttlKey = "message-ttl"
	// idleKey has no effect. It is for a policy that would otherwise have no key.
	idleKey = "queue-mode"
)

func hasTTL(p meta.Policy) bool { return p.Definition[ttlKey] != nil }

// withoutLimits returns a policy that governs what p does, and drops nothing that is queued. For keepTTL, see ttlKey.
func withoutLimits(p meta.Policy, keepTTL bool) meta.Policy {
	p.Definition = maps.Clone(p.Definition)
	for _, key := range droppingKeys {
		if key != ttlKey || !keepTTL {
			delete(p.Definition, key)
		}
	}
	if len(p.Definition) == 0 {
		p.Definition = amqp.Table{idleKey: "default"}
	}
	return p
}

func policiesByName(policies []meta.Policy) map[policyName]meta.Policy {
	byName := map[policyName]meta.Policy{}
	for _, p := range policies {
		byName[nameOfPolicy(p)] = p
	}
	return byName
}

func isSame(a, b meta.Policy) bool {
	return a.Pattern == b.Pattern && a.ApplyTo == b.ApplyTo && a.Priority == b.Priority && a.Definition.Equal(b.Definition)
}

// safeguardsFirst divides ranked policies into two stages. The first has no new limit, and ends with the last that has a safeguard,
// or that may uncover one by a change of its pattern or its rank. It has all that outrank that one, lest their queues fall to it meanwhile.
// Where limits exist already it has every policy, since any may raise that of a queue which takes another's dead letters.
func safeguardsFirst(ranked, existing []meta.Policy, keepTTL map[policyName]bool, isShared func(meta.Policy) bool) (first, rest []meta.Policy) {
	end, old, mayUncover := len(ranked), policiesByName(existing), slices.ContainsFunc(slices.Concat(existing, ranked), hasSafeguard)
	uncovers := func(p meta.Policy) bool {
		was, exists := old[nameOfPolicy(p)]
		was.Definition = p.Definition
		return mayUncover && exists && !isSame(p, was)
	}
	for mayRaise := slices.ContainsFunc(existing, drops); !mayRaise && end > 0 && !hasSafeguard(ranked[end-1]) && !uncovers(ranked[end-1]); {
		end--
	}
	if len(ranked) == 1 && ranked[0].Definition["alternate-exchange"] == nil && !uncovers(ranked[0]) && !isShared(ranked[0]) {
		end = 0 // A queue takes up the whole of one policy at once, but two queues do not do so together.
	}
	for i, p := range ranked {
		switch {
		case i >= end || isRefused(p):
			rest = append(rest, p)
		case !drops(p) || isSame(p, old[nameOfPolicy(p)]):
			first = append(first, p)
		default:
			first, rest = append(first, withoutLimits(p, keepTTL[nameOfPolicy(p)])), append(rest, p)
		}
	}
	return first, rest
}

// likelyKept returns the policies of d that will be set, unless a part of a route is refused.
func (in *importer) likelyKept(d meta.Definitions, existing *meta.Definitions) []meta.Policy {
	d.Policies = slices.Clone(d.Policies)
	if trial := (importer{origin: in.origin, unread: in.unread}); trial.mayMisplace(d.Policies) {
		trial.skipMisplaced(&d, existing, nil)
	}
	return slices.DeleteFunc(d.Policies, isRefused)
}

// noteHalfSet lists the early policies that were left out later. It returns those that were set with a TTL, without it.
func (in *importer) noteHalfSet(early, kept []meta.Policy) (disarmed []meta.Policy) {
	if len(early) == 0 {
		return nil
	}
	isKept := policiesByName(kept)
	for _, p := range early {
		if _, ok := isKept[nameOfPolicy(p)]; !ok {
			in.skip("policy '%s' in vhost '%s': it had been set without its limits by then, and stays so", p.Name, p.VHost)
			if hasTTL(p) {
				disarmed = append(disarmed, withoutLimits(p, false))
			}
		}
	}
	return disarmed
}
