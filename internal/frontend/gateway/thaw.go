package gateway

import (
	"time"

	"github.com/drover-mq/drover/internal/base/backoff"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/net/socket"
)

var thawPauses = backoff.Policy{First: 100 * time.Millisecond, Most: time.Second}

// A thaw lasts from a standstill of the node until a connection has read all that its client may have sent meanwhile,
// or the client has answered a ping. It never ends for a client that has hung up. It is the broker's Input, and belongs to the loop.
type thaw struct {
	conn *conn
	// spell is nil outside a thaw.
	spell *thawSpell
	// These are of the last spell.
	frozeAt, endedAt time.Duration
}

type thawSpell struct {
	frozeAt time.Duration
	// endBytes bounds what can have been sent in the standstill. It is zero until the first look.
	endBytes int64
	looks    int
	// wasRead says that the last look found all to be read. The loop may not have had it by then, so it takes two.
	wasRead, isPinging bool
	waiting            []func()
}

// Input implements broker.Listener.
func (ch *channel) Input() broker.Input { return &ch.conn.thaw }

// SentAt implements broker.Backlogger.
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
	s := &thawSpell{frozeAt: frozeAt}
	if earlier := t.spell; earlier != nil {
		s.frozeAt, s.waiting = earlier.frozeAt, earlier.waiting
	}
	t.spell = s
	t.conn.loop.After(thawPauses.First, func() { t.look(s) })
}

// BehindSince implements broker.Input.
func (t *thaw) BehindSince() (frozeAt time.Duration, isBehind bool) {
	if t.spell == nil {
		return 0, false
	}
	return t.spell.frozeAt, true
}

// HasHungUp implements broker.Input.
func (t *thaw) HasHungUp() bool { return t.conn.ctx.Err() != nil || socket.HasHungUp(t.conn.sock) }

// AfterCatchingUp implements broker.Input.
func (t *thaw) AfterCatchingUp(done func()) {
	if t.spell == nil || t.HasHungUp() {
		done()
		return
	}
	t.spell.waiting = append(t.spell.waiting, done)
}

func (t *thaw) isPinging() bool { return t.spell != nil && t.spell.isPinging }

func (t *thaw) look(s *thawSpell) {
	if t.spell != s {
		return
	}
	c, isRead := t.conn, t.hasRead(s)
	hasCaughtUp := s.wasRead && isRead
	s.wasRead = isRead
	switch isAwaited := len(s.waiting) > 0; {
	case c.ctx.Err() != nil:
		s.release()
		return
	case c.state >= connFailed, (isAwaited || isRead) && t.HasHungUp():
		s.release()
	case hasCaughtUp, isAwaited && c.hasUnsentBytes(): // A socket that had been closed would not hold up what is sent to it.
		t.end(s)
		return
	case isAwaited && !isRead && !s.isPinging: // The reader may be waiting for that very method, and the close may be far behind it.
		s.isPinging = true
		c.pinger.ping(func() { t.end(s) })
	}
	if s.looks++; isRead || len(s.waiting) > 0 {
		s.looks = 0
	}
	c.loop.After(thawPauses.Pause(s.looks), func() { t.look(s) })
}

func (t *thaw) hasRead(s *thawSpell) bool {
	c := t.conn
	arrivedBytes := socket.UnreadBytes(c.sock) + c.readBytes.Load()
	if s.endBytes == 0 {
		s.endBytes = arrivedBytes + clientBufferBytes
	}
	return c.postedBytes.Load() >= min(arrivedBytes, s.endBytes)
}

func (t *thaw) end(s *thawSpell) {
	if t.spell == s {
		t.spell, t.frozeAt, t.endedAt = nil, s.frozeAt, t.conn.loop.Now()
		s.release()
	}
}

func (s *thawSpell) release() {
	waiting := s.waiting
	s.waiting = nil
	for _, done := range waiting {
		done()
	}
}
