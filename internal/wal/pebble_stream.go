//go:build pebble

package wal

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/ident"
)

const entryHeaderBytes = 9 // term and type

// slot is what memory knows of a value.
type slot struct {
	place            uint64 // in the cache
	size, generation uint32
}

type indexed struct {
	index uint64
	slot
}

// sparse is in ascending order.
type sparse []indexed

func (m sparse) search(index uint64) (int, bool) {
	if len(m) == 0 || m[len(m)-1].index < index {
		return len(m), false
	}
	i := sort.Search(len(m), func(i int) bool { return m[i].index >= index })
	return i, m[i].index == index
}

func (m sparse) find(index uint64) *slot {
	if i, found := m.search(index); found {
		return &m[i].slot
	}
	return nil
}

type termRun struct{ from, term uint64 }

// Checkpoint is a state machine as of an entry.
type Checkpoint struct {
	Index, Term uint64
	State       []byte
	Live        []uint64
}

type trim struct {
	keepFrom uint64
	live     []uint64
}

// Stream is one replica's share of the store.
type Stream struct {
	log     *Log
	group   ident.Group
	replica ident.Replica
	state   raftpb.HardState

	checkpointIndex, checkpointTerm uint64
	checkpoint                      slot

	first        uint64
	entries      []slot
	terms        []termRun
	held, staged sparse

	entryBytes, logBytes int64
	pins                 int
	postponed            *trim
	gone, dirty, growing bool
}

func (s *Stream) Group() ident.Group          { return s.group }
func (s *Stream) Replica() ident.Replica      { return s.replica }
func (s *Stream) HardState() raftpb.HardState { return s.state }
func (s *Stream) FirstIndex() uint64          { return s.first }
func (s *Stream) LastIndex() uint64           { return s.first + uint64(len(s.entries)) - 1 }
func (s *Stream) Bytes() int64                { return s.entryBytes + s.CheckpointBytes() }
func (s *Stream) LogBytes() int64             { return s.logBytes }
func (s *Stream) CheckpointBytes() int64      { return int64(s.checkpoint.size) }
func (s *Stream) Holds(index uint64) bool     { return s.committed(index) != nil }
func (s *Stream) hasCheckpoint() bool         { return s.checkpoint.size > 0 }

func (s *Stream) Term(index uint64) (uint64, error) {
	switch {
	case index < s.first-1:
		return 0, raft.ErrCompacted
	case index > s.LastIndex():
		return 0, raft.ErrUnavailable
	}
	return s.terms[s.termRunOf(index)].term, nil
}

func (s *Stream) termRunOf(index uint64) int {
	return sort.Search(len(s.terms), func(i int) bool { return s.terms[i].from > index }) - 1
}

func (s *Stream) Append(hs raftpb.HardState, entries []raftpb.Entry) {
	for len(entries) > 0 && entries[0].Index <= s.checkpointIndex {
		entries = entries[1:]
	}
	if len(entries) > 0 {
		s.truncate(entries[0].Index)
		if l := s.log; !s.growing {
			l.growing, s.growing = append(l.growing, growth{s, l.cache.end}), true
		}
	}
	for i := range entries {
		e := &entries[i]
		if e.Index != s.LastIndex()+1 {
			s.bug("entry %d follows %d", e.Index, s.LastIndex())
		}
		s.push(e.Term, s.writeEntry(0, e))
	}
	s.writeState(hs)
}

func (s *Stream) writeEntry(generation uint32, e *raftpb.Entry) slot {
	l := s.log
	at := slot{l.cache.end, uint32(entryHeaderBytes + len(e.Data)), generation}
	b := l.cache.reserve(int(at.size))
	b = append(append(be.AppendUint64(b[:0], e.Term), byte(e.Type)), e.Data...)
	l.add(op{kind: opSetEntry, group: s.group, generation: generation, index: e.Index, value: b})
	l.counted = true
	s.account(int64(at.size))
	return at
}

func (s *Stream) account(bytes int64) {
	s.entryBytes += bytes
	s.log.stats.LiveBytes += bytes
}

