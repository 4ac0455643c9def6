package wal

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/disk"
)

// gapBytesMax is the most that a read skips over to save another read.
const gapBytesMax = 4 << 10

// wanted is one record to be read.
type wanted struct {
	index   uint64
	at      place
	segment *segment // nil if the record was in the cache, or is nowhere
	// raw is the record, once it has been read and found intact.
	raw []byte
	// fault is what was wrong with the segment, even if the catalog made up for it.
	fault error
	// remnant is what was read in place of raw, if anything.
	remnant []byte
}

func (l *Log) want(index uint64, at place) wanted {
	w := wanted{index: index, at: at, raw: l.cache.record(at)}
	if w.raw == nil && at.size > 0 {
		w.segment = l.segment(at.segment)
	}
	return w
}

// adjoins reports whether next is worth getting in the same read as w. The gap
// is bounded by the record's size too, since the result keeps it in memory.
func (w *wanted) adjoins(next *wanted) bool {
	gap := int(next.at.offset) - int(w.at.offset+w.at.size)
	return next.segment == w.segment && 0 <= gap && gap <= min(gapBytesMax, 4*int(next.at.size))
}

// readAlone blocks to read the record by itself, unless it is there already.
func (w *wanted) readAlone() {
	if w.raw != nil || w.segment == nil {
		return
	}
	raw := make([]byte, w.at.size)
	w.fault = insistOnRead(w.segment.read, raw, int(w.at.offset))
	if w.fault == nil && !recordIntact(raw) {
		w.fault, w.remnant = w.damage(), raw
	}
	w.raw = raw
	if w.fault != nil {
		w.raw = w.segment.catalogued(w.at)
	}
}

func (w *wanted) damage() error {
	return corrupt("damaged record in segment %d at offset %d", w.at.segment, w.at.offset)
}

// read blocks to read what was not cached. A record that cannot be had is left
// without raw. It touches nothing that the loop changes.
func (s *Stream) read(list []wanted) {
	for rest := list; len(rest) > 0; {
		rest = rest[readRun(rest):]
	}
	s.identify(list)
}

// identify takes raw from the records that are not the entries wanted.
func (s *Stream) identify(list []wanted) {
	for i := range list {
		w := &list[i]
		if w.raw == nil {
			continue
		}
		// An intact record may still be another one, after a lost or misplaced write.
		switch r, ok := decodeRecord(w.raw); {
		case !ok || r.group != s.group || r.replica != s.replica || r.index != w.index:
			w.raw, w.fault = nil, w.damage()
		case r.isHole():
			w.raw = nil
		}
	}
}

// readRun reads the first record of a list and the neighbours that follow it,
// and returns how many that is.
func readRun(list []wanted) (count int) {
	if list[0].segment == nil {
		return 1
	}
	count = 1
	for count < len(list) && list[count-1].adjoins(&list[count]) {
		count++
	}
	first, last := list[0].at, list[count-1].at
	buffer := make([]byte, last.offset+last.size-first.offset)
	err := list[0].segment.read(buffer, int(first.offset))
	for i := range list[:count] {
		w := &list[i]
		raw := buffer[w.at.offset-first.offset:][:w.at.size]
		if err == nil && recordIntact(raw) {
			w.raw = raw
		}
		w.readAlone()
	}
	return count
}

// soundPrefix returns the records of a loaded list up to the first that could
// not be read, and fails if that leaves none.
func (s *Stream) soundPrefix(list []wanted) ([]wanted, error) {
	n := slices.IndexFunc(list, func(w wanted) bool { return w.raw == nil })
	switch {
	case n < 0:
		return list, nil
	case n == 0:
		return nil, corrupt("group %d cannot read entry %d", s.group, list[0].index)
	}
	return list[:n], nil
}

func (w *wanted) entry() raftpb.Entry {
	e, _ := entryOf(w.raw)
	return e
}

// ReadEntries is Entries of raft.Storage. It blocks to read what is not cached, so it is not for the
// loop. It stops before a damaged entry, and fails with ErrCorrupt if that is the first.
func (s *Stream) ReadEntries(lo, hi, maxBytes uint64) ([]raftpb.Entry, error) {
	hi, err := s.limit(lo, hi, maxBytes)
	if err != nil {
		return nil, err
	}
	list := s.wantRange(lo, hi)
	s.read(list)
	return s.entriesOf(list)
}

// limit lowers hi until the entries fit in maxBytes, or one is left.
func (s *Stream) limit(lo, hi, maxBytes uint64) (uint64, error) {
	switch {
	case lo < s.first:
		return 0, raft.ErrCompacted
	case hi > s.LastIndex()+1:
		return 0, raft.ErrUnavailable
	}
	var bytes uint64
	for index := lo; index < hi; index++ {
		// A record is never smaller than raft reckons its entry to be.
		if bytes += uint64(s.entries[index-s.first].size); bytes > maxBytes && index > lo {
			return index, nil
		}
	}
	return hi, nil
}

func (s *Stream) wantRange(lo, hi uint64) []wanted {
	list := make([]wanted, 0, max(lo, hi)-lo)
	for index := lo; index < hi; index++ {
		list = append(list, s.log.want(index, s.entries[index-s.first]))
	}
	return list
}

// entriesOf takes the outcome of reading entries.
func (s *Stream) entriesOf(list []wanted) ([]raftpb.Entry, error) {
	s.noteDamage(list)
	list, err := s.soundPrefix(list)
	entries := make([]raftpb.Entry, len(list))
	for i := range list {
		entries[i] = list[i].entry()
	}
	return entries, err
}

// ReadCheckpoint blocks to read the checkpoint, but for its Parts, so it is not for the loop. Without one it returns ErrGone.
// If the device fails the read, it returns that error and not ErrCorrupt.
func (s *Stream) ReadCheckpoint() (Checkpoint, error) {
	c, err := s.readCheckpoint()
	return c.Checkpoint, err
}

