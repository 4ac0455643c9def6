package queue

import (
	"math"

	"github.com/drover-mq/drover/internal/base/traffic"
)

// publish stores the message of a command, unless the queue is ending, has had it already, or is full.
func (q *Queue) publish(c *Command, at *origin) Code {
	e, isInGap, isResult := &q.env, q.store.InGap(), c.Options&IsResult != 0
	if isResult && c.Stamp != nil {
		q.inbox.noteResult(e, c, q.end.expiresMillis(e))
	}
	if !isInGap && q.end.turnsAway(c, &q.store.out) {
		if isResult {
			q.noteLeft(q.end.exitReason(), traffic.Dropped, 1)
			return OK // The queue is as good as deleted.
		}
		return Abandoned
	}
	if q.seen == nil {
		return q.add(c, at)
	}
	isKnown := at.hasID && q.seen.remembers(e, &at.id)
	if c.Options&PrecedesWill != 0 {
		if isKnown && !isInGap {
			return Full
		}
		return q.add(c, at)
	}
	if isKnown && c.isFromPublisher() && !isInGap {
		q.seen.repeats++
		q.noteLeft(traffic.Duplicate, traffic.Dropped, 1)
		return OK
	}
	isWill := c.Options&(IsFirstWill|IsLaterWill) != 0 // Its sender has flagged it if it should be: a flag keeps one with QoS 0 from every client.
	if at.hasID && c.isFromPublisher() && !isWill && q.seen.mayHaveForgotten(e) {
		c.Options |= MayRepeat
	}
	before := q.store.ready.published
	code := q.add(c, at)
	if at.hasID && !at.forgetsID && !isKnown && q.store.ready.published > before {
		q.seen.remember(e, at.id)
	}
	return code
}

// add stores the message of a command, unless a length limit refuses it.
func (q *Queue) add(c *Command, at *origin) Code {
	q.end.assertIs(Open, "stores a message")
	e, s, ready := &q.env, &q.settings, &q.store.ready
	if c.Options&InExchange != 0 && e.isSeventh && s.Overflow == RejectPublishDLX && s.DeadLetter {
		return Full
	}
	// After a Gap, acks are left out, so the queue seems longer than it was.
	isFull := !q.store.InGap() && c.Options&(IsResult|WasOverLimit) == 0 && q.isFullFor(c)
	isFull = ready.followRun(c, isFull, q.store.InGap())
	if isFull && (c.RefuseIfFull || s.Overflow == RejectPublish && !c.WasDelayed && !ready.neverFits(e, c)) {
		if c.Verb == Publish { // A dead letter stays with its source, which tries again.
			q.noteLeft(traffic.QueueFull, traffic.Refused, 1)
		}
		return Full
	}

	m := newMessage(c, at)
	if ready.work != nil {
		m.tag = at.key
	}
	ready.startTTL(e, &m, c.ttl(e, at.expiration))
	m.Redelivered = c.Stamp != nil && c.Stamp.Redelivered || c.Options&MayRepeat != 0
	if c.Options&MayRepeat != 0 {
		q.store.keepFlags()
	}
	q.end.markForItsEnd(e, &m, c)
	q.end.markBrought(e, &m, c)
	q.store.admit(&m)

	if isFull && s.Overflow == RejectPublishDLX && (s.DeadLetter || !c.WasDelayed && !(q.isFourth && ready.neverFits(e, c))) {
		// A Forward counts as taken. If it were refused, its source would send it again, and it would die twice.
		isTaken := c.Verb == Forward && s.DeadLetter
		m.set(brought, m.IsBrought() && isTaken) // Otherwise its sender keeps it.
		q.kill(m, MaxLen)
		if isTaken {
			return OK
		}
		return Full
	}
	if c.isDelayedAgain(e, &m) {
		q.store.keepFlags()
	}
	ready.add(e, m, c, q.kill)
	// A TTL of zero means "to a consumer that can take it now, or to nobody".
	if m.expiresMillis == ready.ttlClock(e).nowMillis && ready.hasOnlyOneToDeliver(e) {
		q.deliverFirst()
	}
	return OK
}

// isFullFor reports whether a length limit is in the way of a message that is no result.
func (q *Queue) isFullFor(c *Command) bool {
	if !q.settings.hasLengthLimit() {
		return false
	}
	one := amount{1, int64(c.N)}
	isFull := q.store.ready.lacksRoom(&q.env, one) || q.settings.mayRefuse(c) && q.inbox.ExpectsResults() && q.lacksRoomBesideResults(one)
	return isFull && !q.end.waivesLimitFor(&q.env, &q.sessions, c)
}

