package wal

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/wire"
)

// Snapshot is a checkpoint on its way from one member of a group to another.
type Snapshot struct {
	Checkpoint
	// Terms are those of the entries up to Index, as far back as the sender knows them.
	Terms Terms
	// Bodies has the data of the first few of Live.
	Bodies [][]byte
	// Rest names the parts that have yet to be fetched from the sender, if there are any. Install needs them as Parts.
	Rest Rest
}

// Rest names the parts of a state, and says roughly how large they are.
type Rest struct{ ID, Bytes uint64 }

// restBytesMax keeps sums of sizes far from overflow.
const restBytesMax = 1 << 50

// Append encodes s.
func (s Snapshot) Append(b []byte) []byte {
	b = wire.Ascending(s.Terms.Append(wire.Uint(wire.Uint(b, s.Index), s.Term)), s.Live)
	before := continuation(s.State, s.Rest.ID, s.Rest.Bytes)
	b = append(append(wire.Count(b, len(before)+len(s.State)), before...), s.State...)
	b = wire.Count(b, len(s.Bodies))
	for _, body := range s.Bodies {
		b = wire.Bytes(b, body)
	}
	return b
}

// ReadSnapshot reverses Append, and fails r unless a stream could have made the snapshot.
func ReadSnapshot(r *wire.Reader) (s Snapshot) {
	s.Index, s.Term, s.Terms = r.Uint(), r.Uint(), ReadTerms(r)
	s.Live = r.Ascending(1, s.Index)
	var ok bool
	s.State, s.Rest.ID, s.Rest.Bytes, ok = cutContinuation(r.Bytes())
	for range r.Count() {
		s.Bodies = append(s.Bodies, r.Bytes())
	}
	if !ok || s.Rest.Bytes > restBytesMax || s.Index == 0 || s.Term == 0 || !s.Terms.endAt(s.Index, s.Term) || len(s.Bodies) > len(s.Live) {
		r.Fail()
	}
	return s
}

// Snapshot returns c, whose Index the stream has, with its terms and no bodies.
func (s *Stream) Snapshot(c Checkpoint) Snapshot {
	snap := Snapshot{Checkpoint: c, Terms: s.termsThrough(c.Index)}
	if p := c.Parts; p != nil {
		snap.Parts, snap.Rest = nil, Rest{p.first, uint64(p.bytes)}
	}
	return snap
}

// agreedThrough returns the highest index up to which the stream's entries are the snapshot's.
func (s *Stream) agreedThrough(snap Snapshot) uint64 {
	index := min(s.LastIndex(), snap.Index)
	for index > s.state.Commit && s.terms.at(index) != snap.Terms.at(index) {
		index--
	}
	return index
}

// Shared returns, ascending, the entries after one that Install could keep, and that are not known to be damaged.
func (s *Stream) Shared(snap Snapshot, after uint64) []uint64 {
	agreed, indexes := s.agreedThrough(snap), slices.Clone(s.held.indexes)
	for index := s.first; index <= agreed; index++ {
		indexes = append(indexes, index)
	}
	return slices.DeleteFunc(indexes, func(index uint64) bool { return index <= after || index > agreed || s.IsHole(index) })
}

// WouldLack reports whether Install would leave the stream without an entry that it does not lack now.
func (s *Stream) WouldLack(snap Snapshot) bool {
	agreed := s.agreedThrough(snap)
	return slices.ContainsFunc(snap.Live[len(snap.Bodies):], func(index uint64) bool { return index > agreed || !s.Retains(index) })
}

// InstallBytes bounds what Install writes, with the parts that have yet to be fetched.
func (s Snapshot) InstallBytes() int {
	bytes := (len(s.Live)+len(s.Terms)+3)*recordOverheadBytes + len(s.State) + int(s.Rest.Bytes)
	for _, body := range s.Bodies {
		bytes += len(body)
	}
	return bytes
}

// Install atomically replaces the stream's checkpoint by a later one. It keeps the entries that
// the snapshot needs, and records the rest of those as Holes. If the Raft log has the snapshot's
// own entry, what follows that stays too.
func (s *Stream) Install(snap Snapshot, hs raftpb.HardState) {
	s.mustExist()
	if snap.Rest.ID != 0 {
		s.bug("a snapshot at %d is installed without its parts", snap.Index)
	}
	l := s.log
	// One batch takes it all. A body must never be on the disk ahead of the checkpoint that
	// covers it, since it would outrank a later entry at its index.
	l.reserveForCaller(snap.InstallBytes())
	start := l.head().usedBytes
	s.adopt(snap)
	s.writeCheckpoint(snap.Checkpoint, hs, l.reserveInHead) // Even if the segment overflows.
	written := l.head().usedBytes - start
	l.open.coldBytes += written
	l.reclaimer.traffic += traffic(written)
}

// adopt is all of Install but the checkpoint's record, within the room reserved.
func (s *Stream) adopt(snap Snapshot) {
	agreed := s.agreedThrough(snap)
	var held sparse
	for i, index := range snap.Live {
		var at place
		switch own := s.retained(index); {
		case own != nil && index <= agreed && (i >= len(snap.Bodies) || !s.IsHole(index)):
			at = *own
		case i < len(snap.Bodies):
			at = s.writeBody(kindBody, index, snap.Bodies[i])
		default:
			at = s.writeBody(kindLost, index, nil)
			s.addHole(index, at)
		}
		held.add(index, at)
		s.retain(at)
	}
	var suffix []place
	terms := s.terms
	if agreed == snap.Index && agreed < s.LastIndex() {
		s.entries, suffix = s.entries[:agreed+1-s.first], s.entries[agreed+1-s.first:]
	}
	s.releaseEntries()
	s.restart(snap.Index, snap.Term)
	if s.held = held; len(snap.Terms) > 0 {
		s.terms = slices.Clone(snap.Terms)
	}
	for _, at := range suffix {
		s.push(terms.at(s.LastIndex()+1), at)
		s.release(at) // It was retained already.
	}
}
