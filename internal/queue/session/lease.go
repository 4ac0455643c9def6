package session

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
)

// A Lease says until when a delivery may be written to its client unflagged. After that
// the queue may have given the message to somebody else. Package queuehost has the
// argument. The zero Lease never ends.
type Lease struct {
	Holder LeaseHolder
	Number uint64 // of the delivery
}

// LeaseHolder is a Consumer, except in tests.
type LeaseHolder interface {
	LeaseEnd(number uint64) time.Duration
	RenewLease(number uint64, done func())
	// CrowdsOthers says that its deliveries should not wait in memory for a slow client. Any goroutine may ask.
	CrowdsOthers() bool
}

// End is a time on the loop's clock. Every update from the queue moves it on, and it
// falls to zero if the message has gone back. Any goroutine may call it.
func (l Lease) End() time.Duration {
	if l.Holder == nil {
		return math.MaxInt64
	}
	return l.Holder.LeaseEnd(l.Number)
}

// Renew tries to extend a lease that has ended, as it does while a client is not reading. It
// calls done when that has worked or failed, and after about a second at the latest.
func (l Lease) Renew(done func()) { l.Holder.RenewLease(l.Number, done) }

// lease is what a session's deliveries share. Only the loop changes it.
type lease struct {
	end atomic.Int64
	// revokedThrough is the last delivery that the queue took back, or that an earlier epoch made.
	revokedThrough atomic.Uint64
}

// A renewal is the wait for a longer lease.
type renewal struct {
	// isUnderWay says that a command is on its way for the sake of the update that answers it.
	isUnderWay bool
	waiting    []func()
	patience   *loop.Timer // pending while that is worth waiting for
}

// LeaseEnd implements LeaseHolder.
func (c *Consumer) LeaseEnd(number uint64) time.Duration {
	end := c.session.lease.end.Load() // First, because an extension is stored after the revocations that it excludes.
	if c.gaveUp(number) {
		return 0
	}
	return time.Duration(end)
}

func (c *Consumer) gaveUp(number uint64) bool {
	return number <= c.session.lease.revokedThrough.Load() || number <= c.returnedThrough.Load()
}

// noteReturned precedes the command that gives a delivery back, which may still be waiting for
// the socket. A consumer's deliveries are written in order, so one number covers them all.
func (c *Consumer) noteReturned(number uint64) {
	c.returnedThrough.Store(max(c.returnedThrough.Load(), number))
}

func (s *session) extendLease(u *protocol.Update) {
	l := &s.lease
	l.revokedThrough.Store(max(l.revokedThrough.Load(), s.voided+u.RevokedThrough))
	l.end.Store(max(l.end.Load(), int64(u.LeaseEnd)))
}

// RenewLease implements LeaseHolder, by a command that does nothing.
func (c *Consumer) RenewLease(number uint64, done func()) {
	s, l := c.session, &c.session.errands().renewal
	futile := s.closed || c.gaveUp(number) || l.isUnderWay && !l.patience.Pending()
	if futile || c.LeaseEnd(number) > s.client.loop.Now() {
		s.client.loop.Defer(done)
		return
	}
	l.waiting = append(l.waiting, done)
	if l.isUnderWay {
		return
	}
	l.isUnderWay = true
	l.patience = s.client.loop.After(retryAfter+s.client.mesh.Slack(s.leader), l.endWait)
	s.askForLease()
}

// usefulLease is enough time for a writer to be woken, and to write.
const usefulLease = 100 * time.Millisecond

// askForLease asks again while that is worth waiting for. A new leader can answer before it has a lease to give.
func (s *session) askForLease() {
	l := &s.errands().renewal
	s.ask(queue.Command{Verb: queue.Skip}, func(_ queue.Result, err error) {
		if isShort := time.Duration(s.lease.end.Load()) < s.client.loop.Now()+usefulLease; isShort && err == nil && l.patience.Pending() {
			s.askForLease()
			return
		}
		l.isUnderWay = false
		l.endWait()
	})
}

func (l *renewal) endWait() {
	l.patience.Stop()
	waiting := l.waiting
	l.waiting = nil
	for _, done := range waiting {
		done()
	}
}
