package policy

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/base/version"
)

// Exchange is an exchange as its client declared it.
type Exchange struct {
	VHost, Name, Type             string
	Durable, AutoDelete, Internal bool
	Args                          amqp.Table
}

func (x Exchange) String() string { return fmt.Sprintf("exchange '%s' in vhost '%s'", x.Name, x.VHost) }

// routingTypes are the types that have a way to match of their own.
var routingTypes = []string{"direct", "fanout", "headers", "topic", routing.ConsistentHash}

// thirdTypes are the further ones of version.Third.
var thirdTypes = []string{routing.ModulusHash, routing.LocalRandom, routing.FederationUpstream}

// ExchangeTypes lists every type of exchange.
var ExchangeTypes = slices.Concat(routingTypes, []string{routing.Delayed}, thirdTypes)

// RoutingType is the type by which the exchange matches its bindings.
func (x Exchange) RoutingType() string {
	if x.Type != routing.Delayed {
		return x.Type
	}
	name, _ := x.Args[routing.DelayedType].(string)
	return name
}

// Check implements Declaration.
func (x Exchange) Check(v version.Number) *amqp.Error {
	routes := func(name string) bool {
		return slices.Contains(routingTypes, name) || v >= version.Third && slices.Contains(thirdTypes, name)
	}
	if x.Type != routing.Delayed && !routes(x.Type) {
		return amqp.Errorf(amqp.PreconditionFailed, "unknown exchange type '%s'", x.Type)
	}
	if x.RoutingType() == routing.Delayed {
		return amqp.Errorf(amqp.PreconditionFailed, "Invalid argument, '%s' can't be used for '%s'", routing.Delayed, routing.DelayedType)
	}
	if x.Type == routing.Delayed && !routes(x.RoutingType()) {
		return amqp.Errorf(amqp.PreconditionFailed, "Invalid argument, '%s' must be an existing exchange type", routing.DelayedType)
	}
	if x.RoutingType() == routing.ConsistentHash {
		if err := routing.CheckHashArgs(x.Args); err != nil {
			return err
		}
	}
	if v, ok := x.Args[alternateExchange]; ok {
		if err := shortString(v); err != nil {
			return invalidArgument(alternateExchange, x, err)
		}
	}
	return cmp.Or(checkName(x.Name), amqp.CheckArguments(x.Args))
}

// Equivalent refuses a redeclaration that differs from the current exchange.
func (x Exchange) Equivalent(current Exchange) *amqp.Error {
	for _, field := range []struct {
		name           string
		received, have any
	}{
		{"type", x.Type, current.Type},
		{routing.DelayedType, x.RoutingType(), current.RoutingType()},
		{"durable", x.Durable, current.Durable},
		{"auto_delete", x.AutoDelete, current.AutoDelete},
		{"internal", x.Internal, current.Internal},
		{alternateExchange, x.Args[alternateExchange], current.Args[alternateExchange]},
	} {
		if !amqp.EqualValues(field.received, field.have) {
			return inequivalent(field.name, x, field.received, field.have)
		}
	}
	return nil
}

// Alternate names an exchange's alternate exchange, from its arguments or its policy.
// An empty name gives none, as in RabbitMQ, where the default exchange routes only what is published to it.
func (s *Set) Alternate(args amqp.Table, m Match) (alternate string, ok bool) {
	if alternate, ok = args[alternateExchange].(string); !ok {
		alternate, _ = s.named(m.Policy, false).Definition[alternateExchange].(string)
	}
	return alternate, alternate != ""
}
