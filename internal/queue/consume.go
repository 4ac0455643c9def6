package queue

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/wire"
)

// subscribe accepts a consumer that is already there, because a gateway that
// hears of a fence cannot tell which of its consumers came after it.
func (q *Queue) subscribe(s *Session, c *Command) Code {
	q.end.noteOwner()
	if s.consumer(c.Consumer) != nil || slices.Contains(s.TimedOut, c.Consumer) {
		return OK
	}
	if q.sessions.excludes(c) || q.settings.Order.Delays {
		return Exclusive
	}
	q.end.noteSubscribing()
	q.sessions.subscribe(&q.env, s, c)
	return OK
}

func (q *Queue) unsubscribe(c *consumer) {
	q.abandonRequeues(c)
	q.sessions.unsubscribe(c)
	q.end.noteLeft(&q.env, &q.sessions)
}

// cancel applies a Cancel or a Release. It takes back the deliveries that no client saw in the same step. If the
// gateway returned them one by one as they arrived, the next consumer could
// overtake them. They stay unflagged, unless another consumer already has.
func (q *Queue) cancel(s *Session, c *Command) Code {
	wasDeserted := q.end.deserted
	if leaving := s.consumer(c.Consumer); leaving != nil {
		q.end.noteFarewell(&q.env, leaving, c)
		q.sessions.beginHandover(&q.env, leaving)
		q.unsubscribe(leaving)
	}
	wasAwaited := s.stopAwaiting(c.Consumer)
	if wasAwaited {
		q.end.noteLeftLate(&q.env, &q.sessions)
	}
	if c.Options&NeverStarted != 0 {
		q.end.deserted = wasDeserted
	}
	s.TimedOut = slices.DeleteFunc(s.TimedOut, func(id uint64) bool { return id == c.Consumer })
	q.recall(s, c)
	if q.sessions.handover.awaits(s, c.Consumer) {
		return HandsOver
	}
	return OK
}

// fence ends a session's consumers and returns what it holds. That a gateway
// died is not the application's doing, so the attempts do not count.
func (q *Queue) fence(s *Session) {
	for s.consumers.Len() > 0 {
		c := s.consumers.First()
		q.end.noteLosing(c)
		q.unsubscribe(c)
		s.Awaited = append(s.Awaited, c.id)
	}
	for d := range s.Deliveries(0) {
		q.revoke(s, d, Return)
	}
	q.sessions.noteFenced(&q.env, s)
}

// dismiss takes a session's awaited consumers to have left.
func (q *Queue) dismiss(s *Session) {
	if len(s.Awaited) > 0 {
		s.Awaited = nil
		q.end.noteLeftLate(&q.env, &q.sessions)
		q.touch(s)
	}
}

func (q *Queue) get(s *Session, name uint64) Result {
	q.end.noteOwner()
	q.end.noteUsed(&q.env)
	switch ready := &q.store.ready; {
	case ready.len() == 0 || q.settings.Order.Delays:
		return Result{Code: Empty}
	case ready.canDeliver(&q.env):
		q.deliver(s, name, ready.takeFirst(&q.env))
		return Result{Messages: uint64(q.Length())}
	case ready.awaitsLoad():
		return Result{Code: Loading}
	}
	return Result{Code: Empty} // They all wait for a retry or a key.
}

// owed answers the command Owed. The consumer is nil after a fence.
func (q *Queue) owed(c *consumer) Result {
	if c == nil {
		return Result{}
	}
	r, ready := Result{Messages: c.unacked}, &q.store.ready
	hasRoom := c.unacked < c.prefetch && c.prefetch != Paused && !c.holdsSuspect
	if !hasRoom || q.sessions.isStandingBy(&q.env, c) {
		return r
	}
	mustWait := !c.hasCredit() || q.isFourth && q.sessions.handover.unsettled > 0
	if isAtHand := ready.canDeliver(&q.env); isAtHand && mustWait || !isAtHand && ready.len() > 0 && ready.awaitsLoad() {
		r.Code = Loading
	}
	return r
}

// deliverFirst reports whether a consumer could take the first ready message. With that it may get a run of its key.
func (q *Queue) deliverFirst() bool {
	c, ready := q.sessions.takeTurn(&q.env), &q.store.ready
	if c == nil {
		return false
	}
	m := ready.takeFirst(&q.env)
	c.charge(&m)
	q.deliver(c.session, c.id, m)
	if ready.work == nil || !m.HasKey() || m.Attempts > 0 {
		return true
	}
	for held, most := uint16(1), q.settings.Work.Rules().KeyPrefetch; held < most && c.hasCredit(); held++ {
		next, ok := ready.takeForRun(&q.env, m.tag.key(), held)
		if !ok {
			break
		}
		c.charge(&next)
		q.deliver(c.session, c.id, next)
	}
	return true
}

