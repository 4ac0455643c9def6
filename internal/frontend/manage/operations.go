package manage

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/amqp1"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

func isReserved(name string) bool { return name == "" || strings.HasPrefix(name, "amq.") }

func describeQueue(d broker.QueueDeclare) operation {
	return func(c *call) {
		c.declares, c.namesReserved = !d.Passive, !d.Passive && isReserved(d.Name)
		c.ch.DescribeQueue(d, func(q broker.QueueDescription, created bool, err *amqp.Error) {
			switch {
			case err != nil:
				c.refuse(err)
			case created:
				c.respond(http.StatusCreated, queueBody(q))
			default:
				c.respond(http.StatusOK, queueBody(q))
			}
		})
	}
}

func queueBody(q broker.QueueDescription) amqp1.Map {
	replicas := make(amqp1.Array, len(q.Replicas))
	for i, name := range q.Replicas {
		replicas[i] = name
	}
	return object("name", q.Name, "vhost", q.VHost, "durable", q.Durable, "auto_delete", q.AutoDelete, "exclusive", q.Exclusive,
		"type", q.Type(), "arguments", amqp1.MapOf(q.Args), "leader", q.Leader, "replicas", replicas,
		"message_count", uint64(q.Messages), "consumer_count", uint32(q.Consumers))
}

func deleteQueue(name string) operation {
	return func(c *call) { c.ch.DeleteQueue(name, false, false, c.finishWithCount) }
}

func purgeQueue(name string) operation {
	return func(c *call) { c.ch.PurgeQueue(name, c.finishWithCount) }
}

func (c *call) finishWithCount(messages int, err *amqp.Error) {
	if err != nil {
		c.refuse(err)
	} else {
		c.respond(http.StatusOK, object("message_count", uint64(messages)))
	}
}

func declareExchange(d broker.ExchangeDeclare) operation {
	return func(c *call) {
		c.declares, c.namesReserved = true, isReserved(d.Name)
		c.ch.DeclareExchange(d, c.finish)
	}
}

func deleteExchange(name string) operation {
	return func(c *call) {
		c.namesReserved = isReserved(name)
		c.ch.DeleteExchange(name, false, c.finish)
	}
}

func bind(b broker.Binding) operation {
	return func(c *call) { c.changeBinding(b, c.ch.Bind) }
}

// unbind removes the binding whose arguments have the digest, if there is one.
// RabbitMQ's Go client sends an empty digest whatever the arguments. It must not hear that a binding is gone which still routes.
func unbind(b broker.Binding, digest string) operation {
	return func(c *call) {
		c.ch.Bindings(b, func(found []broker.Binding, err *amqp.Error) {
			switch i := slices.IndexFunc(found, func(b broker.Binding) bool { return b.Args.Digest() == digest }); {
			case i >= 0:
				c.changeBinding(found[i], c.ch.Unbind)
			case digest != "", err != nil && err.Limit == "" && err.Code != amqp.NotFound:
				c.finish(err)
			case len(found) > 0:
				c.explain(http.StatusConflict, "nothing was unbound, since each binding with this source, destination and key has arguments: "+
					"delete the location that GET /bindings gives for it")
			default:
				c.changeBinding(b, c.ch.Unbind)
			}
		})
	}
}

func (c *call) changeBinding(b broker.Binding, change func(broker.Binding, func(*amqp.Error))) {
	c.namesReserved = b.Source == "" || b.Destination == ""
	change(b, func(err *amqp.Error) {
		if err != nil && err.Code == amqp.NotFound { // The path is there, so RabbitMQ does not say 404.
			c.explain(http.StatusBadRequest, err.Reason())
		} else {
			c.finish(err)
		}
	})
}

func listBindings(like broker.Binding, _ string) operation {
	return func(c *call) {
		c.ch.Bindings(like, func(found []broker.Binding, err *amqp.Error) {
			if err != nil {
				c.refuse(err)
				return
			}
			bodies := make([]any, len(found))
			for i, b := range found {
				bodies[i] = bindingBody(b)
			}
			c.respond(http.StatusOK, bodies)
		})
	}
}

func bindingBody(b broker.Binding) amqp1.Map {
	kind := "queue"
	if b.ToExchange {
		kind = "exchange"
	}
	location := fmt.Sprintf("/bindings/src=%s;dst%c=%s;key=%s;args=%s",
		amqp1.Escape(b.Source), kind[0], amqp1.Escape(b.Destination), amqp1.Escape(b.Key), b.Args.Digest())
	return object("source", b.Source, "destination_"+kind, b.Destination, "binding_key", b.Key, "arguments", amqp1.MapOf(b.Args), "location", location)
}
