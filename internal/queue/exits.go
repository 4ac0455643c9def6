package queue

import "github.com/drover-mq/drover/internal/base/traffic"

// This file tells the Watcher of the messages that leave without an ack. That is no part of the state, and decides nothing.

func (e *env) noteLeft(why traffic.Reason, f traffic.Fate, messages int) {
	if e.Watcher != nil && e.Watcher.Left != nil && messages > 0 {
		e.Watcher.Left(why, f, messages)
	}
}

// noteDeath follows kill.
func (q *Queue) noteDeath(why Reason, isKept bool) {
	fate, reason := traffic.Dropped, traffic.Reason(0)
	if isKept {
		fate = traffic.DeadLettered
	}
	switch why {
	case Stranded:
		reason = traffic.ConsumerLost
		if !isKept && q.end.state != Open {
			reason = q.end.exitReason()
		}
	case Unfinished:
		reason = traffic.Unfinished
	case Rejected:
		reason = traffic.Rejected
	case Expired:
		reason = traffic.Expired
	case MaxLen:
		reason = traffic.MaxLen
	case DeliveryLimit, WornOut:
		reason = traffic.DeliveryLimit
	default: // A delayed message that is due goes on its way.
		return
	}
	q.noteLeft(reason, fate, 1)
}

// notePurge precedes a purge. The excess over a length limit was as good as dropped.
func (q *Queue) notePurge() {
	why := traffic.Purged
	if q.end.state != Open {
		why = q.end.exitReason()
	}
	q.noteLeft(traffic.MaxLen, traffic.Dropped, q.store.ready.len()-q.Length())
	q.noteLeft(why, traffic.Dropped, q.Length())
}

// exitReason is for the messages that go with their queue.
func (x *ending) exitReason() traffic.Reason {
	if x.cause == deleted || x.cause == dropsNothing {
		return traffic.QueueDeleted
	}
	return traffic.QueueEnded
}

// messageCount counts all that the queue has.
func (q *Queue) messageCount() int {
	return q.store.ready.len() + q.store.ready.held + q.store.out.len()
}
