package gateway

import (
	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/amqp1"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/frontend/publisher"
)

// unansweredMax is how many messages of one link may be on their way, or waiting for their outcomes. So a queue
// that is unavailable stops only the links that publish to it, unless their messages fill the connection's budget.
const unansweredMax = 4096

var (
	errTurnedAway = amqp1.Errorf(amqp1.ResourceLimitExceeded, "a queue did not take the message: it or its vhost, disk or node is full, it has just been deleted, or an import has yet to open its route")
	errGivenUp    = amqp1.Errorf(amqp1.InternalError, "the message may or may not be saved, since a queue or the metadata is unavailable")
)

// incoming is a session's state for the messages that its client sends.
type incoming struct {
	// publishes are those that the broker has. Each one's tag is its index plus one.
	publishes []publishing
	freeTags  []uint64
	// These describe the message whose Published comes next.
	wasReturned, wasGivenUp bool
	refusal                 *amqp.Error

	// outcomes are the dispositions of this turn, but for lastRun, which may yet grow.
	outcomes []byte
	lastRun  amqp1.Disposition
	// hasUntoldLoss says that a message was not saved after its client had detached the link.
	hasUntoldLoss bool
}

type publishing struct {
	link      *link
	id        uint32
	isSettled bool
}

// incomingLink is the state of a link on which the client sends.
type incomingLink struct {
	destination
	unanswered uint32
	// ticket is that of the message which has begun to arrive, or zero.
	ticket broker.Ticket
	// answered is set while a detach waits for unanswered to reach zero.
	answered func()
}

func (s *session) transfer(e *event) {
	l := s.links[e.delivery.handle] // The reader has seen it attached.
	l.deliveryCount++
	s.transfers += uint32(max(int32(e.delivery.transfers-s.transfers), 0)) // A message that was announced can pass others.
	if s.transfers-s.toldTransfers > incomingWindow/2 {
		s.say(s.flow())
	}
	if e.performative != nil {
		s.manage(l, e)
		return
	}
	ticket := l.ticket
	if l.ticket = (broker.Ticket{}); ticket == (broker.Ticket{}) {
		ticket = s.work.AnnounceTransfer()
	}
	ticket.HidesOutcome, ticket.NeedsRoute = e.delivery.hidesOutcome, l.hasQueue()
	if isUnfinished := e.message == nil && e.err == nil; isUnfinished {
		s.conn.free(e.costBytes)
		l.grantCredit()
		s.work.CallOffTransfer(ticket, !e.delivery.isCutOff || l.state == linkFailed)
		return
	}
	if l.unanswered++; len(s.parked) > 0 || e.message != nil && s.conn.holdsPublishes() {
		s.park(l, ticket, e)
	} else {
		s.handOver(l, ticket, e)
	}
}

// handOver gives the broker a transfer. One without a message is refused.
func (s *session) handOver(l *link, ticket broker.Ticket, e *event) {
	if s.notePublish(e); e.message == nil {
		s.conn.free(e.costBytes - itemBytes) // Published refunds the rest.
		l.noteUnread(e.err)
		s.work.RefuseTransfer(ticket, e.err, e.delivery.isSettled, s.track(l, e))
		return
	}
	isMandatory := !e.delivery.isSettled || l.hasQueue()
	s.work.Transfer(ticket, e.message, isMandatory, e.delivery.isSettled, s.track(l, e))
}

// hasQueue reports whether all of the link's messages go to one queue.
func (l *link) hasQueue() bool {
	return l.address != nil && l.address.IsQueue && !publisher.IsReplyAddress(l.address.Key)
}

// track returns the tag of a new publish.
func (s *session) track(l *link, e *event) (tag uint64) {
	s.confirmMode = s.confirmMode && !e.delivery.isSettled
	p := publishing{l, e.delivery.id, e.delivery.isSettled}
	if last := len(s.freeTags) - 1; last >= 0 {
		tag, s.freeTags = s.freeTags[last], s.freeTags[:last]
		s.publishes[tag-1] = p
		return tag
	}
	s.publishes = append(s.publishes, p)
	return uint64(len(s.publishes))
}

func (s *session) untrack(tag uint64) publishing {
	const idleTagsMax = 32
	p := s.publishes[tag-1]
	s.publishes[tag-1] = publishing{}
	if s.freeTags = append(s.freeTags, tag); len(s.freeTags) == len(s.publishes) && len(s.publishes) > idleTagsMax {
		s.publishes, s.freeTags = nil, nil
	}
	return p
}

