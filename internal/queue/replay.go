package queue

import (
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/base/wire"
)

// This file has the rules that only the entries of older cluster versions follow.

// Before version.Fifth a delivery limit dropped a message that had no dead-letter route, unless the message had the mark keptIfUnroutable.
// A crash gave it that, and so did a requeue that a library may have made for a job that its application never saw.
// Under version.Fourth a consumer's requeue took effect at once, but was undecided until one of these:
//
//   - The consumer goes on: it settles a delivery that was made after the requeue, or its gateway sends Stay. The requeue was the application's.
//   - The consumer ends. The message must then be kept, wherever it is by then.
//
// A queue with no delivery limit notes this too, since a later limit applies to the attempts that it has counted.
// A message that the limit would drop is condemned until all its requeues are decided. No client can see it, and it counts only as bytes.

func (e *env) weighsRequeues() bool { return e.isFourth && !e.isFifth }

// beginFifth precedes the queue's first entry of version.Fifth. The condemned messages are passed on, as if all consumers had ended.
func (q *Queue) beginFifth() {
	for _, m := range q.store.requeues.condemnedMessages() {
		q.makeLetter(m, WornOut)
	}
	q.store.requeues = nil
	for c := range q.sessions.consumers.all {
		c.requeues = nil
	}
	q.store.ready.beginCountingArrivals()
	why, wasLingering := q.end.stopLingering()
	if wasLingering {
		q.close(why)
	}
}

// asIfSeen gives the plain form of RequeueUnseen and FailUnseen.
func (o Outcome) asIfSeen() Outcome {
	switch o {
	case RequeueUnseen:
		return Requeue
	case FailUnseen:
		return Fail
	default:
		return o
	}
}

func (o Outcome) mayBeUnseen() bool { return o == Crash || o == RequeueUnseen || o == FailUnseen }

// deathAtLimit is why a message dies that has exceeded its delivery limit.
func (m *Message) deathAtLimit() Reason {
	if m.has(keptIfUnroutable) {
		return WornOut
	}
	return DeliveryLimit
}

// requeuedMax bounds each map of requeues. Beyond it more messages are kept, never fewer.
const requeuedMax = 1 << 18

// A requeue is undecided. It names its message by ordinal, and came after the session's delivery lastDelivery.
type requeue struct{ ordinal, lastDelivery uint64 }

// requeues is what a queue knows of them, by ordinal.
type requeues struct {
	// undecided counts those of each message that is neither finished nor to be kept.
	undecided map[uint64]uint64
	condemned map[uint64]Message
	// unseen must be kept, and get their mark when they are next given back. So do all through unseenThrough that have had an attempt.
	unseen        map[uint64]bool
	unseenThrough uint64
}

func newRequeues() *requeues {
	return &requeues{undecided: map[uint64]uint64{}, condemned: map[uint64]Message{}, unseen: map[uint64]bool{}}
}

// markIfUnseen precedes the count of an attempt. It may be called on nil.
func (rs *requeues) markIfUnseen(m *Message) {
	if n := m.ordinal(); rs != nil && (rs.unseen[n] || m.Attempts > 0 && n != 0 && n <= rs.unseenThrough) {
		m.set(keptIfUnroutable, true)
		rs.forget(n)
	}
}

func (rs *requeues) forget(ordinal uint64) {
	delete(rs.undecided, ordinal)
	delete(rs.condemned, ordinal)
	delete(rs.unseen, ordinal)
}

// condemnedMessages returns them oldest first. It may be called on nil.
func (rs *requeues) condemnedMessages() (messages []Message) {
	if rs != nil {
		for _, n := range slices.Sorted(maps.Keys(rs.condemned)) {
			messages = append(messages, rs.condemned[n])
		}
	}
	return messages
}

// condemnedCount may be called on nil.
func (rs *requeues) condemnedCount() int {
	if rs == nil {
		return 0
	}
	return len(rs.condemned)
}

