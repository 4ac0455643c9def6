package steward

import (
	"cmp"
	"slices"
	"sort"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/sched"
)

// line has applicants by class. Within one, the most endangered move is first, and of those the largest, since
// they decide when a drain ends. Small ones go target by target, and each node begins with a different target.
// One that a node has no room for steps aside until it has, so that the others can pass.
type line struct {
	self    ident.Node
	hasRoom func(ident.Node) bool
	waiting [sched.Classes][]applicant
	// unsorted counts the applicants at the end of each class that have yet to take their places.
	unsorted [sched.Classes]int
	aside    [sched.Classes][]*siding
}

// siding has the applicants that wait for room on one node.
type siding struct {
	node    ident.Node
	waiting []applicant
}

func (l *line) add(w applicant) {
	l.waiting[w.class] = append(l.waiting[w.class], w)
	l.unsorted[w.class]++
}

func (l *line) clear(c sched.Class) { l.waiting[c], l.unsorted[c], l.aside[c] = nil, 0, nil }

func (w *group) waitsIn(c sched.Class) bool { return w.queued && w.class == c }

// each yields the groups that wait.
func (l *line) each(yield func(*group) bool) {
	for c := range sched.Classes {
		parts := [][]applicant{l.waiting[c]}
		for _, s := range l.aside[c] {
			parts = append(parts, s.waiting)
		}
		for _, part := range parts {
			for _, w := range part {
				if w.waitsIn(c) && !yield(w.group) {
					return
				}
			}
		}
	}
}

// first returns the next applicant of a class that all its nodes have room for.
func (l *line) first(c sched.Class) (w applicant, waits bool) {
	for _, s := range l.aside[c] {
		if len(s.waiting) > 0 && l.hasRoom(s.node) {
			if w, waits = l.firstOf(c, &s.waiting); waits {
				return w, true
			}
		}
	}
	l.sort(c)
	return l.firstOf(c, &l.waiting[c])
}

// firstOf is first for one part of the line. It drops those before the result that have withdrawn, and has the rest step aside.
func (l *line) firstOf(c sched.Class, part *[]applicant) (w applicant, waits bool) {
	for ; len(*part) > 0; *part = (*part)[1:] {
		if w = (*part)[0]; !w.waitsIn(c) {
			continue
		}
		nodes := w.nodesOfMove()
		full := slices.IndexFunc(nodes, func(n ident.Node) bool { return !l.hasRoom(n) })
		if full < 0 {
			return w, true
		}
		s := l.sidingOf(c, nodes[full])
		s.waiting = append(s.waiting, w)
	}
	return w, false
}

func (l *line) sidingOf(c sched.Class, n ident.Node) *siding {
	i := slices.IndexFunc(l.aside[c], func(s *siding) bool { return s.node == n })
	if i < 0 {
		i, l.aside[c] = len(l.aside[c]), append(l.aside[c], &siding{node: n})
	}
	return l.aside[c][i]
}

// nodesOfMove are those that a group's move gives work to, apart from its leader. A follower that leaves is spared most of it, and is the better for it.
func (w *group) nodesOfMove() []ident.Node {
	if w.record == nil {
		return nil
	}
	return w.record.Desired
}

func (l *line) compare(x, y applicant) int {
	return cmp.Or(cmp.Compare(x.liveCopies, y.liveCopies), cmp.Compare(y.bytes>>20, x.bytes>>20), cmp.Compare(x.target-l.self, y.target-l.self), cmp.Compare(x.route, y.route))
}

// sort merges the newest applicants into a class. They come a few at a time, and it may have many thousands.
func (l *line) sort(c sched.Class) {
	if l.unsorted[c] == 0 {
		return
	}
	all, end := l.waiting[c], len(l.waiting[c])-l.unsorted[c]
	newest := slices.SortedStableFunc(slices.Values(all[end:]), l.compare)
	for i, w := range slices.Backward(newest) {
		at := sort.Search(end, func(j int) bool { return l.compare(all[j], w) > 0 })
		copy(all[at+i+1:], all[at:end])
		all[at+i], end = w, at
	}
	l.unsorted[c] = 0
}
