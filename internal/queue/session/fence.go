package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/queue"
)

// A queue that takes this gateway for dead fences it: it ends its consumers, and takes back
// what they hold. AMQP has no way to tell their clients so. Instead:
//
//   - Each consumer subscribes again, but gets nothing until its client has shown that it is
//     still there. It may have gone to another node, and would then be led past what this one took.
//   - The deliveries that it holds are void. Settling one does nothing to the queue, but
//     until then it counts against the prefetch.
//   - If the message of a void delivery comes again, Message lets the caller see that.

// A Ping calls answered if a client shows, after the call, that it is still connected.
type Ping func(answered func())

// Pinging says how to reach the client on whose behalf the handle consumes and gets.
func (q *Queue) Pinging(p Ping) *Queue {
	q.ping = p
	return q
}

// Late says that the client asked some time ago, as when the queue's record had to be looked up in a cut.
// If that is long, the handle takes no message until the client has answered a ping.
func (q *Queue) Late(by time.Duration) *Queue {
	q.lateBy = by
	return q
}

// isLate also holds for a request that came just after a standstill, since it may have lain unread through that,
// and for one whose client has hung up since.
func (q *Queue) isLate() bool {
	now := q.client.loop.Now()
	return q.lateBy >= retryAfter || q.client.thaw.wokeAfter(now-q.lateBy-retryAfter, now) || q.worker.hasSocket() && q.worker.Client.HasGone()
}

// fenced takes word that the queue has ended the consumers, and taken back the deliveries through some number.
func (s *session) fenced(through uint64) {
	s.seen = max(s.seen, through) // A deposed leader may yet send some of them.
	s.voidThrough = s.voided + through
	for _, c := range slices.Collect(s.consumers.All) {
		if c.started {
			c.restart()
		}
	}
}

func (c *Consumer) restart() {
	if c.get != nil {
		c.getAgain()
		return
	}
	c.suspended, c.void = true, 0
	c.window.sheddingBytes, c.window.advancedBytes = 0, 0
	if c.credit != nil {
		c.credit.loweredBy = 0
	}
	c.restarts++
	c.reviewIsolation()
	for number := range c.unsettled {
		if number <= c.session.voidThrough {
			c.void++
		}
	}
	c.resubscribe(c.restarts)
}

// resubscribe asks for the client only once the queue has answered, so that both are known to be there at about one time.
func (c *Consumer) resubscribe(restart uint64) {
	c.session.submit(pending{Command: c.subscription(), lasting: true, done: func(_ queue.Result, err error) {
		switch {
		case c.stopped || c.restarts != restart || err == ErrGone:
		case err == ErrExclusive:
			c.end(err)
		case err != nil:
			c.resubscribe(restart)
		default:
			c.resumeWhenHeard()
		}
	}})
}

// resumeWhenHeard ends a suspension once the client has answered, unless the consumer has restarted by then.
func (c *Consumer) resumeWhenHeard() {
	restart := c.restarts
	c.awaitClient(func() {
		if c.restarts == restart {
			if restart > 0 {
				c.leaving.returnedAt = c.session.client.loop.Now()
			}
			if c.suspended = false; c.options.ByCredit {
				c.reviewLoanSoon()
			}
			c.SetPrefetch(c.options.Prefetch, nil)
			c.giveAnswer(nil)
		}
	})
}

// reviewLateStarters sees to each Consume or Get that has waited for long, as it does in a cut.
// The queue has nothing of it to fence, but its client may have gone to another node all the same.
func (s *session) reviewLateStarters(now time.Duration) {
	var followUps []func() // They add commands.
	for i := 0; i < s.pending.len && now-s.pending.at(i).at >= retryAfter; i++ {
		p := s.pending.at(i)
		if p.Verb != queue.Consume && p.Verb != queue.Get {
			continue
		}
		c := s.consumers.Get(p.Consumer)
		if c == nil || c.started || c.suspended {
			continue
		}
		switch {
		case p.Verb == queue.Consume:
			c.suspended, p.N = true, queue.Paused
			if p.sends > 0 { // What was sent may have applied, or may yet.
				followUps = append(followUps, c.undoStart)
			}
		case now-p.at >= retryAfter+c.get.waited+s.client.mesh.Slack(s.leader):
			sent := p.sends > 0
			p.Command, p.done = queue.Command{Verb: queue.Skip}, nil
			followUps = append(followUps, func() { c.withdrawGet(sent) })
		}
	}
	for _, f := range followUps {
		f()
	}
}