// noteSettlement precedes the count of an attempt, if there is one. The consumer is nil for a Get, or if it has ended.
func (s *Store) noteSettlement(c *consumer, number uint64, m *Message, o Outcome) {
	if o.Counts() {
		s.requeues.markIfUnseen(m)
	}
	if o.mayBeUnseen() {
		m.set(keptIfUnroutable, true)
	}
	if c == nil {
		return
	}
	isRequeue := o == Requeue || o == Fail
	if len(c.requeues) > 0 && (isRequeue || o == Ack || o == Reject) {
		s.upholdRequeues(c, number)
	}
	if !isRequeue || m.has(keptIfUnroutable) {
		return
	}
	if s.requeues == nil {
		s.requeues = newRequeues()
	}
	n := m.ordinal()
	if n == 0 || n == ordinalMax || len(s.requeues.undecided) >= requeuedMax {
		m.set(keptIfUnroutable, true)
		return
	}
	s.requeues.undecided[n]++
	c.requeues = append(c.requeues, requeue{n, c.session.lastDelivery})
}

// killOrCondemn takes a message that has exceeded its delivery limit. A dead letter never waits.
func (s *Store) killOrCondemn(e *env, m Message, kill killer) {
	rs, n, why := s.requeues, m.ordinal(), m.deathAtLimit()
	if rs == nil || rs.undecided[n] == 0 || e.settings.passesOn(why) {
		kill(m, why)
		return
	}
	undecided := rs.undecided[n]
	s.finish(e, &m)
	m.tag = 0
	rs.undecided[n], rs.condemned[n] = undecided, m
}

// upholdRequeues decides that those of a consumer which came before some delivery were the application's.
func (s *Store) upholdRequeues(c *consumer, before uint64) {
	for ; len(c.requeues) > 0 && c.requeues[0].lastDelivery < before; c.requeues = c.requeues[1:] {
		switch rs, n := s.requeues, c.requeues[0].ordinal; {
		case rs == nil || rs.undecided[n] == 0:
		case rs.undecided[n] > 1:
			rs.undecided[n]--
		default:
			s.bytes -= int64(rs.condemned[n].Length)
			rs.forget(n)
		}
	}
	if len(c.requeues) == 0 {
		c.requeues = nil
	}
}

// abandonRequeues is for a consumer that ends.
func (q *Queue) abandonRequeues(c *consumer) {
	rs := q.store.requeues
	for _, r := range c.requeues {
		if rs == nil || rs.undecided[r.ordinal] == 0 {
			continue
		}
		m, isCondemned := rs.condemned[r.ordinal]
		rs.forget(r.ordinal)
		switch {
		case isCondemned:
			q.makeLetter(m, WornOut)
		case len(rs.unseen) < requeuedMax:
			rs.unseen[r.ordinal] = true
		default:
			rs.unseenThrough = max(rs.unseenThrough, r.ordinal)
		}
	}
	c.requeues = nil
}

// tidyRequeues also forgets the messages that a purge, a length limit or a salvage took from their pages.
func (s *Store) tidyRequeues() {
	rs := s.requeues
	if rs == nil {
		return
	}
	if isIdle := len(rs.undecided)+len(rs.unseen) == 0 && rs.unseenThrough == 0; isIdle || s.ready.isIdle() && len(rs.condemned) == 0 {
		s.requeues = nil
	}
}

// dropCondemned drops those that touch some holes.
func (s *Store) dropCondemned(h Holes) {
	for _, m := range s.requeues.condemnedMessages() {
		if h.Touch(m.Piece()) {
			s.drop(&m)
			s.requeues.forget(m.ordinal())
		}
	}
}

// freeze may be called on nil.
func (rs *requeues) freeze() *requeues {
	if rs == nil {
		return nil
	}
	return &requeues{maps.Clone(rs.undecided), maps.Clone(rs.condemned), maps.Clone(rs.unseen), rs.unseenThrough}
}