// lacksRoomBesideResults reports whether some more messages would exceed a length limit, if the expected
// results had come, and consumers had taken what they can. Messages with keys may have to wait all the same.
func (q *Queue) lacksRoomBesideResults(more amount) bool {
	more = more.plus(q.inbox.totalExpected())
	if ready := &q.store.ready; ready.len() == 0 && !q.OrdersByKey() && ready.lacksRoom(&q.env, more) {
		// A message needs room even if a consumer takes it at once, so the last one always counts.
		meanBytes := more.bodyBytes / more.messages
		taken := q.sessions.creditFor(&q.env, more.messages-1, meanBytes)
		more = more.minus(amount{taken, taken * meanBytes})
	}
	return q.store.ready.lacksRoom(&q.env, more)
}

// forward publishes a dead letter if it is the next of its round.
func (q *Queue) forward(c *Command, at *origin) Result {
	r, verdict := q.inbox.judge(c.Stamp, q.store.InGap() && q.isFourth)
	if r == nil {
		return verdict
	}
	c.Stamp.Redelivered = c.Stamp.Redelivered || r.serial <= q.store.losses.repeatableRounds || r.repeatable > 0
	if c.Stamp.Redelivered {
		mustFlag := r.noteRepeat()
		if mustFlag {
			q.flagAll()
		}
		if q.isFourth {
			q.store.keepFlags()
		}
	}
	var code Code
	if c.Options&FromBackup != 0 {
		code = q.restore(c, at)
	} else {
		code = q.publish(c, at)
	}
	r.record(code, q.store.InGap())
	return Result{Code: code}
}

// restore stores the message of a Forward with FromBackup. A dead letter is dead again, unless that would drop it.
func (q *Queue) restore(c *Command, at *origin) Code {
	q.store.keepFlags()
	why, hadDied := c.deathBeforeBackup(&q.env)
	wouldDrop := !q.settings.passesOn(why) && c.Options&IsBrought == 0
	if why != Committed && (!hadDied || wouldDrop || q.end.abandoned) {
		code := q.publish(c, at)
		if c.Options&WasOverLimit != 0 && q.isFourth {
			q.store.ready.spareExcess(&q.env, c)
		}
		return code
	}
	m := newMessage(c, at)
	m.Redelivered = true
	q.end.markBrought(&q.env, &m, c)
	q.store.admit(&m)
	q.store.out.add(m, why)
	return OK
}

// vet says whether the queue would take all that a transaction has for it so far. If so, it expects that. If not, the commit fails.
func (q *Queue) vet(c *Command) Code {
	e, s := &q.env, &q.settings
	if q.seen.remembersVetted(e, c.Data) && !q.store.InGap() {
		q.seen.repeats++
		q.noteLeft(traffic.Duplicate, traffic.Dropped, 1)
		return Repeat
	}
	x := expectation{c.Stamp.Commit, amount{int64(max(c.Messages, 1)), int64(min(c.N, math.MaxUint32))}, q.nowMillis}
	earlier, wasExpected := q.inbox.withdraw(e, x.id)
	if c.Options&AddsOne != 0 {
		x.amount = x.plus(earlier)
	}
	mayRefuse := s.mayRefuse(c) && s.hasLengthLimit()
	isFull := mayRefuse && q.lacksRoomBesideResults(x.amount)
	if c.Options&IsLastChance != 0 {
		isFull = isFull && !wasExpected && s.isOverfull(q.store.ready.amount().plus(q.inbox.totalExpected()))
	}
	switch {
	case q.end.turnsAway(c, &q.store.out):
		return Abandoned
	case isFull && !q.end.waivesLimitFor(e, &q.sessions, c):
		q.noteLeft(traffic.QueueFull, traffic.Refused, int(max(c.Messages, 1)))
		return Full
	}
	q.inbox.expect(x)
	if mayRefuse || s.mayBeForDelays() {
		return Limited
	}
	return OK
}

// commit does all of a transaction, unless the session has lost one of its deliveries. Another worker may have that job by now.
func (q *Queue) commit(s *Session, c *Command, at *origin) Result {
	if len(c.Data) == 0 {
		return Result{Code: NoRoom}
	}
	t, out := readTransaction(c), &q.store.out
	if !s.holdsAll(t.Acks) || !s.holdsAll(t.Rejects) {
		return Result{Code: Stale}
	}
	if !out.of(ResultLine).books.hasRoomFor(t.Book) {
		return Result{Code: NoRoom}
	}
	from := out.of(ResultLine).end()
	q.store.addResults(t, at.index, at.offset+len(c.Data))
	count := out.of(ResultLine).end() - from
	q.settleList(s, t.Acks, Ack)
	q.settleList(s, t.Rejects, Reject)
	return Result{Buried: from, Messages: count, Consumers: q.store.LossRevision()}
}
