package backup

import (
	"encoding/json"
	"fmt"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

// effects are what the arguments and policies of some definitions make of their queues and exchanges.
type effects struct {
	rules        policy.Rules
	policies     meta.PolicySets
	settings     map[hop]queue.Settings
	exchangeArgs map[hop]amqp.Table
}

// policyFields are those of a policy, or of the value of an operator's.
type policyFields struct {
	Pattern    string
	ApplyTo    string `json:"apply-to"`
	Priority   int
	Definition amqp.Table
}

func (d *definitions) effects() (*effects, error) {
	e := &effects{policy.RulesIn(d.rest), meta.PolicySets{}, map[hop]queue.Settings{}, map[hop]amqp.Table{}}
	for _, section := range [...]string{"vhosts", "policies", "parameters", "exchanges", "queues"} {
		for _, it := range d.lists[section] {
			var err error
			switch {
			case section == "vhosts":
				err = e.addDefaults(it)
			case isPolicy(section, it):
				err = e.addPolicy(it, section == "parameters")
			case section != "parameters":
				err = e.declare(it, section == "queues")
			}
			if err != nil {
				return nil, fmt.Errorf("%s: %w", it.describe(section), err)
			}
		}
	}
	return e, nil
}

func (e *effects) addDefaults(vhost item) error {
	var doc struct {
		DeliveryLimit         *int64 `json:"default_delivery_limit"`
		ConsumerTimeoutMillis *int64 `json:"default_consumer_timeout"`
	}
	err := json.Unmarshal(vhost.text, &doc)
	e.policies[vhost.Name] = e.policies[vhost.Name].WithDefaults(policy.Defaults(doc))
	return err
}

func (e *effects) addPolicy(it item, isOperators bool) error {
	compiled, err := compilePolicy(it, isOperators)
	if compiled != nil {
		e.policies[it.VHost] = e.policies[it.VHost].With(compiled)
	}
	return err
}

// compilePolicy returns nil if no version accepts the policy.
func compilePolicy(it item, isOperators bool) (*policy.Compiled, error) {
	var doc struct {
		policyFields
		Value policyFields
	}
	err := json.Unmarshal(it.text, &doc)
	if isOperators {
		doc.policyFields = doc.Value
	}
	p := policy.Policy{Name: it.Name, Pattern: doc.Pattern, ApplyTo: doc.ApplyTo, Priority: doc.Priority, Definition: doc.Definition, Operator: isOperators}
	// An upgrade keeps what an older version accepted. The import reports a policy that none accepts.
	for v := version.Supported.Newest; v >= version.Second; v-- {
		if compiled, refusal := p.CompileUnder(v); refusal == nil {
			return compiled, err
		}
	}
	return nil, err
}

func (e *effects) declare(it item, isQueue bool) error {
	var doc struct {
		Durable      bool
		AutoDelete   bool `json:"auto_delete"`
		Arguments    amqp.Table
		RawArguments []byte `json:"amqp_arguments"`
	}
	err := json.Unmarshal(it.text, &doc)
	if doc.RawArguments != nil {
		err = doc.Arguments.UnmarshalBinary(doc.RawArguments)
	}
	h := hop{Name: meta.Name{VHost: it.VHost, Name: it.Name}, isQueue: isQueue}
	if !isQueue {
		e.exchangeArgs[h] = doc.Arguments
		return err
	}
	q := policy.Queue{VHost: it.VHost, Name: it.Name, Durable: doc.Durable, AutoDelete: doc.AutoDelete, Args: doc.Arguments, IsSpared: e.rules.Spares(it.VHost, it.Name)}
	governed, _ := e.policies[it.VHost].Govern(q, e.rules.Version)
	e.settings[h] = governed.Settings
	return err
}

// outletOf returns that of a queue, or an exchange's alternate. It is nil if there is none.
func (e *effects) outletOf(h hop) *outlet {
	if h.isQueue {
		return outletOf(h.VHost, e.settings[h])
	}
	match, _ := e.policies[h.VHost].MatchExchange(h.Name.Name)
	if name, has := e.policies[h.VHost].Alternate(e.exchangeArgs[h], match); has {
		return &outlet{vhost: h.VHost, exchange: name}
	}
	return nil
}
