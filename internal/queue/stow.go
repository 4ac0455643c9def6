package queue

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/wire"
)

// A consumer can give back any number of messages. A Stow moves them out of memory, into return lines. Each of those has
// messages of one priority, sorted by place, and the queue merges them again. journal/memory-of-waiting-messages.md has the alternatives.
//
// Invariant: no return line's first message is ahead of the first of its priority in Queue.returned.

const (
	// returnLinesMax leaves room to merge when each of 256 priorities has a line.
	returnLinesMax = 512
	// These bound the work of one Stow, and the bodies that are on disk twice because of it.
	stowMessagesMax = 8192
	stowBytesMax    = 4 << 20
	// stowedAtHand bounds a return line's first page, which stays in memory.
	stowedAtHand = 32
)

// stowage holds the return lines. A queue has none until its first Stow, and then keeps it, since a line must remember which addresses it has used.
type stowage struct {
	lines []*furtherLine // by rising ID
	// lastPlaces has the place of the message that each line took last.
	lastPlaces []int64
	count      othersCount
	merging    *merge // is replaced, never changed
}

func (s *stowage) len() int {
	if s == nil {
		return 0
	}
	return s.count.sum()
}

// all returns the lines, and inUse does unless they are all empty. Both may be called on nil.
func (s *stowage) all() []*furtherLine {
	if s == nil {
		return nil
	}
	return s.lines
}

func (s *stowage) inUse() []*furtherLine {
	if s.len() == 0 {
		return nil
	}
	return s.lines
}

// line returns nil for one that has yet to be made.
func (s *stowage) line(id LineID) *furtherLine {
	if lines := s.all(); int(id-firstReturnLine) < len(lines) {
		return lines[id-firstReturnLine]
	}
	return nil
}

// awaited returns a line whose first message is in a page, or nil. That message may be the queue's next.
func (s *stowage) awaited() *line {
	for _, l := range s.inUse() {
		if l.awaitsLoad() {
			return &l.line
		}
	}
	return nil
}

// hasAddresses reports whether a return line has half of its own left, which is enough for any one Stow.
func hasAddresses(l *furtherLine) bool { return l.middle.To <= l.id.start()+returnLineAddresses/2 }

// continues reports whether a message may follow the last of the line at a position.
func (s *stowage) continues(at int, m *Message) bool {
	last := s.lastPlaces[at]
	return last>>rankShift == m.rank() && last <= m.place
}

// open returns the line at a position, and makes it if it is the next.
func (s *stowage) open(at int) *furtherLine {
	if at == len(s.lines) {
		s.lines, s.lastPlaces = append(s.lines, &furtherLine{id: firstReturnLine + LineID(at)}), append(s.lastPlaces, 0)
	}
	return s.lines[at]
}

// lineFor returns the position of the line that should take a message: the one whose last is nearest ahead of it, or else an empty
// or a new one. That is returnLinesMax if there is none.
func (s *stowage) lineFor(m *Message) int {
	nearest, empty := -1, len(s.all())
	for i, l := range s.all() {
		switch {
		case !hasAddresses(l), s.merging != nil && s.merging.to == i:
		case l.len() == 0:
			empty = min(empty, i)
		case s.continues(i, m) && (nearest < 0 || s.lastPlaces[i] > s.lastPlaces[nearest]):
			nearest = i
		}
	}
	if nearest >= 0 {
		return nearest
	}
	return empty
}

// IsStowable reports whether a Stow would move any message.
func (q *Queue) IsStowable(above int) bool {
	canMerge := q.stowed.canMerge()
	if above = max(above, 1); q.returned.len() <= above && !canMerge || !q.isFourth || q.InGap() || q.work.withholdsSpills(firstReturnLine) {
		return false
	}
	return canMerge || slices.ContainsFunc(q.returned.ranks, func(r returnedRank) bool {
		return r.len() > above && q.stowed.lineFor(r.first()) < returnLinesMax
	})
}

// stow moves the returned messages of each priority that has more than so many into pages, but for the first.
func (q *Queue) stow(above int) {
	if above = max(above, 1); !q.IsStowable(above) {
		return
	}
	if q.stowed == nil {
		q.stowed = new(stowage)
	}
	q.fresh.head.trim()
	var moved totals
	q.mergeReturnLines(&moved) // First, so that the last free line goes to a merge.
	for i := 0; i < len(q.returned.ranks) && !moved.fillAStow(); i++ {
		if r := &q.returned.ranks[i]; r.len() > above {
			first := r.pop()
			q.stowFrom(r, min(above, stowedAtHand), &moved)
			r.push(first)
		}
	}
}

func (t *totals) fillAStow() bool { return t.count >= stowMessagesMax || t.bytes >= stowBytesMax }

func (q *Queue) stowFrom(r *returnedRank, atHand int, moved *totals) {
	s := q.stowed
	at := s.lineFor(r.first())
	if at == returnLinesMax {
		return
	}
	l := s.open(at)
	from, wasEmpty := l.pushed, l.len() == 0
	for r.len() > 0 && !moved.fillAStow() {
		m := r.pop()
		q.returned.note(&m, -1)
		moved.add(&m, +1)
		m.Reason, s.lastPlaces[at] = isStowed, m.place
		l.add(m)
	}
	if wasEmpty {
		q.spill(l.id, from+uint64(atHand))
	}
	q.spill(l.id, l.pushed)
}

// unstow restores the invariant, after a returned message has left or a return line has changed.
func (q *Queue) unstow() {
	for _, l := range q.stowed.inUse() {
		if m := l.first(); m != nil && q.returned.wouldLead(m) {
			q.returned.push(l.pop().unstowed())
			q.stowed.count.atHand--
		}
	}
}

func (m Message) unstowed() Message {
	m.Reason = 0
	return m
}

// freeze returns a state that later changes leave alone.
func (s *stowage) freeze() *stowage {
	if s == nil {
		return nil
	}
	return &stowage{freezeLines(s.lines), slices.Clone(s.lastPlaces), s.count, s.merging}
}

func (w *messageWriter) stowage(s *stowage) {
	w.furtherLines(s.all())
	for i := range s.all() {
		w.b = wire.Int(w.b, s.lastPlaces[i])
	}
	if len(s.all()) == 0 {
		return
	}
	if w.b = wire.Bool(w.b, s.merging != nil); s.merging != nil {
		w.b = wire.Count(wire.Count(wire.Count(w.b, s.merging.from[0]), s.merging.from[1]), s.merging.to)
	}
}

func (r *messageReader) stowage() *stowage {
	s := new(stowage)
	r.each(func() {
		l := r.furtherLine()
		r.require(l.id == firstReturnLine+LineID(len(s.lines)) && l.id < linesMax)
		s.lines = append(s.lines, l)
	})
	for range s.lines {
		s.lastPlaces = append(s.lastPlaces, r.Int())
	}
	if len(s.lines) == 0 {
		return nil
	}
	if r.Bool() {
		position := func() int { return int(min(r.Uint(), returnLinesMax)) }
		g := merge{[2]int{position(), position()}, position()}
		r.require(max(g.from[0], g.from[1], g.to) < len(s.lines))
		s.merging = &g
	}
	return s
}
