package gateway

import (
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/manage"
	"github.com/drover-mq/drover/internal/net/socket"
)

// A change is carried out only if its socket shows no hang-up. Its client may have gone to another node, and the change
// could undo what it has done there. A declare, bind or cancel with no-wait is carried out regardless, since it takes nothing.
// The broker asks again before each attempt. See journal/abandoned-requests.md.

// crowdedBytes is how much must have arrived behind a request for its client's close to be possibly held up by TCP's window.
// It is half of the window that Linux begins with.
const crowdedBytes = 32 << 10

// errHungUp ends only the channel, so that what the client has sent on its other channels still counts.
var errHungUp = amqp.Errorf(amqp.PreconditionFailed, "the request was withdrawn, since its client has hung up")

// isWithdrawable reports whether e changes what other clients use, and either asks for an answer or removes something.
func (e *event) isWithdrawable() bool {
	switch m := e.method.(type) {
	case *amqp.QueueDeclare:
		return !m.NoWait && !m.Passive
	case *amqp.ExchangeDeclare:
		return !m.NoWait && !m.Passive
	case *amqp.QueueBind:
		return !m.NoWait
	case *amqp.ExchangeBind:
		return !m.NoWait
	case *amqp.QueueUnbind, *amqp.ExchangeUnbind, *amqp.QueuePurge, *amqp.QueueDelete, *amqp.ExchangeDelete:
		return true
	case *amqp.BasicCancel:
		return !m.NoWait
	}
	_, isManagement := e.performative.(*manage.Request)
	return isManagement
}

// HasGone implements broker.Sink.
func (ch *channel) HasGone() bool { return ch.conn.hasHungUp() }

// IsNoWait implements broker.Sink.
func (ch *channel) IsNoWait() bool { return ch.isNoWait }

// hasHungUp asks the socket first. Its reader may close it at any moment, and it then shows nothing, but the context has ended before that.
func (c *conn) hasHungUp() bool { return socket.HasHungUp(c.sock) || c.ctx.Err() != nil }

// A probe makes a hang-up show that waits behind what the client has yet to send: a closed socket answers data with a reset.
// It belongs to the loop.
type probe struct {
	onTheirWay int
	// resumes says that one of those is for the channels' own requests.
	resumes bool
	// The last one covers the requests up to coveredBytes, for staleAfter from endedAt.
	coveredBytes int64
	endedAt      time.Duration
}

// needsProbe reports whether the socket may be hiding that the sender of e has hung up.
func (ch *channel) needsProbe(e *event) bool {
	c := ch.conn
	if ch.state != channelOpen || !e.isWithdrawable() {
		return false
	}
	if e.endBytes <= c.probe.coveredBytes && c.loop.Now()-c.probe.endedAt < staleAfter {
		return false
	}
	return c.arrivedBytes()-e.endBytes >= crowdedBytes && !c.hasHungUp()
}

// arrivedBytes counts all that has come from the client since the handshake, read or not.
func (c *conn) arrivedBytes() int64 { return socket.UnreadBytes(c.sock) + c.readBytes.Load() }

func (c *conn) resumeAfterProbe() {
	p := &c.probe
	if p.resumes {
		return
	}
	p.resumes = true
	coveredBytes := c.arrivedBytes()
	c.sendProbe(func() {
		p.resumes, p.coveredBytes, p.endedAt = false, coveredBytes, c.loop.Now()
		c.eachChannel((*channel).resume)
	})
}

// sendProbe does not wait long for a client that reads nothing. A socket with unread bytes resets itself when it is closed.
func (c *conn) sendProbe(done func()) {
	c.probe.onTheirWay++
	end := func() {
		c.probe.onTheirWay--
		done()
	}
	timer := c.loop.After(blindPing, end)
	c.pinger.ping(func() {
		if timer.Pending() {
			timer.Stop()
			end()
		}
	})
}
