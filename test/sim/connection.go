package sim

import (
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// connection is a client's connection and its one channel. What the client
// sends takes a turn to arrive. What the broker says is heard at once.
type connection struct {
	broker.BaseSink
	c       *cluster
	node    *node
	process *process
	conn    *broker.Conn
	channel *broker.Channel
	closed  bool
	// user, if it is set at once, is who the connection logs in as. Otherwise it is trusted.
	user string
	// vanished says that the node has yet to learn that it is closed.
	vanished bool
	// toleratesNotFound is for a client whose queue another may delete.
	toleratesNotFound bool
	// toleratesDrops is for one that publishes without confirms, and so may have its channel closed for a publish.
	toleratesDrops bool

	onPublished func(tag uint64, saved bool)
	onDelivery  func(broker.Delivery)
	// onReturn is set by a client that publishes mandatory messages.
	onReturn func(amqp.Message)
	// onCancel is set by a client whose queue may end under it.
	onCancel func()
	// onTimeout is set by a consumer that does nothing else to fail its channel.
	onTimeout func()
	// onUnheard is given the deliveries that come after the close.
	onUnheard func(broker.Delivery)
	// onEnd follows a refusal, a close or the death of the node.
	onEnd func()
}

// serving reports whether a node takes clients.
func (c *cluster) serving(n *node) bool { return n.running() && n.Joined() }

// connect keeps trying until it has a connection to a node that suits.
func (c *cluster) connect(suits func(*node) bool, then func(*connection)) {
	n := c.any(func(n *node) bool { return c.serving(n) && (suits == nil || suits(n)) })
	if n == nil {
		c.After(100*time.Millisecond, func() { c.connect(suits, then) })
		return
	}
	k := &connection{c: c, node: n, process: n.process}
	n.connections = append(n.connections, k)
	k.process.loop.Post(func() {
		k.conn = k.logIn()
		k.channel = k.conn.OpenChannel(k)
	})
	then(k)
}

// send has the node run f, unless the connection has ended by then.
func (k *connection) send(f func(*broker.Channel)) {
	k.process.loop.Post(func() {
		if !k.closed {
			f(k.channel)
		}
	})
}

// close ends the connection once the node has got round to it.
func (k *connection) close() {
	k.send(func(*broker.Channel) {
		k.drop()
		k.conn.Close(nil)
	})
}

// abandon ends the connection for the client. The node hears of it when it can.
func (k *connection) abandon() {
	k.drop()
	k.process.loop.Post(func() { k.conn.Close(nil) })
}

// vanish ends the connection for the client, whose close is lost. The node learns of it only by writing.
func (k *connection) vanish() {
	k.drop()
	k.vanished = true
}

// reset answers what the node has written to a client that has vanished, once TCP has sent it again.
func (k *connection) reset() {
	if k.vanished {
		k.vanished = false
		k.process.loop.After(300*time.Millisecond, func() { k.conn.Close(nil) })
	}
}

func (k *connection) drop() {
	if !k.closed {
		k.closed = true
		if k.onEnd != nil {
			k.c.After(0, k.onEnd)
		}
	}
}

// ok closes the connection after a refusal. Clients here ask only for what they
// may have, so the only refusal that they can be given is "unavailable".
func (k *connection) ok(err *amqp.Error) bool {
	if err != nil && !k.closed {
		k.c.tell("a client of %s is refused: %v", k.node.name, err)
		k.c.counts["refusals"]++
		expected := err.Code == amqp.InternalError || err.Code == amqp.NotFound && k.toleratesNotFound || err.Code == amqp.PreconditionFailed && k.toleratesDrops
		if !expected {
			k.c.failf("a client of %s was refused: %v", k.node.name, err)
		}
		k.close()
	}
	return err == nil && !k.closed
}

// insist repeats an operation, on any node, until it has been answered with success.
func (c *cluster) insist(what string, operation func(ch *broker.Channel, done func(*amqp.Error)), then func()) {
	c.insistThrough(nil, what, operation, then)
}

func (c *cluster) insistThrough(suits func(*node) bool, what string, operation func(ch *broker.Channel, done func(*amqp.Error)), then func()) {
	c.connect(suits, func(k *connection) {
		c.tell("a client of %s asks to %s", k.node.name, what)
		k.onEnd = func() { c.After(100*time.Millisecond, func() { c.insistThrough(suits, what, operation, then) }) }
		k.send(func(ch *broker.Channel) {
			operation(ch, func(err *amqp.Error) {
				if k.ok(err) {
					k.onEnd = then
					k.abandon()
				}
			})
		})
	})
}

// Published implements broker.Sink.
func (k *connection) Published(tag uint64, _ int, saved bool) {
	if !k.closed {
		k.onPublished(tag, saved)
	}
}

// Deliver implements broker.Sink.
func (k *connection) Deliver(d broker.Delivery) {
	if !k.closed {
		k.onDelivery(d)
		return
	}
	if k.onUnheard != nil {
		k.onUnheard(d)
	}
	k.reset()
}

// Blocked implements broker.Sink.
func (k *connection) Blocked(reason string) {
	if reason != "" {
		k.c.counts["channels blocked"]++
	}
}

// Returned implements broker.Sink.
func (k *connection) Returned(m amqp.Message) {
	if k.onReturn == nil {
		k.c.failf("a message that is not mandatory came back")
		return
	}
	k.onReturn(m)
}

// Cancelled implements broker.Sink.
func (k *connection) Cancelled(string) {
	if k.onCancel != nil {
		k.onCancel()
	} else if !k.closed {
		k.c.failf("a consumer on %s was cancelled", k.node.name)
	}
}

// Ping implements broker.Sink.
func (k *connection) Ping(answered func()) {
	k.send(func(*broker.Channel) { answered() })
	k.reset()
}

// Failed implements broker.Sink.
func (k *connection) Failed(err *amqp.Error) {
	if k.onTimeout != nil && err.Code == amqp.PreconditionFailed && !k.closed {
		k.onTimeout()
	}
	k.ok(err)
}
