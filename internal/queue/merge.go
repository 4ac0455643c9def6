package queue

import "slices"

// A return that is ahead of all that were stowed needs a line of its own. So that lines do not run out,
// Stows also merge two short ones into a third. Every line stays sorted, so a merge may stop at any point.

// mergeAbove is how many return lines may be in use before any are merged.
const mergeAbove = 64

// merge names return lines by their positions.
type merge struct {
	from [2]int
	to   int
}

// nextMerge returns the merge that is under way, or one that should begin, or nil. It may be called on nil.
func (s *stowage) nextMerge() *merge {
	if len(s.all()) <= mergeAbove {
		return nil
	}
	if s.merging != nil {
		return s.merging
	}
	var used []int
	for i, l := range s.lines {
		if l.len() > 0 {
			used = append(used, i)
		}
	}
	to := slices.IndexFunc(s.lines, func(l *furtherLine) bool { return l.len() == 0 && hasAddresses(l) })
	if to < 0 {
		to = len(s.lines)
	}
	if len(used) <= mergeAbove || to == returnLinesMax {
		return nil
	}
	slices.SortStableFunc(used, func(a, b int) int { return s.lines[a].len() - s.lines[b].len() })
	shortest := map[int64]int{} // by rank
	for _, i := range used {
		rank := s.lastPlaces[i] >> rankShift
		if other, ok := shortest[rank]; ok {
			return &merge{[2]int{other, i}, to}
		}
		shortest[rank] = i
	}
	return nil
}

// canMerge reports whether a Stow would advance or end a merge. It may be called on nil.
func (s *stowage) canMerge() bool {
	g := s.nextMerge()
	return g != nil && !s.awaitsLoad(g)
}

func (s *stowage) awaitsLoad(g *merge) bool {
	return s.lines[g.from[0]].awaitsLoad() || s.lines[g.from[1]].awaitsLoad()
}

// sourceOf returns the line that has a merge's next message, or nil. One that was emptied may have been given other returns since.
func (s *stowage) sourceOf(g *merge) (source *furtherLine) {
	for _, i := range g.from {
		m := s.lines[i].first()
		fits := m != nil && (s.lines[g.to].len() == 0 || s.continues(g.to, m))
		if fits && (source == nil || m.place < source.first().place) {
			source = s.lines[i]
		}
	}
	return source
}

// merge takes a merge as far as the messages at hand, and the bounds of a Stow, allow.
func (s *stowage) merge(e *env, moved *totals) {
	if !s.canMerge() {
		return
	}
	g := s.nextMerge()
	s.merging = g
	s.fill(e, g.to, stowedAtHand, func(to *furtherLine) {
		for !moved.fillAStow() && !s.awaitsLoad(g) {
			source := s.sourceOf(g)
			if source == nil || !hasAddresses(to) {
				s.merging = nil
				return
			}
			m := s.pop(&source.line)
			moved.add(&m, +1)
			s.lastPlaces[g.to] = m.place
			s.push(to, m)
		}
	})
}
