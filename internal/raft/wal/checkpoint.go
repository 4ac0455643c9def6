package wal

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/wire"
)

// Checkpoint is a state machine as of an entry.
type Checkpoint struct {
	Index, Term uint64
	State       []byte
	// Live lists, in ascending order, the entries up to Index whose data the
	// state still refers to.
	Live []uint64
}

// trim says what a checkpoint lets go: all below keepFrom that is not live.
type trim struct {
	keepFrom uint64
	live     []uint64
}

// Checkpoint saves c, whose Index must be committed and in the log. It releases
// the entries up to c.Index, except for c.Live and, until a restart, those from
// keepFrom on. It may be repeated at the same Index.
func (s *Stream) Checkpoint(c Checkpoint, keepFrom uint64) {
	s.mustExist()
	if term, err := s.Term(c.Index); err != nil || term != c.Term || c.Index < s.checkpointIndex {
		s.bug("checkpoint at %d, term %d; the log has term %d there, and runs from a checkpoint at %d to %d",
			c.Index, c.Term, term, s.checkpointIndex, s.LastIndex())
	}
	s.mustRetain(c)
	for _, at := range s.entries[s.checkpointIndex+1-s.first : c.Index+1-s.first] {
		s.logBytes -= int64(at.size)
	}
	s.writeCheckpoint(c, s.state)

	t := trim{max(s.first, min(keepFrom, c.Index+1)), c.Live}
	if s.pins > 0 {
		if s.postponed != nil {
			t.keepFrom = max(t.keepFrom, s.postponed.keepFrom)
		}
		s.postponed = &trim{t.keepFrom, slices.Clone(t.live)}
		return
	}
	s.trim(t)
}

// mustRetain stops a checkpoint that could not be recovered from reaching the disk.
func (s *Stream) mustRetain(c Checkpoint) {
	held := s.held.indexes
	var previous uint64
	for _, index := range c.Live {
		for len(held) > 0 && held[0] < index {
			held = held[1:]
		}
		retained := index >= s.first || len(held) > 0 && held[0] == index
		if !retained || index < previous || index > c.Index {
			s.bug("checkpoint at %d: live entry %d, after %d, is out of order or not retained", c.Index, index, previous)
		}
		previous = index
	}
}

func (s *Stream) writeCheckpoint(c Checkpoint, hs raftpb.HardState) {
	l := s.log
	s.checkpointIndex, s.checkpointTerm, s.checkpointed = c.Index, c.Term, l.traffic
	lists := wire.Ascending(s.CheckpointTerms().Append(nil), c.Live)
	l.reserveForCaller(2*recordOverheadBytes + len(lists) + len(c.State))
	b := wire.Uint(wire.Uint(l.beginRecord(kindCheckpoint, s.group, s.replica), c.Index), c.Term)
	s.setCheckpointPlace(l.endRecord(append(append(b, lists...), c.State...)))
	s.writeState(hs)
}

func (s *Stream) setCheckpointPlace(at place) {
	s.log.checkpointBytes += int64(at.size) - s.CheckpointBytes()
	s.checkpointAt = s.log.replace(s.checkpointAt, at)
}

func (s *Stream) trim(t trim) {
	// Filtering in place is safe because kept never overtakes the reading.
	kept := sparse{s.held.indexes[:0], s.held.places[:0]}
	sift := func(index uint64, at place) {
		for len(t.live) > 0 && t.live[0] < index {
			t.live = t.live[1:]
		}
		if len(t.live) > 0 && t.live[0] == index {
			kept.indexes, kept.places = append(kept.indexes, index), append(kept.places, at)
		} else {
			s.release(at)
		}
	}
	for i, index := range s.held.indexes {
		sift(index, s.held.places[i])
	}
	count := int(t.keepFrom - s.first)
	for i, at := range s.entries[:count] {
		sift(s.first+uint64(i), at)
	}
	s.held = sparse{shrink(kept.indexes), shrink(kept.places)}
	s.entries = shrink(slices.Delete(s.entries, 0, count))
	s.terms = s.terms.trim(t.keepFrom - 1)
	s.first = t.keepFrom
}

// Pin makes Checkpoint postpone its releases until every pin is released, so
// that a transfer can go on reading what an earlier state referred to.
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

// Stage saves the data of a committed entry for a later Install, without
// disturbing the Raft log. It is cheapest in ascending order.
func (s *Stream) Stage(index uint64, data []byte) {
	s.mustExist()
	if s.staged.find(index) != nil {
		return
	}
	l := s.log
	l.reserveForCaller(recordOverheadBytes + len(data))
	at := s.writeBody(kindBody, index, data)
	l.traffic += traffic(at.size)
	l.open.coldBytes += int(at.size)
	s.staged.add(index, at)
	s.retain(at)
}

// EverStaged returns the highest index that was staged, even if it was dropped
// since. Up to there, a restart may take a staged body in place of an entry.
func (s *Stream) EverStaged() uint64 { return s.everStaged }

// Holds reports whether Install could count on an entry: it is staged, or is
// retained and known to be committed.
func (s *Stream) Holds(index uint64) bool { return s.committed(index) != nil }

func (s *Stream) committed(index uint64) *place {
	if at := s.staged.find(index); at != nil || index > s.state.Commit {
		return at
	}
	return s.retained(index)
}

// Unstage drops what is staged. A stream that has no checkpoint is forgotten,
// without a tombstone.
func (s *Stream) Unstage() {
	if !s.hasCheckpoint() {
		s.Forget()
		return
	}
	for _, at := range s.staged.places {
		s.release(at)
	}
	s.staged = sparse{}
}

// Install atomically replaces all that the stream has, staged entries included,
// by a snapshot. Holds must be true of every entry in c.Live.
func (s *Stream) Install(c Checkpoint, hs raftpb.HardState) {
	s.mustExist()
	held := s.hold(c)
	s.releaseEntries()
	s.restart(c.Index, c.Term)
	s.held = held
	s.writeCheckpoint(c, hs)
	s.log.traffic += traffic(s.checkpointAt.size)
}

// hold returns the places of a snapshot's live entries, retained once more than
// the rest of the stream accounts for.
func (s *Stream) hold(c Checkpoint) sparse {
	// A new copy has staged exactly these. For a million, looking each up would
	// hold up the loop.
	if n := len(c.Live); n > 0 && c.Live[n-1] <= c.Index && slices.Equal(c.Live, s.staged.indexes) {
		held := s.staged
		s.staged = sparse{}
		return held
	}
	held := sparse{make([]uint64, 0, len(c.Live)), make([]place, 0, len(c.Live))}
	var previous uint64
	for _, index := range c.Live {
		at := s.committed(index)
		if at == nil || index < previous || index > c.Index {
			s.bug("snapshot at %d: live entry %d, after %d, is out of order or not held", c.Index, index, previous)
		}
		if index > previous {
			held.add(index, *at)
			s.retain(*at)
		}
		previous = index
	}
	return held
}
