package differential

import (
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
)

// A client is all of a script's connections to one broker. It reads only while it waits for an answer.
type client struct {
	broker   Broker
	vhost    string
	conns    [2]*conn
	channels map[string]*channel
	// queues has the declaration of each queue that existed when it was last counted.
	queues map[string]Step
	// deliveredBy has the queue that last delivered each body, before the current step.
	deliveredBy map[string]string
	// abandoned has the bodies that were unsettled when their channel closed.
	abandoned map[string]bool
	// events are those of the current step, and counts what the queues said last.
	events, counts []event
	idleUntil      time.Time
	// err is the first failure of a socket or a request. Nothing is sent after it.
	err error
}

type channel struct {
	name   string
	conn   *conn
	number uint16
	closed bool
	// queueOf has the queue of each consumer by its tag, and that of the current get under the empty tag.
	queueOf   map[string]string
	consumers map[string]Step // that are running
	// held are the unsettled deliveries, by tag. uncommitted are those that a rollback would bring back.
	held, uncommitted []delivery
	// unsent has the routing keys of the publishes that wait for a commit.
	unsent      []string
	qos         Step // the last
	getNeedsAck bool
}

type delivery struct {
	tag         uint64
	queue, body string
	consumer    string
}

func connOf(channelName string) int { return int(channelName[len(channelName)-1]) % 2 }

// open returns a channel, and first opens it and its connection if need be.
func (c *client) open(name string) *channel {
	if ch := c.channels[name]; ch != nil {
		return ch
	}
	i := connOf(name)
	if c.conns[i] == nil && c.err == nil {
		var address *url.URL
		if address, c.err = url.Parse(c.broker.AMQP[i%len(c.broker.AMQP)]); c.err == nil {
			c.conns[i], c.err = dial(address, c.vhost)
		}
	}
	if c.err != nil {
		return &channel{closed: true, queueOf: map[string]string{}}
	}
	ch := &channel{name: name, conn: c.conns[i], queueOf: map[string]string{}, consumers: map[string]Step{}}
	ch.conn.lastChannel++
	ch.number, c.channels[name] = ch.conn.lastChannel, ch
	c.call(ch, &amqp.ChannelOpen{})
	switch name[0] {
	case 'c':
		c.call(ch, &amqp.ConfirmSelect{})
	case 't':
		c.call(ch, &amqp.TxSelect{})
	}
	return ch
}

func (c *client) send(ch *channel, m amqp.Method) {
	if !ch.closed {
		ch.conn.send(ch.number, m)
	}
}

// call returns the answer to a method. That is nil if the broker closed the channel, which is then an event.
func (c *client) call(ch *channel, m amqp.Method) amqp.Method {
	c.send(ch, m)
	return c.await(ch)
}

func (c *client) await(ch *channel) amqp.Method {
	for !ch.closed && c.err == nil {
		var a arrival
		if a, c.err = ch.conn.receive(); c.err == nil && c.take(ch.conn, a) && (a.channel == ch.number || a.channel == 0) {
			return a.method
		}
	}
	return nil
}

// take records what has arrived, and reports whether it is an answer.
func (c *client) take(from *conn, a arrival) (answers bool) {
	if m, closes := a.method.(*amqp.ConnectionClose); closes {
		from.send(0, &amqp.ConnectionCloseOk{})
		c.events = append(c.events, event{stream: fmt.Sprint("connection ", slices.Index(c.conns[:], from)), kind: "closed", fields: amqp.Table{"code": int(m.Code)}, remark: m.Text})
		c.hangUp(from)
		return false
	}
	for _, ch := range c.channels {
		if ch.conn == from && ch.number == a.channel {
			return c.takeOn(ch, a)
		}
	}
	return a.channel == 0
}

