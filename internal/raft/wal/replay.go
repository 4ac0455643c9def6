package wal

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
)

// replay gathers the last statement of every fact, and only then builds the
// streams. Copying has put records out of order, and freeing has left gaps, so
// nothing short of the whole log need make sense.
type replay struct {
	log      *Log
	drafts   map[streamID]*draft
	manifest []byte
}

type streamID struct {
	group   ident.Group
	replica ident.Replica
}

// draft is all that the log says about one stream.
type draft struct {
	state                 raftpb.HardState
	last, checkpointIndex uint64
	stateAt, checkpointAt place
	entries, bodies       versions
}

// version is one of the records that were written for an index.
type version struct {
	index, term uint64
	at          place
}

type versions []version

func (vs versions) sort() {
	slices.SortFunc(vs, func(a, b version) int {
		return cmp.Or(cmp.Compare(a.index, b.index), cmp.Compare(a.at.segment, b.at.segment), cmp.Compare(a.at.offset, b.at.offset))
	})
}

// latest returns the last record written for an index, or nil.
func (vs versions) latest(index uint64) *version {
	after := sort.Search(len(vs), func(i int) bool { return vs[i].index > index })
	if after == 0 || vs[after-1].index != index {
		return nil
	}
	return &vs[after-1]
}

func newReplay(l *Log) replay { return replay{log: l, drafts: map[streamID]*draft{}} }

// add reports whether the record is well formed.
func (p *replay) add(raw []byte, at place) bool {
	r, ok := decodeRecord(raw)
	if !ok {
		return false
	}
	switch l := p.log; r.kind {
	case kindManifest:
		p.manifest = slices.Clone(r.payload)
	case kindValue:
		l.values[string(r.key)] = value{slices.Clone(r.payload), at}
	case kindTombstone:
		if r.replica >= l.Erased(r.group) {
			l.tombstones[r.group] = tombstone{r.replica, at}
		}
	default:
		id := streamID{r.group, r.replica}
		d := p.drafts[id]
		if d == nil {
			d = &draft{}
			p.drafts[id] = d
		}
		d.add(r, at)
	}
	return true
}

func (d *draft) add(r record, at place) {
	switch r.kind {
	case kindState:
		d.state, d.last, d.stateAt = r.state, r.index, at
	case kindCheckpoint:
		d.checkpointIndex, d.checkpointAt = r.index, at
	case kindEntry:
		d.entries = append(d.entries, version{r.index, r.term, at})
	case kindBody:
		d.bodies = append(d.bodies, version{r.index, 0, at})
	}
}

func (p *replay) finish() error {
	l := p.log
	for _, t := range l.tombstones {
		l.retain(t.at)
	}
	for _, v := range l.values {
		l.retain(v.at)
	}
	ids := slices.SortedFunc(maps.Keys(p.drafts), func(a, b streamID) int {
		return cmp.Or(cmp.Compare(a.group, b.group), cmp.Compare(a.replica, b.replica))
	})
	for _, id := range ids {
		d := p.drafts[id]
		delete(p.drafts, id)
		if d.checkpointAt == (place{}) || id.replica <= l.Erased(id.group) {
			continue
		}
		if l.streams[id.group] != nil {
			return corrupt("group %d has two replicas", id.group)
		}
		if err := d.build(l.Create(id.group, id.replica)); err != nil {
			return err
		}
	}
	return nil
}

func (d *draft) build(s *Stream) error {
	s.checkpointIndex = d.checkpointIndex
	s.setCheckpointPlace(d.checkpointAt)
	c, err := s.LoadCheckpoint()
	if err != nil {
		return err
	}
	if d.stateAt == (place{}) || d.last < c.Index || d.last+1 == 0 {
		return corrupt("group %d has no state to match its checkpoint", s.group)
	}
	s.restart(c.Index, c.Term)
	d.entries.sort()
	d.bodies.sort()
	if n := len(d.bodies); n > 0 {
		s.everStaged = d.bodies[n-1].index
	}

	live := slices.Compact(c.Live)
	s.held = sparse{live, make([]place, len(live))}
	for i, index := range live {
		// A body is a committed entry for certain. The Raft log may have taken
		// a doomed entry at the same index, even after the body was staged.
		v := cmp.Or(d.bodies.latest(index), d.entries.latest(index))
		if v == nil {
			return corrupt("group %d lacks live entry %d", s.group, index)
		}
		s.held.places[i] = v.at
		s.retain(v.at)
	}
	for s.LastIndex() < d.last {
		v := d.entries.latest(s.LastIndex() + 1)
		if v == nil {
			return corrupt("group %d lacks entry %d", s.group, s.LastIndex()+1)
		}
		s.push(v.term, v.at)
	}
	s.setState(d.state)
	s.stateAt = s.log.replace(place{}, d.stateAt)
	return nil
}