// grantCredit gives the client credit in steps, to send few flows.
func (l *link) grantCredit() {
	most := uint32(unansweredMax)
	if l.isManagement {
		most = requestsMax
	}
	if due := most - min(l.unanswered, most); l.state == linkAttached && due >= l.credit()+most/4 {
		l.deliveryLimit = l.deliveryCount + due
		l.sayFlow()
	}
}

// Returned implements broker.Sink.
func (s *session) Returned(amqp.Message) { s.wasReturned = true }

// GaveUp implements broker.Sink.
func (s *session) GaveUp() {
	s.wasGivenUp = true
	s.channel.GaveUp()
}

// Refused implements broker.Sink.
func (s *session) Refused(err *amqp.Error) { s.refusal = err }

// Published implements broker.Sink.
func (s *session) Published(tag uint64, sizeBytes int, isSaved bool) {
	p, isUnroutable, wasGivenUp, refusal := s.untrack(tag), isSaved && s.wasReturned, s.wasGivenUp, s.refusal
	s.wasReturned, s.wasGivenUp, s.refusal = false, false, nil
	l := p.link
	if s.noteAnswer(sizeBytes, isSaved, !p.isSettled) {
		state := amqp1.State{Code: amqp1.Accepted}
		switch {
		case isUnroutable, refusal != nil && refusal.Code == amqp.NotFound && l.address != nil:
			state.Code = amqp1.Released
		case refusal != nil:
			state.Code, state.Error = amqp1.Rejected, conditionOf(refusal)
		case wasGivenUp:
			state.Code, state.Error = amqp1.Rejected, errGivenUp
		case !isSaved:
			state.Code, state.Error = amqp1.Rejected, errTurnedAway
		}
		if state.Code == amqp1.Rejected && refusal == nil && s.conn.terms.strandsRejected {
			l.fail(refusalOf(state.Error, amqp.PreconditionFailed))
		}
		if l.state < linkFailed {
			s.addOutcome(p.id, &state)
		}
		s.hasUntoldLoss = s.hasUntoldLoss || state.Code != amqp1.Accepted && l.state == linkLeft
	}
	// A link without a target outlasts a message that names a bad one, if the client can be told.
	if isOwnFault := l.address == nil && !p.isSettled; refusal != nil && (!isOwnFault || refusal.Code == amqp.ContentTooLarge) {
		l.fail(refusal)
	} else if refusal != nil {
		s.conn.server.opts.Health.Refused(refusal.Limit, refusal.Text)
	} else if isUnroutable && l.hasQueue() {
		l.fail(errQueueDeleted(l.address.Key))
	}
	l.noteAnswered()
}

func (l *link) noteAnswered() {
	if l.unanswered--; l.unanswered == 0 && l.answered != nil {
		l.answered()
	}
	l.grantCredit()
}

// awaitOutcomes calls done once the link's messages have been answered, or after detachWait.
func (l *link) awaitOutcomes(done func()) {
	if l.unanswered == 0 || l.state == linkFailed || l.isManagement {
		done()
		return
	}
	var timer *loop.Timer
	l.answered = func() {
		timer.Stop()
		l.answered = nil
		l.session.conn.loop.Defer(done) // It may call the broker.
	}
	timer = l.session.conn.loop.After(detachWait, func() {
		if s := l.session; s.conn.blocked() && s.consumes() { // It could not be told later, and so its acks would be undone.
			s.rejectHeld()
		}
		if l.answered != nil {
			l.answered()
		}
	})
}

// addOutcome settles a message at the end of the turn. Consecutive ones that were accepted share a frame.
func (s *session) addOutcome(id uint32, state *amqp1.State) {
	switch run := &s.lastRun; {
	case !run.Settled:
		s.conn.confirming = append(s.conn.confirming, s.channel)
	case run.State.Code == amqp1.Accepted && state.Code == amqp1.Accepted && id == run.Last+1 && id != 0:
		run.Last = id
		return
	default:
		s.outcomes = run.Append(s.outcomes, s.id)
		if len(s.outcomes) >= writeNowBytes {
			s.pushOutcomes()
		}
	}
	s.lastRun = amqp1.Disposition{Role: amqp1.Receiver, First: id, Last: id, Settled: true, State: *state}
}

func (s *session) flushOutcomes() {
	if s.lastRun.Settled {
		s.outcomes, s.lastRun = s.lastRun.Append(s.outcomes, s.id), amqp1.Disposition{}
		s.pushOutcomes()
	}
}

func (s *session) pushOutcomes() {
	if s.maySpeak() {
		s.conn.push(output{kind: outFrames, message: s.outcomes})
	}
	s.outcomes = nil
}

// AfterWriting implements broker.Sink.
func (s *session) AfterWriting(done func(written bool)) bool {
	return s.channel.AfterWriting(func(written bool) { done(written && !s.hasUntoldLoss) })
}
