package wal

import (
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// On the loop a stream answers only from memory. For anything else the caller asks for a load, which
// reads off the loop, and then calls back. While that callback runs, what was read counts as in memory.
// It is let go of afterwards, so no load is evicted before its use, and none is left behind.

// ErrNotLoaded reports that a record is only on the disk.
var ErrNotLoaded = errors.New("it has yet to be read from the disk")

// A load waits for its turn while so many are running, or while they hold so much.
const (
	loadsMax     = 64
	loadBytesMax = 32 << 20
)

// A load that takes loadHangsAfter gives up its turn, and further loads from its files wait for it. So a bad
// stretch of the disk holds up no other. Each still holds a thread, so hungFactor times the limits above bound all loads together.
const (
	loadHangsAfter = 2 * time.Second
	hungFactor     = 4
)

// burden counts some loads, and what they hold.
type burden struct{ loads, bytes int }

func (b *burden) add(sign, bytes int) { b.loads, b.bytes = b.loads+sign, b.bytes+sign*bytes }

func (b burden) isUnder(factor int) bool {
	return b.loads < factor*loadsMax && b.bytes < factor*loadBytesMax
}

type loader struct {
	// waiting loads need a turn, and parked ones the end of one that hangs.
	waiting, parked []load
	// prompt are those of the running ones that do not hang.
	running, prompt burden
	// inUse is what the load whose callback is running has read. Its indexes are consecutive.
	inUse []wanted
}

type load struct {
	stream *Stream
	// list is called when the load's turn has come, since records move.
	list func() []wanted
	use  func()
}

// recall is want for a record that must not be read. It reports whether the outcome is known without that.
func (l *Log) recall(index uint64, at place) (wanted, bool) {
	w, loaded := l.want(index, at), l.loader.inUse
	if w.segment == nil {
		return w, true
	}
	if len(loaded) > 0 {
		if i := index - loaded[0].index; i < uint64(len(loaded)) && loaded[i].at == at {
			return wanted{index: index, at: at, raw: loaded[i].raw, fault: loaded[i].fault}, true
		}
	}
	return w, false
}

// recallEntry is recall for an entry of the Raft log. A hole is not read again: to mend it is package fill's job.
func (s *Stream) recallEntry(index uint64) (wanted, bool) {
	w, isKnown := s.log.recall(index, s.entries[index-s.first])
	return w, isKnown || s.IsHole(index)
}

// Entries is ReadEntries for the loop. It stops before an entry that is not in memory, and fails with ErrNotLoaded if that is the first.
func (s *Stream) Entries(lo, hi, maxBytes uint64) ([]raftpb.Entry, error) {
	hi, err := s.limit(lo, hi, maxBytes)
	if err != nil {
		return nil, err
	}
	list := make([]wanted, 0, 4)
	for index := lo; index < hi; index++ {
		w, isKnown := s.recallEntry(index)
		if !isKnown && index == lo {
			return nil, ErrNotLoaded
		} else if !isKnown {
			break
		}
		list = append(list, w)
	}
	s.identify(list)
	return s.entriesOf(list)
}

// IsLoaded reports whether Entries has an answer for each entry of the Raft log from lo on.
func (s *Stream) IsLoaded(lo uint64) bool {
	for index := max(lo, s.first); index <= s.LastIndex(); index++ {
		if _, isKnown := s.recallEntry(index); !isKnown {
			return false
		}
	}
	return true
}

// Load reads what is left of those entries, off the loop. Then it calls use, in which Entries has them,
// unless they have been written again meanwhile. use never runs before Load returns.
func (s *Stream) Load(lo, hi, maxBytes uint64, use func()) {
	s.enqueue(func() []wanted {
		lo := max(lo, s.first)
		hi, _ := s.limit(lo, min(hi, s.LastIndex()+1), maxBytes)
		return s.wantRange(lo, hi)
	}, use)
}

// LoadedCheckpoint is ReadCheckpoint for the loop. It fails with ErrNotLoaded if the checkpoint is not in memory.
func (s *Stream) LoadedCheckpoint() (Checkpoint, error) {
	if !s.hasCheckpoint() {
		return Checkpoint{}, ErrGone
	}
	w, isKnown := s.log.recall(s.checkpointIndex, s.checkpointAt)
	if !isKnown {
		return Checkpoint{}, ErrNotLoaded
	}
	list := []wanted{w}
	s.identify(list)
	c, err := s.checkpointOf(list)
	return c.Checkpoint, err
}

// LoadCheckpoint is Load for LoadedCheckpoint.
func (s *Stream) LoadCheckpoint(use func()) {
	s.enqueue(func() []wanted {
		if !s.hasCheckpoint() {
			return nil
		}
		return []wanted{s.log.want(s.checkpointIndex, s.checkpointAt)}
	}, use)
}

func (s *Stream) enqueue(list func() []wanted, use func()) {
	l := s.log
	l.stats.Loads++
	l.loader.waiting = append(l.loader.waiting, load{s, list, use})
	l.startLoads()
}

func (l *Log) startLoads() {
	ld := &l.loader
	for len(ld.waiting) > 0 && ld.prompt.isUnder(1) && ld.running.isUnder(hungFactor) {
		next := ld.waiting[0]
		ld.waiting[0], ld.waiting = load{}, ld.waiting[1:]
		if list := next.list(); slices.ContainsFunc(list, wanted.wouldHang) {
			ld.parked = append(ld.parked, next)
		} else {
			next.start(list)
		}
	}
}

func (w wanted) wouldHang() bool { return w.segment != nil && w.segment.hungReads > 0 }

func countHungReads(list []wanted, change int) {
	for _, w := range list {
		if w.segment != nil {
			w.segment.hungReads += change
		}
	}
}

func (next load) start(list []wanted) {
	l := next.stream.log
	ld, bytes := &l.loader, bytesOf(list)
	ld.running.add(1, bytes)
	ld.prompt.add(1, bytes)
	patience := l.loop.After(loadHangsAfter, func() {
		ld.prompt.add(-1, bytes)
		countHungReads(list, 1)
		l.startLoads()
	})
	l.readOffLoop(list, func() { next.stream.read(list) }, func() {
		next.stream.noteDamage(list)
		ld.inUse = list
		next.use()
		ld.inUse = nil
		if ld.running.add(-1, bytes); patience.Pending() {
			patience.Stop()
			ld.prompt.add(-1, bytes)
		} else {
			countHungReads(list, -1)
			ld.waiting, ld.parked = append(ld.parked, ld.waiting...), nil
		}
		l.startLoads()
	})
}
