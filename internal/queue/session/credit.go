package session

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/backoff"
	"github.com/drover-mq/drover/internal/queue"
)

// A client of AMQP 1.0 limits its deliveries by credit, which a delivery uses up and a settlement does not give back.
// A queue knows only prefetch counts, so such a consumer borrows all of its prefetch (loan.go): its credit, plus the
// deliveries that it holds. The loan shrinks ahead of each Settle, so the queue assigns exactly as many as the credit.
//
// More can arrive, as when the client has lowered its credit. The queue then takes them back, as deliveries that
// nobody has seen. journal/amqp-1-0.md has the alternatives.
type credit struct {
	left int
	// received counts all of the consumer's deliveries.
	received uint64
	// loweredBy is the number of the last command that was sent only to lower the loan.
	loweredBy uint64

	// drained is set during a drain, and drains counts those that have begun.
	drained      func()
	acksAreStuck func() bool
	drains       uint64
	isAsking     bool
}

// drainPauses separate the questions of a drain whose messages are still on their way.
var drainPauses = backoff.Policy{First: time.Millisecond, Most: 500 * time.Millisecond}

// SetCredit says how many more deliveries a consumer with ByCredit may be given. It calls off a drain.
func (c *Consumer) SetCredit(count int) {
	c.credit.left, c.credit.drained = count, nil
	s := c.session
	// Only one such command is on its way at a time, or a client could pile them up in an outage.
	if count < c.creditAtQueue() && (s.applied >= c.credit.loweredBy || s.pending.len == 0) {
		c.credit.loweredBy = s.applied + uint64(s.pending.len) + 1
		c.reviewLoanSoon()
		s.hurrySettlements()
	}
	c.hurryCredit()
}

// Unsent says that the client will not be sent the delivery, which so uses no credit.
func (d Delivery) Unsent() {
	if c := d.consumer; c.options.ByCredit {
		c.credit.left++
		c.hurryCredit()
	}
}

// TakeBack undoes the consumer's latest deliveries, oldest first, which its client has not been sent. They keep their places and their flags.
// It reports false, and does nothing, if they are not the latest, as can be after a fence.
func (c *Consumer) TakeBack(deliveries []Delivery) bool {
	first, later := deliveries[0], 0
	for number := range c.unsettled {
		if number >= first.number {
			later++
		}
	}
	if c.stopped || later != len(deliveries) || slices.ContainsFunc(deliveries, func(d Delivery) bool { return d.Void() || d.number < first.number }) {
		return false
	}
	prefetch := c.options.Prefetch
	c.Withhold(first)
	c.reviewLoanSoon()
	c.SetPrefetch(prefetch, nil)
	return true
}

// creditAtQueue is how many more deliveries will come if the queue is told nothing further.
func (c *Consumer) creditAtQueue() int {
	return c.loan.lent - (len(c.unsettled) - c.void) - c.heldSettlements()
}

// hurryCredit tells the queue of the consumer's credit at once, if it knows of less than half.
func (c *Consumer) hurryCredit() {
	isShort := c.credit.left > 0 && 2*c.creditAtQueue() < c.credit.left
	if isShort || c.heldSettlements() > 0 {
		c.reviewLoanSoon()
	}
	if isShort {
		c.session.hurrySettlements()
	}
}

// useCredit reports whether there is credit for a delivery. If not, the queue takes it back, with all later ones.
func (c *Consumer) useCredit(number uint64) bool {
	if c.credit.left == 0 {
		c.reviewLoanSoon()
		c.recall(number - 1)
		c.SetPrefetch(c.options.Prefetch, nil)
		return false
	}
	c.credit.left--
	c.credit.received++
	return true
}

// Drain calls done, perhaps at once, when the consumer has used up its credit or has been given all that the
// queue had for it. It has no credit then. It waits through an outage of any length. It also waits for postponed
// settlements that would free other messages, unless those are stuck until the client, which waits too, does something.
func (c *Consumer) Drain(acksAreStuck func() bool, done func()) {
	c.credit.drained, c.credit.acksAreStuck = done, acksAreStuck
	c.credit.drains++
	if c.credit.left == 0 {
		c.endDrain()
	} else if !c.credit.isAsking {
		c.askWhatIsOwed(0)
	}
}

func (c *Consumer) endDrain() {
	if done := c.credit.drained; done != nil {
		c.SetCredit(0)
		done()
	}
}

func (c *Consumer) askWhatIsOwed(earlierQuestions int) {
	s, k := c.session, c.credit
	if k.isAsking = k.drained != nil && !c.stopped && !s.closed; !k.isAsking {
		return
	}
	// The answer counts the deliveries that are held now, so it says which delivery will be the last.
	settled := k.received - uint64(len(c.unsettled)-c.void)
	drains, restarts, recalls := k.drains, c.restarts, c.recalls
	c.reviewLoanSoon()
	s.submitSettlements()
	allowance, hasHeardAll := c.allowance(), c.loan.blocking == 0 || k.acksAreStuck()
	s.ask(queue.Command{Verb: queue.Owed, Consumer: c.id}, func(r queue.Result, err error) {
		s.client.loop.Defer(func() { // after the deliveries, and any fence, that came with the answer
			isCurrent := drains == k.drains && restarts == c.restarts && recalls == c.recalls && hasHeardAll
			// If the consumer had no room, the queue may have more. A delivery can take room and yet use no credit: see Unsent.
			hasNoMore := r.Code != queue.Loading && allowance != queue.Paused && r.Messages < allowance
			switch {
			case err == nil && isCurrent && (hasNoMore || c.staysAside()) && k.received >= settled+r.Messages:
				k.isAsking = false
				c.endDrain()
			case k.drained == nil || drains != k.drains:
				c.askWhatIsOwed(0)
			default:
				s.client.loop.After(drainPauses.Pause(earlierQuestions), func() { c.askWhatIsOwed(earlierQuestions + 1) })
			}
		})
	})
}
