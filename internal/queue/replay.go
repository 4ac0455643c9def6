package queue

import (
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/base/wire"
)

// This file has the rules that only the entries of older cluster versions follow.

// Before version.Fifth a delivery limit dropped a message that had no dead-letter route, unless the message was in doubt.
// A crash put it in doubt, and so did a requeue that a library may have made for a job that its application never saw.
// Under version.Fourth a consumer's requeue took effect at once, but was undecided until one of these:
//
//   - The consumer goes on: it settles a delivery that was made after the requeue, or its gateway sends Stay. The requeue was the application's.
//   - The consumer ends. The message is then in doubt, wherever it is by then.
//
// A queue with no delivery limit notes this too, since a later limit applies to the attempts that it has counted.
// A message that the limit would drop is condemned until all its requeues are decided. No client can see it, and it counts only as bytes.

func (q *Queue) weighsRequeues() bool { return q.isFourth && !q.isFifth }

// endRequeues passes on the condemned messages, as if all consumers had ended.
func (q *Queue) endRequeues() {
	for _, m := range q.requeues.condemnedMessages() {
		q.makeLetter(m, WornOut)
	}
	q.requeues = nil
	for c := range q.consumers.all {
		c.requeues = nil
	}
}

// withoutDoubt undoes InDoubt.
func (o Outcome) withoutDoubt() Outcome {
	switch o {
	case RequeueInDoubt:
		return Requeue
	case FailInDoubt:
		return Fail
	default:
		return o
	}
}

func (o Outcome) castsDoubt() bool { return o == Crash || o == RequeueInDoubt || o == FailInDoubt }

// deathAtLimit is why a message dies that has exceeded its delivery limit.
func (m *Message) deathAtLimit() Reason {
	if m.isInDoubt() {
		return WornOut
	}
	return DeliveryLimit
}

// requeuedMax bounds each map of requeues. Beyond it more messages are in doubt, never fewer.
const requeuedMax = 1 << 18

// A requeue is undecided. It names its message by ordinal, and came after the session's delivery lastDelivery.
type requeue struct{ ordinal, lastDelivery uint64 }

// requeues is what a queue knows of them, by ordinal.
type requeues struct {
	// undecided counts those of each message that is neither finished nor in doubt.
	undecided map[uint64]uint64
	condemned map[uint64]Message
	// doubted are in doubt, and get their mark when they are next given back. So do all through doubtedThrough that have had an attempt.
	doubted        map[uint64]bool
	doubtedThrough uint64
}

func newRequeues() *requeues {
	return &requeues{undecided: map[uint64]uint64{}, condemned: map[uint64]Message{}, doubted: map[uint64]bool{}}
}

// markIfDoubted precedes the count of an attempt. It may be called on nil.
func (rs *requeues) markIfDoubted(m *Message) {
	if n := m.ordinal(); rs != nil && (rs.doubted[n] || m.Attempts > 0 && n != 0 && n <= rs.doubtedThrough) {
		m.setInDoubt(true)
		rs.forget(n)
	}
}

