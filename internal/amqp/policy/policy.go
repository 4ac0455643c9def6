package policy

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
)

// Policy is a RabbitMQ policy within one vhost.
type Policy struct {
	Name, Pattern string
	ApplyTo       string // all (also ""), queues, classic_queues, quorum_queues, streams, exchanges
	Priority      int
	Definition    amqp.Table
	// Operator marks a policy that caps the others: see Set.Apply.
	Operator bool
}

// What a policy can be applied to: these and the two queue types.
const (
	classic  = "classic"
	quorum   = "quorum"
	exchange = "exchange"
)

var reach = map[string][]string{
	"":               {classic, quorum, exchange},
	"all":            {classic, quorum, exchange},
	"queues":         {classic, quorum},
	"classic_queues": {classic},
	"quorum_queues":  {quorum},
	"streams":        {},
	"exchanges":      {exchange},
}

// Check says why a policy cannot be accepted.
func (p Policy) Check() error {
	_, err := p.compile()
	return err
}

type compiled struct {
	Policy
	pattern *regexp.Regexp
	cost    auth.PatternCost
}

func (p Policy) compile() (compiled, error) {
	if p.Name == "" || len(p.Name) > amqp.ShortStringMax {
		return compiled{}, errors.New("a policy needs a name of 1 to 255 bytes")
	}
	if _, ok := reach[p.ApplyTo]; !ok {
		return compiled{}, fmt.Errorf("unknown apply-to %q", p.ApplyTo)
	}
	if len(p.Definition) == 0 {
		return compiled{}, errors.New("a policy needs a definition")
	}
	// A list of queues has a copy of the definition for each, so its size in memory counts too.
	if amqp.CheckArguments(p.Definition) != nil || p.Definition.MemoryBytes() > amqp.ArgumentsBytesMax {
		return compiled{}, errors.New("the definition is too large")
	}
	for _, key := range slices.Sorted(maps.Keys(p.Definition)) {
		err := checkPolicyKey(key, p.Definition[key])
		if err == nil && p.Operator {
			err = checkOperatorKey(key)
		}
		if err != nil {
			return compiled{}, fmt.Errorf("policy key %q %w", key, err)
		}
	}
	pattern, cost, err := auth.CompilePattern(p.Pattern)
	if err != nil {
		return compiled{}, fmt.Errorf("pattern: %w", err)
	}
	return compiled{p, pattern, cost}, nil
}

// Set is the compiled policies of a vhost. It is immutable; nil is the empty set.
type Set struct {
	ranked []compiled
	cost   auth.PatternCost
}

// NewSet compiles policies, leaving out any that Check refuses.
func NewSet(policies []Policy) *Set {
	s := new(Set)
	for _, p := range policies {
		if c, err := p.compile(); err == nil {
			s.ranked = append(s.ranked, c)
			s.cost.Size += c.cost.Size
			s.cost.PerByte += c.cost.PerByte
		}
	}
	slices.SortFunc(s.ranked, func(a, b compiled) int {
		return cmp.Or(cmp.Compare(b.Priority, a.Priority), cmp.Compare(a.Name, b.Name))
	})
	return s
}

// Cost is that of all the patterns together.
func (s *Set) Cost() auth.PatternCost {
	if s == nil {
		return auth.PatternCost{}
	}
	return s.cost
}

// Matcher returns a function that reports whether the named policy's pattern matches a name.
func (s *Set) Matcher(policy string, operator bool) func(name string) bool {
	if s != nil {
		for _, c := range s.ranked {
			if c.Name == policy && c.Operator == operator {
				return c.pattern.MatchString
			}
		}
	}
	return func(string) bool { return false }
}

// find returns the policy for a name, or the zero Policy.
func (s *Set) find(kind, name string, operator bool) Policy {
	if s != nil {
		for _, c := range s.ranked {
			if c.Operator == operator && slices.Contains(reach[c.ApplyTo], kind) && c.pattern.MatchString(name) {
				return c.Policy
			}
		}
	}
	return Policy{}
}
