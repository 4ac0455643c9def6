package session

import (
	"time"

	"github.com/drover-mq/drover/internal/queue"
)

// An alibi is what a gateway tells its leader so that a consumer timeout does not count delays that were Drover's.
type alibi struct {
	// lastSettle is at least the number of the last Settle.
	lastSettle uint64
	// committing has the deliveries that their clients have settled, and that wait for a commit or for earlier publishes.
	committing map[uint64]*Consumer
	// stopped has the Gets and cancelled consumers that hold deliveries.
	stopped map[*Consumer]bool
	// asked is the Overdue of the last probe. settled and spared go with the answer that is owed.
	asked   bool
	settled uint64
	spared  string

	// The deliveries after freshAfter began to arrive at freshAt, after a lull, which may have been an outage.
	freshAfter         uint64
	freshAt, arrivedAt time.Duration
}

// Committing says whether the delivery's settlement waits only for publishes to be saved. Meanwhile it does not time out.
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

// noteArrival precedes the acceptance of a delivery.
func (s *session) noteArrival(now time.Duration) {
	a := &s.alibi
	if now-max(a.arrivedAt, a.freshAt) >= retryAfter {
		a.freshAfter, a.freshAt = s.seen, now
	}
	a.arrivedAt = now
}

// noteStandstill makes all deliveries fresh once this node has stood still, since it may not have written them before.
func (s *session) noteStandstill(now time.Duration) {
	if a, thaw := &s.alibi, &s.client.thaw; thaw.wokeAfter(a.freshAt, now) {
		a.freshAfter, a.freshAt = 0, thaw.wokeAt
	}
}

// Lagging gives the handle a way to ask whether this node is behind with what its client has sent. An ack may be among
// that, so the client's deliveries do not time out meanwhile. It may be nil.
func (q *Queue) Lagging(lags func() bool) *Queue {
	q.lags = lags
	return q
}

// noteHoldings keeps track of a consumer that has stopped, for as long as it holds deliveries.
func (c *Consumer) noteHoldings() {
	switch a := &c.session.alibi; {
	case !c.stopped || c.lags == nil && !c.isExempt():
	case len(c.unsettled) == 0:
		delete(a.stopped, c)
	case a.stopped == nil:
		a.stopped = map[*Consumer]bool{c: true}
	default:
		a.stopped[c] = true
	}
}

// prepareAlibi takes both facts at one moment, so that an ack on its way to becoming a Settle is in one of them.
func (s *session) prepareAlibi() {
	a := &s.alibi
	a.settled = min(a.lastSettle, s.applied+uint64(s.pending.len)) // Commands ahead of it may have been given up.
	if a.spared = ""; !a.asked {
		return
	}
	spared := queue.Spared{}
	for number, c := range a.committing {
		if _, holds := c.unsettled[number]; holds {
			c.spare(number, spared)
		}
	}
	for _, c := range s.consumers {
		c.spareIfLagging(spared)
		c.excuseUnwritten(spared)
	}
	for c := range a.stopped {
		c.spareIfLagging(spared)
		c.excuseUnwritten(spared)
	}
	a.spared = string(spared.Encode())
}

// isExempt reports whether the queue's timeout never applies to the consumer.
func (c *Consumer) isExempt() bool { return c.options.AutoAck || c.options.OwnTimeout }

// spareIfLagging also spares a consumer that is exempt.
func (c *Consumer) spareIfLagging(spared queue.Spared) {
	if c.isExempt() || c.lags != nil && c.lags() {
		for number := range c.unsettled {
			c.spare(number, spared)
		}
	}
}

// A Witness is a Receiver whose client can have read deliveries that are not yet Passed.
type Witness interface {
	// LastBegun returns the last of those, or the zero Delivery.
	LastBegun() Delivery
}

// excuseUnwritten never excuses the oldest delivery, which may be what has stopped its client.
func (c *Consumer) excuseUnwritten(spared queue.Spared) {
	var oldest uint64
	for number := range c.unsettled {
		if number > c.session.voidThrough && (oldest == 0 || number < oldest) {
			oldest = number
		}
	}
	if oldest == 0 {
		return
	}
	seen := max(oldest, c.passedThrough)
	if to, knows := c.to.(Witness); knows {
		seen = max(seen, to.LastBegun().number)
	}
	spared.AddUnwritten(c.id, seen+1-c.session.voided)
}

func (c *Consumer) spare(number uint64, spared queue.Spared) {
	if s := c.session; number > s.voidThrough {
		spared.Add(c.id, number-s.voided)
	}
}