func (q *Queue) deliver(s *Session, consumer uint64, m Message) {
	q.end.assertIs(Open, "makes a delivery")
	q.tally.noteDelivery(&q.env, &m)
	q.store.ready.lend(&m)
	q.sessions.deliver(&q.env, s, consumer, &m)
}

// takeBack undoes deliver.
func (q *Queue) takeBack(s *Session, d *Delivery) Message {
	q.sessions.settle(s, d)
	q.store.ready.endLoan(&d.Message)
	return d.Message
}

func (q *Queue) settleList(s *Session, numbers []byte, o Outcome) {
	isFirst := true
	for d := range s.listed(numbers) {
		q.settle(s, d, q.env.outcomeOf(d, isFirst, o))
		isFirst = false
	}
	s.held.sweep()
}

func (q *Queue) settle(s *Session, d *Delivery, o Outcome) {
	e := &q.env
	m := q.takeBack(s, d)
	m.Redelivered = true
	if e.weighsRequeues() {
		q.store.noteSettlement(s.consumer(d.Consumer), d.Number, &m, o)
	}
	if o.Counts() {
		m.countAttempt(e)
	}
	switch {
	case o == Ack:
		q.tally.noteAck(e)
		q.store.finish(e, &m)
		q.store.drop(&m)
	case o == Reject:
		q.kill(m, Rejected)
	case o == SetAside:
		q.kill(m, Unfinished)
	case !o.Counts():
		q.store.ready.putBack(e, m)
	case !q.settings.DeliveryLimit.exceededBy(int64(m.Attempts)):
		q.store.ready.retry(e, m, o.asIfSeen())
	case q.isFifth:
		q.kill(m, WornOut)
	default:
		q.store.killOrCondemn(e, m, q.kill)
	}
}

// recall takes back the deliveries that a Cancel, Release or Withhold covers.
func (q *Queue) recall(s *Session, c *Command) {
	seen, after, isFirst := c.N, c.N, true
	if c.Verb == Release {
		after = 0
	}
	for d := range s.deliveriesTo(c.Consumer, after) {
		switch {
		case d.Number > seen && q.sessions.streak.includes(s, d):
			q.store.ready.putBack(&q.env, q.takeBack(s, d))
		case d.Number > seen:
			q.settle(s, d, Return)
		default:
			q.settle(s, d, q.env.outcomeOf(d, isFirst, c.Outcome))
			isFirst = false
		}
	}
	s.held.sweep()
}

// revoke takes back a delivery that its gateway may still be about to write.
func (q *Queue) revoke(s *Session, d *Delivery, o Outcome) {
	s.RevokedThrough = max(s.RevokedThrough, d.Number)
	q.sessions.noteRevoked(&q.env)
	if q.end.state == Closed {
		o = SetAside // It cannot come again, although its worker has not chosen to give it up.
	}
	q.settle(s, d, o)
}

// keepHeld applies a KeepHeld.
func (q *Queue) keepHeld(s *Session, c *Command) {
	for d := range s.listed(c.Data) {
		if q.end.state == Closed {
			q.settle(s, d, SetAside)
		} else if q.settings.AutoDelete && !q.settings.Transient && c.Options&ClientFailed == 0 { // The same failure may be about to end it.
			q.end.keepIfStranded(&s.held.edit(d).Message)
		}
	}
	s.held.sweep()
}

// giveBack does only what is harmless to do again in its turn. A consumer that is leaving
// stays until then, lest an auto-delete queue go early, but gets no more.
func (q *Queue) giveBack(s *Session, number uint64, commands []byte) {
	q.touch(s)
	var c Command
	for r := wire.NewReader(commands); r.Len() > 0; number++ {
		c.Read(r)
		// An earlier spell of leading may have proposed it, and its consumer may have resumed since.
		if r.Err() != nil || number <= s.Applied {
			continue
		}
		switch c.Verb {
		case Withhold:
			s.adjust(&c)
			q.recall(s, &c)
		case KeepHeld:
			q.keepHeld(s, &c)
		case Settle:
			q.settleList(s, c.Data, c.Outcome)
		case Cancel, Release:
			if leaving := s.consumer(c.Consumer); leaving != nil {
				leaving.windowUsed = windowShut
				q.abandonRequeues(leaving)
			}
			q.recall(s, &c)
		}
	}
}
