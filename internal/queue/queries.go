package queue

import "github.com/drover-mq/drover/internal/base/ident"

// This file has what a leader or a tool may ask between entries, where that is not in the Store or the Inbox.

// Store returns the messages that no consumer holds.
func (q *Queue) Store() *Store { return &q.store }

// Inbox returns what the queue knows of messages from other queues.
func (q *Queue) Inbox() *Inbox { return &q.inbox }

// Sessions returns every session, in order of gateway.
func (q *Queue) Sessions() []*Session { return q.sessions.all }

// Session returns a gateway's latest session, or nil.
func (q *Queue) Session(gateway ident.Node) *Session { return q.sessions.latest(gateway) }

// ClaimedAgainst reports whether any gateway but the given one has a claim.
func (q *Queue) ClaimedAgainst(gateway ident.Node) bool { return q.claims.areAgainst(gateway) }

// HasRepeats reports whether any message has been given back, and not yet been settled again.
func (q *Queue) HasRepeats() bool {
	for d := range q.sessions.deliveries {
		if d.Redelivered {
			return true
		}
	}
	return q.store.ready.returns.len()+q.store.ready.work.len() > 0
}

// Stats returns the queue's gauges and counters.
func (q *Queue) Stats() Stats {
	s, ready := &q.store, &q.store.ready
	extra := ExtraStats{Acks: q.tally.acks, Redeliveries: q.tally.redeliveries}
	if q.seen != nil {
		extra.RememberedIDs, extra.DroppedRepeats = uint64(q.seen.len), q.seen.repeats
	}
	if w := ready.work; w != nil {
		extra.Paused, extra.Parked, extra.BlockedKeys = uint64(w.pauses.len()), uint64(w.keys.parked()), uint64(w.keys.table.blocked)
	}
	return Stats{
		Ready: ready.len(), Unacked: ready.held, Consumers: q.sessions.consumers.count, Dead: s.out.len(),
		Bytes: s.bytes, StrandedBytes: min(q.end.strandedBytes, s.bytes), Published: ready.published, Delivered: ready.delivered, Extra: extra,
	}
}

// Passages counts the messages that were published and those that were delivered.
func (q *Queue) Passages() uint64 { return q.store.ready.published + q.store.ready.delivered }

// Length counts the ready messages without the excess over MaxLength. What exceeds MaxBytes cannot be counted before its Load.
func (q *Queue) Length() int {
	if limit := q.settings.MaxLength; limit.Set && q.HasExcess() && !q.settings.Order.Delays {
		return int(min(int64(q.store.ready.len()), limit.N))
	}
	return q.store.ready.len()
}

// HasExcess reports whether a length limit, or the queue's end, must drop messages from the head. Between entries that
// is so only while they wait for a Load or a Cull. No client may be given a count that includes them.
func (q *Queue) HasExcess() bool {
	return q.store.ready.exceedsLimit(&q.env) || q.end.shedsAll() && q.store.ready.len() > 0
}

// OldestUnixMillis is about when the oldest ready message was published, or zero if there is none.
func (q *Queue) OldestUnixMillis() int64 {
	if !q.isFifth {
		return q.store.ready.guessOldestUnixMillis()
	}
	return q.store.ready.arrivals.oldestUnixMillis()
}

// OrdersByKey reports whether new messages can have keys.
func (q *Queue) OrdersByKey() bool { return q.store.ready.ordersByKey(&q.env) }

// Cursor returns one that is at the first ready message.
func (q *Queue) Cursor() *Cursor { return q.store.ready.cursor(q.settings.Order) }

// Exposure looks at every message whose details are in memory.
func (q *Queue) Exposure(h Holes) Exposure { return q.store.exposure(h, q.sessions.deliveries) }

// Memory returns the figures by which a leader bounds what the queue keeps in memory.
func (q *Queue) Memory() Memory {
	m := Memory{EndsBytes: q.store.ready.endsBytes(), FurtherBytes: q.store.ready.furtherBytes(), WaitingBytes: q.store.ready.waitingBytes()}
	m.IDBytes, m.IDsMayGrow = q.seen.memory(&q.env)
	return m
}

// Allowance returns what the last Confine said, and whether the queue has any use for one.
func (q *Queue) Allowance() (items int, isHeeded bool) { return q.store.ready.allowance(&q.env) }

// IsConfined reports whether messages wait behind another key's only because of the allowance.
func (q *Queue) IsConfined() bool { return q.store.ready.isConfined() }

// IsStowable reports whether a Stow would move any message.
func (q *Queue) IsStowable(above int) bool { return q.store.isStowable(&q.env, above) }

// PageToCull returns the address of the page for which a length limit waits, if it does.
func (q *Queue) PageToCull() (address uint64, ok bool) {
	if !q.HasExcess() {
		return 0, false
	}
	return q.store.ready.pageToCull(&q.env)
}

