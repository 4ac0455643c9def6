package session

import "github.com/drover-mq/drover/internal/queue"

// A leader holds a new consumer at a barrier until the gateways have answered a probe. An answer vouches that the
// leader has all that the gateway's clients had given back by then. It vouches for no publish or ack, since on a
// busy node some are always waiting for their turn.

// answerProbe tells the leader that the gateway lives, behind all that its clients have given back.
func (s *session) answerProbe(probe uint64) {
	l := s.client.loop
	left := s.client.thaw.note(l.Now())
	if left == 0 {
		s.oweAnswer(probe)
		return
	}
	leader, term := s.leader, s.term
	l.After(left, func() {
		if s.leader == leader && s.term == term {
			s.oweAnswer(max(probe, s.owed.Answer))
		}
	})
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
	s.prepareAlibi()
	s.owed.Answer, s.vouchedThrough, s.overdrafts = probe, s.lastReturn, 0
	s.flushSoon()
}

// answerWaits reports whether the answer that is owed vouches for a command which has yet to be sent.
func (s *session) answerWaits() bool {
	return s.owed.Answer != 0 && s.sent < s.pending.len && s.nextNumber() <= s.vouchedThrough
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
