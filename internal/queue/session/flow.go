package session

import (
	"cmp"

	"github.com/drover-mq/drover/internal/base/fair"
)

// A session's window bounds what one queue costs. This file bounds what all of a
// node's sessions cost together, with one fair.Account for each direction.
//
// Sending. A message that is routed to many queues is one allocation here, but each
// session that sends it makes a copy, and so do the leader, its log and its followers.
// So a command is charged from when it is sent until it is applied. That also bounds
// the bytes that are ahead of anybody else's publish on the links and in the logs.
//
// Receiving. A delivery is charged until it is written to its client, and its record
// until it is settled. A session that cannot pay drops the deliveries, as if they were
// lost, and tells the leader to send no more. Once it can pay, it asks for them again.

const (
	// commandBytes is roughly what a command costs on its way, beyond its data.
	commandBytes = 256
	// WideQueues is how many queues a message must go to before each copy pays for the entry that it causes.
	// An entry costs the loops far more than its bytes say, so only about so many are then on their way at once.
	WideQueues = 1024
	// UnsettledBytes is what the records of one unsettled delivery take: in its channel, in its session and in a copy of its queue.
	UnsettledBytes = 240
	// lightBytes is what a session may hold without waiting behind heavier ones.
	lightBytes = 256 << 10
	// A session that had to wait is granted at least this much, so that it still sends and
	// receives in batches.
	sendingGrantBytes   = 64 << 10
	receivingGrantBytes = 1 << 20
)

// recordBytes is the charge for an unsettled delivery. Its key takes about as much again, in three copies together.
func recordBytes(hasKey bool) int64 {
	if hasKey {
		return 2 * UnsettledBytes
	}
	return UnsettledBytes
}

// Limits bound what all of a client's sessions hold together. Zero means a default.
type Limits struct {
	SendingBytes, ReceivingBytes int64
}

func (l Limits) sendingBytes() int64 { return cmp.Or(l.SendingBytes, 64<<20) }

func (l Limits) accounts() (sending, receiving *fair.Account) {
	account := func(limit int64) *fair.Account { return fair.NewAccount(limit, min(lightBytes, limit/16)) }
	return account(l.sendingBytes()), account(cmp.Or(l.ReceivingBytes, 512<<20))
}

// Resize replaces the client's limits, with none that is zero.
func (c *Client) Resize(l Limits) {
	c.throttle.limitMax = l.SendingBytes
	c.receiving.SetLimit(l.ReceivingBytes)
}

// purse is a session's part of an account.
type purse struct {
	fair.Holder
	// creditBytes is the part of Held that was granted after a wait, and is not yet used.
	creditBytes int64
}

// pay reports whether n was paid.
func (p *purse) pay(n int64) bool {
	switch {
	case p.Waiting():
		return false
	case n <= p.creditBytes:
		p.creditBytes -= n
		return true
	}
	p.returnCredit()
	return p.Take(n)
}

// await follows a pay that failed. It calls granted once the purse has a credit of n.
func (p *purse) await(n int64, granted func()) {
	p.Wait(n, func() {
		p.creditBytes = n
		granted()
	})
}

// overdraw ends a wait with a credit of n, whatever the account holds.
func (p *purse) overdraw(n int64) {
	p.withdraw()
	p.Force(n)
	p.creditBytes = n
}

func (p *purse) returnCredit() { p.reduceCredit(p.creditBytes) }

// reduceCredit gives back up to n of the credit.
func (p *purse) reduceCredit(n int64) {
	if n = min(n, p.creditBytes); n > 0 {
		p.creditBytes -= n
		p.Give(n)
	}
}

// refund gives back n, but never the credit.
func (p *purse) refund(n int64) { p.Give(min(n, p.Held()-p.creditBytes)) }

// withdraw gives up any wait, and what it was granted.
func (p *purse) withdraw() {
	p.StopWaiting()
	p.returnCredit()
}

