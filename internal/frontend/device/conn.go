package device

import (
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/mqtt"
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
	// The wire calls Shut at once, and End later.
	Fail(err *amqp.Error)
	Cut(err *amqp.Error)
	// HangUp answers a DISCONNECT. It may be repeated. The wire calls End later.
	HangUp()
	// Age is how long the socket has been open.
	Age() time.Duration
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
	// begunAt is the earliest that its client can have sent the CONNECT, and progressAt when it last got on with a packet.
	begunAt, progressAt time.Duration
	// attachedAt is when it heard that it holds its client ID. isAttaching says that it has asked, and has no answer.
	attachedAt                time.Duration
	isAttaching, awaitsHolder bool
	// withdrawnClaim is the one that it has not made, since its client had hung up.
	withdrawnClaim *meta.AttachDevice
	// will is its own, with its ID and without its body. It is nil if there is none.
	will amqp.Message
	// sendsWill holds from the CONNACK of a client with a will to its DISCONNECT.
	sendsWill, hasDisconnected bool
	// hasEnded says that End has been called, and isClosed that the broker's connection has closed too.
	hasEnded, isEvicted, isClosed bool
	// isOusted says that it must end for another. isUnseated says that it is known not to hold its client ID any longer.
	isOusted, isUnseated bool
	awaitsVouch          bool
	isBequeathing        bool
	// isRefused says that it has failed for a publish that was its client's mistake.
	isRefused  bool
	successors []func(fate)
	timer      *loop.Timer // watches its progress while it leaves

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
	retention retention
}

// retention says how far the metadata is with a publish that asks to be retained.
type retention uint8

const (
	unretained retention = iota
	retaining
	retained
)

// Connect takes over a connection of the broker's, and opens its channel. The wire must then call Start.
func (h *Hub) Connect(w Wire, b *broker.Conn, hello *mqtt.Connect) *Conn {
	c := &Conn{Wire: w, hub: h, broker: b, owner: b.Owner(), client: meta.Name{VHost: hello.VHost, Name: hello.ClientID}}
	if c.client.Name == "" {
		c.client.Name = "drover-" + h.randomText() + h.randomText()
	}
	c.session = session{conn: c, isClean: hello.IsClean}
	c.deliveries.pageMemory = h.pages.Holder(hello.VHost)
	b.SetClientID(c.client.Name)
	if hello.IsClean {
		b.NotifyReviewed(func() { c.session.review(c.session.bindings...) })
	}
	c.channel = b.OpenSession(c)
	c.begunAt = min(h.loop.Now()-w.Age(), b.EarliestSentAt())
	h.conns[c.owner.Connection] = c
	return c
}

// Channel returns the connection's only channel.
func (c *Conn) Channel() *broker.Channel { return c.channel }

// ClientID is the client's own, or the one that it was given.
func (c *Conn) ClientID() string { return c.client.Name }

// isServing reports whether the client can still be told anything.
func (c *Conn) isServing() bool { return c.state <= open }

func fromMetadata(err error) *amqp.Error { return amqp.Errorf(amqp.InternalError, "%w", err) }

// Receive takes a packet, and later frees its cost.
func (c *Conn) Receive(p *mqtt.Packet, costBytes int64) {
	switch {
	case p.Type == mqtt.Disconnect && !c.hasDisconnected:
		c.disconnect()
	case c.isLeaving():
		c.drop(p, costBytes)
		return
	case p.Type == mqtt.PingReq && c.state == open:
		c.Send([]byte(mqtt.PingResp))
	case p.Type == mqtt.PubAck && (c.backlogPublishes == 0 || isRetainedID(p.ID)): // An ack may pass anything but a publish.
		c.acknowledge(p.ID)
	default:
		c.enqueue(request{Packet: p, costBytes: costBytes})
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
	for c.state < aborted && !c.isBusy && len(c.backlog) > 0 && !c.mustWait(&c.backlog[0]) {
		next := &c.backlog[0]
		retains := next.Retains && next.retention == unretained && !c.publishes.isRepeat(next.Packet)
		if retains || next.Type == mqtt.Subscribe || next.Type == mqtt.Unsubscribe {
			if hasBegun := c.claimPosthumously(); hasBegun {
				continue
			}
		}
		if retains {
			c.retainNext()
		} else {
			c.noteProgress()
			c.serve(c.takeNext())
		}
	}
	c.isPumping = false
	if len(c.backlog) > 0 && !c.awaitsVouch && c.mayFollowItsWill() {
		c.awaitsVouch, c.hub.unvouched = true, append(c.hub.unvouched, c)
	}
	c.advanceEnd()
}

// mustWait reports whether the first request of the backlog must.
func (c *Conn) mustWait(r *request) bool {
	if c.isUnseated || c.state == connecting && !c.hasDisconnected {
		return true
	}
	if r.Type != mqtt.Publish {
		return false
	}
	return c.mayFollowItsWill() || r.retention == unretained && (c.HoldsPublishes() || c.followsAWill(r.Message))
}

// mayFollowItsWill reports whether the node has been out of touch for so long that another may have sent the client's will.
func (c *Conn) mayFollowItsWill() bool {
	return c.sendsWill && c.hub.loop.Now()-max(c.hub.vouchedAt, c.attachedAt) > vouchLasts
}

func (c *Conn) enqueue(r request) {
	if r.Type == mqtt.Publish {
		c.backlogPublishes++
	}
	c.backlog = append(c.backlog, r)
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
		delete(c.publishes.receipts, r.ID)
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
	c.noteProgress()
	c.hub.loop.Defer(c.Resume)
}

// Failed implements broker.Sink.
func (c *Conn) Failed(err *amqp.Error) {
	c.isRefused = err.Code == amqp.AccessRefused || err.IsMistake()
	c.fail(err)
}

// HasGone implements broker.Sink. A request outlasts its client, since the claim to the client ID keeps it from undoing a later one.
func (c *Conn) HasGone() bool { return c.state >= aborted }

// Cancelled implements broker.Sink.
func (c *Conn) Cancelled(string) {
	c.failSession(amqp.Errorf(amqp.ConnectionForced, "the session's queue '%s' was deleted, or has another consumer", c.session.queue))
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
