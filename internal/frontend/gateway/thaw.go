package gateway

import (
	"time"

	"github.com/drover-mq/drover/internal/frontend/broker"
)

const thawPause = 100 * time.Millisecond

// A thaw dates a client's leaving, which cannot be withdrawn as a request can, and may end an auto-delete queue or exchange.
// It lasts from a standstill of the node until the connection has read all that its client may have sent meanwhile,
// and never ends for a client that has hung up. It is the broker's Input, and belongs to the loop.
type thaw struct {
	conn             *conn
	isBehind         bool
	frozeAt, endedAt time.Duration
	// endBytes bounds what can have been sent in the standstill.
	endBytes int64
	// wasRead says that the last look found all to be read. The loop may not have had it by then, so it takes two.
	wasRead bool
}

// Input implements broker.Sink.
func (ch *channel) Input() broker.Input { return &ch.conn.thaw }

// SentAt implements broker.Sink.
func (ch *channel) SentAt() time.Duration {
	switch t := &ch.conn.thaw; {
	case !ch.busy && ch.state != channelLeaving:
		return ch.conn.loop.Now()
	case ch.readAt < t.endedAt:
		return min(ch.readAt, t.frozeAt)
	}
	return ch.readAt
}

// StoodStill implements broker.Input.
func (t *thaw) StoodStill(frozeAt time.Duration) {
	t.endBytes, t.wasRead = t.conn.arrivedBytes()+clientBufferBytes, false
	if !t.isBehind {
		t.isBehind, t.frozeAt = true, frozeAt
		t.conn.loop.After(thawPause, t.look)
	}
}

// BehindSince implements broker.Input.
func (t *thaw) BehindSince() (frozeAt time.Duration, isBehind bool) { return t.frozeAt, t.isBehind }

func (t *thaw) look() {
	c := t.conn
	isRead := c.postedBytes.Load() >= min(c.arrivedBytes(), t.endBytes)
	switch {
	case c.hasHungUp():
	case isRead && t.wasRead:
		t.isBehind, t.endedAt = false, c.loop.Now()
	default:
		t.wasRead = isRead
		c.loop.After(thawPause, t.look)
	}
}
