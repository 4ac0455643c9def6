package gateway

import (
	"time"

	"github.com/drover-mq/drover/internal/base/backoff"
	"github.com/drover-mq/drover/internal/net/socket"
)

// A client whose connection is ending may subscribe elsewhere before its deliveries have gone back. Its queues hold new consumers back
// until this node vouches that it has no such client, and these methods tell the node whether it can.

var catchUpPauses = backoff.Policy{First: time.Millisecond, Most: 20 * time.Millisecond}

// HasLeft implements broker.Sink. A connection that has failed is released within CloseTimeout.
// An orderly close, or that of one channel, has no such limit, and so gets a catchUp.
func (ch *channel) HasLeft() bool { return ch.conn.state >= connFailed || ch.conn.hasHungUp() }

// isAboutToRelease reports whether the client knows that the channel is closing, and the broker does not.
func (ch *channel) isAboutToRelease() bool {
	if ch.closing != nil {
		return !ch.conn.backedUp() && !ch.conn.hasUnsentBytes()
	}
	return ch.awaitsSocket || len(ch.backlog) > 0 && ch.backlog[len(ch.backlog)-1].id == idChannelClose
}

// Uncover implements broker.Sink.
func (ch *channel) Uncover(done func()) bool {
	c := ch.conn
	if ch.HasLeft() {
		return false
	}
	u := catchUp{channel: ch, arrivedBytes: c.arrivedBytes(), progressAt: c.loop.Now()}
	switch {
	case socket.UnreadBytes(c.sock) >= crowdedBytes:
		c.sendProbe(func() { u.await(done) })
	case u.isBehind():
		u.pause(done)
	default:
		return false
	}
	return true
}

// A catchUp waits until a channel has served a close that may lie among the bytes that have arrived.
type catchUp struct {
	channel      *channel
	arrivedBytes int64
	looks        int
	progress     progress
	progressAt   time.Duration
}

// progress changes whenever some of a channel's input is served.
type progress struct {
	postedBytes int64
	backlog     int
}

func (ch *channel) progress() progress {
	return progress{postedBytes: ch.conn.postedBytes.Load(), backlog: len(ch.backlog)}
}

// isBehind is false for a client that goes on sending, since that has not closed. It is also false while publishes are blocked,
// since the consumer that waits may be the one that would make room, and while the channel stands where a catchUp gave it up.
func (u *catchUp) isBehind() bool {
	ch, c := u.channel, u.channel.conn
	arrivedBytes := c.arrivedBytes()
	if c.toldBlocked || ch.stalledAt == ch.progress() || arrivedBytes >= u.arrivedBytes+crowdedBytes {
		return false
	}
	isUnread := c.postedBytes.Load() < min(arrivedBytes, u.arrivedBytes)
	isQueued := c.postedBatches.Load() > 0 && u.progress.postedBytes < u.arrivedBytes // The loop has taken what was posted by the last look.
	return isUnread || isQueued || ch.isAboutToRelease()
}

// await gives up after staleAfter without progress. What is ahead of the close may itself be waiting for the new consumer.
func (u *catchUp) await(done func()) {
	ch := u.channel
	reached, now := ch.progress(), ch.conn.loop.Now()
	if reached != u.progress {
		u.progressAt = now
	} else if now-u.progressAt >= staleAfter {
		ch.stalledAt = reached
	}
	isOver := ch.HasLeft() || !u.isBehind() || now-u.progressAt >= staleAfter
	u.progress = reached
	if isOver {
		done()
	} else {
		u.pause(done)
	}
}

func (u *catchUp) pause(done func()) {
	u.channel.conn.loop.After(catchUpPauses.Pause(u.looks), func() { u.await(done) })
	u.looks++
}
