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
