// Package devicetest is an MQTT client without a socket, for tests in simulated time. It plays the gateway's part as well.
package devicetest

import (
	"encoding/binary"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/frontend/device"
	"github.com/drover-mq/drover/internal/mqtt"
)

// Message is a PUBLISH that a client has got.
type Message struct {
	Key, Body string
	mqtt.Label
	IsRepeat bool
}

// Client is one connection. Its methods may be called from outside the loop.
type Client struct {
	// Acks has it acknowledge each message at once. OnMessage and OnAnswer may be nil.
	Acks bool
	// IsOutOfReach has it answer no ping.
	IsOutOfReach bool
	// HasHungUp shows its close to the node before the packets that precede that.
	HasHungUp bool
	// IsBlocked has the wire hold publishes back, as under an alarm.
	IsBlocked bool
	OnMessage func(Message)
	OnAnswer  func(id uint16)

	IsAccepted, IsSessionPresent, IsClosed bool
	// Err is why the node has closed the connection, if it has.
	Err      *amqp.Error
	Messages []Message
	// Answers has the rest of the answer to each packet, by its identifier.
	Answers map[uint16][]byte
	// HeldBytes is the cost of the packets that the node has yet to free.
	HeldBytes int64

	loop                 loop.Loop
	conn                 *device.Conn
	lastID               uint16
	dialedAt             time.Duration
	isEvicted, isStalled bool
	unwritten            []func()
}

// Dial connects as a user whose password is taken to be right.
func Dial(l loop.Loop, b *broker.Broker, hub *device.Hub, hello mqtt.Connect) *Client {
	c := &Client{loop: l, dialedAt: l.Now(), Answers: map[uint16][]byte{}}
	l.Post(func() {
		conn, err := b.Connect(hello.User, hello.VHost, wire{c: c}.Fail)
		if err != nil {
			c.Err, c.IsClosed = err, true
			return
		}
		c.conn = hub.Connect(wire{c: c}, conn, &hello)
		c.conn.Start(&hello)
	})
	return c
}

// Send sends any packet.
func (c *Client) Send(p *mqtt.Packet) {
	c.loop.Post(func() {
		if !c.IsClosed {
			c.HeldBytes++
			c.conn.Receive(p, 1)
		}
	})
}

// Ask sends a packet under a new identifier, and returns that.
func (c *Client) Ask(p *mqtt.Packet) (id uint16) {
	c.lastID = c.lastID%0xffff + 1
	p.ID = c.lastID
	delete(c.Answers, p.ID)
	c.Send(p)
	return p.ID
}

// NewMessage panics unless the topic is valid.
func NewMessage(topic string, qos byte, body string) amqp.Message {
	m, err := mqtt.NewMessage(topic, qos, []byte(body))
	if err != nil {
		panic(err)
	}
	return m
}

// Publish returns the packet's identifier.
func (c *Client) Publish(topic string, qos byte, retains bool, body string) (id uint16) {
	return c.Ask(&mqtt.Packet{Type: mqtt.Publish, QoS: qos, Retains: retains, Message: NewMessage(topic, qos, body)})
}

// Subscribe returns the packet's identifier.
func (c *Client) Subscribe(filter string, qos byte) (id uint16) {
	return c.Ask(&mqtt.Packet{Type: mqtt.Subscribe, Filters: []string{filter}, QoSs: []byte{qos}})
}

// Ack acknowledges a message.
func (c *Client) Ack(m Message) { c.Send(&mqtt.Packet{Type: mqtt.PubAck, ID: m.ID}) }

// Disconnect leaves in good order.
func (c *Client) Disconnect() { c.Send(&mqtt.Packet{Type: mqtt.Disconnect}) }

// Drop closes the socket without a word.
func (c *Client) Drop() { c.loop.Post(func() { c.end(false) }) }

// SetStalled stops or restarts its reading. It still sees the messages that the node would write meanwhile.
func (c *Client) SetStalled(isStalled bool) {
	c.loop.Post(func() {
		for _, done := range c.unwritten {
			c.loop.Defer(done)
		}
		c.isStalled, c.unwritten = isStalled, nil
	})
}

// Evict is what a drain does.
func (c *Client) Evict() {
	c.loop.Post(func() {
		c.isEvicted = true
		wire{c: c}.Fail(amqp.Errorf(amqp.ConnectionForced, "this node is being taken out of service"))
	})
}

func (c *Client) end(isEvicted bool) {
	if !c.IsClosed {
		c.IsClosed = true
		c.loop.Defer(func() { c.conn.End(isEvicted) })
	}
}

// wire implements device.Wire. It writes all at once.
type wire struct {
	broker.BaseSink
	c *Client
}

func (w wire) HasClient() bool          { return true }
func (w wire) HasLeft() bool            { return w.HasGone() }
func (w wire) HasGone() bool            { return w.c.IsClosed || w.c.HasHungUp }
func (w wire) Accept(isPresent bool)    { w.c.IsAccepted, w.c.IsSessionPresent = true, isPresent }
func (w wire) Skip(tag uint64)          { w.AfterSending(func() { w.c.conn.Channel().Passed(tag) }) }
func (w wire) HoldsPublishes() bool     { return w.c.IsBlocked }
func (w wire) Working(int)              {}
func (w wire) Free(costBytes int64)     { w.c.HeldBytes -= costBytes }
func (w wire) Note(string, *amqp.Error) {}
func (w wire) Cut(err *amqp.Error)      { w.Fail(err) }
func (w wire) Age() time.Duration       { return w.c.loop.Now() - w.c.dialedAt }
func (w wire) HangUp()                  { w.c.end(false) }

func (w wire) AfterSending(done func()) {
	if w.c.isStalled {
		w.c.unwritten = append(w.c.unwritten, done)
	} else {
		w.c.loop.Defer(done)
	}
}

func (w wire) Ping(answered func()) {
	if !w.c.IsOutOfReach {
		answered()
	}
}

func (w wire) Fail(err *amqp.Error) {
	if !w.c.IsClosed {
		w.c.Err = err
		w.c.conn.Shut(w.c.isEvicted)
		w.c.end(true)
	}
}

func (w wire) Send(packet []byte) {
	if len(packet) < 4 || w.c.IsClosed {
		return
	}
	_, n := binary.Uvarint(packet[1:])
	id := binary.BigEndian.Uint16(packet[1+n:])
	if w.c.Answers[id] = packet[3+n:]; w.c.OnAnswer != nil {
		w.c.OnAnswer(id)
	}
}

func (w wire) SendMessage(d broker.Delivery, l mqtt.Label) {
	c := w.c
	isLate := d.Lease.Holder != nil && d.Lease.End() <= c.loop.Now()
	m := Message{Key: string(d.Message.RoutingKey()), Body: string(d.Message.Body()), Label: l, IsRepeat: l.ID != 0 && (d.Redelivered || isLate)}
	if d.Tag != 0 {
		w.Skip(d.Tag)
	}
	if c.OnMessage != nil {
		c.OnMessage(m)
	} else {
		c.Messages = append(c.Messages, m)
	}
	if c.Acks && l.ID != 0 {
		c.Ack(m)
	}
}
