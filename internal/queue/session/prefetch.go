package session

import (
	"github.com/drover-mq/drover/internal/queue"
)

// SetPrefetch changes the consumer's prefetch count, and ends a pause. done, which
// may be nil, runs once the queue has applied it, or has failed to answer. It does
// not run if the consumer has stopped, and then SetPrefetch reports false.
func (c *Consumer) SetPrefetch(count int, done func()) (sent bool) {
	if c.stopped || c.session.closed {
		return false
	}
	s := c.session
	s.submitSettlements() // That may change the loan.
	c.options.Prefetch = count
	s.push(pending{Command: queue.Command{Verb: queue.Throttle, Consumer: c.id, N: c.allowance()}, lasting: true})
	if done != nil { // By itself, a Throttle may wait for company at the leader.
		s.ask(queue.Command{Verb: queue.Skip}, func(queue.Result, error) { done() })
	}
	return true
}

// Withhold says that no client has seen first, nor any later delivery of this
// consumer. They go back to their places, and the consumer is paused.
func (c *Consumer) Withhold(first Delivery) {
	var chargedBytes int64
	for number, charge := range c.unsettled {
		if number >= first.number {
			delete(c.unsettled, number)
			c.session.unsettled--
			if number <= c.session.voidThrough && c.void > 0 {
				c.void--
			}
			chargedBytes += int64(charge)
		}
	}
	if c.refund(chargedBytes); len(c.unsettled) == 0 {
		c.endHolding()
	}
	c.options.Prefetch = queue.Paused
	c.recall(first.number - 1)
	c.reviewWriting()
	c.reviewIsolation()
}

// WithholdRest pauses the consumer, and gives back the deliveries that are still on their way to it.
func (c *Consumer) WithholdRest() {
	c.options.Prefetch = queue.Paused
	c.recall(c.session.voided + c.session.seen)
}

// recall has the queue take back the deliveries after seen. More may be on their
// way, so all are ignored until the queue has said which was the last.
func (c *Consumer) recall(seen uint64) {
	s := c.session
	if s.closed {
		return
	}
	c.ignoreThrough = ^uint64(0)
	c.recalls++
	recall := c.recalls
	command := queue.Command{Verb: queue.Withhold, Consumer: c.id, N: max(seen, s.voided) - s.voided}
	s.submit(pending{Command: command, lasting: true, done: func(r queue.Result, err error) {
		if err == nil {
			if recall == c.recalls { // Otherwise a later one takes back more.
				c.ignoreThrough = s.voided + r.Messages
			}
			return
		}
		if !c.stopped {
			c.recall(seen)
			c.SetPrefetch(c.options.Prefetch, nil)
		}
	}})
}

// Options returns the consumer's options, with the prefetch count that it has now.
func (c *Consumer) Options() ConsumeOptions { return c.options }

// Unsettled counts the deliveries that it holds.
func (c *Consumer) Unsettled() int { return len(c.unsettled) }
