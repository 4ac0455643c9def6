package queue

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/invariant"
)

// furtherLine is a line beyond FreshLine and the outflows.
type furtherLine struct {
	line
	id     LineID
	pushed uint64
}

// spillBelow spills the messages of the tail below a position. The caller must then recount the line's set.
func (l *furtherLine) spillBelow(e *env, below uint64) { l.spill(e, l.id, l.stats(l.pushed), below) }

// A lineSet is the further lines of one purpose. It counts their messages, since a pass over hundreds of lines for each
// message would cost more than all else. Whatever changes a line other than by push, pop or remove must call recount.
//
// A line is made when it is first needed, and then kept, since it remembers which addresses it has used.
type lineSet struct {
	lines         []*furtherLine
	atHand, paged int
}

func (s *lineSet) len() int { return s.atHand + s.paged }

// inUse spares a queue whose consumers keep up the pass over its lines.
func (s *lineSet) inUse() []*furtherLine {
	if s.len() == 0 {
		return nil
	}
	return s.lines
}

func (s *lineSet) push(l *furtherLine, m Message) {
	l.push(m)
	l.pushed++
	s.atHand++
}

func (s *lineSet) pop(l *line) Message {
	s.noteRemoval()
	return l.pop()
}

// remove takes any message out of the head or the tail of a line.
func (s *lineSet) remove(l *line, f *fifo, at slot) Message {
	s.noteRemoval()
	return l.remove(f, at)
}

func (s *lineSet) noteRemoval() {
	if s.atHand <= 0 {
		invariant.Broken("a message leaves lines that count %d at hand", s.atHand)
	}
	s.atHand--
}

func (s *lineSet) recount() {
	s.atHand, s.paged = 0, 0
	for _, l := range s.lines {
		s.atHand += l.head.len + l.tail.len
		s.paged += l.middle.count
	}
}

// search needs the lines to be sorted by falling ID, and so do find and open.
func (s *lineSet) search(id LineID) (int, bool) {
	return slices.BinarySearchFunc(s.lines, id, func(l *furtherLine, id LineID) int { return int(id) - int(l.id) })
}

// find returns nil for a line that has yet to be made.
func (s *lineSet) find(id LineID) *furtherLine {
	if i, ok := s.search(id); ok {
		return s.lines[i]
	}
	return nil
}

func (s *lineSet) open(id LineID) *furtherLine {
	i, ok := s.search(id)
	if !ok {
		s.lines = slices.Insert(s.lines, i, &furtherLine{id: id})
	}
	return s.lines[i]
}

// at is find for a set whose IDs rise without gaps.
func (s *lineSet) at(position LineID) *furtherLine {
	if int(position) < len(s.lines) {
		return s.lines[position]
	}
	return nil
}

// freeze returns a set that later changes leave alone.
func (s *lineSet) freeze() lineSet {
	frozen := lineSet{atHand: s.atHand, paged: s.paged}
	for _, l := range s.lines {
		frozen.lines = append(frozen.lines, &furtherLine{l.freeze(), l.id, l.pushed})
	}
	return frozen
}
