package wal

import (
	"errors"
	"io"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// gapBytesMax is the most that a read skips over to save another read.
const gapBytesMax = 4 << 10

// wanted is one record to be read.
type wanted struct {
	index   uint64
	at      place
	segment *segment // nil if the record was in the cache
	raw     []byte
}

func (l *Log) want(index uint64, at place) wanted {
	w := wanted{index: index, at: at, raw: l.cache.record(at)}
	if w.raw == nil {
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

// load blocks to read what was not cached, and passes each record to use. It
// touches nothing that the loop changes.
func (s *Stream) load(list []wanted, use func(i int, r record)) error {
	for i := range list {
		w := &list[i]
		if w.raw == nil {
			if err := readRun(list[i:]); err != nil {
				return err
			}
		}
		r, ok := decodeRecord(w.raw)
		if !ok || w.segment != nil && !recordIntact(w.raw) || r.group != s.group || r.index != w.index {
			return corrupt("group %d, index %d: damaged record in segment %d at offset %d", s.group, w.index, w.at.segment, w.at.offset)
		}
		use(i, r)
	}
	return nil
}

// readRun reads the first record of a list, and the neighbours that follow it.
func readRun(list []wanted) error {
	count := 1
	for count < len(list) && list[count-1].adjoins(&list[count]) {
		count++
	}
	first, last := list[0].at, list[count-1].at
	buffer := make([]byte, last.offset+last.size-first.offset)
	if err := list[0].segment.read(buffer, int(first.offset)); err != nil {
		return err
	}
	for i := range list[:count] {
		list[i].raw = buffer[list[i].at.offset-first.offset:][:list[i].at.size]
	}
	return nil
}

func (s *segment) read(buffer []byte, offset int) error {
	_, err := s.file.ReadAt(buffer, int64(offset))
	if errors.Is(err, io.EOF) {
		return corrupt("segment %d is cut short", s.number)
	}
	return err
}

// Entries implements raft.Storage. It blocks to read what is not cached.
func (s *Stream) Entries(lo, hi, maxBytes uint64) ([]raftpb.Entry, error) {
	switch {
	case lo < s.first:
		return nil, raft.ErrCompacted
	case hi > s.LastIndex()+1:
		return nil, raft.ErrUnavailable
	}
	list := make([]wanted, 0, 4)
	var bytes uint64
	for index := lo; index < hi; index++ {
		at := s.entries[index-s.first]
		// A record is never smaller than raft reckons its entry to be.
		if bytes += uint64(at.size); bytes > maxBytes && index > lo {
			break
		}
		list = append(list, s.log.want(index, at))
	}
	entries := make([]raftpb.Entry, len(list))
	err := s.load(list, func(i int, r record) {
		entries[i] = raftpb.Entry{Index: r.index, Term: r.term, Type: r.entryType, Data: r.payload}
	})
	if err != nil {
		return nil, err
	}
	return entries, nil
}

// LoadCheckpoint blocks to read the checkpoint. Without one it returns ErrGone.
func (s *Stream) LoadCheckpoint() (Checkpoint, error) {
	if !s.hasCheckpoint() {
		return Checkpoint{}, ErrGone
	}
	list := []wanted{s.log.want(s.checkpointIndex, s.checkpointAt)}
	var found record
	if err := s.load(list, func(_ int, r record) { found = r }); err != nil {
		return Checkpoint{}, err
	}
	if list[0].segment == nil {
		found.payload = slices.Clone(found.payload) // A state may live long; a chunk should not.
	}
	return decodeCheckpoint(found)
}

// Cached returns the data of a retained entry, if it is in memory. The caller
// must not change it, and should not keep it long: it is part of a large buffer.
func (s *Stream) Cached(index uint64) ([]byte, bool) {
	at := s.retained(index)
	if at == nil {
		return nil, false
	}
	raw := s.log.cache.record(*at)
	if raw == nil {
		return nil, false
	}
	r, ok := decodeRecord(raw)
	return r.payload, ok
}

// Fetch reads, off the loop, the data of as many of indexes as fit in maxBytes,
// and of at least one. It stops before an entry that is not retained, and fails
// with ErrGone if that is the first. What was retained at the call is delivered
// even if it is released meanwhile. done never runs before Fetch returns.
func (s *Stream) Fetch(indexes []uint64, maxBytes int, done func(data [][]byte, err error)) {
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
	if len(list) == 0 {
		l.loop.Defer(func() { done(nil, ErrGone) })
		return
	}

	data := make([][]byte, len(list))
	var err error
	read := func() {
		if err = s.load(list, func(i int, r record) { data[i] = r.payload }); err != nil {
			data = nil
		}
	}
	if !onDisk {
		read()
		l.loop.Defer(func() { done(data, err) })
		return
	}
	l.readOffLoop(list, read, func() { done(data, err) })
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
	l.loop.Go(read, func() {
		count(-1)
		l.disposeOfRetired()
		done()
	})
}
