package meta

import (
	"cmp"
	"math"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
)

// A group's ID is the identity of one declaration. It is in every copy, record and message of the queue.
//
// The metadata can lose entries: its voters may return from backups, or it may be recovered from a minority.
// A counter would then give the IDs of living queues to new ones, and take those queues for deleted. So
// each leader continues from a random distance above the last ID, and the state lists the IDs that it has
// really issued. Another history's IDs are not in that list.

// leapShift leaves room for about a million leaders, each with one of 2^43 distances. Later ones leap less far.
const leapShift = 21

// issuer hands out the IDs of groups, and remembers which they were.
type issuer struct {
	// NextGroup is above every ID in Issued.
	NextGroup ident.Group
	// Leap is the Entry.Leap of the leader that may continue at NextGroup.
	Leap uint64
	// Issued is in order, and has one span for each leader that has declared a queue.
	Issued []ident.GroupSpan
}

// issue returns a new ID. leap is that of the entry which is being applied.
func (is *issuer) issue(leap uint64) ident.Group {
	if leap != is.Leap {
		is.Leap = leap
		is.NextGroup += ident.Group(leap % (uint64(math.MaxUint64-is.NextGroup) >> leapShift))
	}
	g := is.NextGroup
	is.NextGroup++
	is.insert(g)
	return g
}

// adopt takes over an ID of another history. The IDs that follow it may be in use there, so the next one leaps again.
func (is *issuer) adopt(g ident.Group) {
	if g >= is.NextGroup {
		is.NextGroup, is.Leap = g+1, 0
	}
	is.insert(g)
}

// search returns the span that has g, or the place where such a span would be.
func (is *issuer) search(g ident.Group) (int, bool) {
	i, _ := slices.BinarySearchFunc(is.Issued, g, func(span ident.GroupSpan, g ident.Group) int { return cmp.Compare(span.To-1, g) })
	return i, i < len(is.Issued) && is.Issued[i].From <= g
}

func (is *issuer) hasIssued(g ident.Group) bool {
	_, found := is.search(g)
	return found
}

func (is *issuer) insert(g ident.Group) {
	i, _ := is.search(g)
	if i > 0 && is.Issued[i-1].To == g {
		is.Issued[i-1].To++
	} else {
		is.Issued = slices.Insert(is.Issued, i, ident.GroupSpan{From: g, To: g + 1})
	}
	if i > 0 && i < len(is.Issued) && is.Issued[i-1].To == is.Issued[i].From {
		is.Issued = slices.Replace(is.Issued, i-1, i+1, ident.GroupSpan{From: is.Issued[i-1].From, To: is.Issued[i].To})
	}
}

// disown takes an ID off the list, as if another history had issued it.
func (is *issuer) disown(g ident.Group) {
	if i, found := is.search(g); found {
		rest := []ident.GroupSpan{{From: is.Issued[i].From, To: g}, {From: g + 1, To: is.Issued[i].To}}
		is.Issued = slices.Replace(is.Issued, i, i+1, without(rest, func(span ident.GroupSpan) bool { return span.From == span.To })...)
	}
}

// Deleted reports whether this history has both declared a group and committed its deletion.
// Nothing else is a reason to erase all of a queue's copies.
func (s *State) Deleted(g ident.Group) bool { return s.Groups.hasIssued(g) && !s.Queues.records.Has(g) }

// DeletedSpans returns the widest spans of Deleted groups that include any of some groups, which are in order.
func (s *State) DeletedSpans(groups []ident.Group) (spans []ident.GroupSpan) {
	for _, g := range groups {
		isCovered := len(spans) > 0 && g < spans[len(spans)-1].To
		if isCovered || !s.Deleted(g) {
			continue
		}
		i, _ := s.Groups.search(g)
		issued := s.Groups.Issued[i]
		below, above := s.Queues.records.slots.Neighbours(g)
		spans = append(spans, ident.GroupSpan{From: max(issued.From, below+1), To: min(issued.To, above)})
	}
	return spans
}

// Forgot reports whether this history has never declared a group. If the group has copies
// all the same, the entries that declared it were lost.
func (s *State) Forgot(g ident.Group) bool { return g > ident.MetaGroup && !s.Groups.hasIssued(g) }
