package wal

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

// A tombstone is never forgotten, since no message can be shown to be the last that could make its
// replica again. Instead the tombstones of deleted groups are merged: one then stands for a whole span
// of IDs, in which every group has been deleted. So their number follows that of the living groups.
//
// Invariants: Erased never falls, and it is below the replica of the group's stream, if there is one.
// So a merge neither revives nor erases anything.

// mergedKey holds all the merged tombstones.
const mergedKey = "wal/tombstones"

type tombstone struct {
	replica ident.Replica
	at      place
}

// mergedTombstone has the highest replica of the tombstones that it replaced.
type mergedTombstone struct {
	ident.GroupSpan
	replica ident.Replica
}

func (m mergedTombstone) join(next mergedTombstone) mergedTombstone {
	m.To, m.replica = max(m.To, next.To), max(m.replica, next.replica)
	return m
}

// Erased returns the highest replica of g ever erased here, or 0. For a deleted group it may return a higher one.
func (l *Log) Erased(g ident.Group) ident.Replica {
	return max(l.tombstones[g].replica, l.erasedByMerge(g))
}

func (l *Log) erasedByMerge(g ident.Group) ident.Replica {
	i := sort.Search(len(l.merged), func(i int) bool { return g < l.merged[i].To })
	if i == len(l.merged) || g < l.merged[i].From {
		return 0
	}
	return l.merged[i].replica
}

func (l *Log) writeTombstone(g ident.Group, r ident.Replica) place {
	at := l.replace(l.tombstones[g].at, l.endRecord(l.beginRecord(kindTombstone, g, r)))
	l.tombstones[g] = tombstone{r, at}
	return at
}

// Tombstones counts the tombstones, each merged one as one.
func (l *Log) Tombstones() int { return len(l.tombstones) + len(l.merged) }

// ErasedGroups returns the first group of each tombstone, in order.
func (l *Log) ErasedGroups() []ident.Group {
	groups := slices.Collect(maps.Keys(l.tombstones))
	for _, m := range l.merged {
		groups = append(groups, m.From)
	}
	slices.Sort(groups)
	return groups
}

// MergeTombstones merges those that lie in one span, unless a stream or a seat lies between them. The caller
// has committed proof that every group in the spans was deleted. A tombstone above replicaMax is left as it is.
func (l *Log) MergeTombstones(deleted []ident.GroupSpan, replicaMax ident.Replica) {
	parts := slices.Clone(l.merged)
	for g, t := range l.tombstones {
		if t.replica <= replicaMax {
			parts = append(parts, mergedTombstone{ident.GroupSpan{From: g, To: g + 1}, t.replica})
		}
	}
	merged := mergeTombstones(parts, deleted, l.heldGroups())
	if slices.Equal(merged, l.merged) {
		return
	}
	l.merged = merged
	l.Put(mergedKey, encodeMerged(merged))
	for g, t := range l.tombstones {
		if t.replica <= l.erasedByMerge(g) {
			l.release(t.at)
			delete(l.tombstones, g)
		}
	}
}

// mergeTombstones returns the merged tombstones that some parts make. A single one that joins no other is left out.
func mergeTombstones(parts []mergedTombstone, deleted []ident.GroupSpan, held []ident.Group) (merged []mergedTombstone) {
	mayCover := func(span ident.GroupSpan) bool {
		i, _ := slices.BinarySearch(held, span.From)
		j := sort.Search(len(deleted), func(j int) bool { return span.To <= deleted[j].To })
		isHeld := i < len(held) && held[i] < span.To
		return !isHeld && j < len(deleted) && deleted[j].From <= span.From
	}
	slices.SortFunc(parts, func(a, b mergedTombstone) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(b.To, a.To)) })
	for _, part := range parts {
		switch last := len(merged) - 1; {
		case last >= 0 && mayCover(merged[last].join(part).GroupSpan):
			merged[last] = merged[last].join(part)
		case last < 0 || merged[last].To <= part.From:
			merged = append(merged, part)
		}
	}
	return slices.DeleteFunc(merged, func(m mergedTombstone) bool { return m.To == m.From+1 })
}

func encodeMerged(merged []mergedTombstone) (b []byte) {
	var end ident.Group
	for _, m := range merged {
		b, end = wire.Uint(wire.Uint(wire.Uint(b, m.From-end), m.To-m.From), m.replica), m.To
	}
	return b
}

// readMerged follows the replay, which has also found the tombstones that were merged but not yet overwritten.
func (l *Log) readMerged() error {
	r := wire.NewReader(l.Get(mergedKey))
	for end := ident.Group(0); r.Len() > 0; {
		from := end + ident.Group(r.Uint())
		end = from + ident.Group(r.Uint())
		l.merged = append(l.merged, mergedTombstone{ident.GroupSpan{From: from, To: end}, ident.Replica(r.Uint())})
	}
	if r.Err() != nil {
		return corrupt("the merged tombstones are malformed")
	}
	maps.DeleteFunc(l.tombstones, func(g ident.Group, t tombstone) bool { return t.replica <= l.erasedByMerge(g) })
	return nil
}
