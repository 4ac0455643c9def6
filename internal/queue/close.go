package queue

import (
	"github.com/drover-mq/drover/internal/base/traffic"
)

// endIf applies a Seal.
func (q *Queue) endIf(c *Command) Result {
	leaving := q.store.out.len()
	switch {
	case q.isFifth:
	case c.KeepsLetters && leaving > 0:
		q.purge()
		q.end.abandon(&q.store.out)
		return Result{Code: NotEmpty}
	case c.Options&SparesResults != 0 && q.store.HasResults():
		return Result{Code: Passing}
	}
	skipsClosed, dropped := !q.isFifth || c.Options&Erases != 0, q.removable()
	if skipsClosed {
		dropped += leaving
	}
	if code := q.refusalOf(c, dropped); code != OK {
		return Result{Code: code}
	}
	q.end.lateness = lateness{}
	if skipsClosed {
		q.seal()
	} else {
		dropped = q.Length()
		q.close(causeOf(c))
	}
	return Result{Messages: uint64(dropped)}
}

// refusalOf checks the conditions of a Seal that would drop so many messages.
func (q *Queue) refusalOf(c *Command, dropped int) Code {
	countsHeld := c.IfUnused && c.Options&IgnoreUnacked == 0 || q.end.state == Closed
	switch {
	case c.IfUnused && q.sessions.consumers.count > 0:
		return InUse
	case c.IfUnused && q.sessions.inUse():
		return Awaiting
	case c.IfEmpty && (dropped > 0 || q.inbox.ExpectsResults() || countsHeld && q.store.ready.held > 0):
		return NotEmpty
	case q.sessions.mustAwaitTransit(c):
		return InTransit
	}
	return OK
}

// reviewEnd follows each entry.
func (q *Queue) reviewEnd() {
	x, s := &q.end, &q.store
	if x.state == Open && (x.isDeserted(&q.env) && !q.sessions.inUse() || q.hasRunOut()) {
		q.close(x.causeOfDisuse(&q.env))
		q.dropExcess()
	}
	x.deserted, x.lostClient = false, false
	if x.state == Closed && s.ready.len() > 0 && !q.owesLetters() {
		q.purge()
	}
	if x.state == Closed && s.ready.isIdle() && s.out.len() == 0 {
		x.owedNothing = true
		q.seal()
	}
	x.strandedBytes = min(x.strandedBytes, s.bytes)
}

// hasRunOut reports whether the queue has expired, or is that of an auto-delete exchange and has passed on all its delayed messages.
func (q *Queue) hasRunOut() bool {
	isSpent := q.settings.Order.Delays && q.settings.AutoDelete && q.store.ready.len()+q.store.out.len() == 0 && !q.inbox.ExpectsResults()
	return isSpent || q.UnusedDeadline() <= q.nowMillis
}

func (q *Queue) close(why cause) {
	q.end.close(why, q.store.bytes)
	for _, s := range q.sessions.all {
		for s.consumers.Len() > 0 {
			q.unsubscribe(s.consumers.First())
		}
		s.Awaited, s.TimedOut = nil, nil
		q.touch(s)
	}
	q.inbox, q.sessions.handover, q.claims = Inbox{}, handover{}, nil
	q.seen.clear()
}

func (q *Queue) seal() {
	q.noteLeft(q.end.exitReason(), traffic.Dropped, q.messageCount())
	q.sessions.seal(&q.env)
	q.store.seal()
	q.inbox = Inbox{}
	q.seen.clear()
	q.end.seal()
}
