package session

import (
	"slices"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
	"github.com/drover-mq/drover/internal/raft/member"
)

// After a recovery from a minority a queue may have forgotten commands and
// deliveries that this session has counted, and neither side's numbers mean
// anything to the other. The leader's term shows it: see member.Era. The same
// holds for a transient queue after a crash, which its leader announces.

// crossesEra reports whether an update is from another branch of the queue's
// history, and moves to that branch if it is the newer.
func (s *session) crossesEra(u *protocol.Update) bool {
	theirs, ours := member.Era(u.Term), member.Era(s.term)
	switch {
	case s.term == 0:
		return false
	case u.Sealed:
		return theirs < ours
	case theirs > ours || u.RewoundTerm > s.term:
		s.term = u.Term
		s.startOver()
		return true
	}
	return theirs < ours
}

// startOver begins a new epoch, which makes the queue take back all that the old
// one held. Clients see nacks for what was in doubt, and flagged repeats.
func (s *session) startOver() {
	c := s.client
	s.submitSettlements()
	c.epochs++
	s.epoch.Counter = c.epochs
	s.voided += s.seen
	s.voidThrough = s.voided
	s.lease.revokedThrough.Store(s.voided)
	s.lease.end.Store(0) // The entries that it rested on may be lost.
	s.sawSeal = false
	if s.hold != nil {
		s.hold.last = 0
	}
	s.applied, s.numbered, s.seen, s.fences = 0, 0, 0, 0

	var failed []pending
	for range s.pending.len {
		p := s.pending.pop()
		switch {
		case !p.outlivesEpoch():
			c.stats.Unanswered--
			failed = append(failed, p)
		case s.hold != nil && p.Verb.AddsMessage(): // The new epoch would not refuse it.
			c.stats.Unanswered--
			s.hold.keep(&s.hold.refused, p)
		default:
			s.pending.push(p)
		}
	}
	s.lastReturn, s.lastInOrder = uint64(s.pending.len), uint64(s.pending.len)
	s.lose()
	s.progressAt = c.loop.Now()
	for _, consumer := range slices.Collect(s.consumers.All) {
		consumer.ignoreThrough = 0 // It may be above voided, where the new epoch's numbers start.
		if consumer.started {
			consumer.restart()
		}
	}
	for i := range failed {
		s.answer(&failed[i], c.loop.Now(), queue.Result{}, ErrUnavailable)
	}
}

// outlivesEpoch reports whether a command can be sent again under a new number,
// and makes it fit for that.
func (p *pending) outlivesEpoch() bool {
	switch p.Verb {
	case queue.Skip, queue.Settle, queue.Credit, queue.Throttle, queue.Withhold, queue.Keep, queue.Commit, queue.KeepHeld:
		return false
	case queue.Cancel, queue.Release:
		p.N = 0
		return true
	case queue.Consume, queue.Get, queue.Inspect, queue.Claim:
		return true
	case queue.Purge, queue.Seal:
		return false // Its claim belongs to the old epoch.
	}
	return p.sends == 0
}
