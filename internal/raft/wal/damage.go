package wal

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/disk"
)

// lostKey holds a value from when recovery finds a hole until the caller has
// dealt with that, which may take more than one run.
const lostKey = "wal/lost"

// LostRecords reports that recovery found damage which it could not attribute.
// Any stream may have forgotten entries, a term or a vote, whole streams may be
// gone, and values may be older ones. Position does not show it. It stays true,
// through restarts, until AcceptLoss.
func (l *Log) LostRecords() bool { return len(l.Get(lostKey)) > 0 }

// AcceptLoss says that the caller has written all that it needs to remember of LostRecords.
func (l *Log) AcceptLoss() {
	if l.LostRecords() {
		l.Put(lostKey, nil)
	}
}

func (l *Log) writeFault(err error) {
	if errors.Is(err, disk.ErrFull) {
		l.space.grownBytes = 0
		l.setSpace(0, l.stats.TotalBytes) // The disk has said so, whatever was measured.
		return
	}
	l.stats.WriteFaults++
	l.reportFault(err)
}

func (l *Log) readFault(err error) {
	l.stats.ReadFaults++
	l.reportFault(err)
}

func (l *Log) reportFault(err error) {
	if l.options.OnFault != nil {
		l.options.OnFault(err)
	}
}

// Evacuating reports whether sound records are still to be copied out of a damaged file.
func (l *Log) Evacuating() bool {
	return slices.ContainsFunc(l.segments, func(s *segment) bool { return s.suspect && !s.evacuated })
}

// distrust has a segment evacuated. It reports the cause if it is the segment's first.
func (l *Log) distrust(s *segment, cause error) {
	if s.suspect {
		return
	}
	s.suspect, s.evacuated, l.reviewDue = true, false, true
	l.readFault(cause)
	l.flushSoon()
}

// noteDamage takes the outcome of a read. It reports an I/O error that costs more
// entries even if the segment is suspect already, since that tells of a disk that
// keeps failing.
func (s *Stream) noteDamage(list []wanted) {
	l := s.log
	faultsBefore, news := l.stats.ReadFaults, false
	for i := range list {
		w := &list[i]
		if w.fault != nil && w.segment != nil {
			l.distrust(w.segment, w.fault)
		}
		if w.raw != nil || !s.markDamaged(w.index, w.at) {
			continue
		}
		news = true
		ioError := w.fault != nil && !errors.Is(w.fault, ErrCorrupt)
		if ioError && l.stats.ReadFaults == faultsBefore {
			l.readFault(w.fault)
		}
	}
	if news && l.options.OnDamage != nil && l.ticker != nil {
		l.loop.Defer(func() { l.options.OnDamage(s) })
	}
}

// markDamaged notes that the record at a place cannot be read, and reports
// whether it is live and that is news.
func (s *Stream) markDamaged(index uint64, at place) bool {
	if at == s.checkpointAt && s.hasCheckpoint() {
		news := !s.CheckpointDamaged()
		s.damagedCheckpoint = at
		return news
	}
	if known, ok := s.damaged[index]; ok && known == at || len(s.slotsAt(index, at)) == 0 {
		return false
	}
	if s.damaged == nil {
		s.damaged = map[uint64]place{}
	}
	s.damaged[index] = at
	s.log.stats.DamagedEntries++
	return true
}

// slotsAt returns where the stream refers to a place for an index.
func (s *Stream) slotsAt(index uint64, at place) []*place {
	return slices.DeleteFunc([]*place{s.retained(index), s.staged.find(index)}, func(p *place) bool { return p == nil || *p != at })
}

// Damaged returns, ascending, the retained entries that could not be read. Staged ones
// count once they are installed.
func (s *Stream) Damaged() []uint64 {
	var indexes []uint64
	for index, at := range s.damaged {
		if slot := s.retained(index); slot != nil && *slot == at {
			indexes = append(indexes, index)
		} else if len(s.slotsAt(index, at)) == 0 {
			delete(s.damaged, index)
		}
	}
	slices.Sort(indexes)
	return indexes
}

// CheckpointDamaged reports whether neither copy of the checkpoint could be read.
// The caller should write another.
func (s *Stream) CheckpointDamaged() bool {
	return s.hasCheckpoint() && s.damagedCheckpoint == s.checkpointAt
}

// Retains reports whether the stream has an entry, sound or not, in its Raft log or below it.
func (s *Stream) Retains(index uint64) bool { return s.retained(index) != nil }

// Repair writes a Damaged entry again, and reports whether it was one. In the Raft log,
// e must have the term that the log has there. Below that it must be the committed one.
func (s *Stream) Repair(e raftpb.Entry) bool {
	old, damaged := s.damaged[e.Index]
	slot, inLog := s.retained(e.Index), e.Index >= s.first
	term, _ := s.Term(e.Index)
	if !damaged || slot == nil || *slot != old || inLog && e.Term != term {
		return false
	}
	s.log.reserve(recordOverheadBytes + len(e.Data))
	if inLog {
		*slot = s.writeEntry(&e)
	} else {
		*slot = s.writeBody(kindBody, e.Index, e.Data)
	}
	if e.Index > s.checkpointIndex {
		s.logBytes += int64(slot.size) - int64(old.size)
	}
	s.retain(*slot)
	s.release(old)
	delete(s.damaged, e.Index)
	s.log.stats.RepairedEntries++
	return true
}

// Discard drops the Raft log from an entry after the checkpoint on. The caller
// knows that the entry is not committed.
func (s *Stream) Discard(from uint64) {
	s.mustExist()
	s.log.reserveForCaller(recordOverheadBytes)
	s.truncate(from)
	s.writeState(s.state)
}

// Adopt takes another member's checkpoint, which is later than the stream's own, with its CheckpointTerms.
// If the Raft log has the checkpoint's entry, what follows that stays. Otherwise
// all of it is superseded, as by Install. Live entries that the stream does not
// hold become Damaged.
func (s *Stream) Adopt(c Checkpoint, terms Terms) {
	s.mustExist()
	for index := min(s.LastIndex(), c.Index); index > s.state.Commit; index-- {
		if s.terms.at(index) == terms.at(index) {
			s.state.Commit = index // The logs agree up to here, so Holds may count on those entries.
		}
	}
	term, err := s.Term(c.Index)
	matches := err == nil && term == c.Term
	for _, index := range c.Live {
		switch {
		case matches && !s.Retains(index):
			s.held.add(index, s.writeLost(index))
			s.markDamaged(index, *s.held.find(index))
		case !matches && !s.Holds(index):
			s.staged.add(index, s.writeLost(index))
			s.markDamaged(index, *s.staged.find(index))
		}
	}
	if matches {
		s.Checkpoint(c, c.Index+1)
	} else {
		s.Install(c, s.state)
	}
}

// writeLost records that the stream lacks a committed entry. The record outranks
// any other that a file may still have for that index.
func (s *Stream) writeLost(index uint64) place {
	s.log.reserve(recordOverheadBytes)
	at := s.writeBody(kindLost, index, nil)
	s.retain(at)
	return at
}