func (s *Stream) push(term uint64, at slot) {
	s.entries = append(s.entries, at)
	if s.terms[len(s.terms)-1].term != term {
		s.terms = append(s.terms, termRun{s.LastIndex(), term})
	}
	s.logBytes += int64(at.size)
}

// deleter joins neighbouring releases into range deletes.
type deleter struct {
	stream *Stream
	run    op
}

func (d *deleter) release(index uint64, at slot) {
	d.stream.account(-int64(at.size))
	if d.run.kind != opDeleteEntries || d.run.generation != at.generation {
		d.end()
		d.run = op{kind: opDeleteEntries, group: d.stream.group, generation: at.generation, index: index}
	}
	d.run.last = index
}

// end must be called at each entry that is kept, and after the last.
func (d *deleter) end() {
	if d.run.kind == opDeleteEntries {
		d.stream.log.add(d.run)
		d.run.kind = opSet
	}
}

func (s *Stream) truncate(from uint64) {
	if from > s.LastIndex() {
		return
	}
	d := deleter{stream: s}
	for i, at := range s.entries[from-s.first:] {
		s.logBytes -= int64(at.size)
		d.release(from+uint64(i), at)
	}
	d.end()
	s.entries = s.entries[:from-s.first]
	s.terms = s.terms[:s.termRunOf(from-1)+1]
}

func (s *Stream) restart(index, term uint64) {
	s.checkpointIndex, s.checkpointTerm = index, term
	s.first, s.entries, s.terms = index+1, nil, []termRun{{index, term}}
	s.logBytes, s.postponed = 0, nil
}

func (s *Stream) writeState(hs raftpb.HardState) {
	if s.gone {
		s.bug("written to after it was erased")
	}
	if hs.Term < s.checkpointTerm {
		hs.Term, hs.Vote = s.checkpointTerm, raft.None
	}
	hs.Commit = min(max(hs.Commit, s.checkpointIndex), s.LastIndex())
	s.state = hs
	l := s.log
	l.begin()
	if l.counted = true; !s.dirty {
		l.dirty, s.dirty = append(l.dirty, s), true
	}
}

func (s *Stream) Erase() {
	if l := s.log; l.tombstones[s.group] < s.replica {
		l.tombstones[s.group], l.counted = s.replica, true
		l.add(op{kind: opSet, prefix: 't', group: s.group, value: be.AppendUint64(nil, uint64(s.replica))})
	}
	s.forget()
}

func (s *Stream) forget() {
	if s.gone {
		return
	}
	l := s.log
	l.add(op{kind: opDeleteAllEntries, group: s.group})
	l.add(op{kind: opDelete, prefix: 'c', group: s.group})
	l.add(op{kind: opDelete, prefix: 's', group: s.group})
	s.account(-s.entryBytes)
	s.restart(0, 0)
	s.held, s.staged, s.checkpoint, s.state, s.gone = nil, nil, slot{}, raftpb.HardState{}, true
	delete(l.streams, s.group)
}

func (s *Stream) retained(index uint64) *slot {
	switch {
	case index < s.first:
		return s.held.find(index)
	case index <= s.LastIndex():
		return &s.entries[index-s.first]
	}
	return nil
}

func (s *Stream) committed(index uint64) *slot {
	if at := s.staged.find(index); at != nil || index > s.state.Commit {
		return at
	}
	return s.retained(index)
}

func (s *Stream) bug(format string, args ...any) {
	panic(fmt.Sprintf("wal: group %d, replica %d: %s", s.group, s.replica, fmt.Sprintf(format, args...)))
}

func (s *Stream) Checkpoint(c Checkpoint, keepFrom uint64) {
	for _, at := range s.entries[s.checkpointIndex+1-s.first : c.Index+1-s.first] {
		s.logBytes -= int64(at.size)
	}
	s.writeCheckpoint(c, s.state)
	t := trim{max(s.first, min(keepFrom, c.Index+1)), c.Live}
	if s.pins == 0 {
		s.trim(t)
		return
	}
	if s.postponed != nil {
		t.keepFrom = max(t.keepFrom, s.postponed.keepFrom)
	}
	s.postponed = &trim{t.keepFrom, slices.Clone(t.live)}
}

