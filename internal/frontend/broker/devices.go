package broker

import (
	"cmp"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/form"
)

// A connection of MQTT has one session, as in links.go, since a refused subscription does not end it. This file has what else it needs.

// Owner names the connection, uniquely in the cluster.
func (c *Conn) Owner() meta.Owner { return c.owner }

// SetClientID says what {client_id} stands for in the user's topic permissions.
func (c *Conn) SetClientID(id string) {
	c.clientID = id
	c.takeUpUser()
}

// MayPublish refuses a message for a topic exchange that the user's permissions do not cover.
func (c *Conn) MayPublish(m amqp.Message) *amqp.Error {
	exchange := string(m.Exchange())
	return cmp.Or(c.may(auth.Write, anExchange, exchange), c.mayUseKeys(auth.Write, exchange, form.View(m.RoutingKey())))
}

// MayUseQueue refuses an access to a queue that the user's permission does not cover.
func (c *Conn) MayUseQueue(a auth.Access, name string) *amqp.Error { return c.may(a, aQueue, name) }

// ConsumeAside is Consume, but the channel's later steps do not wait for the queue's answer.
func (ch *Channel) ConsumeAside(c Consume, done func(*amqp.Error)) {
	ch.consumeAside(c, false, func(_ string, err *amqp.Error) { done(err) })
}
