package queue

import "github.com/drover-mq/drover/internal/amqp"

// A ttlClock is a reading of the clock by which messages expire. That stands while the queue is Still.
type ttlClock struct {
	nowMillis, behindMillis int64
	isStill                 bool
}

func (b *backlog) ttlClock(e *env) ttlClock {
	behind := b.still.millis()
	return ttlClock{e.nowMillis - behind, behind, e.IsStill()}
}

// hasReached reports whether what expires at some time of this clock is overdue.
func (t ttlClock) hasReached(millis int64) bool { return millis <= t.nowMillis && !t.isStill }

func (t ttlClock) hasExpired(m *Message) bool {
	return m.expiresMillis != 0 && t.hasReached(m.expiresMillis)
}

// deadline is the queue's time at which hasReached will be true.
func (t ttlClock) deadline(millis int64) int64 {
	if millis == Never || t.isStill {
		return Never
	}
	return millis + t.behindMillis
}

// isAsStored reports whether a command's message keeps the deadline that it had, whatever the settings now say.
func (c *Command) isAsStored(e *env) bool {
	return c.Options&FromBackup != 0 && c.Verb == Forward && e.isFourth
}

// ttl returns that of a new message. With OutlivesTTL, the command has what was left of the one that it had elsewhere.
// That lengthens the queue's TTL, and like any queue's TTL it does not follow the message to a queue that has none.
func (c *Command) ttl(e *env, expiration Limit) Limit {
	asked, own := c.TTLMillis, e.settings.MessageTTLMillis
	switch outlives := c.Options&OutlivesTTL != 0 && e.isFourth; {
	case c.isAsStored(e), outlives && !asked.Set:
		return asked
	case outlives:
		own.N, asked = max(own.N, asked.N), expiration
	}
	if own.Set && (!asked.Set || own.N < asked.N) {
		return own
	}
	return asked
}

func expirationOf(m amqp.Message) Limit {
	if expiration, has := m.Header().TTL(); has {
		return LimitOf(expiration.Milliseconds())
	}
	return Limit{}
}

// startTTL gives a new message its expiry, if it has any.
func (b *backlog) startTTL(e *env, m *Message, ttl Limit) {
	if ttl.Set && !e.settings.Order.Delays {
		m.expiresMillis = max(b.ttlClock(e).nowMillis+min(ttl.N, millisMax), 1)
		b.lastExpiryMillis = max(b.lastExpiryMillis, min(m.expiresMillis, millisMax))
	}
}

// mayExpire reports whether some message has been given an expiry that is still to come.
func (b *backlog) mayExpire(e *env) bool { return b.lastExpiryMillis > b.ttlClock(e).nowMillis }

func (b *backlog) mayHideExpired() bool { return b.lastExpiryMillis != 0 && b.awaitsLoad() }

// expire kills messages from the heads only, as RabbitMQ does.
func (b *backlog) expire(e *env, kill killer) {
	for l, at := b.nextToExpire(e); at != Never && b.ttlClock(e).hasReached(at); l, at = b.nextToExpire(e) {
		if l != nil {
			kill(b.takeFrom(e, l), Expired)
			continue
		}
		rank, _ := b.returns.atHand.nextToExpire()
		b.expireRemoved(b.returns.pop(rank), kill)
	}
}

// expireRemoved kills a message that has left its place, and is still counted.
func (b *backlog) expireRemoved(m Message, kill killer) {
	b.count(&m, -1)
	kill(m, Expired)
}

// nextToExpire returns the line whose first message expires soonest, and when. As in nextLine, nil means the returned messages.
// Each priority has a head of its own, or a steady flow at a high one would keep the lower ones from ever expiring.
func (b *backlog) nextToExpire(e *env) (next *line, atMillis int64) {
	if e.settings.Order.Delays || b.returns.awaited() != nil {
		return nil, Never
	}
	consider := func(l *line, rank int64) {
		if m := l.first(); m != nil && m.expiresMillis != 0 && m.expiresMillis < atMillis && !b.returns.atHand.has(rank) {
			next, atMillis = l, m.expiresMillis
		}
	}
	_, atMillis = b.returns.atHand.nextToExpire()
	consider(&b.fresh, 0)
	for _, l := range b.others.lines {
		consider(&l.line, e.settings.Order.rankOf(l.id))
	}
	return next, atMillis
}