func (s *Stream) writeCheckpoint(c Checkpoint, hs raftpb.HardState) {
	l := s.log
	head := make([]byte, 0, 32+2*len(c.Live))
	for _, n := range []uint64{uint64(s.replica), c.Index, c.Term, uint64(len(c.Live))} {
		head = binary.AppendUvarint(head, n)
	}
	var previous uint64
	for _, index := range c.Live {
		head, previous = binary.AppendUvarint(head, index-previous), index
	}
	s.checkpoint = slot{place: l.cache.end, size: uint32(len(head) + len(c.State))}
	b := l.cache.reserve(int(s.checkpoint.size))
	l.add(op{kind: opSet, prefix: 'c', group: s.group, value: append(append(b[:0], head...), c.State...)})
	s.checkpointIndex, s.checkpointTerm = c.Index, c.Term
	s.writeState(hs)
}

func (s *Stream) trim(t trim) {
	kept, d := s.held[:0], deleter{stream: s}
	sift := func(index uint64, at slot) {
		for len(t.live) > 0 && t.live[0] < index {
			t.live = t.live[1:]
		}
		if len(t.live) > 0 && t.live[0] == index {
			d.end()
			kept = append(kept, indexed{index, at})
		} else {
			d.release(index, at)
		}
	}
	for _, e := range s.held {
		sift(e.index, e.slot)
	}
	count := int(t.keepFrom - s.first)
	for i, at := range s.entries[:count] {
		sift(s.first+uint64(i), at)
	}
	d.end()
	s.held, s.entries = shrink(kept), shrink(slices.Delete(s.entries, 0, count))
	s.terms = slices.Delete(s.terms, 0, s.termRunOf(t.keepFrom-1))
	s.first = t.keepFrom
}

func shrink[T any](s []T) []T {
	if cap(s) > 2*len(s)+8 {
		return append([]T(nil), s...)
	}
	return s
}

func (s *Stream) Pin() (release func()) {
	s.pins++
	released := false
	return func() {
		if released {
			return
		}
		released = true
		s.pins--
		if t := s.postponed; s.pins == 0 && t != nil {
			s.postponed = nil
			s.trim(*t)
		}
	}
}

func (s *Stream) Stage(index uint64, data []byte) {
	i, found := s.staged.search(index)
	if found {
		return
	}
	var generation uint32
	if len(s.staged) > 0 {
		generation = s.staged[0].generation
	} else {
		s.log.generation++
		generation = s.log.generation
	}
	s.staged = slices.Insert(s.staged, i, indexed{index, s.writeEntry(generation, &raftpb.Entry{Index: index, Data: data})})
}

func (s *Stream) Unstage() {
	if !s.hasCheckpoint() {
		s.forget()
		return
	}
	s.releaseExcept(s.staged, nil)
	s.staged = nil
}

func (s *Stream) releaseExcept(all, kept sparse) {
	d := deleter{stream: s}
	for _, e := range all {
		if at := kept.find(e.index); at != nil && at.generation == e.generation {
			d.end()
		} else {
			d.release(e.index, e.slot)
		}
	}
	d.end()
}

func (s *Stream) Install(c Checkpoint, hs raftpb.HardState) {
	held := make(sparse, 0, len(c.Live))
	for _, index := range c.Live {
		at := s.committed(index)
		if at == nil {
			s.bug("snapshot at %d: live entry %d is not held", c.Index, index)
		}
		if len(held) == 0 || held[len(held)-1].index < index {
			held = append(held, indexed{index, *at})
		}
	}
	for i, at := range s.entries {
		s.held = append(s.held, indexed{s.first + uint64(i), at})
	}
	s.releaseExcept(s.held, held)
	s.releaseExcept(s.staged, held)
	s.restart(c.Index, c.Term)
	s.held, s.staged = held, nil
	s.writeCheckpoint(c, hs)
}
