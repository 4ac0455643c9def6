package device

import (
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/mqtt"
)

const (
	// lingerMax is how long the publishes that a client has sent before it left may still take.
	// Once a successor waits for them, they have lingerOustedMax.
	lingerMax       = 10 * time.Second
	lingerOustedMax = time.Second
	// An ousted connection looks so often, and so many times, whether its client's last packets have been read.
	oustPause    = 20 * time.Millisecond
	oustLooksMax = 25
)

// Wire is a connection's socket. Its methods run on the loop.
type Wire interface {
	// Sink answers for the client's bytes. What concerns messages goes to the Conn instead.
	broker.Sink

	// Accept sends the CONNACK.
	Accept(isSessionPresent bool)
	Send(packet []byte)
	// SendMessage sends a PUBLISH. If d has a tag, the wire tells the Channel once it has Passed.
	SendMessage(d broker.Delivery, l mqtt.Label)
	// Skip is SendMessage for a delivery that the client is not sent.
	Skip(tag uint64)
	// AfterSending calls done once all so far has been written. It need not if the connection ends.
	AfterSending(done func())

	// HoldsPublishes reports whether publishes must wait. The wire then calls Resume.
	HoldsPublishes() bool
	// Working counts publishes in or out of those that have been begun and not answered.
	Working(publishes int)
	// Free says that a packet of that cost is no longer held.
	Free(costBytes int64)

	// Note logs a refusal that does not end the connection.
	Note(what string, err *amqp.Error)
	// Fail closes the connection, which refuses it if it has yet to be accepted. Cut does not wait for the client to read.
	// The wire calls Abort at once, and End later.
	Fail(err *amqp.Error)
	Cut(err *amqp.Error)
	// HangUp answers a DISCONNECT. The wire calls End later.
	HangUp()
}

type state uint8

const (
	connecting state = iota
	open
	// The client has left, and what it had sent is still being carried out.
	lingering
	// Nothing more is carried out.
	aborted
	// The broker's connection is closing.
	closing
)

// Conn is one client's connection. It is its channel's Sink.
type Conn struct {
	Wire
	hub     *Hub
	broker  *broker.Conn
	channel *broker.Channel
	owner   meta.Owner
	client  meta.Name

	state state
	// attachedAt is when it heard that it holds its client ID. isAttaching says that it has asked, and has no answer.
	attachedAt  time.Duration
	isAttaching bool
	// sendsWill holds from the CONNACK of a client with a will to its DISCONNECT.
	sendsWill, hasDisconnected bool
	// hasEnded says that End has been called, and isClosed that the broker's connection has closed too.
	hasEnded, isEvicted, isClosed bool
	isOusted                      bool
	successors                    []func(fate)
	timer                         *loop.Timer // bounds its lingering or its closing

	// unsentWills has the routing keys of its predecessors' wills that some queue has yet to save. Its publishes must not overtake those.
	unsentWills []string

	// backlog has the packets that wait for their turn, which comes while the connection is not busy.
	backlog           []request
	backlogPublishes  int
	isBusy, isPumping bool

	publishes  publishes
	session    session
	deliveries deliveries
}

type request struct {
	*mqtt.Packet
	costBytes int64
	// isRetained says that the metadata has this publish.
	isRetained bool
}

// Connect takes over a connection of the broker's, and opens its channel. The wire must then call Start.
func (h *Hub) Connect(w Wire, b *broker.Conn, hello *mqtt.Connect) *Conn {
	c := &Conn{Wire: w, hub: h, broker: b, owner: b.Owner(), client: meta.Name{VHost: hello.VHost, Name: hello.ClientID}}
	if c.client.Name == "" {
		c.client.Name = "drover-" + h.randomText() + h.randomText()
	}
	c.session = session{conn: c, isClean: hello.IsClean}
	b.SetClientID(c.client.Name)
	c.channel = b.OpenSession(c)
	h.conns[c.owner.Connection] = c
	return c
}

