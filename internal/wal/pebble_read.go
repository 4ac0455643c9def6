//go:build pebble

package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/ident"
)

// load blocks to fill in the values that were not cached, with one iterator.
func (s *Stream) load(from pebble.Reader, list sparse, values [][]byte) error {
	it, err := from.NewIter(&pebble.IterOptions{LowerBound: groupKey(nil, 'e', s.group), UpperBound: groupKey(nil, 'e', s.group+1)})
	if err != nil {
		return err
	}
	defer it.Close()
	size := 0
	for i, e := range list {
		if values[i] == nil {
			size += int(e.size)
		}
	}
	buffer, key := make([]byte, 0, size), make([]byte, 0, 32)
	for i, e := range list {
		if values[i] != nil {
			continue
		}
		key = entryKey(key[:0], s.group, e.generation, e.index)
		found := it.Valid() && it.Next() && bytes.Equal(it.Key(), key) || it.SeekGE(key) && bytes.Equal(it.Key(), key)
		if !found {
			return classify(errors.Join(pebble.ErrNotFound, it.Error()))
		}
		value, err := it.ValueAndErr()
		if err != nil {
			return classify(err)
		}
		buffer = append(buffer, value...)
		values[i] = buffer[len(buffer)-len(value):]
	}
	return nil
}

func (s *Stream) lookUp(list sparse) (values [][]byte, complete bool) {
	values, complete = make([][]byte, len(list)), true
	for i, e := range list {
		values[i] = s.log.cache.find(e.slot)
		complete = complete && values[i] != nil
	}
	return values, complete
}

func (s *Stream) Entries(lo, hi, maxBytes uint64) ([]raftpb.Entry, error) {
	switch {
	case lo < s.first:
		return nil, raft.ErrCompacted
	case hi > s.LastIndex()+1:
		return nil, raft.ErrUnavailable
	}
	list := make(sparse, 0, 4)
	var size uint64
	for index := lo; index < hi; index++ {
		at := s.entries[index-s.first]
		if size += uint64(at.size) + 16; size > maxBytes && index > lo {
			break
		}
		list = append(list, indexed{index, at})
	}
	values, complete := s.lookUp(list)
	if !complete {
		s.log.swap.RLock()
		defer s.log.swap.RUnlock()
		if err := s.load(s.log.db, list, values); err != nil {
			return nil, err
		}
	}
	entries := make([]raftpb.Entry, len(list))
	for i, v := range values {
		entries[i] = raftpb.Entry{Index: list[i].index, Term: be.Uint64(v), Type: raftpb.EntryType(v[8]), Data: v[entryHeaderBytes:]}
	}
	return entries, nil
}

func (s *Stream) LoadCheckpoint() (Checkpoint, error) {
	if !s.hasCheckpoint() {
		return Checkpoint{}, ErrGone
	}
	value := s.log.cache.find(s.checkpoint)
	if value == nil {
		s.log.swap.RLock()
		defer s.log.swap.RUnlock()
		stored, closer, err := s.log.db.Get(groupKey(nil, 'c', s.group))
		if err != nil {
			return Checkpoint{}, classify(err)
		}
		defer closer.Close()
		value = stored
	}
	_, c := decodeCheckpoint(value)
	return c, nil
}

func decodeCheckpoint(b []byte) (ident.Replica, Checkpoint) {
	next := func() uint64 {
		v, n := binary.Uvarint(b)
		b = b[n:]
		return v
	}
	replica, c := ident.Replica(next()), Checkpoint{Index: next(), Term: next()}
	var index uint64
	for range next() {
		index += next()
		c.Live = append(c.Live, index)
	}
	c.State = slices.Clone(b)
	return replica, c
}

func (s *Stream) Cached(index uint64) ([]byte, bool) {
	if at := s.retained(index); at != nil {
		if value := s.log.cache.find(*at); value != nil {
			return value[entryHeaderBytes:], true
		}
	}
	return nil, false
}

func (s *Stream) Fetch(indexes []uint64, maxBytes int, done func(data [][]byte, err error)) {
	l := s.log
	var list sparse
	size := 0
	for _, index := range indexes {
		at := s.retained(index)
		if at == nil {
			break
		}
		if size += int(at.size); size > maxBytes && len(list) > 0 {
			break
		}
		list = append(list, indexed{index, *at})
	}
	var err error
	if len(list) == 0 {
		err = ErrGone
	}
	values, complete := s.lookUp(list)
	finish := func() {
		if err != nil {
			done(nil, err)
			return
		}
		for i := range values {
			values[i] = values[i][entryHeaderBytes:]
		}
		done(values, nil)
	}
	if complete {
		l.loop.Defer(finish)
		return
	}
	if l.flightStart != 0 && len(l.flight.scrubs) > 0 {
		l.Sync(func() { s.Fetch(indexes, maxBytes, done) })
		return
	}
	snapshot := l.db.NewSnapshot()
	l.readers++
	l.loop.Go(func() { err = errors.Join(s.load(snapshot, list, values), snapshot.Close()) }, func() {
		if l.readers--; len(l.scrubs) > 0 {
			l.begin()
		}
		finish()
	})
}

// scan visits the keys whose first byte is from lo to hi, exclusive.
func (l *Log) scan(lo, hi byte, visit func(key, value []byte)) error {
	it, err := l.db.NewIter(&pebble.IterOptions{LowerBound: []byte{lo}, UpperBound: []byte{hi}})
	if err != nil {
		return err
	}
	for it.First(); it.Valid(); it.Next() {
		visit(it.Key(), it.Value())
	}
	return it.Close()
}

// recover relies on the order of the prefixes: checkpoints come first.
func (l *Log) recover() error {
	return l.scan(0, 255, func(key, value []byte) {
		switch key[0] {
		case 'p':
			l.position = be.Uint64(value)
			return
		case 'v':
			l.values[string(key[1:])] = slices.Clone(value)
			return
		}
		g := ident.Group(be.Uint64(key[1:]))
		switch s := l.streams[g]; key[0] {
		case 'c':
			replica, c := decodeCheckpoint(value)
			s = l.Create(g, replica)
			s.restart(c.Index, c.Term)
			s.checkpoint.size = uint32(len(value))
			for _, index := range slices.Compact(c.Live) {
				s.held = append(s.held, indexed{index: index})
			}
		case 'e':
			l.recoverEntry(g, be.Uint64(key[13:]), be.Uint64(value), slot{size: uint32(len(value)), generation: be.Uint32(key[9:])})
		case 's':
			if s != nil {
				s.state = raftpb.HardState{Term: be.Uint64(value), Vote: be.Uint64(value[8:]), Commit: be.Uint64(value[16:])}
			}
		case 't':
			l.tombstones[g] = ident.Replica(be.Uint64(value))
		}
	})
}

func (l *Log) recoverEntry(g ident.Group, index, term uint64, at slot) {
	l.generation = max(l.generation, at.generation)
	if s := l.streams[g]; s != nil {
		if held := s.held.find(index); held != nil && held.size == 0 {
			*held = at
			s.account(int64(at.size))
			return
		}
		if at.generation == 0 && index == s.LastIndex()+1 {
			s.push(term, at)
			s.account(int64(at.size))
			return
		}
	}
	l.add(op{kind: opDeleteEntries, group: g, generation: at.generation, index: index, last: index})
}
