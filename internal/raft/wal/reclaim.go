package wal

import "slices"

// Space comes back in three ways, the cheapest first:
//
//  1. A segment in which nothing is live is freed at once.
//  2. When a segment grows old, the streams with Raft log in it are asked for a
//     checkpoint, since most of those entries are dead but not yet known to be.
//  3. What still survives in an older, sparse segment is copied to the head.
//
// A dense segment, such as part of a backlog, is left where it is.
//
// Age is measured in traffic: all that callers write, except checkpoints. Were
// copies and checkpoints to make segments older, they would call for more
// copies and checkpoints, and an idle log might never come to rest.

const (
	// Ages are in whole segments of traffic.
	askAge  = 2
	copyAge = 4

	// A stream whose checkpoint outweighs its log is asked only as often as
	// keeps all checkpoints to one part in this many of what is written.
	checkpointShare = 8
	// A segment with less than one live part in this many is always worth freeing.
	nearlyEmpty = 16

	// A step of copying reads at least stepBytesMin. Under load it reads
	// stepFactor times the traffic since the last step, and so keeps ahead.
	stepBytesMin = 512 << 10
	stepFactor   = 4
)

// reclaimer is the part of a Log that frees segments.
type reclaimer struct {
	onReclaim         func(*Stream)
	reviewDue, askDue bool
	checkpointBytes   int64 // of all streams
	traffic           traffic
	evacuating        bool

	expungeBelow uint32 // segments below this must go
	expunged     []func()
}

// traffic is a reading of the clock that ages segments, in bytes.
type traffic int64

func (l *Log) ageOf(t traffic) int64 { return int64(l.traffic-t) / int64(l.options.SegmentBytes) }

// OnReclaim sets what the log calls to ask for a Checkpoint of a stream whose
// Raft log holds an old segment. It asks again while that is so.
func (l *Log) OnReclaim(f func(*Stream)) { l.onReclaim = f }

func (l *Log) retain(at place) {
	if at.size > 0 {
		l.segment(at.segment).liveBytes += int(at.size)
		l.stats.LiveBytes += int64(at.size)
	}
}

func (l *Log) release(at place) {
	if at.size == 0 {
		return
	}
	s := l.segment(at.segment)
	s.liveBytes -= int(at.size)
	l.stats.LiveBytes -= int64(at.size)
	if s.liveBytes == 0 && s != l.head() {
		l.reviewDue = true
		l.flushSoon()
	}
}

// replace notes that a record has superseded another, and returns the new place.
func (l *Log) replace(old, at place) place {
	l.retain(at)
	l.release(old)
	return at
}

// review runs only between the callers' operations, when the accounts are whole.
func (l *Log) review() {
	if l.stopped != nil {
		return
	}
	if l.askDue && l.onReclaim != nil {
		l.askDue = false
		for _, s := range l.streamsWhere(l.shouldCheckpoint) {
			if !s.gone {
				l.onReclaim(s)
			}
		}
	}
	l.reviewDue = false
	l.retireEmpty()
	if l.evacuating {
		return
	}
	if s := l.chooseVictim(); s != nil {
		l.evacuating = true
		e := &evacuation{log: l, segment: s, offset: segmentHeaderBytes, lastStep: l.traffic}
		l.Sync(e.step) // The segment's own last batch may be unwritten.
	}
}

func (l *Log) shouldCheckpoint(s *Stream) bool {
	if len(s.entries) == 0 || s.pins > 0 || !s.hasCheckpoint() {
		return false
	}
	age := l.ageOf(max(l.segment(s.entries[0].segment).begun, s.checkpointed))
	if s.logBytes < s.CheckpointBytes() {
		age -= checkpointShare * l.checkpointBytes / int64(l.options.SegmentBytes)
	}
	return age >= askAge
}

func (l *Log) chooseVictim() *segment {
	if l.segments[0].number < l.expungeBelow {
		return l.segments[0]
	}
	// A segment that ended early wastes the rest of its file.
	size := func(s *segment) int { return max(s.usedBytes, l.options.SegmentBytes) }
	var sparsest *segment
	var live, dead int
	for _, s := range l.segments {
		if s == l.head() || l.ageOf(s.begun) < copyAge {
			break
		}
		live, dead = live+s.liveBytes, dead+size(s)-s.liveBytes
		if s.liveBytes < s.usedBytes/2 && (sparsest == nil || s.liveBytes*size(sparsest) < sparsest.liveBytes*size(s)) {
			sparsest = s
		}
	}
	// A backlog that is being consumed passes through sparse on its way to
	// empty, so a little waste is left to go away by itself.
	if sparsest != nil && (sparsest.liveBytes < size(sparsest)/nearlyEmpty || dead > live+l.options.SegmentBytes) {
		return sparsest
	}
	return nil
}