func (s *Stream) readCheckpoint() (storedCheckpoint, error) {
	if !s.hasCheckpoint() {
		return storedCheckpoint{}, ErrGone
	}
	list := []wanted{s.log.want(s.checkpointIndex, s.checkpointAt)}
	s.read(list)
	return s.checkpointOf(list)
}

// checkpointOf takes the outcome of reading the checkpoint.
func (s *Stream) checkpointOf(list []wanted) (storedCheckpoint, error) {
	s.noteDamage(list)
	if list[0].raw == nil {
		return storedCheckpoint{}, unreadableCheckpoint(s.group, list[0].fault)
	}
	found, _ := decodeRecord(list[0].raw)
	if list[0].segment == nil {
		found.payload = slices.Clone(found.payload) // A state may live long; a chunk should not.
	}
	c, err := decodeCheckpoint(found)
	c.Parts = s.parts
	return c, err
}

// Cached returns the data of a retained entry, if it is in memory. The caller
// must not change it, and should not keep it long: it is part of a large buffer.
func (s *Stream) Cached(index uint64) ([]byte, bool) {
	at := s.retained(index)
	if at == nil {
		return nil, false
	}
	e, ok := entryOf(s.log.cache.record(*at))
	return e.Data, ok
}

// Peek is Cached for a caller that is done with the data before the loop's next event. That lets the log use
// its buffer again. An entry from below the Raft log may have no term.
func (s *Stream) Peek(index uint64) (raftpb.Entry, bool) {
	at := s.retained(index)
	if at == nil {
		return raftpb.Entry{}, false
	}
	return entryOf(s.log.cache.peek(*at))
}

func entryOf(raw []byte) (raftpb.Entry, bool) {
	if raw == nil {
		return raftpb.Entry{}, false
	}
	r, ok := decodeRecord(raw)
	return raftpb.Entry{Index: r.index, Term: r.term, Type: r.entryType, Data: r.payload}, ok && !r.isHole()
}

// Fetch reads, off the loop, the data of as many of indexes as fit in maxBytes,
// and of at least one. It stops before an entry that is not retained or is
// damaged, and fails with ErrGone or ErrCorrupt if that is the first. What was
// retained at the call is delivered even if it is released meanwhile. done never
// runs before Fetch returns.
func (s *Stream) Fetch(indexes []uint64, maxBytes int, done func(data [][]byte, err error)) {
	s.fetch(indexes, maxBytes, func(list []wanted) {
		if len(list) == 0 {
			done(nil, ErrGone)
			return
		}
		list, err := s.soundPrefix(list)
		data := make([][]byte, len(list))
		for i := range list {
			data[i] = list[i].entry().Data
		}
		done(data, err)
	})
}

// FetchEach is Fetch, but gives whole entries, and goes on past holes. For each of those it
// gives a zero entry, and what is left of its data, if anything. Entries from below the Raft
// log may have no term.
func (s *Stream) FetchEach(indexes []uint64, maxBytes int, done func([]raftpb.Entry, []disk.Remnant)) {
	s.fetch(indexes, maxBytes, func(list []wanted) {
		entries, remnants := make([]raftpb.Entry, len(list)), make([]disk.Remnant, len(list))
		for i := range list {
			if w := &list[i]; w.raw != nil {
				entries[i] = w.entry()
			} else {
				remnants[i] = s.remnantOf(w)
			}
		}
		done(entries, remnants)
	})
}

// remnantOf returns the data of an ordinary entry whose record is damaged only there.
func (s *Stream) remnantOf(w *wanted) disk.Remnant {
	if w.remnant == nil || !identityIntact(w.remnant) {
		return disk.Remnant{}
	}
	r, _ := decodeRecord(w.remnant)
	if !r.isBulk() || r.group != s.group || r.replica != s.replica || r.index != w.index {
		return disk.Remnant{}
	}
	return disk.Remnant{Data: r.payload, Seed: checksum(w.remnant[4 : len(w.remnant)-len(r.payload)]), Checksum: le.Uint32(w.remnant)}
}

func (s *Stream) fetch(indexes []uint64, maxBytes int, done func([]wanted)) {
	l := s.log
	var list []wanted
	bytes, onDisk := 0, false
	for _, index := range indexes {
		at := s.retained(index)
		if at == nil {
			break
		}
		if bytes += int(at.size); bytes > maxBytes && len(list) > 0 {
			break
		}
		w := l.want(index, *at)
		onDisk = onDisk || w.segment != nil
		list = append(list, w)
	}
	finish := func() {
		s.noteDamage(list)
		done(list)
	}
	if onDisk {
		l.readOffLoop(list, func() { s.read(list) }, finish)
		return
	}
	s.identify(list)
	l.loop.Defer(finish)
}

// readOffLoop runs read off the loop, and keeps the files that hold a list of
// records until it has ended.
func (l *Log) readOffLoop(list []wanted, read, done func()) {
	count := func(change int) {
		for _, w := range list {
			if w.segment != nil {
				w.segment.readers += change
			}
		}
	}
	count(1)
	l.goRead(bytesOf(list), read, func() {
		count(-1)
		l.disposeOfRetired()
		done()
	})
}

func bytesOf(list []wanted) (bytes int) {
	for i := range list {
		bytes += int(list[i].at.size)
	}
	return bytes
}

// goRead is Go for a read, which Options.OnRead times.
func (l *Log) goRead(bytes int, read, done func()) {
	if l.options.OnRead == nil {
		l.loop.Go(read, done)
		return
	}
	ended := l.options.OnRead(bytes)
	l.loop.Go(read, func() {
		ended()
		done()
	})
}
