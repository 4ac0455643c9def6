package session

import "github.com/drover-mq/drover/internal/queue"

// A settlement may have to wait at the gateway until earlier publishes are saved. If the consumer's next delivery
// waited for it too, each job would take two commits in turn. So the session lends the consumer the prefetch that
// those deliveries take, up to as much again as it has. Its client never holds more than it asked for.
//
// Invariant: at each command, the loan is at most the number of the consumer's deliveries that its client has settled
// and the queue has not. So it shrinks ahead of a Settle. It grows only behind one, or a later message could pass one that is
// being requeued. A steady worker's loan stays as it is, and needs no command.
type loan struct {
	postponed int // deliveries whose settlements wait
	blocking  int // those of them behind which the queue holds other messages back
	lent      int // as the queue has been told
	isDue     bool
}

// Postponed says whether the client has settled the delivery, and that waits for publishes to be saved. Meanwhile
// it makes room for another. The caller says false again before it settles the delivery.
func (d Delivery) Postponed(is bool) {
	c := d.consumer
	if blocks := d.hasKey || d.isSuspect; blocks && is {
		c.loan.blocking++
	} else if blocks {
		c.loan.blocking--
	}
	if is {
		c.loan.postponed++
		d.endIsolation()
		c.hurryIfShort()
	} else if c.loan.postponed--; c.loan.lent > c.loan.postponed {
		c.reviewLoanSoon()
	}
}

// loanMax is what the consumer may borrow once the settlements that wait for company have been submitted.
func (c *Consumer) loanMax() int {
	if c.options.ByCredit {
		return min(c.credit.left+len(c.unsettled)-c.void, queue.Paused-1)
	}
	return max(min(c.loan.postponed, c.options.Prefetch), 0)
}

// reviewLoanSoon has the loan set to loanMax when the session next submits its settlements.
func (c *Consumer) reviewLoanSoon() {
	if !c.loan.isDue {
		c.loan.isDue = true
		c.session.errands().borrowers = append(c.session.errands().borrowers, c)
	}
}

// shrinkLoans precedes the Settle that is about to be submitted, if any.
func (s *session) shrinkLoans() {
	if s.rare == nil {
		return
	}
	for _, c := range s.rare.borrowers {
		c.lend(min(c.loan.lent, c.loanMax()))
	}
}

// growLoans follows it.
func (s *session) growLoans() {
	e := s.rare
	if e == nil {
		return
	}
	for _, c := range e.borrowers {
		c.lend(c.loanMax())
		c.loan.isDue = false
	}
	clear(e.borrowers)
	e.borrowers = e.borrowers[:0]
}

func (c *Consumer) lend(count int) {
	before := c.allowance()
	c.loan.lent = count
	if n := c.allowance(); n != before && !c.stopped && !c.session.closed {
		c.session.push(pending{Command: queue.Command{Verb: queue.Throttle, Consumer: c.id, N: n}, lasting: true})
	}
}
