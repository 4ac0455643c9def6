package policy

import (
	"fmt"

	"github.com/drover-mq/drover/internal/amqp"
)

// Exchange is an exchange as its client declared it.
type Exchange struct {
	VHost, Name, Type             string
	Durable, AutoDelete, Internal bool
	Args                          amqp.Table
}

func (x Exchange) String() string { return fmt.Sprintf("exchange '%s' in vhost '%s'", x.Name, x.VHost) }

// Check refuses a declaration that is malformed or that Drover cannot honour.
func (x Exchange) Check() *amqp.Error {
	switch x.Type {
	case "direct", "fanout", "topic", "headers":
	default:
		return amqp.Errorf(amqp.PreconditionFailed, "unknown exchange type '%s'", x.Type)
	}
	if v, ok := x.Args[alternateExchange]; ok {
		if err := shortString(v); err != nil {
			return invalidArgument(alternateExchange, x, err)
		}
	}
	return amqp.CheckArguments(x.Args)
}

// Equivalent refuses a redeclaration that differs from the current exchange.
func (x Exchange) Equivalent(current Exchange) *amqp.Error {
	for _, field := range []struct {
		name           string
		received, have any
	}{
		{"type", x.Type, current.Type},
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
func (s *Set) Alternate(name string, args amqp.Table) (alternate string, ok bool) {
	if alternate, ok = args[alternateExchange].(string); !ok {
		alternate, ok = s.find(exchange, name, false).Definition[alternateExchange].(string)
	}
	return alternate, ok
}