// Deadline is the queue's time, in milliseconds, at which an entry, even an empty
// one, would make something expire.
func (q *Queue) Deadline() int64 {
	return min(q.store.ready.deadline(&q.env), q.UnusedDeadline(), q.seen.deadline(&q.env))
}

// UnusedDeadline is when the queue expires.
func (q *Queue) UnusedDeadline() int64 {
	if q.settings.Expires <= 0 || q.IsStill() || q.sessions.inUse() || q.end.state != Open {
		return Never
	}
	if !q.isFifth && (q.store.out.len() > 0 || q.owesLetters()) { // Its end would drop those.
		return Never
	}
	return q.inbox.putOff(&q.env, q.end.expiresMillis(&q.env))
}

// UnattendedFromMillis is the time from which the metadata should count the queue as unattended.
// That is Never for a queue with one transient copy, and before version.Fourth.
func (q *Queue) UnattendedFromMillis() int64 {
	if !q.isFourth || q.settings.Transient {
		return Never
	}
	return q.end.unattendedFromMillis(&q.env, &q.sessions)
}

// Timed reports whether anything that has happened may start a wait. If not,
// the queue's time can jump without effect.
func (q *Queue) Timed() bool {
	s := &q.settings
	hasTimers := s.MessageTTLMillis.Set || s.Order.Delays || s.Expires > 0 || s.ConsumerTimeout > 0 || s.Dedup.IsSet() || s.retries()
	return !q.Sealed() && (hasTimers || q.store.ready.mayExpire(&q.env))
}

// StillSinceMillis is the queue's time at which it became Still, or else its present time.
func (q *Queue) StillSinceMillis() int64 { return q.store.ready.stillSinceMillis(&q.env) }

// Outlives reports whether a message would suffer by taking the queue's TTL anew, as in a move. It is older than that TTL, and has none or a longer one.
func (q *Queue) Outlives(m *Message) bool {
	ttl := q.settings.MessageTTLMillis
	return ttl.Set && (m.expiresMillis == 0 || m.expiresMillis > max(q.store.ready.ttlClock(&q.env).nowMillis+ttl.N, 1))
}

// TTLSecondsLeft is rounded up. It is zero for a message that has no TTL, or one of over a century.
func (q *Queue) TTLSecondsLeft(m *Message) uint32 {
	seconds := max((m.expiresMillis-q.store.ready.ttlClock(&q.env).nowMillis+999)/1000, 1)
	if m.expiresMillis == 0 || seconds >= 1<<32 {
		return 0
	}
	return uint32(seconds)
}

// MayDrop reports whether the settings decide if messages are lost, even if no consumer does anything.
func (q *Queue) MayDrop() bool {
	s := q.settings
	return !s.Order.Delays && (s != s.LoosenedTo(Settings{}) || q.store.ready.mayExpire(&q.env) || q.store.out.dead.len() > 0)
}

// WouldDisown reports whether other settings would drop, or bring back, messages that are already owed to the dead-letter exchange.
func (q *Queue) WouldDisown(next *Settings) bool {
	s := &q.settings
	movesLimit := next.MaxLength != s.MaxLength || next.MaxBytes != s.MaxBytes || next.Overflow != s.Overflow
	return q.owesLetters() && (!next.DeadLetter || movesLimit && q.HasExcess())
}

// LetterSettings returns the settings that say where the dead messages go.
func (q *Queue) LetterSettings() Settings { return *q.store.out.letterSettings(&q.env) }

// KeepsUnroutable reports whether a dead letter that has no route waits for one.
func (q *Queue) KeepsUnroutable() bool { return q.store.out.letterSettings(&q.env).KeepUnroutable }

// WasDeleted reports whether the queue is closed by a delete that has asked for its messages to be dropped.
func (q *Queue) WasDeleted() bool { return q.end.isClosedBy(deleted) }

// State returns the queue's state.
func (q *Queue) State() State { return q.end.state }

// Sealed reports whether the queue has ended, and owes nothing.
func (q *Queue) Sealed() bool { return q.end.state == Sealed }

// Ending reports whether the queue is not Open, or is lingering.
func (q *Queue) Ending() bool { return q.end.state != Open || q.end.lingering != lingering{} }

// EndedLate reports whether an auto-delete queue has ended for want of a consumer that may have left long before.
func (q *Queue) EndedLate() bool {
	return q.end.state != Open && q.settings.AutoDelete && q.end.lateness.leftLate
}

// HasPassedAll reports whether the queue is sealed, and every result that it ever had has reached its queues.
func (q *Queue) HasPassedAll() bool {
	return q.Sealed() && q.end.owedNothing && q.store.LossRevision() == 0
}
