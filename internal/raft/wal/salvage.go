package wal

import (
	"iter"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
)

type namedDraft struct {
	streamID
	*draft
}

// Remains is all that a read-only log has of one replica, however damaged. Its
// methods block. One that was made elsewhere has no entries.
type Remains struct {
	Group   ident.Group
	Replica ident.Replica
	// Checkpoint is zero if there is none that can be read. That of a queue has its parts in its State.
	Checkpoint Checkpoint
	// Commit and Last are those of the latest hard state that was found.
	Commit, Last uint64

	reader *Stream
	draft  draft
}

// Remains returns what a log from OpenReadOnly has of each replica, in group order.
func (l *Log) Remains() []Remains {
	var list []Remains
	for _, d := range l.drafts {
		r := Remains{Group: d.group, Replica: d.replica, Commit: d.state.Commit, Last: d.last, draft: *d.draft}
		r.reader = &Stream{log: l, group: d.group, replica: d.replica}
		if s := l.streams[d.group]; s != nil && s.replica == d.replica {
			r.Checkpoint, _ = s.ReadCheckpoint()
			if d.group != ident.MetaGroup {
				r.Checkpoint, _ = r.Checkpoint.Whole()
			}
		}
		list = append(list, r)
	}
	return list
}

// Entry returns the last record for an index that can be read, preferring one that
// is known to be committed if the checkpoint covers the index.
func (r Remains) Entry(index uint64) (raftpb.Entry, bool) {
	candidates := []*version{r.draft.bodies.latest(index), r.draft.entries.latest(index)}
	if index > r.Checkpoint.Index {
		slices.Reverse(candidates)
	}
	for _, v := range candidates {
		if v == nil {
			continue
		}
		list := []wanted{r.reader.log.want(index, v.at)}
		r.reader.read(list)
		if list[0].raw != nil {
			return list[0].entry(), true
		}
	}
	return raftpb.Entry{}, false
}

// Indexes yields, ascending, those after the checkpoint for which a record was found.
func (r Remains) Indexes() iter.Seq[uint64] {
	var indexes []uint64
	for _, v := range slices.Concat(r.draft.entries, r.draft.bodies) {
		replaced := r.draft.stateAt != place{} && v.index > r.Last && v.at.before(r.draft.stateAt)
		if v.index > r.Checkpoint.Index && !replaced {
			indexes = append(indexes, v.index)
		}
	}
	slices.Sort(indexes)
	return slices.Values(slices.Compact(indexes))
}
