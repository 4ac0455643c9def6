package broker

import (
	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/traffic"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/form"
	"github.com/drover-mq/drover/internal/frontend/publisher"
	"github.com/drover-mq/drover/internal/queue"
)

// Traffic returns the counts of this node's clients.
func (b *Broker) Traffic() *traffic.Book { return b.opts.Traffic }

// Introduce says who the connection is, for lists of drops and of busy clients. It counts as the opening of a connection.
func (c *Conn) Introduce(name, givenName string) {
	c.account.Client = &traffic.Client{User: c.user, Connection: name, GivenName: givenName}
	c.account.Add(traffic.ConnectionsOpened)
}

// Traffic returns the connection's figures, with those of the channels that it has closed.
func (c *Conn) Traffic() (traffic.Figures, *traffic.Client) {
	return c.account.Read(func(yield func(*traffic.Account) bool) {
		for _, ch := range c.channels {
			if !yield(&ch.counts.Account) {
				return
			}
		}
	}), c.account.Client
}

// Traffic returns the channel's figures.
func (ch *Channel) Traffic() traffic.Figures { return ch.counts.Read(nil) }

// counts is the part of a channel that counts what its client does.
type counts struct {
	traffic.Account
	conn *Conn
	// gotFrom is the queue of the last basic.get.
	gotFrom struct {
		group ident.Group
		name  string
	}
}

func (n *counts) open(c *Conn) {
	n.conn = c
	c.account.OpenChannel(&n.Account)
	if c.account.Client.Connection != "" {
		n.Add(traffic.ChannelsOpened)
	}
}

// published counts a message as it arrives.
func (n *counts) published(m amqp.Message) {
	n.AddMessage(traffic.Publishes, len(m))
}

// answered counts what became of a message that the channel has accepted.
func (n *counts) answered(msg *publisher.Message, f publisher.Fate) {
	if msg.Payload == nil {
		return
	}
	switch {
	case f == publisher.Saved && msg.Committing && msg.Terms.Options&queue.IsResult != 0:
		return // A transaction has sent it twice: to ask its queues, and now to store it.
	case f == publisher.Saved, f == publisher.Unroutable && msg.IsRetained:
		n.AddForExchange(msg.Exchange, msg.SizeBytes, traffic.Routed)
	case f == publisher.Unroutable:
		outcome, fate := traffic.DroppedUnroutable, traffic.Dropped
		if msg.Mandatory {
			outcome, fate = traffic.ReturnedUnroutable, traffic.Refused
		}
		n.Add(outcome)
		n.AddForExchange(msg.Exchange, msg.SizeBytes, outcome)
		n.noteExit(msg.Payload, traffic.Unroutable, fate)
	case msg.WasRefused:
		n.failed(msg.Payload)
		return
	case msg.Unconfirmed:
		n.noteExit(msg.Payload, traffic.NotSaved, traffic.Dropped)
		return
	default:
		n.noteExit(msg.Payload, traffic.NotSaved, traffic.Refused)
		return
	}
	if !msg.Unconfirmed && !msg.Committing {
		n.Add(traffic.Confirms)
	}
}

// failed counts a message that is an error, or that follows one.
func (n *counts) failed(m amqp.Message) { n.noteExit(m, traffic.ChannelError, traffic.Refused) }

func (n *counts) noteExit(m amqp.Message, why traffic.Reason, fate traffic.Fate) {
	c := n.conn
	outlet := traffic.Outlet{VHost: c.vhost, Name: form.View(m.Exchange()), User: c.user, Reason: why}
	c.b.opts.Traffic.Exits.NotePublish(outlet, fate, c.account.Client, form.View(m.RoutingKey()))
}

func (n *counts) delivered(d *Delivery) {
	n.AddMessage(traffic.Deliveries, len(d.Message))
	if d.Redelivered {
		n.Add(traffic.Redeliveries)
	}
}

func (n *counts) got(q *meta.Queue, d *Delivery) {
	n.gotFrom.group, n.gotFrom.name = q.Group, q.Name
	n.delivered(d)
}

// settled counts a client's decision on one delivery.
func (n *counts) settled(e *entry, o queue.Outcome) {
	switch o {
	case queue.Ack:
		n.Add(traffic.Acks)
	case queue.Reject:
		n.Add(traffic.Rejects)
		if e.consumer != nil {
			n.blame(e.consumer.queue.Name, traffic.Rejected)
		} else if e.delivery.Group() == n.gotFrom.group {
			n.blame(n.gotFrom.name, traffic.Rejected)
		}
	default:
		n.Add(traffic.Requeues)
	}
}

// blame names this client beside the queue's own count of the messages that it drops for that reason.
func (n *counts) blame(queueName string, why traffic.Reason) {
	c := n.conn
	c.b.opts.Traffic.Exits.NoteClient(traffic.Outlet{VHost: c.vhost, Name: queueName, Reason: why}, c.account.Client)
}

// removed is blame for a purge or a delete that has worked.
func (n *counts) removed(queueName string, why traffic.Reason, messages int) {
	if messages > 0 {
		n.blame(queueName, why)
	}
}

// NoteSkipped counts a delivery from some queue that the caller acknowledges without showing it to the client.
func (c *Conn) NoteSkipped(queueName string, why traffic.Reason) {
	outlet, exits := traffic.Outlet{VHost: c.vhost, Name: queueName, Reason: why}, &c.b.opts.Traffic.Exits
	exits.NoteClient(outlet, c.account.Client)
	exits.Note(outlet, traffic.Dropped, 1)
}

// NoteUnread counts a publish that was refused before its message had been read. The caller gives what it knows of the address.
func (c *Conn) NoteUnread(exchange, routingKey string, why *amqp.Error) {
	outlet := traffic.Outlet{VHost: c.vhost, Name: exchange, User: c.user, Reason: traffic.ChannelError}
	if why != nil && why.Limit == health.MessageBytes {
		outlet.Reason = traffic.TooLarge
	}
	c.b.opts.Traffic.Exits.NotePublish(outlet, traffic.Refused, c.account.Client, routingKey)
}