func (rs *requeues) forget(ordinal uint64) {
	delete(rs.undecided, ordinal)
	delete(rs.condemned, ordinal)
	delete(rs.doubted, ordinal)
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

func (q *Queue) condemnedCount() int {
	if q.requeues == nil {
		return 0
	}
	return len(q.requeues.condemned)
}

// noteSettlement precedes the count of an attempt, if there is one. The consumer is nil for a Get, or if it has ended.
func (q *Queue) noteSettlement(c *consumer, number uint64, m *Message, o Outcome) {
	if !q.weighsRequeues() {
		return
	}
	if o.Counts() {
		q.requeues.markIfDoubted(m)
	}
	if o.castsDoubt() {
		m.setInDoubt(true)
	}
	if c == nil {
		return
	}
	isRequeue := o == Requeue || o == Fail
	if len(c.requeues) > 0 && (isRequeue || o == Ack || o == Reject) {
		q.upholdRequeues(c, number)
	}
	if !isRequeue || m.isInDoubt() {
		return
	}
	if q.requeues == nil {
		q.requeues = newRequeues()
	}
	n := m.ordinal()
	if n == 0 || n == ordinalMax || len(q.requeues.undecided) >= requeuedMax {
		m.setInDoubt(true)
		return
	}
	q.requeues.undecided[n]++
	c.requeues = append(c.requeues, requeue{n, c.session.lastDelivery})
}

// killOrCondemn takes a message that has exceeded its delivery limit. A dead letter never waits.
func (q *Queue) killOrCondemn(m Message) {
	rs, n, why := q.requeues, m.ordinal(), m.deathAtLimit()
	if rs == nil || rs.undecided[n] == 0 || q.passesOn(why) {
		q.kill(m, why)
		return
	}
	undecided := rs.undecided[n]
	q.finish(&m)
	m.tag = 0
	rs.undecided[n], rs.condemned[n] = undecided, m
}

// upholdRequeues decides that those of a consumer which came before some delivery were the application's.
func (q *Queue) upholdRequeues(c *consumer, before uint64) {
	for ; len(c.requeues) > 0 && c.requeues[0].lastDelivery < before; c.requeues = c.requeues[1:] {
		switch rs, n := q.requeues, c.requeues[0].ordinal; {
		case rs == nil || rs.undecided[n] == 0:
		case rs.undecided[n] > 1:
			rs.undecided[n]--
		default:
			q.bytes -= int64(rs.condemned[n].Length)
			rs.forget(n)
		}
	}
	if len(c.requeues) == 0 {
		c.requeues = nil
	}
}

// doubtRequeues is for a consumer that ends.
func (q *Queue) doubtRequeues(c *consumer) {
	rs := q.requeues
	for _, r := range c.requeues {
		if rs == nil || rs.undecided[r.ordinal] == 0 {
			continue
		}
		m, isCondemned := rs.condemned[r.ordinal]
		switch rs.forget(r.ordinal); {
		case isCondemned:
			q.makeLetter(m, WornOut)
		case len(rs.doubted) < requeuedMax:
			rs.doubted[r.ordinal] = true
		default:
			rs.doubtedThrough = max(rs.doubtedThrough, r.ordinal)
		}
	}
	c.requeues = nil
}

// tidyRequeues also forgets the messages that a purge, a length limit or a salvage took from their pages.
func (q *Queue) tidyRequeues() {
	rs := q.requeues
	if rs == nil {
		return
	}
	if isIdle := len(rs.undecided)+len(rs.doubted) == 0 && rs.doubtedThrough == 0; isIdle || q.ready()+q.unacked+len(rs.condemned) == 0 {
		q.requeues = nil
	}
}

// dropCondemned drops those that touch some holes.
func (q *Queue) dropCondemned(h Holes) {
	for _, m := range q.requeues.condemnedMessages() {
		if h.Touch(m.Piece()) {
			q.bytes -= int64(m.Length)
			q.requeues.forget(m.ordinal())
		}
	}
}

// freeze may be called on nil.
func (rs *requeues) freeze() *requeues {
	if rs == nil {
		return nil
	}
	return &requeues{maps.Clone(rs.undecided), maps.Clone(rs.condemned), maps.Clone(rs.doubted), rs.doubtedThrough}
}

func (w *messageWriter) requeues(rs *requeues) {
	if w.b = wire.Bool(w.b, rs != nil); rs == nil {
		return
	}
	w.b = wire.Count(wire.Uint(w.b, rs.doubtedThrough), len(rs.undecided))
	for _, n := range slices.Sorted(maps.Keys(rs.undecided)) {
		w.b = wire.Uint(wire.Uint(w.b, n), rs.undecided[n])
	}
	w.b = wire.Count(w.b, len(rs.doubted))
	for _, n := range slices.Sorted(maps.Keys(rs.doubted)) {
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
	rs.doubtedThrough = r.Uint()
	r.each(func() {
		n := r.Uint()
		rs.undecided[n] = r.Uint()
	})
	r.each(func() { rs.doubted[r.Uint()] = true })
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
func (q *Queue) guessOldestMark() int {
	return max(q.arrivals.covering(q.published-uint64(q.ready())), 0)
}

func (q *Queue) guessOldestUnixMillis() int64 {
	if q.ready() == 0 || len(q.arrivals) == 0 {
		return 0
	}
	return q.arrivals[q.guessOldestMark()].unixMillis
}

// noteUncountedArrival follows a publish.
func (q *Queue) noteUncountedArrival() {
	if now := q.nowMillis + q.clock.WallAheadMillis; q.arrivals.needsMark(now) {
		q.arrivals = append(q.arrivals, mark{position: q.published - 1, unixMillis: now})
		q.arrivals = slices.Delete(q.arrivals, 0, q.guessOldestMark())
		q.arrivals.thin()
	}
}

// beginCountingArrivals gives the marks their first counts, by the same guess.
func (q *Queue) beginCountingArrivals() {
	end := q.published
	for i := len(q.arrivals) - 1; i >= 0; i-- {
		m := &q.arrivals[i]
		m.counts[whileReady], end = int(end-m.position), m.position
	}
	q.fitArrivals()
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

// closeIfLingering precedes the queue's first entry of version.Fifth.
func (q *Queue) closeIfLingering() {
	was := q.lingering
	q.lingering = lingering{}
	switch {
	case was.abandoned:
		q.close(unused)
	case was.isStranding:
		q.close(nodeFailure)
	case was.endsAtLetter != 0: // It has gone on confirming messages, which a declare would have saved.
		q.close(dropsNothing)
	}
}

// reviewEndBeforeFifth is reviewEnd.
func (q *Queue) reviewEndBeforeFifth() {
	isDeserted := q.reviewLingering()
	q.strandedBytes = min(q.strandedBytes, q.bytes)
	if isDeserted || q.hasPassedOnAllDelays() || q.UnusedDeadline() <= q.nowMillis {
		q.seal()
	}
}

// endBeforeFifth is endIf.
func (q *Queue) endBeforeFifth(c *Command) Result {
	if c.KeepsLetters && q.leaving() > 0 {
		q.purge()
		q.endOnceAllHaveLeft()
		q.abandoned = true
		return Result{Code: NotEmpty}
	}
	if c.Options&SparesResults != 0 && q.resultCount() > 0 {
		return Result{Code: Passing}
	}
	return q.sealIf(c)
}

// stopLingering follows a declare.
func (q *Queue) stopLingering() {
	if q.abandoned {
		q.purge() // Deliveries may have come back since the seal.
	}
	q.endsAtLetter, q.abandoned = 0, false
	q.stopStranding()
}

// lettersPutOffExpiry reports whether the queue does not expire, since it would drop dead messages.
func (q *Queue) lettersPutOffExpiry() bool { return !q.isFifth && (q.leaving() > 0 || q.owesLetters()) }

// A cutoff is what a queue that isStranding has yet to do as an ordinary one. That can take any time, since a target may be full.
type cutoff struct {
	// ordinal is the last message that may still take the dead-letter route, and letters is Died as of the last that has.
	ordinal, letters uint64
}

// storedIsStranding takes the place of mayStrand in a snapshot.
const storedIsStranding = 2

func (q *Queue) appendStranding(b []byte) []byte {
	if b = wire.Int(b, q.strandedBytes); !q.isStranding {
		return wire.Bool(b, q.mayStrand)
	}
	return wire.Uint(wire.Uint(append(b, storedIsStranding), q.cutoff.ordinal), q.cutoff.letters)
}

func (q *Queue) readStranding(r *wire.Reader) {
	q.strandedBytes = r.Int()
	switch stored := r.Byte(); {
	case stored < storedIsStranding:
		q.mayStrand = stored != 0
	case stored == storedIsStranding:
		q.mayStrand, q.isStranding, q.cutoff = true, true, cutoff{r.Uint(), r.Uint()}
	default:
		r.Fail()
	}
}

// turnsAway reports whether the queue answers a message as if it had ended, since it would never end if it kept them all.
// It does so only once it waits for nothing but the quarantine. A result has passed its Vet already.
func (q *Queue) turnsAway(c *Command) bool {
	return q.isStranding && c.Options&(KeepIfStranded|IsResult) == KeepIfStranded && q.dead.buried >= q.cutoff.letters && q.resultCount() == 0
}

// stopStranding follows a declare, or a new consumer. The messages that have been shed stay so.
func (q *Queue) stopStranding() {
	if q.isStranding {
		q.isStranding, q.mayStrand, q.cutoff, q.strandedBytes = false, true, cutoff{}, 0
	}
}

// reviewLingering reports whether a temporary queue ends now.
func (q *Queue) reviewLingering() bool {
	if !q.isStranding {
		isLate := q.lateness.leftLate && !q.inUse() && !q.settings.Transient
		keepsSome := isLate && q.mayStrand && (q.isDeserted() || q.UnusedDeadline() <= q.nowMillis)
		if !keepsSome {
			if ends := q.reviewDesertion(q.inUse()); ends || !isLate || !q.lingers() {
				return ends
			}
		}
		q.isStranding, q.mayStrand, q.cutoff, q.strandedBytes = true, true, cutoff{q.published, q.Died()}, q.bytes
		q.dropExcess()
	}
	q.deserted, q.endsAtLetter = false, 0
	return q.ready()+q.leaving() == 0
}

// lingers reports whether only its letters keep an unattended queue from ending. No limit holds it, so it must not go on collecting.
func (q *Queue) lingers() bool {
	hasExpired := q.lateness.isOverdue && !q.IsStill() && q.nowMillis >= max(q.expiresMillis(), q.sparedUntilMillis())
	return q.endsAtLetter != 0 || hasExpired && q.leaving() > 0
}

// noteLetter follows the death of a message that is passed on.
func (q *Queue) noteLetter(why Reason) {
	if q.isStranding && why != Stranded {
		q.cutoff.letters = q.Died()
	}
}

// reviewDesertion reports whether an auto-delete queue ends now. Its messages may go with it, but not the
// letters that died before its last consumer left. If it is used or declared while those leave, it stays.
func (q *Queue) reviewDesertion(inUse bool) bool {
	deserted := q.isDeserted()
	switch q.deserted = false; {
	case inUse:
		q.endsAtLetter = 0
		return false
	case deserted && q.owesLetters():
		q.endsAtLetter = q.dead.buried + uint64(q.dead.len()+q.ready())
	case deserted:
		q.endOnceAllHaveLeft()
	case q.endsAtLetter == 0:
		return false
	}
	return (q.dead.buried >= q.endsAtLetter || q.dead.len() == 0 && !q.owesLetters()) && q.resultCount() == 0
}

func (q *Queue) endOnceAllHaveLeft() {
	if q.endsAtLetter = q.Died(); q.resultCount() > 0 {
		q.endsAtLetter = max(q.endsAtLetter, 1) // Zero would say that it stays.
	}
}

// Ending reports whether the queue is not Open, or is lingering.
func (q *Queue) Ending() bool { return q.state != Open || q.lingering != lingering{} }