func (w *messageWriter) requeues(rs *requeues) {
	w.b = wire.Bool(w.b, rs != nil)
	if rs == nil {
		return
	}
	w.b = wire.Count(wire.Uint(w.b, rs.unseenThrough), len(rs.undecided))
	for _, n := range slices.Sorted(maps.Keys(rs.undecided)) {
		w.b = wire.Uint(wire.Uint(w.b, n), rs.undecided[n])
	}
	w.b = wire.Count(w.b, len(rs.unseen))
	for _, n := range slices.Sorted(maps.Keys(rs.unseen)) {
		w.b = wire.Uint(w.b, n)
	}
	w.b = wire.Count(w.b, len(rs.condemned))
	for _, m := range rs.condemnedMessages() {
		w.delivered(&m)
	}
}

func (r *messageReader) requeues() *requeues {
	if !r.Bool() {
		return nil
	}
	rs := newRequeues()
	rs.unseenThrough = r.Uint()
	r.each(func() {
		n := r.Uint()
		rs.undecided[n] = r.Uint()
	})
	r.each(func() { rs.unseen[r.Uint()] = true })
	r.each(func() {
		m := r.delivered()
		r.require(rs.undecided[m.ordinal()] > 0)
		rs.condemned[m.ordinal()] = m
	})
	return rs
}

func (c *consumer) appendRequeues(b []byte) []byte {
	b = wire.Count(b, len(c.requeues))
	for _, r := range c.requeues {
		b = wire.Uint(wire.Uint(b, r.ordinal), r.lastDelivery)
	}
	return b
}

// Before version.Fifth the marks of arrivals had no counts, and the ready messages were taken to be the latest that were published.

// guessOldestMark returns the index of the mark that has the oldest ready message, if none has passed it.
func (b *backlog) guessOldestMark() int {
	return max(b.arrivals.covering(b.published-uint64(b.len())), 0)
}

func (b *backlog) guessOldestUnixMillis() int64 {
	if b.len() == 0 || len(b.arrivals) == 0 {
		return 0
	}
	return b.arrivals[b.guessOldestMark()].unixMillis
}

// noteUncountedArrival follows a publish.
func (b *backlog) noteUncountedArrival(unixMillis int64) {
	if b.arrivals.needsMark(unixMillis) {
		b.arrivals = append(b.arrivals, mark{position: b.published - 1, unixMillis: unixMillis})
		b.arrivals = slices.Delete(b.arrivals, 0, b.guessOldestMark())
		b.arrivals.thin()
	}
}

// beginCountingArrivals gives the marks their first counts, by the same guess.
func (b *backlog) beginCountingArrivals() {
	end := b.published
	for i := len(b.arrivals) - 1; i >= 0; i-- {
		m := &b.arrivals[i]
		m.counts, end = [2]int{whileReady: int(end - m.position)}, m.position
	}
	b.fitArrivals()
}

// Before version.Fifth a queue was sealed in one step, and lingered, open and under its name, until its dead letters had left.

// lingering is zero in a queue that does not, and from version.Fifth on.
type lingering struct {
	// endsAtLetter, unless it is zero, is the number of buried dead letters at which the queue ends, once it has no results.
	endsAtLetter uint64
	// abandoned says that its owner has left, and that it takes no messages until it is declared again.
	// A crash may lose that declare, so a Consume or a Get, which only an owner can send, ends it too.
	abandoned bool
	// isStranding says that it is shedding all its ready messages, and ends once its letters have left.
	isStranding bool
	cutoff      cutoff
}

// A cutoff is what a queue that isStranding has yet to do as an ordinary one. That can take any time, since a target may be full.
type cutoff struct {
	// ordinal is the last message that may still take the dead-letter route, and letters is Died as of the last that has.
	ordinal, letters uint64
}

// storedIsStranding takes the place of mayStrand in a snapshot.
const storedIsStranding = 2

