package queue

import (
	"iter"

	"github.com/drover-mq/drover/internal/base/traffic"
	"github.com/drover-mq/drover/internal/raft/cold"
)

// A Store has every message that no consumer holds: the ready ones, and those that leave for other queues.
// It knows which of its lines are in cold files, and what was lost of them. Only Apply may change it.
type Store struct {
	ready    backlog
	out      outflows
	losses   losses
	requeues *requeues // nil under version.Fifth: see replay.go
	// bytes is the size of all payloads, including those that consumers hold.
	bytes       int64
	rewoundTerm uint64
}

// LastSerial is at least the Serial of each message that the queue has had, and below that of each later one.
func (s *Store) LastSerial() uint64 { return ordinalMax + s.ready.published }

// IsScattered reports whether the next deliveries may lie far apart on disk, so that reading ahead would be wasted.
func (s *Store) IsScattered() bool { return s.ready.work.len() > 0 }

// Died counts the messages that have ever become dead letters.
func (s *Store) Died() uint64 { return s.out.dead.end() }

// HasResults reports whether some of the Leaving messages are a transaction's.
func (s *Store) HasResults() bool { return s.out.resultCount() > 0 }

// ResultBytes is the size of those.
func (s *Store) ResultBytes() int64 {
	o := s.out.of(ResultLine)
	bytes := o.middle.bytes + o.tailBytes
	for m := range o.head.all {
		bytes += int64(m.Length)
	}
	return bytes
}

// Outflow takes DeadLine or ResultLine.
func (s *Store) Outflow(id LineID) Outflow { return Outflow{id, s.out.of(id), &s.losses} }

// RewoundTerm is the first term after the queue last lost entries in a crash, or zero.
func (s *Store) RewoundTerm() uint64 { return s.rewoundTerm }

// keepFlags has flagged messages stay so when they are passed on. No session has heard a lower term than this.
func (s *Store) keepFlags() { s.rewoundTerm = max(s.rewoundTerm, 1) }

// rewind follows a Rewind.
func (s *Store) rewind(term uint64) { s.rewoundTerm = max(s.rewoundTerm, term) }

// admit counts a new message. It must then join the backlog or an outflow, or be dropped.
func (s *Store) admit(m *Message) { s.bytes += int64(m.Length) }

// drop frees a message that is in no line.
func (s *Store) drop(m *Message) { s.bytes -= int64(m.Length) }

// finish follows the end of a message, by an ack or by its death.
func (s *Store) finish(e *env, m *Message) {
	if s.requeues != nil {
		s.requeues.forget(m.ordinal())
	}
	s.ready.finish(e, m)
}

// dropHead is that of the backlog. It reports whether a message has gone.
func (s *Store) dropHead(e *env, why Reason, kill killer) bool {
	isDropped, lostBytes := s.ready.dropHead(e, why, s.losses.holes(), kill)
	s.bytes -= lostBytes
	if lostBytes > 0 {
		e.noteLeft(traffic.Damaged, traffic.Dropped, 1)
	}
	return isDropped
}

// purge drops the ready messages. held yields the deliveries.
func (s *Store) purge(e *env, held iter.Seq[*Delivery]) { s.bytes -= s.ready.purge(e, held) }

// replan applies a Bury or an Amend.
func (s *Store) replan(op *Op) { s.bytes -= s.out.of(op.Line).replan(op) }

// addResults takes those of a transaction, given where in the log it ends.
func (s *Store) addResults(t Transaction, index uint64, end int) {
	for m := range t.results(index, end) {
		s.admit(&m)
		s.out.add(m, Committed)
	}
	if book := readAddressBook(t.Book); book != nil && s.HasResults() {
		s.out.results.shelve(book)
	}
}

// flagAll flags every message as redelivered.
func (s *Store) flagAll() {
	s.ready.flagOutsideLines()
	for id := range s.Lines {
		s.line(id).flagAll()
	}
}