func (c *client) takeOn(ch *channel, a arrival) (answers bool) {
	switch m := a.method.(type) {
	case *amqp.ChannelClose:
		c.send(ch, &amqp.ChannelCloseOk{})
		c.note(ch.name, event{kind: "closed", fields: amqp.Table{"code": int(m.Code)}, remark: m.Text})
		c.forget(ch)
	case *amqp.BasicDeliver:
		e := messageEvent("delivery", a, m.Exchange, m.RoutingKey)
		e.queue, e.fields["redelivered"] = ch.queueOf[m.ConsumerTag], m.Redelivered
		if c.note(ch.name+" "+m.ConsumerTag, e); !ch.consumers[m.ConsumerTag].has("no-ack") {
			ch.held = append(ch.held, delivery{m.DeliveryTag, e.queue, string(a.body), m.ConsumerTag})
		}
	case *amqp.BasicGetOk:
		e := messageEvent("got", a, m.Exchange, m.RoutingKey)
		e.queue, e.fields["redelivered"], e.fields["left"] = ch.queueOf[""], m.Redelivered, int(m.Messages)
		if c.note(ch.name, e); ch.getNeedsAck {
			ch.held = append(ch.held, delivery{m.DeliveryTag, e.queue, string(a.body), ""})
		}
		return true
	case *amqp.BasicReturn:
		e := messageEvent("returned", a, m.Exchange, m.RoutingKey)
		e.fields["code"] = int(m.Code)
		c.note(ch.name, e)
	case *amqp.BasicCancel:
		delete(ch.consumers, m.ConsumerTag)
		c.note(ch.name+" "+m.ConsumerTag, event{kind: "cancelled"})
	default:
		return true
	}
	return false
}

func (c *client) note(stream string, e event) {
	e.stream = stream
	c.events = append(c.events, e)
}

func (c *client) forget(ch *channel) {
	for _, d := range slices.Concat(ch.held, ch.uncommitted) {
		c.abandoned[d.body] = true
	}
	ch.closed = true
	delete(c.channels, ch.name)
}

func (c *client) hangUp(on *conn) {
	on.socket.Close()
	c.conns[slices.Index(c.conns[:], on)] = nil
	for _, ch := range c.channels {
		if ch.conn == on {
			c.forget(ch)
		}
	}
}

// look reads what every channel has been sent so far, and counts the queues. It reports whether anything was new.
func (c *client) look() (changed bool) {
	events, counts := len(c.events), fmt.Sprint(c.counts)
	for _, name := range slices.Sorted(maps.Keys(c.channels)) {
		if ch := c.channels[name]; ch != nil && !strings.HasPrefix(name, probe) {
			c.call(ch, &amqp.ExchangeDeclare{Exchange: "amq.direct", Passive: true})
		}
	}
	c.counts = nil
	for _, name := range slices.Sorted(maps.Keys(c.queues)) {
		c.count(name)
	}
	return len(c.events) != events || fmt.Sprint(c.counts) != counts
}

// probe begins the names of the channels that count queues.
const probe = "#"

// count asks on the connection that declared the queue, which may be its owner.
func (c *client) count(queue string) {
	ch := c.open(fmt.Sprint(probe, connOf(c.queues[queue].Channel)))
	if m, exists := c.call(ch, &amqp.QueueDeclare{Queue: queue, Passive: true}).(*amqp.QueueDeclareOk); exists {
		c.counts = append(c.counts, event{stream: queue, kind: "has", queue: queue, fields: amqp.Table{"ready": int(m.Messages), "consumers": int(m.Consumers)}})
		return
	}
	// An exclusive queue is locked for a moment after its connection has gone, and then missing.
	refusal := slices.IndexFunc(c.events, func(e event) bool { return e.stream == ch.name })
	if refusal >= 0 {
		if c.events[refusal].fields["code"] == amqp.NotFound {
			delete(c.queues, queue)
		} else {
			c.counts = append(c.counts, event{stream: queue, kind: "is locked"})
		}
		c.events = slices.Delete(c.events, refusal, refusal+1)
	}
}
