package imports

import (
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/control/meta"
)

type policyName struct {
	vhost, name string
	operator    bool
}

func nameOfPolicy(p meta.Policy) policyName { return policyName{p.VHost, p.Name, p.Operator} }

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

// safeguardKeys are those that say what becomes of a message which a queue or an exchange cannot keep.
var safeguardKeys = []string{"dead-letter-exchange", "dead-letter-routing-key", "dead-letter-strategy", "overflow", "alternate-exchange"}

func hasSafeguard(p meta.Policy) bool {
	return slices.ContainsFunc(safeguardKeys, func(key string) bool { return p.Definition[key] != nil })
}

func changesSafeguard(from, to meta.Policy) bool {
	return hasSafeguard(from) && slices.ContainsFunc(safeguardKeys, func(key string) bool { return !amqp.EqualValues(from.Definition[key], to.Definition[key]) })
}

// A subject is a queue or an exchange, and one of its two places for a policy.
type subject struct {
	policy.Queue         // An exchange has only a vhost and a name.
	isExchange, operator bool
}

func subjectsOf(d *meta.Definitions) (all []subject) {
	for _, q := range d.Queues {
		all = append(all, subject{Queue: q.Governed()}, subject{Queue: q.Governed(), operator: true})
	}
	for _, x := range d.Exchanges {
		all = append(all, subject{Queue: policy.Queue{VHost: x.VHost, Name: x.Name}, isExchange: true})
	}
	return all
}

func (s subject) kind() string {
	if s.isExchange {
		return "exchange"
	}
	return "queue"
}

// terms returns the keys of a policy that concern the subject. queue-mode has no effect.
func (s subject) terms(p meta.Policy) amqp.Table {
	terms := maps.Clone(p.Definition)
	maps.DeleteFunc(terms, func(key string, _ any) bool {
		return key == "queue-mode" || (key == "alternate-exchange") != s.isExchange
	})
	return terms
}

// rules are the policies of some moment. Of two with the same name, the later counts.
type rules struct {
	side
	byName map[policyName]meta.Policy
}

func newRules(policies ...[]meta.Policy) rules {
	all := slices.Concat(policies...)
	return rules{newSide(Origin{}, all, nil), policiesByName(all)}
}

// of returns the zero Policy if the subject has none.
func (r rules) of(s subject) meta.Policy {
	var m policy.Match
	if s.isExchange {
		m, _ = r.policies[s.VHost].MatchExchange(s.Name)
	} else {
		m, _ = r.policies[s.VHost].MatchQueue(s.Queue)
	}
	if s.operator {
		return r.byName[policyName{s.VHost, m.OperatorPolicy, true}]
	}
	return r.byName[policyName{s.VHost, m.Policy, false}]
}

func where[T any](items []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return !keep(item) })
}
