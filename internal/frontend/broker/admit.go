package broker

import (
	"cmp"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/control/meta"
)

// What things cost in memory for as long as they are open, the gateway's part included.
const (
	connectionBytes = 24 << 10
	channelBytes    = 2 << 10
	consumerBytes   = 2 << 10
)

// standingBytesMin is room for a few hundred clients, however small the node.
const standingBytesMin = 8 << 20

// Resize replaces the limits of the same names in Options.
func (b *Broker) Resize(fanOutBytesMax, standingBytesMax, replyBytesMax, txBytesMax int64) {
	b.node.Brakes.Memory.SetLimit(fanOutBytesMax)
	b.node.Brakes.Addresses.SetLimit(fanOutBytesMax)
	b.standing.SetLimit(max(standingBytesMax, standingBytesMin))
	b.replies.unread.SetLimit(replyBytesMax)
	b.transactions.BytesMax = cmp.Or(txBytesMax, 64<<20)
}

// stand charges the connection for something that it opens. Waiting would not help,
// since only clients can close things, so a tenant that has had its share is refused.
func (c *Conn) stand(bytes int64, what string) *amqp.Error {
	if c.trusted {
		return nil
	}
	isTaken := c.standing.Take(bytes)
	if isTaken {
		return nil
	}
	return amqp.Errorf(amqp.ResourceError, "this node has no memory for another %s of user '%s' in vhost '%s' (%w)", what, c.user, c.vhost, health.StandingMemory)
}

// Admit counts a client's connection against the node's memory and the limits of its
// user and vhost. After an error the caller must Close.
func (c *Conn) Admit(done func(*amqp.Error)) {
	if err := c.itself.stand(c, connectionBytes, "connection"); err != nil {
		done(err)
		return
	}
	c.AdmitToTenants(done)
}

// IsTenantsLimit reports whether Admit has refused a connection only for the number of its user's or its vhost's.
func IsTenantsLimit(err *amqp.Error) bool { return err != nil && err.Limit == health.MaxConnections }

// AdmitToTenants tries again after such a refusal.
func (c *Conn) AdmitToTenants(done func(*amqp.Error)) {
	c.b.tenants.Admit(c.tenants, meta.MaxConnections, func(err *amqp.Error) {
		c.admitted = err == nil
		if c.closed.begun {
			c.releaseAdmission()
		}
		done(err)
	})
}

func (c *Conn) releaseAdmission() {
	if c.admitted {
		c.admitted = false
		c.b.tenants.Release(c.tenants, meta.MaxConnections)
	}
}

// NotifyBlocked has f told why the connection's vhost takes no publishes, and "" when it does
// again. The broker keeps back those that it has, but only the caller can stop reading more.
// Like a Sink, f must not call back.
func (c *Conn) NotifyBlocked(f func(reason string)) {
	c.blocked = f
	c.tellBlocked()
}

// Admit is Conn.Admit for a channel. It must be the channel's first operation.
func (ch *Channel) Admit(done func(*amqp.Error)) {
	ch.perform(done, func(done func(*amqp.Error)) {
		if err := ch.admission.stand(ch.conn, channelBytes, "channel"); err != nil {
			done(err)
			return
		}
		ch.b.tenants.Admit(ch.conn.tenants, meta.MaxChannels, func(err *amqp.Error) {
			ch.admission.hasPlace = err == nil
			done(err)
		})
	})
}

// consumersMax bounds one queue's consumers on one node. A close or a fence ends them all in one turn.
const consumersMax = 8192

func (ch *Channel) admitConsumer(q *meta.Queue) *amqp.Error {
	if ch.b.node.Handle(q).Consumers() >= consumersMax {
		return amqp.Errorf(amqp.PreconditionFailed, "queue '%s' in vhost '%s' has %d consumers on this node already (%w)", q.Name, q.VHost, consumersMax, health.QueueConsumers)
	}
	return ch.admission.stand(ch.conn, consumerBytes, "consumer")
}

// admission is what a channel counts for, against the node's memory and its tenants' limits.
type admission struct {
	hasPlace      bool
	standingBytes int64 // its part of the connection's
}

func (a *admission) stand(c *Conn, bytes int64, what string) *amqp.Error {
	err := c.stand(bytes, what)
	if err == nil {
		a.standingBytes += bytes
	}
	return err
}

func (a *admission) unstand(c *Conn, bytes int64) {
	a.standingBytes -= bytes
	c.standing.Give(bytes)
}

// release gives back all that a finished channel was charged.
func (a *admission) release(c *Conn) {
	a.unstand(c, a.standingBytes)
	a.releasePlace(c)
}

func (a *admission) releasePlace(c *Conn) {
	if a.hasPlace {
		a.hasPlace = false
		c.b.tenants.Release(c.tenants, meta.MaxChannels)
	}
}
