package broker

import (
	"bytes"
	"cmp"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/traffic"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/form"
	"github.com/drover-mq/drover/internal/frontend/publisher"
	"github.com/drover-mq/drover/internal/mqtt"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// A connection of MQTT has one session, as in links.go, since a refused subscription does not end it. This file has what else it needs.

// Owner names the connection, uniquely in the cluster.
func (c *Conn) Owner() meta.Owner { return c.owner }

// SetClientID says what {client_id} stands for in the user's topic permissions. From then on
// the connection declares, binds and unbinds only while the metadata has it as the holder of that ID.
func (c *Conn) SetClientID(id string) {
	c.clientID = id
	c.takeUpUser()
}

// Author names the user whose rights decide whether the connection's will is sent.
func (c *Conn) Author() meta.Author {
	switch {
	case c.bearer.token == nil:
		return meta.Author{Name: c.user, Serial: c.userSerial}
	case c.b.version() >= version.Seventh:
		return meta.Author{Name: c.user}
	}
	return meta.Author{}
}

// EarliestSentAt is the earliest that the client can have sent what is being read. It is in the past after a standstill of the node.
func (c *Conn) EarliestSentAt() time.Duration { return c.sentAt() }

// NoteUnsent counts a message that has been read, and is given to no channel. isRefused says that it is an error, or follows one.
// isMissed says that its client waits for an answer, and so learns of that.
func (c *Conn) NoteUnsent(m amqp.Message, isRefused, isMissed bool) {
	switch n := (counts{conn: c}); {
	case isRefused:
		n.failed(m)
	case isMissed:
		n.noteExit(m, traffic.NotSaved, traffic.Refused)
	default:
		n.noteExit(m, traffic.NotSaved, traffic.Dropped)
	}
}

// MayPublish refuses a message for a topic exchange that the user's permissions do not cover.
func (c *Conn) MayPublish(m amqp.Message) *amqp.Error {
	exchange := string(m.Exchange())
	return cmp.Or(c.may(auth.Write, anExchange, exchange), c.mayUseKeys(auth.Write, exchange, form.View(m.RoutingKey())))
}

// MaySubscribe refuses a binding key of MQTT's exchange that the user's permissions do not cover.
func (c *Conn) MaySubscribe(key string) *amqp.Error {
	return cmp.Or(c.may(auth.Read, anExchange, mqtt.Exchange), c.mayUseKeys(auth.Read, mqtt.Exchange, key))
}

// NotifyReviewed has f called whenever the user's rights may have changed, unless that ends the connection.
func (c *Conn) NotifyReviewed(f func()) { c.reviewed = f }

// MayUseQueue refuses an access to a queue that the user's permission does not cover.
func (c *Conn) MayUseQueue(a auth.Access, name string) *amqp.Error { return c.may(a, aQueue, name) }

// mayUseCleanSession reports whether a queue is that of the client's clean session, and the user may use one of those that RabbitMQ would give it.
func (c *Conn) mayUseCleanSession(a auth.Access, name string) bool {
	id, isClean := mqtt.ClientOfCleanQueue(name)
	allows := func(qos byte) bool { return c.permission.Allows(a, mqtt.QueueName(id, qos)) }
	return isClean && id != "" && id == c.clientID && (allows(0) || allows(1))
}

// Resubscribe is Bind for a subscription. It replaces any other with that key, and needs version.Seventh.
func (ch *Channel) Resubscribe(b Binding, done func(*amqp.Error)) {
	ch.counts.Add(traffic.RoutingChanges)
	ch.changeRouting(done, func(done func(*amqp.Error)) {
		if binding, err := ch.topology.checkBinding(b); err != nil {
			done(err)
		} else {
			ch.topology.changeBinding(binding, meta.Bind{Binding: binding, ByKey: true}, done)
		}
	})
}

// Unsubscribe removes the bindings of the client's own session that have b's key, and needs version.Seventh.
// A client may always give up a topic, also one that it could no longer subscribe to.
func (ch *Channel) Unsubscribe(b Binding, done func(*amqp.Error)) {
	ch.counts.Add(traffic.RoutingChanges)
	ch.perform(done, func(done func(*amqp.Error)) {
		binding := meta.Binding{VHost: ch.conn.vhost, Source: b.Source, Destination: b.Destination, Key: b.Key}
		ch.topology.command(meta.Unbind{Binding: binding, ByKey: true}, done)
	})
}

// ConsumeAside is Consume, but the channel's later steps do not wait for the queue's answer.
func (ch *Channel) ConsumeAside(c Consume, done func(*amqp.Error)) {
	ch.consumeAside(c, false, func(_ string, err *amqp.Error) { done(err) })
}

// DiscardQueue deletes q, and no later queue of its name, with the messages that its consumers hold. Those would otherwise
// be quarantined if a consumer's node has failed. A queue with a dead-letter exchange may owe letters, and so ends as usual.
func (ch *Channel) DiscardQueue(q *meta.Queue, done func(*amqp.Error)) {
	o := session.SealOptions{Letters: session.DropLetters}
	if q.Settings.DeadLetter {
		o.Letters = session.AwaitLetters
	}
	isMeant := func(found *meta.Queue) bool { return found.Group == q.Group && !found.Closed }
	ch.deleteQueue(q.Name, isMeant, o, func(_ int, err *amqp.Error) { done(err) })
}

// PublishFromDevice is Publish for a message that is not mandatory, and that the caller may have retained.
// will is the connection's, or nil. A queue that has had that from another node refuses a message with its topic, which would undo it.
func (ch *Channel) PublishFromDevice(m, will amqp.Message, isRetained, isAtMostOnce bool, tag uint64) {
	r := publisher.Request{Tag: tag, IsRetained: isRetained, IsAtMostOnce: isAtMostOnce}
	if will != nil && bytes.Equal(m.RoutingKey(), will.RoutingKey()) && ch.b.version() >= version.Seventh {
		m, r.Options = m.WithHeader(m.Header().WithField(queue.WillHeader, string(will.Header().FieldText(queue.DedupHeader)))), queue.PrecedesWill
	}
	ch.publishInTurn(m, r)
}
