//go:build pebble

package wal

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"sort"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/drover-mq/drover/internal/ident"
)

var be = binary.BigEndian

func groupKey(b []byte, kind byte, g ident.Group) []byte {
	return be.AppendUint64(append(b, kind), uint64(g))
}

func entryKey(b []byte, g ident.Group, generation uint32, index uint64) []byte {
	return be.AppendUint64(be.AppendUint32(groupKey(b, 'e', g), generation), index)
}

type opKind byte

const (
	opSet opKind = iota
	opDelete
	opSetEntry
	opDeleteEntries // from index to last
	opDeleteAllEntries
)

// op is one change. The loop only lists them; the batch is encoded off it.
type op struct {
	kind        opKind
	prefix      byte // of a group's key, if there is no name
	generation  uint32
	group       ident.Group
	index, last uint64
	name        string
	value       []byte
}

func (o *op) addTo(b *pebble.Batch, key, end []byte) error {
	switch o.kind {
	case opSetEntry:
		return b.Set(entryKey(key, o.group, o.generation, o.index), o.value, nil)
	case opDeleteAllEntries:
		return b.DeleteRange(groupKey(key, 'e', o.group), groupKey(end, 'e', o.group+1), nil)
	case opDeleteEntries:
		if key = entryKey(key, o.group, o.generation, o.index); o.index == o.last {
			return b.Delete(key, nil)
		}
		return b.DeleteRange(key, entryKey(end, o.group, o.generation, o.last+1), nil)
	case opDelete:
		return b.Delete(groupKey(key, o.prefix, o.group), nil)
	}
	if o.name != "" {
		return b.Set(append(key, o.name...), o.value, nil)
	}
	return b.Set(groupKey(key, o.prefix, o.group), o.value, nil)
}

// writer makes one synced batch of whatever was written while the disk was busy.
type writer struct {
	ops             []op
	dirty           []*Stream // whose hard state is to be written, once a batch
	open, counted   bool
	opened, durable uint64
	position        uint64
	scrubs          []func()
	readers         int

	// The disk's goroutine owns these while flightStart is set.
	flight      flight
	flightErr   error
	batch       *pebble.Batch
	flightStart time.Duration

	waiters                                       []waiter
	flushPending, notifyPending                   bool
	flushFunc, notifyFunc, writeFunc, writtenFunc func()
}

type flight struct {
	ops                        []op
	number, position, cacheEnd uint64
	scrubs                     []func()
}

type waiter struct {
	batch uint64
	done  func()
}

func (l *Log) begin() {
	if !l.open {
		l.open = true
		l.opened++
		l.flushSoon()
	}
}

func (l *Log) add(o op) {
	l.begin()
	l.ops = append(l.ops, o)
	l.stats.PendingBytes += int64(len(o.value))
}

func (l *Log) flushSoon() {
	if !l.flushPending && l.stopped == nil {
		l.flushPending = true
		l.loop.Finally(l.flushFunc)
	}
}

// Sync calls done once all that was written so far is durable.
func (l *Log) Sync(done func()) {
	if l.stopped != nil {
		return
	}
	l.waiters = append(l.waiters, waiter{l.opened, done})
	if l.durable == l.opened && !l.notifyPending {
		l.notifyPending = true
		l.loop.Defer(l.notifyFunc)
	}
}

// Position counts the durable batches in which a Stream was written to.
func (l *Log) Position() uint64 { return l.position }

// Stalled returns how long the write in flight has taken, or 0.
func (l *Log) Stalled() time.Duration {
	if l.flightStart == 0 {
		return 0
	}
	return l.loop.Now() - l.flightStart
}

// Scrub copies all that is live to a new database. A compaction would not do:
// old bytes stay in blob files and recycled logs.
func (l *Log) Scrub(done func()) {
	l.scrubs = append(l.scrubs, done)
	l.begin()
}

func (l *Log) closeBatch() {
	for _, s := range l.dirty {
		if s.dirty = false; !s.gone {
			b := l.cache.reserve(24)
			be.AppendUint64(be.AppendUint64(be.AppendUint64(b[:0], s.state.Term), s.state.Vote), s.state.Commit)
			l.add(op{kind: opSet, prefix: 's', group: s.group, value: b})
		}
	}
	position := l.position
	if l.counted {
		position++
		l.add(op{kind: opSet, name: "p", value: be.AppendUint64(l.cache.reserve(8)[:0], position)})
	}
	spare := l.flight.ops[:0]
	l.flight = flight{ops: l.ops, number: l.opened, position: position, cacheEnd: l.cache.end}
	if l.readers == 0 {
		l.flight.scrubs, l.scrubs = l.scrubs, nil
	}
	l.ops, l.dirty, l.open, l.counted = spare, l.dirty[:0], false, false
}

