package device

import (
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/mqtt"
)

// A connection that is leaving carries out what its client has sent, for as long as that makes progress. It keeps its
// client ID meanwhile, and its successor waits. Whatever it cannot carry out goes through drop. See journal/mqtt-orderly-end.md.

const (
	// These bound the time without progress after a DISCONNECT, and after any other end. The second of each holds once a successor waits.
	orderlyStallMax, orderlyOustedStallMax = 30 * time.Second, 10 * time.Second
	brokenStallMax, brokenOustedStallMax   = 10 * time.Second, time.Second
	// stallPause is how often a leaving connection looks at that. It also tries again then, since a closed wire no longer calls Resume.
	stallPause = 100 * time.Millisecond
	// An ousted connection looks so often whether its client's last packets have been read, until it has had none for so long.
	oustPause    = 20 * time.Millisecond
	oustQuietMax = 500 * time.Millisecond
)

var (
	errOusted  = amqp.Errorf(amqp.ConnectionForced, "another connection has its client ID, or its node was given up for dead")
	errStalled = amqp.Errorf(amqp.ConnectionForced, "its client has left, and publishers are blocked or a queue is unavailable")
)

// isLeaving reports whether the client will send nothing more that counts.
func (c *Conn) isLeaving() bool { return c.hasDisconnected || c.state >= lingering }

func (c *Conn) noteProgress() { c.progressAt = c.hub.loop.Now() }

// disconnect takes a DISCONNECT. The wire stays open until all before that is done.
func (c *Conn) disconnect() {
	if c.sendsWill {
		c.disarmWill()
	}
	c.sendsWill, c.hasDisconnected = false, true
	c.noteProgress()
	c.Resume()
}

// disarmWill does not wait for the connection's publishes. If it fails, the end of the connection drops the will.
func (c *Conn) disarmWill() {
	c.hub.metadata.DoIf(meta.DisarmWill{Owner: c.owner}, nil, func(meta.Result, error) {})
}

// fail leaves the client to connect again, and to repeat what has not been answered. MQTT 3.1.1 has no other way to refuse.
func (c *Conn) fail(err *amqp.Error) {
	switch {
	case c.state >= aborted, c.state == lingering && len(c.backlog) == 0:
	case c.state == lingering || c.state == open && c.Wire.HasGone(): // The wire ends by itself, and may yet bring a DISCONNECT.
		c.Note("dropped the last packets of an MQTT client", err)
	default:
		c.Fail(err)
	}
	c.Abort()
}

// failSession is fail for an error that concerns subscriptions or deliveries. It costs a client that has left none of its publishes.
func (c *Conn) failSession(err *amqp.Error) {
	switch {
	case !c.isLeaving() && !c.Wire.HasGone():
		c.fail(err)
	case c.state < aborted:
		c.Note("did not finish a request of an MQTT client that has left", err)
	}
}

// Shut says that the wire has begun to close. isPlanned says that this is for no fault, as in a drain.
func (c *Conn) Shut(isPlanned bool) {
	if isPlanned || c.state == lingering {
		c.dismiss()
	} else {
		c.Abort()
	}
}

// dismiss keeps the packets that the client will not send again: all before a DISCONNECT, or else the publishes with QoS 0.
func (c *Conn) dismiss() {
	if !c.isServing() {
		return
	}
	c.state = lingering
	if c.hasDisconnected {
		return
	}
	for range len(c.backlog) {
		if r := c.takeNext(); r.Type == mqtt.Publish && (r.QoS == 0 || r.retention != unretained) {
			c.enqueue(r)
		} else {
			c.drop(r.Packet, r.costBytes)
		}
	}
}

// Abort drops the packets that wait.
func (c *Conn) Abort() {
	if c.state >= aborted {
		return
	}
	c.state = aborted
	for len(c.backlog) > 0 {
		r := c.takeNext()
		c.drop(r.Packet, r.costBytes)
	}
	c.hub.loop.Defer(c.advanceEnd)
}

// drop takes every packet that has been read and is not carried out, and counts the publishes among them.
func (c *Conn) drop(p *mqtt.Packet, costBytes int64) {
	if p.Type == mqtt.Publish {
		c.broker.NoteUnsent(p.Message, c.isRefused, p.QoS > 0)
	}
	c.Free(costBytes)
}

// End says that the socket has closed. isEvicted is as for the broker's Evict.
func (c *Conn) End(isEvicted bool) {
	if c.state == connecting && len(c.backlog) == 0 {
		c.Abort() // It has nothing for which to wait for its client ID.
	}
	if !c.hasDisconnected {
		c.noteProgress()
	}
	c.hasEnded, c.isEvicted, c.state = true, isEvicted, max(c.state, lingering)
	c.deliveries.held = nil
	c.deliveries.pageMemory.Reset()
	c.Resume()
}

// hasWork reports whether some packet has yet to be carried out. After a DISCONNECT that includes the saving of its publishes.
func (c *Conn) hasWork() bool {
	return c.state < aborted && (c.isBusy || len(c.backlog) > 0 || c.hasDisconnected && len(c.publishes.unanswered) > 0)
}

func (c *Conn) stallMax() time.Duration {
	switch {
	case c.hasDisconnected && c.isOusted:
		return orderlyOustedStallMax
	case c.hasDisconnected:
		return orderlyStallMax
	case c.isOusted:
		return brokenOustedStallMax
	}
	return brokenStallMax
}

func (c *Conn) checkProgress() {
	if c.awaitsHolder { // That one's progress is watched by its own node.
		c.noteProgress()
	}
	if c.hasWork() && c.hub.loop.Now()-c.progressAt >= c.stallMax() {
		c.fail(errStalled)
	}
	c.Resume()
}

// advanceEnd closes the broker's connection once there is nothing left to give it, and then leaves the rest to an errand.
// So a will follows its client's publishes, and a successor follows both.
func (c *Conn) advanceEnd() {
	switch {
	case !c.isLeaving():
		return
	case c.hasWork():
		if !c.timer.Pending() {
			c.timer = c.hub.loop.After(stallPause, c.checkProgress)
		}
		return
	case !c.hasEnded:
		if c.hasDisconnected {
			c.HangUp()
		}
		return
	case c.state != closing:
		c.closeBroker()
	}
	if !c.isClosed || c.isAttaching || c.isBequeathing || c.hub.conns[c.owner.Connection] != c {
		return
	}
	if hasBegun := c.bequeath(); hasBegun {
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

// oust ends a connection for a successor, which waits for done. It first reads what its client has sent, which may end with a DISCONNECT.
// done is nil if the connection has lost its client ID already. What it would still carry out could then undo what has followed.
func (c *Conn) oust(done func(fate)) {
	if done == nil {
		c.isUnseated = true
	} else {
		c.successors = append(c.successors, done)
	}
	if c.isUnseated && c.isLeaving() {
		c.fail(errOusted)
	}
	if c.isOusted {
		return
	}
	c.isOusted = true
	isServed, oustedAt := c.MarkInput(), c.hub.loop.Now()
	var look func()
	look = func() {
		switch {
		case c.hasDisconnected || c.hasEnded:
		case c.isLeaving(): // The wire may be waiting for its client to read.
			c.Cut(errOusted)
		case c.hub.loop.Now()-max(oustedAt, c.progressAt) < oustQuietMax && !isServed():
			c.hub.loop.After(oustPause, look)
			return
		default:
			c.hub.stats.Takeovers++
			c.dismiss()
			c.Cut(errOusted)
		}
		if c.isUnseated {
			c.fail(errOusted)
		}
	}
	c.hub.loop.Post(look)
}
