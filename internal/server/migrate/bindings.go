package migrate

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/server/admin/rabbit"
)

// leaveHeldBindings takes those out of the definitions that RabbitMQ has already, perhaps with numbers of another width.
func (j *Job) leaveHeldBindings(existing definitions) {
	held, place := rabbit.HeldBindings(j.definitions, existing), -1
	j.definitions.filter("bindings", func(item) bool {
		place++
		return !held[place]
	})
}

// setExactBindingsAside takes those out of the definitions whose arguments RabbitMQ's import would change.
func (j *Job) setExactBindingsAside() {
	exact, place := rabbit.ExactBindings(j.definitions), -1
	if len(exact) == 0 {
		return
	}
	for _, i := range slices.Sorted(maps.Keys(exact)) {
		j.exactBindings = append(j.exactBindings, exact[i])
	}
	j.definitions.filter("bindings", func(item) bool {
		place++
		_, isAside := exact[place]
		return !isAside
	})
}

// bindExactly makes them over AMQP.
func (j *Job) bindExactly(ctx context.Context) error {
	for _, b := range j.exactBindings {
		err := retry(ctx, func() error {
			ch, err := j.workers[0].to.channel(b.VHost)
			if err != nil {
				return err
			}
			defer ch.Close()
			bind := ch.BindQueue
			if b.DestinationType == "exchange" {
				bind = ch.BindExchange
			}
			return bind(b.Destination, b.RoutingKey, b.Source, clientValue(b.Arguments).(amqp091.Table))
		})
		if err != nil {
			return fmt.Errorf("binding '%s' to '%s' in the target's vhost '%s': %w", b.Destination, b.Source, b.VHost, err)
		}
	}
	return nil
}

// clientValue gives a field's value the client library's types.
func clientValue(v any) any {
	switch v := v.(type) {
	case amqp.Table:
		table := amqp091.Table{}
		for key, item := range v {
			table[key] = clientValue(item)
		}
		return table
	case []any:
		list := make([]any, len(v))
		for i, item := range v {
			list[i] = clientValue(item)
		}
		return list
	case amqp.Decimal:
		return amqp091.Decimal{Scale: v.Scale, Value: v.Value}
	}
	return v
}