func (l *Log) flush() {
	l.flushPending = false
	if l.flightStart == 0 && l.stopped == nil && l.open {
		l.closeBatch()
		l.flightStart = l.loop.Now()
		l.loop.Go(l.writeFunc, l.writtenFunc)
	}
}

// write blocks.
func (l *Log) write() {
	if l.batch == nil {
		l.batch = l.db.NewBatch(pebble.WithMaxRetainedSizeBytes(8 << 20))
	}
	var key, end [32]byte
	for i := range l.flight.ops {
		if l.flightErr = l.flight.ops[i].addTo(l.batch, key[:0], end[:0]); l.flightErr != nil {
			return
		}
	}
	l.flightErr = l.db.Apply(l.batch, pebble.Sync)
	l.batch.Reset()
	if l.flightErr == nil && len(l.flight.scrubs) > 0 {
		l.flightErr = l.rebuild()
	}
}

func (l *Log) rebuild() error {
	if err := errors.Join(os.RemoveAll(l.dir+".new"), os.RemoveAll(l.dir+".old")); err != nil {
		return err
	}
	fresh, err := pebble.Open(l.dir+".new", pebbleOptions())
	if err != nil {
		return err
	}
	b := fresh.NewBatch()
	err = l.scan(0, 255, func(key, value []byte) { _ = b.Set(key, value, nil) })
	if err := errors.Join(err, b.Commit(pebble.Sync), fresh.Close()); err != nil {
		return err
	}
	l.swap.Lock()
	defer l.swap.Unlock()
	if err := errors.Join(l.db.Close(), os.Rename(l.dir, l.dir+".old"), os.Rename(l.dir+".new", l.dir), l.fs.SyncDir(".")); err != nil {
		return err
	}
	l.batch = nil
	l.db, err = pebble.Open(l.dir, pebbleOptions())
	return errors.Join(err, os.RemoveAll(l.dir+".old"))
}

func (l *Log) written() {
	if l.flightErr != nil && l.stopped == nil {
		l.stopped, l.waiters = l.flightErr, nil
		if l.options.OnFailure != nil {
			l.options.OnFailure(l.flightErr)
		}
	}
	if l.stopped != nil {
		return
	}
	f := &l.flight
	for i := range f.ops {
		l.stats.WrittenBytes += uint64(len(f.ops[i].value))
		l.stats.PendingBytes -= int64(len(f.ops[i].value))
	}
	clear(f.ops)
	l.stats.LastSync = l.loop.Now() - l.flightStart
	l.stats.Syncs++
	l.flightStart, l.durable, l.position, l.cache.durable = 0, f.number, f.position, f.cacheEnd
	l.cache.trim(l.options.CacheBytes)
	l.askForCheckpoints()
	l.flushSoon()
	for _, done := range f.scrubs {
		done()
	}
	l.notify()
}

func (l *Log) notify() {
	l.notifyPending = false
	ready := 0
	for ready < len(l.waiters) && l.waiters[ready].batch <= l.durable {
		ready++
	}
	for i := range ready {
		l.waiters[i].done()
	}
	l.waiters = slices.Delete(l.waiters, 0, ready)
}

// cache keeps recent values in large buffers, with the budget and the age limit
// of the shared log's. So a consumer that keeps up never reads from Pebble.
type cache struct {
	chunks       []chunk
	end, durable uint64
	bytes        int
	chunkBytes   int
}

type chunk struct {
	place uint64
	data  []byte
	age   int
}

// reserve returns n bytes, whose place is what end was before the call.
func (c *cache) reserve(n int) []byte {
	last := len(c.chunks) - 1
	if last < 0 || cap(c.chunks[last].data)-len(c.chunks[last].data) < n {
		c.chunkBytes = min(max(2*c.chunkBytes, 4<<10), 512<<10)
		c.chunks = append(c.chunks, chunk{place: c.end, data: make([]byte, 0, max(n, c.chunkBytes))})
		c.bytes += max(n, c.chunkBytes)
		last++
	}
	k := &c.chunks[last]
	start := len(k.data)
	k.data, k.age = k.data[:start+n], 0
	c.end += uint64(n)
	return k.data[start : start+n : start+n]
}

func (c *cache) find(at slot) []byte {
	i := sort.Search(len(c.chunks), func(i int) bool { return c.chunks[i].place > at.place }) - 1
	if i < 0 {
		return nil
	}
	return c.chunks[i].data[at.place-c.chunks[i].place:][:at.size]
}

func (c *cache) age() {
	for i := range c.chunks {
		c.chunks[i].age++
	}
	c.chunkBytes /= 4
}

func (c *cache) trim(bytesMax int) {
	for len(c.chunks) > 0 {
		k := c.chunks[0]
		if k.place+uint64(len(k.data)) > c.durable || c.bytes <= bytesMax && k.age < 10 {
			return
		}
		c.bytes -= cap(k.data)
		c.chunks = slices.Delete(c.chunks, 0, 1)
	}
}
