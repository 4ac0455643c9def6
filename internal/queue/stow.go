package queue

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/wire"
)

// A consumer can give back any number of messages. A Stow moves them out of memory, into return lines. Each of those has
// messages of one priority, sorted by place, and the queue merges them again. journal/memory-of-waiting-messages.md has the alternatives.
//
// Invariant: no return line's first message is ahead of the first of its priority among those at hand.

const (
	// returnLinesMax leaves room to merge when each of 256 priorities has a line.
	returnLinesMax = 512
	// These bound the work of one Stow, and the bodies that are on disk twice because of it.
	stowMessagesMax = 8192
	stowBytesMax    = 4 << 20
	// stowedAtHand bounds a return line's first page, which stays in memory.
	stowedAtHand = 32
)

// returns has the messages that were given back, and gives the one with the least place first.
type returns struct {
	atHand returned
	stowed *stowage // nil until the first Stow
}

// stowage has the return lines.
type stowage struct {
	lineSet // by rising ID
	// lastPlaces has the place of the message that each line took last.
	lastPlaces []int64
	merging    *merge // is replaced, never changed
}

func (r *returns) len() int {
	if r.stowed == nil {
		return r.atHand.len()
	}
	return r.atHand.len() + r.stowed.len()
}

// linesInUse returns the return lines, unless they are all empty.
func (r *returns) linesInUse() []*furtherLine {
	if r.stowed == nil {
		return nil
	}
	return r.stowed.inUse()
}

// awaited returns a line whose first message is in a page, or nil. That message may be the queue's next.
func (r *returns) awaited() *line {
	for _, l := range r.linesInUse() {
		if l.awaitsLoad() {
			return &l.line
		}
	}
	return nil
}

// pop removes the first message of a priority, given its position among the ranks.
func (r *returns) pop(rank int) Message {
	m := r.atHand.popFrom(rank)
	r.unstow()
	return m
}

// unstow restores the invariant, after a returned message has left or a return line has changed.
func (r *returns) unstow() {
	for _, l := range r.linesInUse() {
		if m := l.first(); m != nil && r.atHand.wouldLead(m) {
			r.atHand.push(r.stowed.pop(&l.line).unstowed())
		}
	}
}

// isStowable reports whether stow would move any message.
func (r *returns) isStowable(above int) bool {
	return r.stowed.canMerge() || r.atHand.len() > above && slices.ContainsFunc(r.atHand.ranks, func(rank returnedRank) bool {
		return rank.len() > above && r.stowed.lineFor(rank.first()) < returnLinesMax
	})
}

// stow moves the messages of each priority that has more than so many into pages, but for the first.
func (r *returns) stow(e *env, above int) {
	if r.stowed == nil {
		r.stowed = new(stowage)
	}
	var moved totals
	r.stowed.merge(e, &moved) // First, so that the last free line goes to a merge.
	for i := 0; i < len(r.atHand.ranks) && !moved.fillAStow(); i++ {
		if rank := &r.atHand.ranks[i]; rank.len() > above {
			first := rank.pop()
			r.stowFrom(e, rank, min(above, stowedAtHand), &moved)
			rank.push(first)
		}
	}
}

func (r *returns) stowFrom(e *env, rank *returnedRank, atHand int, moved *totals) {
	s := r.stowed
	at := s.lineFor(rank.first())
	if at == returnLinesMax {
		return
	}
	s.fill(e, at, atHand, func(l *furtherLine) {
		for rank.len() > 0 && !moved.fillAStow() {
			m := rank.pop()
			r.atHand.note(&m, -1)
			moved.add(&m, +1)
			m.Reason, s.lastPlaces[at] = isStowed, m.place
			s.push(l, m)
		}
	})
}

func (r *returns) freeze() returns { return returns{r.atHand.freeze(), r.stowed.freeze()} }

// all returns the lines. It may be called on nil.
func (s *stowage) all() []*furtherLine {
	if s == nil {
		return nil
	}
	return s.lines
}

// line returns nil for one that has yet to be made. It may be called on nil.
func (s *stowage) line(id LineID) *furtherLine {
	if s == nil {
		return nil
	}
	return s.at(id - firstReturnLine)
}

// hasAddresses reports whether a return line has half of its own left, which is enough for any one Stow.
func hasAddresses(l *furtherLine) bool { return l.middle.To <= l.id.start()+returnLineAddresses/2 }

// continues reports whether a message may follow the last of the line at a position.
func (s *stowage) continues(at int, m *Message) bool {
	last := s.lastPlaces[at]
	return last>>rankShift == m.rank() && last <= m.place
}

// fill has push add to the line at a position, which is made if it is the next. It then spills that line.
// If the line was empty, so many messages stay at hand.
func (s *stowage) fill(e *env, at, atHand int, push func(*furtherLine)) {
	if at == len(s.lines) {
		s.lines, s.lastPlaces = append(s.lines, &furtherLine{id: firstReturnLine + LineID(at)}), append(s.lastPlaces, 0)
	}
	l := s.lines[at]
	from, wasEmpty := l.pushed, l.len() == 0
	push(l)
	if wasEmpty {
		l.spillBelow(e, from+uint64(atHand))
	}
	l.spillBelow(e, l.pushed)
	s.recount()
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

func (t *totals) fillAStow() bool { return t.count >= stowMessagesMax || t.bytes >= stowBytesMax }

func (m Message) unstowed() Message {
	m.Reason = 0
	return m
}

// freeze returns a state that later changes leave alone.
func (s *stowage) freeze() *stowage {
	if s == nil {
		return nil
	}
	return &stowage{s.lineSet.freeze(), slices.Clone(s.lastPlaces), s.merging}
}

func (w *messageWriter) stowage(s *stowage) {
	w.furtherLines(s.all())
	for i := range s.all() {
		w.b = wire.Int(w.b, s.lastPlaces[i])
	}
	if len(s.all()) == 0 {
		return
	}
	w.b = wire.Bool(w.b, s.merging != nil)
	if s.merging != nil {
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
