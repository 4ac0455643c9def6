package wal

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

// A shelf is a stream that stands for the copies of several groups, its seats. A seat has no stream, unless it has bodies.
// The records of the stream that it once had are not live, and may be anywhere in the files. So the log must know the seats.
//
// Each shelf has a slot, which is a value that lists them. A shelf exists exactly while a slot names it. Slots are used again,
// so shelves need no tombstones, and any number of them may come and go.

// SeatBytes is about the most that one seat adds to a write, apart from its state.
const SeatBytes = 64

const slotPrefix = "wal/shelf/"

func slotKey(slot int) string { return slotPrefix + strconv.Itoa(slot) }

// slots is the part of a Log that knows the shelves.
type slots struct {
	of    map[ident.Group]int
	free  []int
	count int // of those that were ever written
}

// slotValue is what a slot says.
type slotValue struct {
	streamID
	seats, withStreams []uint64
}

func decodeSlot(data []byte) (v slotValue, ok bool) {
	in := wire.NewReader(data)
	v = slotValue{streamID{ident.Group(in.Uint()), ident.Replica(in.Uint())}, in.Ascending(1, math.MaxUint64), in.Ascending(1, math.MaxUint64)}
	return v, in.Err() == nil
}

// SetSeats records the groups that a shelf stands for, and those of them that keep their streams. Both are in order.
// A shelf without seats is gone after a restart.
func (s *Stream) SetSeats(groups, withStreams []uint64) {
	sl := &s.log.slots
	slot, hasSlot := sl.of[s.group]
	switch last := len(sl.free) - 1; {
	case len(groups) == 0:
		if hasSlot {
			delete(sl.of, s.group)
			sl.free = append(sl.free, slot)
			s.log.PutCounted(slotKey(slot), nil)
		}
		return
	case hasSlot:
	case last >= 0:
		slot, sl.free = sl.free[last], sl.free[:last]
	default:
		slot, sl.count = sl.count, sl.count+1
	}
	sl.of[s.group] = slot
	b := wire.Uint(wire.Uint(make([]byte, 0, 32+3*len(groups)), s.group), s.replica)
	s.log.PutCounted(slotKey(slot), wire.Ascending(wire.Ascending(b, groups), withStreams))
}

// Seats returns what SetSeats was last given.
func (s *Stream) Seats() (groups, withStreams []uint64) {
	if slot, hasSlot := s.log.slots.of[s.group]; hasSlot {
		v, _ := decodeSlot(s.log.Get(slotKey(slot)))
		return v.seats, v.withStreams
	}
	return nil, nil
}

// heldGroups returns, in order, the groups that have a stream or a seat.
func (l *Log) heldGroups() (held []ident.Group) {
	for g, s := range l.streams {
		held = append(held, g)
		seats, _ := s.Seats()
		for _, seat := range seats {
			held = append(held, ident.Group(seat))
		}
	}
	slices.Sort(held)
	return held
}

// sortOutShelves drops the drafts of shelves that are gone, and those that seats have left behind.
//
// A hole after a slot may hide that some seats have left, and the shelf's later entries are not theirs. So that shelf is
// lost, like any stream whose checkpoint is. What is left of its seats' own streams then counts, as on an older disk.
func (p *replay) sortOutShelves() {
	l, shelves := p.log, map[streamID]bool{}
	superseded := map[ident.Group]ident.Replica{} // the last that a seat stands in for; an earlier one is here if its tombstone is lost
	for key := range l.values {
		if number, isSlot := strings.CutPrefix(key, slotPrefix); isSlot {
			slot, _ := strconv.Atoi(number)
			l.slots.count = max(l.slots.count, slot+1)
		}
	}
	for slot := range l.slots.count {
		value := l.values[slotKey(slot)]
		v, ok := decodeSlot(value.data)
		d := p.drafts[v.streamID]
		if !ok || d == nil || d.checkpointAt == (place{}) || slices.ContainsFunc(p.holes, value.at.before) {
			l.slots.free = append(l.slots.free, slot)
			if len(value.data) > 0 {
				p.lost, p.lostSlots = true, append(p.lostSlots, slot)
			}
			continue
		}
		l.slots.of[v.group], shelves[v.streamID] = slot, true
		for _, g := range v.seats {
			superseded[ident.Group(g)] = v.replica
		}
		for _, g := range v.withStreams {
			superseded[ident.Group(g)] = v.replica - 1
		}
	}
	for id := range p.drafts {
		if id.group.IsShelf() && !shelves[id] || id.replica <= superseded[id.group] {
			delete(p.drafts, id)
		}
	}
}

// loseSlot frees that of a shelf whose stream cannot be built, if the group is one.
func (p *replay) loseSlot(g ident.Group) {
	if sl := &p.log.slots; g.IsShelf() {
		sl.free, p.lostSlots = append(sl.free, sl.of[g]), append(p.lostSlots, sl.of[g])
		delete(sl.of, g)
	}
}

// Stream returns a group's, or nil.
func (l *Log) Stream(g ident.Group) *Stream { return l.streams[g] }

// Atomically has all that write puts in the log go into one batch, so that a crash leaves all of it or none.
// If that is more than about so many bytes, the segment may overflow.
func (l *Log) Atomically(bytes int, write func()) {
	l.reserveForCaller(bytes)
	was := l.holdsBatch
	l.holdsBatch = true
	write()
	l.holdsBatch = was
}

// EraseReplica is Stream.Erase for a copy that need not have a stream.
func (l *Log) EraseReplica(g ident.Group, r ident.Replica) {
	if l.Erased(g) < r {
		l.reserveForCaller(recordOverheadBytes)
		l.reclaimer.traffic += traffic(l.writeTombstone(g, r).size)
	}
	if s := l.streams[g]; s != nil && s.replica == r {
		s.Forget()
	}
}

// BytesOf is the size on disk of some entries that the stream retains.
func (s *Stream) BytesOf(indexes []uint64) (bytes int64) {
	for _, index := range indexes {
		if at := s.retained(index); at != nil {
			bytes += int64(at.size)
		}
	}
	return bytes
}

// InstallWithLog is Install for a stream that is to have a Raft log too. That may begin before the snapshot's
// entry, and is kept from there until a restart. The stream's own log must end no later than the snapshot.
func (s *Stream) InstallWithLog(snap Snapshot, entries []raftpb.Entry, hs raftpb.HardState) {
	for len(entries) > 0 && entries[0].Index <= s.LastIndex() {
		entries = entries[1:]
	}
	l := s.log
	l.Atomically(snap.InstallBytes()+len(entries)*2*recordOverheadBytes, func() {
		start, before := l.head().usedBytes, snap
		if len(entries) > 0 && entries[0].Index <= snap.Index {
			before.Index = entries[0].Index - 1
			before.Term, before.Terms = snap.Terms.at(before.Index), snap.Terms.through(before.Index)
		}
		s.adopt(before)
		for i := range entries {
			l.reserve(recordOverheadBytes + len(entries[i].Data))
			at := s.writeEntry(&entries[i])
			if s.push(entries[i].Term, at); entries[i].Type == EntryWithheld {
				s.addHole(entries[i].Index, at)
			}
		}
		l.reclaimer.traffic += traffic(l.head().usedBytes - start)
		s.state = hs
		s.Checkpoint(snap.Checkpoint, s.first)
	})
}