func (x *ending) appendStranding(b []byte) []byte {
	b = wire.Int(b, x.strandedBytes)
	if !x.isStranding {
		return wire.Bool(b, x.mayStrand)
	}
	return wire.Uint(wire.Uint(append(b, storedIsStranding), x.cutoff.ordinal), x.cutoff.letters)
}

func (x *ending) readStranding(r *wire.Reader) {
	x.strandedBytes = r.Int()
	stored := r.Byte()
	switch {
	case stored < storedIsStranding:
		x.mayStrand = stored != 0
	case stored == storedIsStranding:
		x.mayStrand, x.isStranding, x.cutoff = true, true, cutoff{r.Uint(), r.Uint()}
	default:
		r.Fail()
	}
}

// stopLingering returns why a queue that was lingering is to be closed.
func (x *ending) stopLingering() (why cause, wasLingering bool) {
	was := x.lingering
	x.lingering = lingering{}
	switch {
	case was.abandoned:
		return unused, true
	case was.isStranding:
		return nodeFailure, true
	}
	return dropsNothing, was.endsAtLetter != 0 // It has gone on confirming messages, which a declare would have saved.
}

// abandon follows the Seal of an owner that has left.
func (x *ending) abandon(out *outflows) {
	x.endOnceAllHaveLeft(out)
	x.abandoned = true
}

// noteOwner precedes a Consume or a Get.
func (x *ending) noteOwner() { x.abandoned = false }

// turnsAway reports whether the queue answers a message as if it had ended. One that isStranding would never end if it kept them all.
// That does so only once it waits for nothing but the quarantine. A result has passed its Vet already.
func (x *ending) turnsAway(c *Command, out *outflows) bool {
	return x.abandoned ||
		x.isStranding && c.Options&(KeepIfStranded|IsResult) == KeepIfStranded && out.dead.buried >= x.cutoff.letters && out.resultCount() == 0
}

// stopStranding follows a declare, or a new consumer. The messages that have been shed stay so.
func (x *ending) stopStranding() {
	if x.isStranding {
		x.isStranding, x.mayStrand, x.cutoff, x.strandedBytes = false, true, cutoff{}, 0
	}
}

// noteLetter follows the death of a message that is passed on, as the last of so many.
func (x *ending) noteLetter(why Reason, died uint64) {
	if x.isStranding && why != Stranded {
		x.cutoff.letters = died
	}
}

// reviewEndBeforeFifth is reviewEnd.
func (q *Queue) reviewEndBeforeFifth() {
	hasLingered := q.reviewLingering()
	q.end.strandedBytes = min(q.end.strandedBytes, q.store.bytes)
	if hasLingered || q.hasRunOut() {
		q.seal()
	}
}

// reviewLingering reports whether a temporary queue ends now.
func (q *Queue) reviewLingering() bool {
	e, x, s := &q.env, &q.end, &q.store
	if !x.isStranding {
		isLate := x.lateness.leftLate && !q.sessions.inUse() && !q.settings.Transient
		keepsSome := isLate && x.mayStrand && (x.isDeserted(e) || q.UnusedDeadline() <= q.nowMillis)
		if !keepsSome {
			ends := x.reviewDesertion(e, q.sessions.inUse(), s, q.owesLetters())
			// If only its letters keep an unattended queue from ending, no limit applies to it, so it must not go on collecting.
			hasExpired := x.lateness.isOverdue && !q.IsStill() && q.nowMillis >= q.inbox.putOff(e, x.expiresMillis(e))
			lingers := x.endsAtLetter != 0 || hasExpired && s.out.len() > 0
			if ends || !isLate || !lingers {
				return ends
			}
		}
		x.isStranding, x.mayStrand, x.cutoff, x.strandedBytes = true, true, cutoff{s.ready.published, s.Died()}, s.bytes
		q.dropExcess()
	}
	x.deserted, x.endsAtLetter = false, 0
	return s.ready.len()+s.out.len() == 0
}