// evacuation copies a segment's live records to the head. It learns what they
// are by reading the segment, so the log needs no index from segment to stream.
// Each step waits for its copies to be durable, which bounds what any one
// commit has to share its sync with.
type evacuation struct {
	log      *Log
	segment  *segment
	offset   int // of the next batch
	lastStep traffic

	buffer []byte
	found  []survivor
}

// survivor is an intact record, which may be live.
type survivor struct {
	at  place
	raw []byte
}

func (e *evacuation) step() {
	l, s := e.log, e.segment
	if s.liveBytes == 0 {
		l.evacuating = false
		l.review()
		return
	}
	if e.offset >= s.usedBytes {
		l.fail(corrupt("%d live bytes of segment %d are damaged", s.liveBytes, s.number))
		return
	}
	bytes := max(stepBytesMin, stepFactor*int(l.traffic-e.lastStep))
	e.lastStep = l.traffic
	s.readers++
	var err error
	l.loop.Go(func() { err = e.scan(bytes) }, func() {
		s.readers--
		if err != nil && s.liveBytes > 0 {
			l.fail(err)
		}
		if l.stopped != nil {
			return
		}
		for i := 0; i < len(e.found) && s.liveBytes > 0; i++ {
			l.rescue(e.found[i])
		}
		l.disposeOfRetired()
		l.Sync(e.step)
	})
}

// scan blocks to read about so many bytes of whole batches. It leaves damaged
// records behind, which matters only if they prove to be live.
func (e *evacuation) scan(bytes int) error {
	s := e.segment
	e.found = e.found[:0]
	bytes = min(bytes, s.usedBytes-e.offset)
	e.buffer = slices.Grow(e.buffer[:0], bytes)[:bytes]
	if err := s.read(e.buffer, e.offset); err != nil {
		return err
	}
	for rest := e.buffer; len(rest) >= batchHeaderBytes; {
		h, ok := decodeBatchHeader(rest, s.salt, e.offset)
		switch {
		case len(rest) < bytes && (!ok || h.length > len(rest)):
			return nil // It is the next step's business.
		case !ok || h.length > s.usedBytes-e.offset:
			return corrupt("segment %d has a damaged batch at offset %d", s.number, e.offset)
		case h.length > len(rest):
			return e.scan(h.length)
		}
		for at := batchHeaderBytes; ; {
			raw := splitRecord(rest[at:h.length])
			if raw == nil {
				break
			}
			if recordIntact(raw) {
				e.found = append(e.found, survivor{place{s.number, uint32(e.offset + at), uint32(len(raw))}, raw})
			}
			at += len(raw)
		}
		rest, e.offset = rest[h.length:], e.offset+h.length
	}
	return nil
}

// rescue copies a record to the head if it is live.
func (l *Log) rescue(v survivor) {
	r, _ := decodeRecord(v.raw)
	switch r.kind {
	case kindTombstone:
		if t := l.tombstones[r.group]; t.at == v.at {
			l.tombstones[r.group] = tombstone{t.replica, l.copyToHead(v)}
		}
	case kindValue:
		if old := l.values[string(r.key)]; old.at == v.at {
			l.values[string(r.key)] = value{old.data, l.copyToHead(v)}
		}
	default:
		if s := l.streams[r.group]; s != nil {
			s.rescue(r, v)
		}
	}
}

func (s *Stream) rescue(r record, v survivor) {
	l := s.log
	switch v.at {
	case s.stateAt:
		s.stateAt = l.copyToHead(v)
		return
	case s.checkpointAt:
		s.checkpointAt = l.copyToHead(v)
		return
	}
	if r.kind != kindEntry && r.kind != kindBody {
		return
	}
	for _, at := range [...]*place{s.retained(r.index), s.staged.find(r.index)} {
		if at != nil && *at == v.at {
			*at = l.copyToHead(v)
			l.countEntry(v.at, -1)
			l.countEntry(*at, 1)
		}
	}
}

func (l *Log) copyToHead(v survivor) place {
	l.reserve(len(v.raw))
	l.open.coldBytes += len(v.raw)
	return l.replace(v.at, l.endRecord(append(l.cache.tail.data, v.raw...)))
}

// Expunge copies all that is live to new files and deletes every other file. When
// done runs, no file holds a byte of a stream that was erased before the call.
func (l *Log) Expunge(done func()) {
	l.expunged = append(l.expunged, done)
	l.retired, l.spares = append(l.retired, l.spares...), nil
	if l.next != nil {
		l.roll() // It may be a recycled file.
	}
	l.roll()
	l.expungeBelow = l.head().number
	l.disposeOfRetired()
}

func (l *Log) expunging() bool { return len(l.expunged) > 0 }

// finishExpunge is called when no retired file is left.
func (l *Log) finishExpunge() {
	if l.segments[0].number < l.expungeBelow {
		return
	}
	expunged := l.expunged
	l.expunged = nil
	for _, done := range expunged {
		done()
	}
}
