package session

import "slices"

// A client that walks away from a busy node may subscribe elsewhere seconds before the node has read its close. So before a session
// lets a new consumer or a get pass, it asks the kernel about the clients that hold its messages, or are about to.

// socketLooksMax bounds that for running consumers, and again for holders. Among more that compete for messages, there is no order to keep.
const socketLooksMax = 16

// A Socket is a client's, as its kernel sees it.
type Socket interface {
	// HasGone reports whether it shows a hang-up, which the node may have yet to read.
	HasGone() bool
	// HasLeft also holds once the node has closed the connection. Either way its deliveries go back within a bounded time.
	HasLeft() bool
	// Uncover returns false unless a close or a hang-up could be waiting behind other input. Otherwise it calls done once that would show.
	Uncover(done func()) (willCall bool)
}

func (w *Worker) hasSocket() bool { return w != nil && w.Client != nil }

// A holder is a worker that has a session's deliveries from gets, or from consumers that have stopped.
type holder struct {
	worker      *Worker
	id          uint64 // among the session's holders
	consumers   int
	hasDeserted bool
}

// beginHolding follows the stop of a consumer.
func (c *Consumer) beginHolding() {
	s, w := c.session, c.options.worker
	if len(c.unsettled) == 0 || !w.hasSocket() {
		return
	}
	h := w.holders[s]
	if h == nil {
		if h = (&holder{worker: w}); w.holders == nil {
			w.holders = map[*session]*holder{}
		}
		h.id, w.holders[s] = s.errands().holders.Append(h), h
	}
	h.consumers++
	c.isHolding = true
}

// endHolding follows the end of a consumer's last delivery.
func (c *Consumer) endHolding() {
	if !c.isHolding {
		return
	}
	s, h := c.session, c.options.worker.holders[c.session]
	c.isHolding = false
	if h.consumers--; h.consumers > 0 {
		return
	}
	delete(h.worker.holders, s)
	if s.rare.holders.Delete(h.id); h.hasDeserted {
		s.endDesertion(&h.hasDeserted)
	}
}

// eachSocket visits those that are not known to have gone, except the asker's. It gives the mark that is to be set if they have.
func (s *session) eachSocket(asker *Worker, visit func(socket Socket, hasDeserted *bool)) {
	looks := 0
	look := func(w *Worker, hasDeserted *bool) bool {
		if !*hasDeserted && w.hasSocket() && w != asker {
			looks++
			visit(w.Client, hasDeserted)
		}
		return looks < socketLooksMax
	}
	for c := range s.consumers.All {
		mayHold := len(c.unsettled) > 0 || s.consumers.Len() <= socketLooksMax
		if mayHold && !look(c.options.worker, &c.hasDeserted) {
			break
		}
	}
	if looks = 0; s.rare == nil {
		return
	}
	for h := range s.rare.holders.All {
		if !look(h.worker, &h.hasDeserted) {
			break
		}
	}
}

// afterDeserters calls then, perhaps at once, when each client that has hung up by now has become a decision.
// To uncover a hang-up takes time, in which a busy consumer's queue may be waiting to send more. So a routine probe goes without.
func (s *session) afterDeserters(asker *Worker, uncovers bool, then func()) {
	left := 1
	uncovered := func() {
		if left--; left == 0 {
			s.noteDeserters(asker)
			then()
		}
	}
	s.eachSocket(asker, func(socket Socket, _ *bool) {
		if uncovers && socket.Uncover(uncovered) {
			left++
		}
	})
	uncovered()
}

// noteDeserters makes a decision of each consumer and holder whose client has left.
func (s *session) noteDeserters(asker *Worker) {
	s.eachSocket(asker, func(socket Socket, hasDeserted *bool) {
		if !s.closed && socket.HasLeft() {
			*hasDeserted, s.errands().undecided = true, append(s.errands().undecided, &decision{deserter: hasDeserted})
			s.rouse()
			s.owed.rewind = true // A new leader delivers to the other consumers only once it has had some request.
			s.flushSoon()
		}
	})
}

// endDesertion follows the stop of an awaited consumer, or the end of a holder. By the end of the turn, what that had may be
// a holder's, or Undecided.
func (s *session) endDesertion(mark *bool) {
	s.client.loop.Defer(func() {
		undecided := s.errands().undecided
		waiting := s.endDecision(undecided[slices.IndexFunc(undecided, func(d *decision) bool { return d.deserter == mark })])
		s.noteDeserters(nil)
		for _, f := range waiting {
			s.afterDecisions(f)
		}
	})
}
