package rabbit

import (
	"errors"
	"fmt"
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

// withoutLimits returns a policy that governs what p does, and drops nothing that is queued. For keepTTL, see ttl.go.
func withoutLimits(p meta.Policy, keepTTL bool) meta.Policy {
	p.Definition = maps.Clone(p.Definition)
	for _, key := range droppingKeys {
		if key != ttlKey || !keepTTL {
			delete(p.Definition, key)
		}
	}
	if len(p.Definition) == 0 {
		p.Definition = amqp.Table{"queue-mode": "default"} // A policy needs a key, and this one has no effect.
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

// safeguardsFirst divides ranked policies into two stages. The first has no new limit, and ends with the last safeguard.
// It has all that outrank that one, lest their queues fall to it meanwhile.
func safeguardsFirst(ranked, existing []meta.Policy, keepTTL map[policyName]bool) (first, rest []meta.Policy) {
	end := len(ranked)
	for end > 0 && !hasSafeguard(ranked[end-1]) {
		end--
	}
	if len(ranked) == 1 && ranked[0].Definition["alternate-exchange"] == nil {
		end = 0 // A queue takes up the whole of one policy at once.
	}
	old := policiesByName(existing)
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

// earlyPolicies returns the policies of d that govern new queues on fallback routes, to be set without their limits before those are made.
// Their own routes do not exist yet, so it omits any that would change the safeguards of a queue or an exchange that has some.
// It fails if a new queue would drop messages for want of such a one, since no order is safe then.
func (in *importer) earlyPolicies(d meta.Definitions, fallback []*meta.Queue, existing *meta.Definitions) ([]meta.Policy, error) {
	if len(d.Policies) == 0 || len(fallback) == 0 {
		return nil, nil
	}
	now := newSide(origin{}, existing.Policies, existing.Queues)
	fallback = where(fallback, func(q *meta.Queue) bool {
		_, exists := now.queues[meta.Name{VHost: q.VHost, Name: q.Name}]
		return !exists
	})
	if len(fallback) == 0 {
		return nil, nil
	}
	d.Policies = slices.Clone(d.Policies)
	if trial := (importer{origin: in.origin, unread: in.unread}); trial.mayMisplace(d.Policies) {
		trial.skipMisplaced(&d, existing.Queues, nil)
	}
	d.Policies = slices.DeleteFunc(d.Policies, isRefused)
	final, wanted, old := newSide(origin{}, slices.Concat(existing.Policies, d.Policies), nil), map[policyName]bool{}, policiesByName(existing.Policies)
	for _, q := range fallback {
		wanted[final.governors(declarationOf(q))[0]] = true
	}
	early := where(d.Policies, func(p meta.Policy) bool { return wanted[nameOfPolicy(p)] && !isSame(p, old[nameOfPolicy(p)]) })
	late := map[policyName]meta.Policy{}
	for before := -1; len(early) > 0 && len(late) > before; {
		upsetting := upsetters(now, final, existing, early)
		before = len(late)
		maps.Copy(late, policiesByName(where(early, func(p meta.Policy) bool { return upsetting[nameOfPolicy(p)] })))
		early = slices.DeleteFunc(early, func(p meta.Policy) bool { return upsetting[nameOfPolicy(p)] })
	}
	for _, q := range fallback {
		p, isLate := late[final.governors(declarationOf(q))[0]]
		if !isLate {
			continue
		}
		meanwhile := now.governors(declarationOf(q))
		isLimited := now.dropping[meanwhile[1]] || hasLimit(q.Args)
		if hasSafeguard(p) && isLimited || now.dropping[meanwhile[0]] {
			return nil, fmt.Errorf("%w: the new queue '%s' in vhost '%s' takes dead letters, and could drop them until it has its policy '%s'. "+
				"That cannot be set first, since it also changes where existing queues or exchanges send theirs, or when. "+
				"Give the new queue a policy of its own, with a higher priority", errNoSafeOrder, q.Name, q.VHost, p.Name)
		}
	}
	return early, nil
}

var errNoSafeOrder = errors.New("nothing was imported")

// upsetsQueue reports whether a queue with some arguments loses a safeguard, or gets another, by a change of its policy.
func upsetsQueue(args, from, to amqp.Table) bool {
	isGiven := func(key string) bool { return from[key] != nil || args["x-"+key] != nil }
	differs := func(key string) bool { return !amqp.EqualValues(from[key], to[key]) }
	changes := func(key string) bool { return args["x-"+key] == nil && differs(key) } // The argument wins.
	redirects := changes("dead-letter-exchange") || changes("dead-letter-routing-key")
	weakens := changes("dead-letter-strategy") && to["dead-letter-strategy"] != "at-least-once"
	sheds := differs("overflow") && to["overflow"] != "reject-publish"
	return isGiven("dead-letter-exchange") && (redirects || weakens || sheds) || isGiven("overflow") && sheds
}

// upsetters names the policies by which some queue or exchange would lose its safeguards, or get others, if added were set.
// Nor may a queue have its TTL changed by a policy that it does not end with.
func upsetters(now, final side, existing *meta.Definitions, added []meta.Policy) map[policyName]bool {
	all := slices.Concat(existing.Policies, added)
	then, old, fresh, found := newSide(origin{}, all, nil), policiesByName(existing.Policies), policiesByName(all), map[policyName]bool{}
	changes := func(key string, from, to policyName) bool {
		return old[from].Definition[key] != nil && !amqp.EqualValues(old[from].Definition[key], fresh[to].Definition[key])
	}
	for _, q := range now.queues {
		from, to := now.governors(q)[0], then.governors(q)[0]
		if upsetsQueue(q.Args, old[from].Definition, fresh[to].Definition) || changes(ttlKey, from, to) && to != final.governors(q)[0] {
			found[from], found[to] = true, true
		}
	}
	for _, x := range existing.Exchanges {
		from, _ := now.policies[x.VHost].MatchExchange(x.Name)
		to, _ := then.policies[x.VHost].MatchExchange(x.Name)
		if from, to := (policyName{x.VHost, from.Policy, false}), (policyName{x.VHost, to.Policy, false}); changes("alternate-exchange", from, to) {
			found[from], found[to] = true, true
		}
	}
	return found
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