// costBytes is what a command is charged while it is on its way. However large it is, that stays
// under twice the limit, at which the small messages of its tenant would have to wait for it.
func (s *session) costBytes(p *pending) int64 {
	if p.OnlyGivesRoom() { // The leader keeps it until a message comes, so no message may wait for it.
		return 0
	}
	bytes, limit := commandBytes+int64(len(p.Data)), s.client.sending.Limit()
	if p.wide && p.beginsEntry {
		bytes = max(bytes, 2*limit/WideQueues)
	}
	return min(bytes, limit*3/2)
}

// passesPurse reports whether a message is so small that it need not wait for the account too, once the door has let it ahead.
func (p *pending) passesPurse() bool { return p.isExpress && len(p.Data) <= entryCost }

// payToSend makes only messages wait. Other commands are small, and some must apply together:
// between a closing channel's Cancel and its Release, the queue would seem unused and empty.
func (s *session) payToSend(p *pending) bool {
	if !p.Verb.AddsMessage() || p.passesPurse() {
		s.sending.Force(s.costBytes(p))
		return true
	}
	paid := s.sending.pay(s.costBytes(p))
	if !paid {
		s.sending.await(s.client.sendingGrant(s.costBytes(p)), s.sendingGranted)
	}
	return paid
}

// sendingGrant is what a session waits for if it could not pay n. On slow links the throttle leaves
// little, and each queue must still get some of that in every round trip.
func (c *Client) sendingGrant(n int64) int64 {
	return max(n, min(sendingGrantBytes, c.sending.Limit()/16))
}

func (s *session) sendingGranted() {
	s.noteTurnHasCome()
	s.flushSoon()
}

func (s *session) noteTurnHasCome() {
	if s.sent == 0 { // The wait for the queue begins only now.
		s.progressAt = s.client.loop.Now()
		s.wakeBy(s.chaseAt())
	}
}

// awaitsItsTurn reports whether the queue is silent only because nothing could be sent to it.
func (s *session) awaitsItsTurn() bool {
	return s.sent == 0 && (s.sending.Waiting() || s.wake.waits || s.waitsAtDoor != nil)
}

// unsend forgets the cost of what was sent, which is lost or is about to be sent again.
func (s *session) unsend() {
	s.waitsAtDoor = nil
	s.sending.withdraw()
	s.sending.Reset()
}

// payToReceive pays for an update's deliveries, or else pauses the session. The caller
// refunds them once it has charged each to its consumer.
func (s *session) payToReceive(n int64) bool {
	paid := s.receiving.pay(n)
	if !paid && !s.receiving.Waiting() && s.isShedding() {
		s.receiving.Force(n)
		return true
	}
	if !paid && !s.receiving.Waiting() {
		s.receiving.await(s.client.receivingGrant(n), s.receivingGranted)
		s.owed.rewind = true // The request will say that the session is paused.
		s.flushSoon()
	}
	return paid
}

// receivingGrant is what a session waits for if it could not pay n. The rest may lie unused for a second, so it must not spend the account.
func (c *Client) receivingGrant(n int64) int64 {
	return max(n, min(receivingGrantBytes, c.receiving.Limit()/4))
}

func (s *session) receivingGranted() {
	s.owed.rewind = true
	s.flushSoon()
	// The deliveries may never come: their consumers may have been cancelled meanwhile.
	s.client.loop.After(retryAfter, s.receiving.returnCredit)
}

// charge notes what the consumer holds because of a delivery that was paid for.
func (c *Consumer) charge(n int64) {
	c.chargedBytes += n
	c.session.receiving.Force(n)
	c.session.client.noteCrowding()
}

func (c *Consumer) refund(n int64) {
	n = min(n, c.chargedBytes)
	c.chargedBytes -= n
	c.session.receiving.refund(n)
	c.session.client.noteCrowding()
}

// noteCrowding leaves a quarter of the account to the consumers that keep up.
func (c *Client) noteCrowding() {
	if crowded := c.receiving.Held() > c.receiving.Limit()/4*3; crowded != c.crowded.Load() {
		c.crowded.Store(crowded)
	}
}

// CrowdsOthers implements LeaseHolder. It holds whatever the consumer's prefetch, which does not say how much
// its queue has left for it: a socket may well take all of that.
func (c *Consumer) CrowdsOthers() bool { return c.session.client.crowded.Load() }