func (s *Store) seal() {
	s.ready.seal()
	s.out.seal()
	s.bytes, s.requeues = 0, nil
}

// Lines yields every line that the queue has.
func (s *Store) Lines(yield func(LineID) bool) {
	for l := range s.ready.asideLines {
		if !yield(l.id) {
			return
		}
	}
	if !yield(FreshLine) || !yield(DeadLine) || s.out.results != nil && !yield(ResultLine) {
		return
	}
	for _, l := range s.ready.others.lines {
		if !yield(l.id) {
			return
		}
	}
}

// line returns an empty one, which is not kept, for a line that the queue does not have.
func (s *Store) line(id LineID) *line {
	switch id {
	case FreshLine:
		return &s.ready.fresh
	case DeadLine, ResultLine:
		return &s.out.of(id).line
	}
	if l := s.ready.further(id); l != nil {
		return &l.line
	}
	return new(line)
}

// Line describes one of the queue's lines.
func (s *Store) Line(id LineID) LineStats {
	switch id {
	case FreshLine:
		return s.ready.freshStats()
	case DeadLine, ResultLine:
		return s.Outflow(id).Line()
	}
	if l := s.ready.further(id); l != nil && l.len() > 0 {
		return l.stats(l.pushed)
	}
	return s.line(id).stats(0)
}

// LinesToPage yields FreshLine, the outflows, and the further lines that have a middle, or a tail of at least
// so many messages or bytes. A leader asks at every step, and a queue may have hundreds that need nothing.
func (s *Store) LinesToPage(tailMessages int, tailBytes int64) iter.Seq2[LineID, LineStats] {
	return func(yield func(LineID, LineStats) bool) {
		if !yield(FreshLine, s.Line(FreshLine)) || !yield(DeadLine, s.Line(DeadLine)) || s.out.results != nil && !yield(ResultLine, s.Line(ResultLine)) {
			return
		}
		offer := func(l *furtherLine) bool {
			worthALook := l.middle.From < l.middle.To || l.tail.len >= tailMessages || l.tailBytes >= tailBytes
			return !worthALook || yield(l.id, l.stats(l.pushed))
		}
		for _, l := range s.ready.others.inUse() {
			if !offer(l) {
				return
			}
		}
		if s.IsScattered() || len(s.ready.returns.linesInUse()) > 0 {
			s.ready.asideLines(offer)
		}
	}
}

// Spent returns all the addresses that a line has had spilled to so far.
func (s *Store) Spent(id LineID) cold.Extent {
	return cold.Extent{From: id.start(), To: max(id.start(), s.line(id).middle.To)}
}

// spill applies a Spill.
func (s *Store) spill(e *env, id LineID, below uint64) {
	if !s.ready.work.pins(id) {
		s.line(id).spill(e, id, s.Line(id), below)
		s.ready.recount(e)
	}
}

// load applies a Load. It drops the page's messages that were given up.
func (s *Store) load(e *env, id LineID, head []byte, kill killer) {
	l := s.line(id)
	before := l.middle.From
	l.load(head)
	if !id.IsOutflow() {
		l.head.trim()
	}
	if lost := s.losses.bytes.Intersect(cold.SetOf(cold.Extent{From: before, To: l.middle.From})); len(lost) > 0 {
		s.forget(id, l.head.drop(Holes{Bytes: lost}))
	}
	s.passLostPages()
	s.ready.reviewLoad(e, id, kill)
}

// isStowable reports whether stow would move any message.
func (s *Store) isStowable(e *env, above int) bool {
	return s.ready.returns.isStowable(max(above, 1)) && e.isFourth && !s.InGap() && !s.ready.work.pins(firstReturnLine)
}

// stow applies a Stow.
func (s *Store) stow(e *env, above int) {
	if s.isStowable(e, above) {
		s.ready.fresh.head.trim()
		s.ready.returns.stow(e, max(above, 1))
	}
}
