package session

import "time"

// An alibi is what a gateway tells its leader so that a consumer timeout does not count delays that were Drover's.
type alibi struct {
	// lastSettle is at least the number of the last Settle.
	lastSettle uint64
	// committing has the deliveries that their clients have settled, in transactions whose commits are under way.
	committing map[uint64]*Consumer
	// settled and firstCommitting go with the answer that is owed.
	settled, firstCommitting uint64

	// The deliveries after freshAfter began to arrive at freshAt, after a lull, which may have been an outage.
	freshAfter         uint64
	freshAt, arrivedAt time.Duration
}

// Committing says whether the delivery's settlement waits only for a commit. Meanwhile it does not time out.
// The caller says false again before it settles the delivery.
func (d Delivery) Committing(is bool) {
	a := &d.consumer.session.alibi
	if !is {
		delete(a.committing, d.number)
		return
	}
	if a.committing == nil {
		a.committing = make(map[uint64]*Consumer)
	}
	a.committing[d.number] = d.consumer
}

func (a *alibi) noteArrival(after uint64, now time.Duration) {
	if a.freshAt == 0 || now-a.arrivedAt >= retryAfter {
		a.freshAfter, a.freshAt = after, now
	}
	a.arrivedAt = now
}

// prepareAlibi takes both facts at one moment, so that an ack which passes from a commit to a Settle is in one of them.
func (s *session) prepareAlibi() {
	a := &s.alibi
	a.settled = min(a.lastSettle, s.applied+uint64(s.pending.len)) // Commands ahead of it may have been given up.
	a.firstCommitting = 0
	for number, c := range a.committing {
		if _, holds := c.unsettled[number]; !holds || number <= s.voidThrough {
			delete(a.committing, number)
		} else if n := number - s.voided; a.firstCommitting == 0 || n < a.firstCommitting {
			a.firstCommitting = n
		}
	}
	if len(a.committing) == 0 {
		a.committing = nil
	}
}