// Channel returns the connection's only channel.
func (c *Conn) Channel() *broker.Channel { return c.channel }

// ClientID is the client's own, or the one that it was given.
func (c *Conn) ClientID() string { return c.client.Name }

// isServing reports whether the client can still be told anything.
func (c *Conn) isServing() bool { return c.state <= open }

// fail leaves the client to connect again, and to repeat what has not been answered. MQTT 3.1.1 has no other way to refuse.
func (c *Conn) fail(err *amqp.Error) {
	switch {
	case !c.isServing():
	case c.state == open && c.HasGone(): // The wire is about to end by itself, and may yet bring a DISCONNECT.
		c.Note("dropped the last packets of an MQTT client", err)
	default:
		c.Fail(err)
	}
	c.Abort()
}

func fromMetadata(err error) *amqp.Error { return amqp.Errorf(amqp.InternalError, "%w", err) }

// Receive takes a packet, and later frees its cost.
func (c *Conn) Receive(p *mqtt.Packet, costBytes int64) {
	switch {
	case c.hasDisconnected:
	case p.Type == mqtt.Disconnect:
		if c.sendsWill { // Its publishes may wait for long. If this fails, the end of the connection drops the will.
			c.hub.metadata.DoIf(meta.DisarmWill{Owner: c.owner}, nil, func(meta.Result, error) {})
		}
		c.sendsWill, c.hasDisconnected = false, true
		c.HangUp()
	case !c.isServing():
	case p.Type == mqtt.PingReq && c.state == open:
		c.Send([]byte(mqtt.PingResp))
	case p.Type == mqtt.PubAck && (c.backlogPublishes == 0 || isRetainedID(p.ID)): // An ack may pass anything but a publish.
		c.acknowledge(p.ID)
	default:
		if p.Type == mqtt.Publish {
			c.backlogPublishes++
		}
		c.backlog = append(c.backlog, request{Packet: p, costBytes: costBytes})
		c.Resume()
		return
	}
	c.Free(costBytes)
}

// Resume carries out the packets whose turn has come.
func (c *Conn) Resume() {
	if c.isPumping {
		return
	}
	c.isPumping = true
	for (c.state == open || c.state == lingering) && !c.isBusy && !c.isAttaching && len(c.backlog) > 0 {
		next := &c.backlog[0]
		if next.Type == mqtt.Publish && !next.isRetained && (c.HoldsPublishes() || c.followsAWill(next.Message)) {
			break
		}
		if next.Retains && !next.isRetained && !c.publishes.isRepeat(next.Packet) {
			c.retainNext()
		} else {
			c.serve(c.takeNext())
		}
	}
	c.isPumping = false
	c.advanceEnd()
}

func (c *Conn) takeNext() request {
	next := c.backlog[0]
	c.backlog[0] = request{}
	if c.backlog = c.backlog[1:]; len(c.backlog) == 0 {
		c.backlog = nil
	}
	if next.Type == mqtt.Publish {
		c.backlogPublishes--
	}
	return next
}

func (c *Conn) serve(r request) {
	switch r.Type {
	case mqtt.Publish:
		c.publish(r)
		return
	case mqtt.Subscribe, mqtt.Unsubscribe:
		c.isBusy = true
		c.session.change(r.Packet, func() {
			c.Free(r.costBytes)
			c.carryOn()
		})
		return
	case mqtt.PubAck:
		c.acknowledge(r.ID)
	case mqtt.PubRel:
		c.publishes.unreleased.remove(r.ID)
		c.answer(mqtt.Answer(mqtt.PubComp, r.ID))
	case mqtt.PingReq:
		c.answer([]byte(mqtt.PingResp))
	}
	c.Free(r.costBytes)
}

func (c *Conn) answer(packet []byte) {
	if c.state == open {
		c.Send(packet)
	}
}

