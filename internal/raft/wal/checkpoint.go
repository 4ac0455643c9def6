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
	// Parts, unless it is nil, is the rest of State. All of it has been written. See parts.go.
	Parts *Parts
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
	s.writeCheckpoint(c, s.state, s.log.reserveForCaller)
	s.trim(max(s.first, min(keepFrom, c.Index+1)), c.Live)
	s.ageFromNow()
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

func (s *Stream) writeCheckpoint(c Checkpoint, hs raftpb.HardState, reserve func(bytes int)) {
	l := s.log
	s.checkpointIndex, s.checkpointTerm, s.checkpointed = c.Index, c.Term, l.reclaimer.traffic
	lists := wire.Ascending(s.termsThrough(c.Index).Append(nil), c.Live)
	parts := c.Parts.name()
	lists = append(lists, continuation(c.State, parts.first, parts.count)...)
	reserve(2*recordOverheadBytes + len(lists) + len(c.State))
	b := wire.Uint(wire.Uint(l.beginRecord(kindCheckpoint, s.group, s.replica), c.Index), c.Term)
	s.setCheckpointPlace(l.endRecord(append(append(b, lists...), c.State...)))
	s.setParts(c.Parts)
	s.writeState(hs)
}

func (s *Stream) setCheckpointPlace(at place) {
	s.log.reclaimer.checkpointBytes += int64(at.size) - int64(s.checkpointAt.size)
	s.checkpointAt = s.log.replace(s.checkpointAt, at)
}

// trim lets go of all below keepFrom that is not live.
func (s *Stream) trim(keepFrom uint64, live []uint64) {
	// Filtering in place is safe because kept never overtakes the reading.
	kept := sparse{s.held.indexes[:0], s.held.places[:0]}
	sift := func(index uint64, at place) {
		for len(live) > 0 && live[0] < index {
			live = live[1:]
		}
		if len(live) > 0 && live[0] == index {
			kept.indexes, kept.places = append(kept.indexes, index), append(kept.places, at)
		} else {
			s.release(at)
		}
	}
	for i, index := range s.held.indexes {
		sift(index, s.held.places[i])
	}
	count := int(keepFrom - s.first)
	for i, at := range s.entries[:count] {
		sift(s.first+uint64(i), at)
	}
	s.held = sparse{shrink(kept.indexes), shrink(kept.places)}
	s.entries = shrink(slices.Delete(s.entries, 0, count))
	s.terms = s.terms.trim(keepFrom - 1)
	s.first = keepFrom
}