// reviewDesertion reports whether an auto-delete queue ends now. Its messages may go with it, but not the
// letters that died before its last consumer left. If it is used or declared while those leave, it stays.
func (x *ending) reviewDesertion(e *env, inUse bool, s *Store, owesLetters bool) bool {
	deserted, dead := x.isDeserted(e), &s.out.dead
	x.deserted = false
	switch {
	case inUse:
		x.endsAtLetter = 0
		return false
	case deserted && owesLetters:
		x.endsAtLetter = dead.end() + uint64(s.ready.len())
	case deserted:
		x.endOnceAllHaveLeft(&s.out)
	case x.endsAtLetter == 0:
		return false
	}
	return (dead.buried >= x.endsAtLetter || dead.len() == 0 && !owesLetters) && !s.HasResults()
}

func (x *ending) endOnceAllHaveLeft(out *outflows) {
	x.endsAtLetter = out.dead.end()
	if out.resultCount() > 0 {
		x.endsAtLetter = max(x.endsAtLetter, 1) // Zero would say that it stays.
	}
}

// Under version.Third a length limit knew no ages, since messages had no ordinals.

// dropSetAside is dropHead while some are set aside.
func (b *backlog) dropSetAside(e *env, kill killer) bool {
	var m Message
	switch w := b.work; {
	case b.returns.len() > 0:
		m = b.returns.pop(0)
	case w.pauses.due.line != nil:
		m = w.pauses.take(e, w.pauses.due)
	case w.pauses.len() == 0 && w.keys.first(0) != nil:
		m = w.keys.unpark(b.ttlClock(e), 0)
	default:
		return false
	}
	b.count(&m, -1)
	kill(m, MaxLen)
	return true
}

// Before version.Third the leader timed out deliveries, and not their channels.

// spared has, for each consumer that it names, the first of its deliveries that must not time out yet. Its later ones are spared too.
// Under the complement of a consumer's id it has the first that has yet to be written. Those do time out, but count no attempt.
type spared map[uint64]uint64

func readSpared(b []byte) spared {
	s := spared{}
	for r := wire.NewReader(b); r.Len() > 0 && r.Err() == nil; {
		consumer, number := r.Uint(), r.Uint()
		if first, has := s[consumer]; !has || number < first {
			s[consumer] = number
		}
	}
	return s
}

func (s spared) covers(consumer, number uint64) bool {
	first, has := s[consumer]
	return has && number >= first
}

// outcome is how d goes back at a timeout.
func (s spared) outcome(d *Delivery) Outcome {
	if s.covers(^d.Consumer, d.Number) || s.covers(d.Consumer, d.Number) {
		return Return
	}
	return Requeue
}

func (s *Session) firstUnspared(after uint64, except spared) *Delivery {
	for d := range s.Deliveries(after) {
		if !except.covers(d.Consumer, d.Number) {
			return d
		}
	}
	return nil
}

// timeOutThrough applies a TimeOut.
func (q *Queue) timeOutThrough(s *Session, number uint64, encoded []byte) {
	except, timeout := readSpared(encoded), q.settings.ConsumerTimeout
	// Each search starts afresh, since a timeout settles later deliveries too.
	for late := s.firstUnspared(0, except); late != nil && late.Number <= number; late = s.firstUnspared(late.Number, except) {
		if timeout <= 0 || late.atMillis+timeout.Milliseconds() > q.nowMillis {
			break
		}
		q.touch(s)
		c := s.consumer(late.Consumer)
		if c == nil { // It was a Get, or has been cancelled.
			q.revoke(s, late, except.outcome(late))
			continue
		}
		q.unsubscribe(c)
		s.TimedOut = append(s.TimedOut, c.id)
		for d := range s.deliveriesTo(c.id, 0) {
			q.revoke(s, d, except.outcome(d))
		}
	}
	s.held.sweep()
}