func (c *Conn) carryOn() {
	c.isBusy = false
	c.hub.loop.Defer(c.Resume)
}

// Abort drops the packets that wait.
func (c *Conn) Abort() {
	if c.state >= aborted {
		return
	}
	c.state = aborted
	for len(c.backlog) > 0 {
		c.Free(c.takeNext().costBytes)
	}
	c.hub.loop.Defer(c.advanceEnd)
}

// End says that the socket has closed. isEvicted is as for the broker's Evict.
func (c *Conn) End(isEvicted bool) {
	c.hasEnded, c.isEvicted, c.state = true, isEvicted, max(c.state, lingering)
	c.deliveries.held = nil
	if len(c.backlog) > 0 || c.isBusy {
		c.timer = c.hub.loop.After(lingerMax, c.Abort)
	}
	c.Resume()
}

// advanceEnd closes the broker's connection once there is nothing left to give it, and then leaves the rest to an errand.
// So a will follows its client's publishes, and a successor follows both.
func (c *Conn) advanceEnd() {
	if hasWork := c.state == lingering && (c.isBusy || len(c.backlog) > 0); !c.hasEnded || hasWork {
		return
	}
	if c.state != closing {
		c.closeBroker()
	}
	if !c.isClosed || c.isAttaching || c.hub.conns[c.owner.Connection] != c {
		return
	}
	delete(c.hub.conns, c.owner.Connection)
	e := c.hub.errandFor(c.owner).await(c.successors...)
	if c.sendsWill {
		e.claim()
	} else if c.hub.checkVersion() == nil {
		e.forget()
	} else {
		e.end(fate{IsSent: true})
	}
}

func (c *Conn) closeBroker() {
	c.state = closing
	c.timer.Stop()
	c.session.retry.Stop()
	closed := func() {
		c.isClosed = true
		c.hub.loop.Defer(c.advanceEnd)
	}
	switch {
	case c.isEvicted:
		c.broker.Evict(closed)
	case c.hasDisconnected:
		c.broker.Close(closed)
	default:
		c.broker.Close(nil) // Its client has failed.
		c.broker.Close(closed)
	}
}

var errOusted = amqp.Errorf(amqp.ConnectionForced, "another connection has its client ID, or its node was given up for dead")

// oust ends a connection that no longer holds its client ID. It first reads what its client has sent, which may end with a DISCONNECT.
func (c *Conn) oust(done func(fate)) {
	if done != nil {
		c.successors = append(c.successors, done)
	}
	if c.isOusted {
		return
	}
	c.isOusted = true
	isServed, looks := c.MarkInput(), 0
	var look func()
	look = func() {
		switch looks++; {
		case !c.isServing() || c.hasDisconnected:
			c.hub.loop.After(lingerOustedMax, c.Abort)
		case looks < oustLooksMax && !isServed():
			c.hub.loop.After(oustPause, look)
		default:
			c.hub.stats.Takeovers++
			c.Cut(errOusted)
		}
	}
	c.hub.loop.Post(look)
}

// Failed implements broker.Sink.
func (c *Conn) Failed(err *amqp.Error) { c.fail(err) }

// Cancelled implements broker.Sink.
func (c *Conn) Cancelled(string) {
	c.fail(amqp.Errorf(amqp.ConnectionForced, "the session's queue '%s' was deleted, or has another consumer", c.session.queue))
}

// Returned implements broker.Sink. No publish is mandatory.
func (*Conn) Returned(amqp.Message) {}

// IsNoWait implements broker.Sink.
func (*Conn) IsNoWait() bool { return false }

// AfterWriting implements broker.Sink. It follows a publish that was not saved. One with QoS 0 needs no more.
// Any other has ended the connection, and the acks behind it must not count.
func (c *Conn) AfterWriting(done func(written bool)) bool {
	c.hub.loop.Defer(func() { done(!c.publishes.hasLostOne) })
	return true
}
