package session

import (
	"slices"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
	"github.com/drover-mq/drover/internal/raft/member"
)

// A copy that says that its queue has ended may have been given up by a recovery, and its word may have been long on its way.
// Only the metadata knows whether the queue lives on in another era, where a publish must not be dropped as unroutable.
// So nobody is told ErrGone until the Directory has accepted that copy's term.

// checkEnd calls stands if it does. The next update asks again about whatever has come meanwhile.
func (s *session) checkEnd(term uint64, stands func()) {
	if s.checkingEnd {
		s.checksAgain = true
		return
	}
	s.checkingEnd, s.checksAgain = true, false
	epoch := s.epoch
	s.client.dir.CheckSeal(s.group, term, func(isAccepted bool) {
		s.checkingEnd = false
		switch {
		case s.closed, s.epoch != epoch, member.Era(s.term) > member.Era(term):
		case isAccepted:
			stands()
		case s.found:
			s.lose()
		}
		if s.checksAgain && s.found && !s.closed {
			s.owed.hello = true
			s.flushSoon()
		}
	})
}

// takeSeal ends the session.
func (s *session) takeSeal(u *protocol.Update) {
	if u.Applied > s.applied {
		s.term = max(s.term, u.Term) // The session's numbers now belong to that era.
	}
	s.sawSeal = true
	s.lastFence = max(s.lastFence, s.voided+u.FencedThrough)
	end := func() {
		s.advance(u.Applied, u.Results)
		s.endPassages(u.HasPassedAll)
		s.close(true)
	}
	s.advance(appliedBeforeGone(u, s.applied), u.Results)
	if s.needsLeader() {
		s.checkEnd(u.Term, end)
	} else {
		end()
	}
}

// takeClosure follows the rest of an update from a closed queue. It answers the commands that were refused, and cancels
// the consumers. What those hold can still be settled.
func (s *session) takeClosure(u *protocol.Update) {
	if s.applied >= u.Applied && len(s.subscribers()) == 0 {
		return
	}
	s.checkEnd(u.Term, func() {
		s.advance(u.Applied, u.Results)
		for _, c := range s.subscribers() {
			c.end(ErrGone)
		}
		s.hold.review("")
	})
}

// subscribers leaves out the Gets. One that the queue has applied still gets its message.
func (s *session) subscribers() []*Consumer {
	return slices.DeleteFunc(slices.Collect(s.consumers.All), func(c *Consumer) bool { return !c.started || c.get != nil })
}

// appliedBeforeGone returns the last command of an update that precedes every unanswered one with the result Gone.
func appliedBeforeGone(u *protocol.Update, answered uint64) uint64 {
	for _, r := range u.Results {
		if r.Code == queue.Gone && r.Number > answered {
			return r.Number - 1
		}
	}
	return u.Applied
}

// endPassages answers the commits whose results were the last thing that the queue owed.
func (s *session) endPassages(hasPassedAll bool) {
	for _, c := range slices.Clone(s.errands().passing) {
		if hasPassedAll && c.epoch == s.epoch {
			c.end(nil)
		}
	}
}

// IsSealed reports whether the handle's last ErrGone or Seal found the queue sealed, and not merely closed.
func (q *Queue) IsSealed() bool { return q.last != nil && q.last.sawSeal }

// KeepHeld precedes the return of some deliveries of one queue, which their worker has not chosen to give up.
// If that queue is closed they cannot come again, so it quarantines them.
func KeepHeld(deliveries []Delivery, o queue.Options) {
	var s *session
	var list []byte
	var last uint64
	for _, d := range deliveries {
		if d.Lost() == nil {
			s = d.consumer.session
			number := d.number - s.voided
			list, last = queue.AppendDelivery(list, last, number), number
		}
	}
	if list != nil {
		s.submit(pending{Command: queue.Command{Verb: queue.KeepHeld, Data: list, Terms: queue.Terms{Options: o}}, lasting: true})
	}
}
