package policy

import (
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
)

// operatorKeys are what an operator policy may hold, beside the keys that are ignored.
var operatorKeys = []string{messageTTL, expires, maxLength, maxLengthBytes, deliveryLimit, overflow, retryType, retryMin, retryMax, retryMultiplier, crashBlames}

// notLimits are the numbers among them for which the smaller is not the stricter.
var notLimits = []string{retryMin, retryMax, retryMultiplier}

// Applied is what the policies of a vhost say about one queue.
type Applied struct {
	// Policy and OperatorPolicy are names, or empty.
	Policy, OperatorPolicy string
	// Definition is the two together. It must not be changed.
	Definition amqp.Table
}

// Apply joins a queue's policy and its operator policy. Where both give a limit the
// smaller wins, and in anything else the operator's.
func (s *Set) Apply(m Match) Applied {
	return join(s.named(m.Policy, false), s.named(m.OperatorPolicy, true))
}

func join(own, operators Policy) Applied {
	a := Applied{own.Name, operators.Name, own.Definition}
	if operators.Name == "" {
		return a
	}
	a.Definition = maps.Clone(operators.Definition)
	for key, value := range own.Definition {
		theirs, given := operators.Definition[key]
		if !given || isStricter(value, theirs) && !slices.Contains(notLimits, key) {
			a.Definition[key] = value
		}
	}
	return a
}

// isStricter compares limits, of which a negative one is none.
func isStricter(a, b any) bool {
	m, isLimit := amqp.Int(a)
	n, _ := amqp.Int(b)
	return isLimit && m >= 0 && (n < 0 || m < n)
}

func checkOperatorKey(key string) error {
	if slices.Contains(operatorKeys, key) || isIgnoredPolicyKey(key) {
		return nil
	}
	return errNotForOperators
}
