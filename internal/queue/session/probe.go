package session

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/queue"
)

// A leader holds a new consumer at a barrier until the gateways have answered a probe. An answer vouches that the
// leader has all that the gateway's clients had given back by then. It vouches for no publish, nor for the acks of
// a running consumer, since on a busy node some are always waiting for their turn.
//
// It does vouch for the acks of a client that may have left. If those were lost, their messages would reach its next
// consumer after later ones. A running consumer's are ahead of its Release. A Get or a cancelled consumer that has
// settled everything sends no Release, so its acks are marked as parting.

// answerProbe tells the leader that the gateway lives, behind all that its clients have given back.
func (s *session) answerProbe(probe uint64, isRoutine bool) {
	leader, term := s.leader, s.term
	answer := func() {
		if s.leader == leader && s.term == term {
			s.oweAnswer(max(probe, s.owed.answer))
		}
	}
	s.afterDeserters(nil, !isRoutine, func() {
		l := s.client.loop
		if left := s.client.thaw.note(l.Now()); left > 0 {
			l.After(left, func() { s.afterDecisions(answer) })
		} else {
			s.afterDecisions(answer)
		}
	})
}

// A decision is awaited for deliveries whose client has gone, and which may yet go back.
type decision struct {
	waiting []func()
	// deserter is set if the node has yet to read that. It is the mark of the consumer or holder that the decision waits for.
	deserter *bool
}

// Undecided keeps new consumers of other nodes from the delivery's queue, since one may be its client's.
// The caller calls decided once, soon, and after it has given back what it will.
func (d Delivery) Undecided() (decided func()) { return d.consumer.Undecided() }

// Undecided is the same for a consumer whose end is put off.
func (c *Consumer) Undecided() (decided func()) {
	s, awaited := c.session, new(decision)
	s.errands().undecided = append(s.errands().undecided, awaited)
	return func() {
		for _, f := range s.endDecision(awaited) {
			s.client.loop.Defer(f)
		}
	}
}

func (s *session) endDecision(d *decision) (waiting []func()) {
	e := s.errands()
	e.undecided = slices.DeleteFunc(e.undecided, func(o *decision) bool { return o == d })
	return d.waiting
}

// AfterDecisions does the same for a worker's new consumer or get on this node. It calls then, perhaps at once, when all that is Undecided now has been decided.
func (c *Client) AfterDecisions(g ident.Group, asker *Worker, then func()) {
	if s := c.sessions[g]; s != nil {
		s.afterDeserters(asker, true, func() { s.afterDecisions(then) })
	} else {
		then()
	}
}

func (s *session) undecidedCount() int {
	if s.rare == nil {
		return 0
	}
	return len(s.rare.undecided)
}

func (s *session) afterDecisions(then func()) {
	left := s.undecidedCount()
	if left == 0 {
		then()
		return
	}
	decided := func() {
		if left--; left == 0 {
			then()
		}
	}
	for _, d := range s.errands().undecided {
		d.waiting = append(d.waiting, decided)
	}
}

func (s *session) oweAnswer(probe uint64) {
	// An older answer is sent or kept, and never replaced, or a client that keeps giving back would put it off for ever.
	if s.answerWaits() && s.canSend() {
		s.flush()
	}
	if s.answerWaits() {
		s.overdrawIfStuck()
		return
	}
	s.submitSettlements()
	s.owed.answer, s.vouchedThrough, s.overdrafts = probe, s.lastReturn, 0
	s.flushSoon()
}

// answerWaits reports whether the answer that is owed vouches for a command which has yet to be sent.
func (s *session) answerWaits() bool {
	return s.owed.answer != 0 && s.sent < s.pending.len && s.nextNumber() <= s.vouchedThrough
}

// overdrawIfStuck sends more of what keeps the answer waiting, if the session has made no progress. Its window or the account may
// be spent on messages that are behind a barrier, and so wait for that answer. A node overdraws by one window a second at most.
func (s *session) overdrawIfStuck() {
	c, now := s.client, s.client.loop.Now()
	if now-s.progressAt < retryAfter || now-c.overdrewAt < retryAfter {
		return
	}
	var bytes int64
	for i := s.sent; i < s.pending.len && s.applied+uint64(i) < s.vouchedThrough && bytes < windowBytes; i++ {
		bytes += s.costBytes(s.pending.at(i))
	}
	c.overdrewAt = now
	s.overdrafts++
	s.sending.overdraw(bytes)
	s.sendingGranted()
}

// isGivingBack reports whether the queue may have yet to apply a command that gives something back.
func (s *session) isGivingBack() bool {
	return s.lastReturn > s.applied || s.settlements.count > 0 && s.settlements.outcome != queue.Ack
}

// givesBack reports whether a command ends or pauses a consumer, or returns a message.
func (p *pending) givesBack() bool {
	switch p.Verb {
	case queue.Cancel, queue.Release, queue.Withhold:
		return true
	case queue.Throttle:
		return p.N == queue.Paused
	}
	return p.Verb == queue.Settle && p.Outcome != queue.Ack
}
