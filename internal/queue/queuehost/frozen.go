package queuehost

import (
	"bytes"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/raft/cold"
)

// A backup holds its queues only while their states are frozen, which takes no message to a follower. It fetches them afterwards.
// A leader that then shows that it still leads had not been deposed at the freeze either.

const (
	// frozenLasts is how long a state is kept that nobody fetches.
	frozenLasts = 2 * time.Minute
	// keptBytesMax bounds the entries that a node keeps for frozen states, and keptStateBytesMax the states for which it does.
	keptBytesMax, keptStateBytesMax = 32 << 20, 8 << 10
)

// keptEntries are copies of the recent entries that a queue's latest frozen state needs. Their messages may be consumed before they are read.
type keptEntries struct {
	number, term uint64
	byIndex      map[uint64][]byte
}

type frozenKey struct {
	number uint64
	group  ident.Group
}

// frozenState has its times as in BackupSnapshot.
type frozenState struct {
	leader                *leader // nil for a seat
	term                  uint64
	nowMillis, unixMillis int64
	roughBytes            int
	encode                func() ([]byte, []uint64, cold.Set)
}

// freeze follows isReady.
func (l lead) freeze() frozenState {
	if l.leader != nil {
		return l.leader.freeze()
	}
	s, state := l.shelf, queue.SpelledOut(l.shelf.seats.SeatState(l.seat)) // An answer without a state is a refusal.
	frozen := frozenState{term: l.term, unixMillis: s.host.loop.Wall().UnixMilli(), roughBytes: len(state)}
	frozen.encode = func() ([]byte, []uint64, cold.Set) { return state, nil, nil }
	if s.stateOf(l.seat).Timed() {
		frozen.nowMillis = s.clock.nowMillis() + readNote(s.seats.SeatNote(l.seat)).aheadMillis
	}
	return frozen
}

func (l *leader) freeze() frozenState {
	s := frozenState{leader: l, term: l.term, unixMillis: l.host.loop.Wall().UnixMilli()}
	if l.timed() {
		s.nowMillis = l.clock.nowMillis()
	}
	s.roughBytes, s.encode = l.Snapshot()
	return s
}

// freezeAll first lets what is on its way through the log apply, if it begins a hold. It leaves out a leader that is still taking over.
func (h *Host) freezeAll(q BackupQuestion, done func(BackupAnswer)) {
	var unsettled []ident.Group
	for _, g := range q.Freeze {
		if l := h.leadOf(g).leader; q.Hold > 0 && l != nil && l.mayFreeUnderHold() {
			unsettled = append(unsettled, g)
		}
	}
	h.checkLeads(unsettled, func([]uint64) {
		if h.backups.frozen == nil {
			h.backups.frozen = map[frozenKey]frozenState{}
		}
		var answer BackupAnswer
		for _, g := range q.Freeze {
			l, key := h.leadOf(g), frozenKey{q.Frozen, g}
			if !l.isReady() {
				continue
			}
			if _, isKept := h.backups.frozen[key]; !isKept { // A repeat of the question may come late.
				state := l.freeze()
				if !q.Marks && state.roughBytes <= keptStateBytesMax && l.shelf == nil {
					h.keepEntries(key, &state)
				}
				h.backups.frozen[key] = state
			}
			answer.Frozen = append(answer.Frozen, g)
		}
		h.loop.After(frozenLasts, func() { h.thaw(q.Frozen, q.Freeze) })
		done(answer)
	})
}

func (h *Host) keepEntries(key frozenKey, s *frozenState) {
	state, live, blocks := s.encode()
	s.encode = func() ([]byte, []uint64, cold.Set) { return state, live, blocks }
	h.dropEntries(key.group)
	kept := keptEntries{key.number, s.term, map[uint64][]byte{}}
	for _, index := range live {
		if entry, isCached := s.leader.group.Cached(index); isCached && h.backups.keptBytes+len(entry) <= keptBytesMax {
			kept.byIndex[index] = bytes.Clone(entry)
			h.backups.keptBytes += len(entry)
		}
	}
	if len(kept.byIndex) == 0 {
		return
	}
	if h.backups.kept == nil {
		h.backups.kept = map[ident.Group]keptEntries{}
	}
	h.backups.kept[key.group] = kept
}

func (h *Host) dropEntries(g ident.Group) {
	for _, entry := range h.backups.kept[g].byIndex {
		h.backups.keptBytes -= len(entry)
	}
	if delete(h.backups.kept, g); len(h.backups.kept) == 0 {
		h.backups.kept = nil
	}
}

// keptEntry returns nil unless the read is for one of those.
func (h *Host) keptEntry(r BackupRead) []byte {
	if kept := h.backups.kept[r.Group]; kept.term == r.Term {
		return kept.byIndex[r.Entry]
	}
	return nil
}

func (h *Host) thaw(number uint64, groups []ident.Group) {
	for _, g := range groups {
		if delete(h.backups.frozen, frozenKey{number, g}); h.backups.kept[g].number == number {
			h.dropEntries(g)
		}
	}
	if len(h.backups.frozen) == 0 {
		h.backups.frozen = nil
	}
}
