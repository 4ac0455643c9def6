package gateway

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp/amqp1"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// An application often publishes and consumes on one session, and its consumers may be all that can end a block.
// So a session parks the messages that its connection holds back, and goes on with its other frames.
//
// An ack must still wait for the messages before it. If they keep consumers waiting for long, they are rejected, which lets
// the ack count. A message is kept if its client has settled it, or if it may be the result of a job.
// journal/consuming-at-a-limit.md has the alternatives.

const (
	heldReviewPeriod = time.Second
	// obstructedReviewsMax is how many reviews in a row may find held messages in the way of consumers, before they are rejected.
	obstructedReviewsMax = 3
)

// held is a session's state while its connection is blocked.
type held struct {
	parked []parkedTransfer // oldest first
	// isShut says that the client has been told an incoming-window of zero.
	isShut            bool
	obstructedReviews int
	// isWorker says that it is one of its connection's workerSessions.
	isWorker bool
}

type parkedTransfer struct {
	link   *link
	ticket broker.Ticket
	event
}

func (t parkedTransfer) yields() bool { return t.ticket.MayYield() && !t.delivery.isSettled }

// mustFollowParked reports whether e could change what becomes of a parked message, and so cannot run yet.
func (s *session) mustFollowParked(e *event) bool {
	isManagement := e.id == idTransfer && e.performative != nil
	return len(s.parked) > 0 && (e.method != nil || isManagement)
}

func (s *session) park(l *link, ticket broker.Ticket, e *event) {
	if s.parked = append(s.parked, parkedTransfer{l, ticket, *e}); len(s.parked) == 1 {
		s.reviewWindow()
	}
}

// unpark hands the broker as many parked messages as it takes.
func (s *session) unpark() {
	for len(s.parked) > 0 && s.state == channelOpen && !s.conn.holdsPublishes() {
		t := s.parked[0]
		s.parked[0], s.parked = parkedTransfer{}, s.parked[1:]
		s.handOver(t.link, t.ticket, &t.event)
	}
	if len(s.parked) == 0 {
		s.parked = nil
		s.reviewWindow()
	}
}

// reviewWindow stops the client of a session that only publishes, so that the socket stays clear for its other sessions.
// With a consumer the window stays open: a library would keep a result back, and might send the ack of its job first.
func (s *session) reviewWindow() {
	if isShut := len(s.parked) > 0 && s.conn.blocked() && !s.consumes(); isShut != s.isShut {
		s.isShut = isShut
		s.say(s.flow())
	}
}

// consumes reports whether the session has a link from a queue, or its client has asked for one.
func (s *session) consumes() bool {
	for _, l := range s.links {
		if l.queue != "" {
			return true
		}
	}
	return slices.ContainsFunc(s.backlog, func(e event) bool {
		attach, isReceiver := e.performative.(*amqp1.Attach)
		return isReceiver && attach.Source != nil && attach.Source.Address != amqp1.ManagementAddress
	})
}

// watchHeld reviews the sessions for as long as the connection is blocked.
func (c *conn) watchHeld() {
	if !c.terms.isV1 || c.heldWatch.Pending() {
		return
	}
	c.heldWatch = c.loop.After(heldReviewPeriod, func() {
		c.heldWatch = nil
		isBlocked, consumes := c.toldBlocked && c.state == connOpen, false
		c.eachChannel(func(ch *channel) { consumes = consumes || ch.session.consumes() })
		isJammed := consumes && c.budget.stalledLately() // Credit and acks may be in the socket, behind further messages.
		c.eachChannel(func(ch *channel) { ch.session.reviewHeld(isBlocked && (isJammed || ch.session.isObstructed())) })
		if isBlocked {
			c.watchHeld()
		}
	})
}

func (s *session) isObstructed() bool {
	return s.work.HasWaitingSettlements() || (len(s.backlog) > 0 || s.work.HasWaitingOperations()) && s.consumes()
}

func (s *session) reviewHeld(isObstructed bool) {
	if !isObstructed {
		s.obstructedReviews = 0
	} else if s.obstructedReviews++; s.obstructedReviews > obstructedReviewsMax {
		s.rejectHeld()
	}
}

func (s *session) noteJob() {
	if !s.isWorker {
		s.isWorker = true
		s.conn.workerSessions++
	}
}

// mayHaveOthersResults reports whether another session of the connection has had a job. Its ack waits for
// no message of this session, and may have come before the result, so every message here may be one.
func (s *session) mayHaveOthersResults() bool {
	return s.conn.workerSessions > 1 || s.conn.workerSessions == 1 && !s.isWorker
}

// rejectHeld rejects the messages that wait for room, wherever they wait, unless they must be kept.
func (s *session) rejectHeld() {
	if s.state != channelOpen || s.mayHaveOthersResults() {
		return
	}
	s.work.RefuseBlocked()
	parked := s.parked
	s.parked = slices.DeleteFunc(slices.Clone(parked), parkedTransfer.yields)
	for i := range parked {
		if t := &parked[i]; t.yields() {
			t.message = nil
			s.handOver(t.link, t.ticket, &t.event)
		}
	}
	s.resume()
}
