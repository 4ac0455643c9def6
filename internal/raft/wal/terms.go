package wal

import (
	"slices"
	"sort"

	"github.com/drover-mq/drover/internal/base/wire"
)

// termRunsKept runs are remembered from before the start of a stream's Raft log.
const termRunsKept = 16

// Terms gives the terms of a log's entries, from some index on.
//
// A stream's reach back beyond its Raft log, and are stored with its checkpoint. Raft needs
// none of that. But a lagging member may have the last sound copy of an entry that it does
// not know to be committed, and only the term can show that it is the right one.
type Terms []termRun

// termRun gives the term of the entries from an index to the next run.
type termRun struct{ from, term uint64 }

// runOf returns the position of an index's run, or -1 if it lies before the first.
func (t Terms) runOf(index uint64) int {
	return sort.Search(len(t), func(i int) bool { return t[i].from > index }) - 1
}

// at returns zero if the term is not known. The last run has no end.
func (t Terms) at(index uint64) uint64 {
	if i := t.runOf(index); i >= 0 {
		return t[i].term
	}
	return 0
}

// through leaves out the runs that start after an index.
func (t Terms) through(index uint64) Terms { return t[:t.runOf(index)+1] }

// endAt reports whether t is what termsThrough could return for an entry.
func (t Terms) endAt(index, term uint64) bool {
	return len(t) > 0 && t.runOf(index) == len(t)-1 && t.at(index) == term
}

// trim forgets all but termRunsKept of the runs before that of an index.
func (t Terms) trim(index uint64) Terms {
	return slices.Delete(t, 0, max(0, t.runOf(index)-termRunsKept))
}

// Then returns t with one more entry at its end.
func (t Terms) Then(index, term uint64) Terms {
	if len(t) > 0 && t[len(t)-1].term == term {
		return t
	}
	return append(t, termRun{index, term})
}

// Append encodes t.
func (t Terms) Append(b []byte) []byte {
	b = wire.Count(b, len(t))
	for _, run := range t {
		b = wire.Uint(wire.Uint(b, run.from), run.term)
	}
	return b
}

// ReadTerms decodes what Append wrote.
func ReadTerms(r *wire.Reader) (t Terms) {
	for i := range r.Count() {
		t = append(t, termRun{r.Uint(), r.Uint()})
		if i > 0 && t[i].from <= t[i-1].from {
			r.Fail()
			return nil
		}
	}
	return t
}

// KnownTerm is Term, but also covers many entries below the Raft log. It returns zero if it does not.
func (s *Stream) KnownTerm(index uint64) uint64 {
	if index > s.LastIndex() {
		return 0
	}
	return s.terms.at(index)
}

// termsThrough returns what the stream knows of the terms up to an index.
func (s *Stream) termsThrough(index uint64) Terms {
	t := s.terms.through(index)
	return slices.Clone(t[max(0, len(t)-termRunsKept):])
}