// undoStart pauses a consumer that has been handed nothing, and has the queue take back whatever it has assigned to it.
func (c *Consumer) undoStart() {
	c.suspended = true
	c.recall(0)
}

// getIsStale reports whether a Get's message comes too late to be written without a sign of its client.
func (c *Consumer) getIsStale() bool {
	client := c.session.client
	now, sentAt := client.loop.Now(), c.get.askedAt+c.get.waited
	return now-sentAt >= retryAfter+c.get.waited+client.mesh.Slack(c.session.leader) || c.get.waited == 0 && client.thaw.wokeAfter(sentAt, now)
}

// withdrawGet stands in for a pause, which a Get cannot have. It asks again once the queue and then the client have answered.
func (c *Consumer) withdrawGet(sent bool) {
	if sent {
		c.Cancel(nil)
	} else {
		c.stop()
	}
	c.renewGet(c.get.askedAt).askWhenBothAnswer()
}

func (c *Consumer) askWhenBothAnswer() {
	c.session.ask(queue.Command{Verb: queue.Skip}, func(_ queue.Result, err error) {
		switch {
		case c.stopped || c.session.closed:
		case err != nil:
			c.askWhenBothAnswer()
		default:
			c.askWhenHeard()
		}
	})
}

func (c *Consumer) getAgain() {
	c.Cancel(nil)
	c.renewGet(c.session.client.loop.Now()).askWhenHeard()
}

// renewGet returns a Get that takes the place of one that has stopped. It has yet to ask.
func (c *Consumer) renewGet(askedAt time.Duration) *Consumer {
	c.get.again = c.session.newGet(c.options, c.ping, askedAt, c.get.got)
	c.get.got = func(*Delivery, int, error) {}
	c.get.again.giveUpIfUnheard()
	return c.get.again
}

func (c *Consumer) giveUpIfUnheard() {
	c.get.giveUp = c.get.askedAt + patience
	c.session.wakeBy(c.get.giveUp)
}

// askWhenHeard asks for a Get's message once its client has answered.
func (c *Consumer) askWhenHeard() {
	c.awaitClient(func() {
		if !c.stopped {
			c.get.giveUp, c.get.waited = 0, c.session.client.loop.Now()-c.get.askedAt
			c.askForOne()
		}
	})
}

func (c *Consumer) awaitClient(answered func()) {
	if c.ping == nil {
		answered()
		return
	}
	c.ping(answered)
}

// allowance is the prefetch count that the queue is to enforce. It knows nothing of void deliveries.
func (c *Consumer) allowance() uint64 {
	count := max(c.options.Prefetch, 0)
	switch {
	case c.suspended || c.isAside || count == queue.Paused || count > 0 && count <= c.void:
		return queue.Paused
	case c.options.ByCredit:
		return uint64(cmp.Or(c.loan.lent, queue.Paused))
	case count == 0:
		return 0
	case c.void == 0:
		return uint64(count + c.loan.lent)
	}
	return uint64(count - c.void)
}

// settledVoid gives the consumer the room that a void delivery took.
func (c *Consumer) settledVoid() {
	if c.void == 0 { // It is a Get, or had stopped before the fence.
		return
	}
	before := c.allowance()
	if c.void--; c.allowance() != before {
		c.SetPrefetch(c.options.Prefetch, nil)
	}
}

// Void reports whether the queue has taken the delivery back, at a fence or with a new epoch.
func (d Delivery) Void() bool { return d.number <= d.consumer.session.voidThrough }

// A MessageID is the same for all deliveries of one message to one session.
type MessageID struct {
	session *session
	serial  uint64
}

// Message identifies the delivery's message. The serials of an earlier epoch may since have gone to other
// messages, so only Repeats is sure.
func (d Delivery) Message() MessageID { return MessageID{d.consumer.session, d.serial} }

// Serial numbers the delivery's message within its queue. Unlike Message, it outlasts the session.
func (d Delivery) Serial() uint64 { return d.serial }

// MayRepeat is false if Repeats would be, whatever it was given.
func (d Delivery) MayRepeat() bool {
	s := d.consumer.session
	return d.Redelivered && s.voidThrough > s.voided
}

// Repeats reports whether d brings again the message of a delivery that a fence took back.
func (d Delivery) Repeats(earlier Delivery) bool {
	return d.Message() == earlier.Message() && earlier.Void() && earlier.number > d.consumer.session.voided
}
