package rabbit

import (
	"encoding/json"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
)

// undefined is what RabbitMQ exports both for that text and for an argument without a value, which matches any.
// One wrong guess widens a binding and the other drops messages, so an import makes neither.
const undefined = "undefined"

func (in *importer) isAmbiguous(b exportedBinding) bool {
	return in.origin.IsRabbitMQ && !b.UndefinedIsText && hasValue(b.Arguments, func(v any) bool { return v == undefined })
}

// refuseUndefined precedes any change. It passes the ambiguous bindings of which the cluster has some reading already.
func (in *importer) refuseUndefined(catalog func() (*meta.Definitions, error)) error {
	if len(in.ambiguous) == 0 {
		return nil
	}
	existing, err := catalog()
	if err != nil {
		return err
	}
	has := map[bindingEnds][]amqp.Table{}
	for _, b := range where(existing.Bindings, func(b meta.Binding) bool { return len(b.Args) > 0 }) {
		has[endsOf(b)] = append(has[endsOf(b)], asRabbitMQExports(b.Args))
	}
	return refusalOfAmbiguous(where(in.ambiguous, func(b meta.Binding) bool {
		return !slices.ContainsFunc(has[endsOf(b)], asRabbitMQExports(b.Args).Equal)
	}))
}

// CheckUndefined refuses a file that has an ambiguous binding.
func CheckUndefined(sections map[string]json.RawMessage) error {
	in, _ := readSections(sections, version.Supported.Newest)
	return refusalOfAmbiguous(in.ambiguous)
}

func refusalOfAmbiguous(bindings []meta.Binding) error {
	if len(bindings) == 0 {
		return nil
	}
	b := bindings[0]
	return badRequest(`nothing was imported, since %d of the bindings have the value "undefined", such as the one from '%s' to '%s' in vhost '%s'. `+
		`RabbitMQ writes that both for the text and for an argument without a value, which matches any. `+
		`Edit an export, and import that first: write null for no value, or add "undefined_is_text": true to the binding`, len(bindings), b.Source, b.Destination, b.VHost)
}

type bindingEnds struct {
	vhost, source, destination, key string
	toExchange                      bool
}

func endsOf(b meta.Binding) bindingEnds {
	return bindingEnds{b.VHost, b.Source, b.Destination, b.Key, b.ToExchange}
}

func asRabbitMQExports(args amqp.Table) amqp.Table {
	return mapValues(args, func(v any) any {
		if isVoid(v) {
			return undefined
		}
		return v
	}).(amqp.Table)
}
