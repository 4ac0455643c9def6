package broker

import (
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

// An ack that follows its result's rejection is from a worker that has given the result up, or from one that never looked.
// The first must not get its job for ever, and the second must not lose it. So the job leaves its queue for the quarantine.
//
// No frame says whose result a message is. So a job is never quarantined if the session has had any message saved between
// the job's delivery and its ack, and each rejection keeps at most one job.

// unheeded are the rejections since a session last had a later result saved, or gave a job back.
type unheeded struct {
	count       int    // less the jobs that were kept for them
	first, last uint64 // publishes
	lastJob     uint64
	isInvalid   bool // the latest message was itself at fault
}

// noteFate follows the answer to a message that may be a result.
func (ch *Channel) noteFate(l *letter, f fate) {
	g, u := &ch.settling.gate, &ch.rejections.unheeded
	switch {
	case f == saved:
		g.lastSaved, g.lastServedJob = max(g.lastSaved, l.number), max(g.lastServedJob, l.lastJob)
		if l.number > u.last {
			*u = unheeded{}
		}
	case f < unsaved || l.unconfirmed:
	case l.message == nil || !ch.consumesTargetOf(l):
		if u.count == 0 {
			*u = unheeded{first: l.number}
		}
		*u = unheeded{u.count + 1, min(u.first, l.number), max(u.last, l.number), max(u.lastJob, l.lastJob), l.message == nil}
	}
}

// outcomeOnArrival decides an ack that directly follows a rejection at once, before a later result can pass for a retry.
func (ch *Channel) outcomeOnArrival(s settlement) queue.Outcome {
	switch u := &ch.rejections.unheeded; {
	case u.count == 0:
	case s.outcome != queue.Ack:
		*u = unheeded{}
	case u.last == ch.settling.lastPublish || ch.settling.isOpen():
		return ch.outcomeOf(ch.settling.place(s))
	}
	return s.outcome
}

// outcomeOf decides a settlement whose turn has come.
func (ch *Channel) outcomeOf(w gated) queue.Outcome {
	g, u := &ch.settling.gate, &ch.rejections.unheeded
	mayHaveResult := w.tag <= g.lastServedJob && w.round <= g.lastSaved
	isSuspect := u.count > 0 && w.outcome == queue.Ack && u.first <= w.after && w.tag <= u.lastJob && (w.isUndone || !mayHaveResult)
	if isSuspect {
		u.count--
	}
	switch {
	case w.isUndone:
		return ch.repeatOrSetAside(w)
	case !isSuspect:
		return w.outcome
	case ch.rejections.hasAckedAhead && !u.isInvalid, !w.maySetAside():
		return ch.repeatOrSetAside(w)
	}
	return queue.SetAside
}

// repeatOrSetAside has a job come again, until that has gone on for too long.
func (ch *Channel) repeatOrSetAside(w gated) queue.Outcome {
	if ch.conn.spares(w.delivery) || !w.maySetAside() {
		return queue.Return
	}
	return queue.SetAside
}

// maySetAside is false for a job that may be finished, and for one from the quarantine, which has nowhere else to go.
func (w gated) maySetAside() bool {
	return !w.mayBeFinished && w.consumer != nil && w.consumer.queue.Name != meta.QuarantineQueue
}
