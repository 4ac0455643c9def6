package wal

import (
	"math"
	"slices"

	"github.com/drover-mq/drover/internal/base/room"
)

const (
	// A disk is crowded with less than crowdedBytesMax free, or half of a smaller one. Another
	// program could write that much before the log has measured the disk again.
	crowdedBytesMax = 4 << 30

	// reserveSegments are never given to message bodies. One becomes the head, and the other
	// takes over while the head is freed.
	reserveSegments = 2

	tightFactor = 3 // see space.isTight

	// framingBytes is the most that a write adds to its records.
	framingBytes = segmentHeaderBytes + 2*batchHeaderBytes + recordOverheadBytes

	// smallEntryBytes is enough for some acknowledgements, or a change of members.
	smallEntryBytes = 512
)

// Room says how much more the node may write. It is the node's own judgement,
// and is current to the last write.
//
// Room runs out in two steps. A disk that is Low should be given no more
// publishes, copies or dead letters, but the log still takes what is on its way.
// Once the free bytes are gone it lives on its spare files.
//
// Invariant: no message body is given the last reserveSegments files. What is written
// there soon dies, so the log can turn over in them for ever, and frees the rest.
type Room struct {
	// FreeBytes is what the disk has free, less the writes that are pending, or the new files that they need if that is more.
	FreeBytes int64
	// PendingBytes are those writes, which are held in memory.
	PendingBytes int64
	// AboveLowBytes is how much can be written before the disk is Low. It is 0 while it is.
	AboveLowBytes int64
	// Low begins under 1 GiB or 5% free, whichever is less, and ends an eighth above that.
	Low bool

	// The rest is as it will be once all that is pending is written.

	segmentBytes int64
	// headBytes is the rest of the head, and spareBytes the size of the files that could follow it.
	headBytes, spareBytes int64
	// looseBytes is the free space. Only that can make a file larger than a segment.
	looseBytes int64
	// expectedBytes are not written yet, and may share a batch with the next record. See Expect.
	expectedBytes int64
	crowded       bool // see BurstBytes
}

// EntryBytes is the most that an entry takes in the log.
func EntryBytes(data []byte) int { return recordOverheadBytes + len(data) }

// Allows reports whether so many more bytes would leave the disk short of Low.
func (r Room) Allows(bytes int64) bool { return !r.Low && bytes <= r.AboveLowBytes }

// AllowsSpill reports whether so many bytes may be moved to cold files. That goes on while the disk is Low, since it frees
// at least as much: a backlog that stayed in the log would keep the dead records and the unused end of each of its segments.
func (r Room) AllowsSpill(bytes int64) bool { return bytes <= r.FreeBytes/8*7 }

// LargestBytes is the largest write that a leader may send. It leaves half of the room for what other leaders send
// meanwhile. Spare files beyond the least that are kept count as room too, for a write that fits in one.
func (r Room) LargestBytes() int64 {
	surplusBytes := max(r.spareBytes-sparesMin*r.segmentBytes, 0)
	return max(r.FreeBytes, min(r.FreeBytes+surplusBytes, r.segmentBytes)) / 2
}

// Accepts reports whether the log can afford one more record with message bodies, Low or not.
func (r Room) Accepts(bytes int) bool { return r.leaves(bytes, reserveSegments*r.segmentBytes) }

// Holds is Accepts for a record that adds no body, and so may use the reserve. It leaves a little
// for checkpoints and votes, which are written without asking.
func (r Room) Holds(bytes int) bool {
	return bytes <= smallEntryBytes || r.leaves(bytes, r.segmentBytes/2)
}

// KeepsUp reports whether a record may be written now, after some bytes that go ahead of it, or
// should wait until earlier writes have shown that the free space is still there. See BurstBytes.
func (r Room) KeepsUp(aheadBytes, bytes int) bool {
	if !r.crowded || bytes <= smallEntryBytes || r.PendingBytes+r.expectedBytes+int64(aheadBytes) < r.segmentBytes/4 {
		return true
	}
	r.looseBytes = min(r.looseBytes, 0)
	return r.Accepts(aheadBytes + bytes)
}

// Outgrows reports whether a record would need free space that another program may have taken already, since no spare file holds it.
func (r Room) Outgrows(bytes int) bool {
	return r.crowded && int64(bytes)+framingBytes > r.segmentBytes
}

// leaves reports whether a record could be written, and leave room for so many bytes more.
func (r Room) leaves(bytes int, left int64) bool {
	cost := int64(bytes) + framingBytes + r.expectedBytes
	if cost > r.segmentBytes && cost > r.looseBytes {
		return false // No spare file holds it.
	}
	if cost > r.headBytes { // Each record that ends a segment early wastes less than its own size.
		cost += r.headBytes + r.expectedBytes
	}
	// Only whole files are of use, and catalogs may take some of the free space first.
	newFiles := (r.looseBytes - r.segmentBytes/2) / r.segmentBytes
	if r.looseBytes < 0 { // Spare files will be deleted to make up for it.
		newFiles = r.looseBytes/r.segmentBytes - 1
	}
	return cost+left <= r.headBytes+r.spareBytes+newFiles*r.segmentBytes
}

// Expect counts a record that the caller has decided on and has yet to write, until CaughtUp.
func (l *Log) Expect(bytes int) { l.space.expectedBytes += int64(bytes) }

// CaughtUp says that each record which was expected has been written, or never will be.
func (l *Log) CaughtUp() { l.space.expectedBytes = 0 }

// space is the log's link to the machine's ledger.
type space struct {
	log     *Log
	isRoomy bool // there is room for more dead log than usual
	ledger  *room.Account
	// unmeasuredBytes is what this log has spent since it last began to measure the disk.
	unmeasuredBytes int64
	// expectedBytes are on their way to the log.
	expectedBytes int64
	// low is the ledger's alarm, as the log last saw it.
	low bool
	// isTight begins with the alarm, and lasts until tightFactor times its mark is free. Meanwhile the log frees all
	// that it can. If that ended with the alarm, the disk would stay where each write raises it again.
	isTight               bool
	measuring, recovering bool
	// refusals counts the writes that have lacked room. The disk has given room since the first provenAfter of them: see refusal.go.
	refusals, provenAfter uint64
	shortage              Shortage
}

// segmentBytesFor keeps the spare files to a small part of a small disk.
func segmentBytesFor(diskBytes int64) int {
	if diskBytes == 0 {
		return defaultSegmentBytes
	}
	return int(min(max(diskBytes/64>>20, 1)<<20, defaultSegmentBytes))
}

// Room returns how much room there is now.
func (l *Log) Room() Room {
	size := int64(l.options.SegmentBytes)
	balance := l.space.ledger.Balance()
	r := Room{PendingBytes: l.stats.PendingBytes, segmentBytes: size}
	r.spareBytes, r.looseBytes = l.space.unclaimed()
	r.FreeBytes = max(0, min(balance.FreeBytes-r.PendingBytes, r.looseBytes))
	r.Low = balance.Low || r.looseBytes < balance.LowMarkBytes // Writes that fit the files at hand take no free space.
	if !r.Low {
		r.AboveLowBytes = max(0, r.FreeBytes-balance.LowMarkBytes)
	}
	r.headBytes, r.expectedBytes = max(0, size-int64(l.head().usedBytes)), l.space.expectedBytes
	r.crowded = l.space.crowded()
	return r
}

// Offer returns what each of so many senders may send towards the disk.
func (l *Log) Offer(senders int) room.Offer {
	r := l.Room()
	return l.space.ledger.Balance().Offer(room.Log{
		Low: r.Low, AboveLowBytes: r.AboveLowBytes, LargestBytes: r.LargestBytes(), BurstBytes: l.BurstBytes(), GrowthBytes: l.GrowthBytes(),
	}, senders)
}

// unclaimed returns the spare files and the free space that will be left once all that is pending is written.
func (sp *space) unclaimed() (spareBytes, freeBytes int64) {
	l := sp.log
	size := l.options.SegmentBytes
	files, freeBytes := len(l.spares), sp.freeBytes()
	if l.next != nil {
		files++
	}
	if l.replenishing {
		freeBytes -= int64(size) // The file counts only once it exists.
	}
	for _, s := range l.unprepared {
		switch {
		case s.fileBytes > 0: // It has been given a spare.
		case files > 0:
			files--
		default:
			freeBytes -= int64(size)
		}
	}
	for _, s := range slices.Backward(l.segments) {
		if s.syncedBytes == s.usedBytes && s != l.head() {
			break
		}
		if overflow := s.usedBytes - max(s.fileBytes, size); overflow > 0 {
			freeBytes -= int64(overflow + blockBytes)
		}
	}
	return int64(files * size), freeBytes
}

// BurstBytes is how much may be on its way to the log at once. Another program can take the free
// space before the log notices, and the spare files must then hold all that. It is no limit
// unless the disk is crowded.
func (l *Log) BurstBytes() int64 {
	if !l.space.crowded() {
		return math.MaxInt64
	}
	return int64(l.options.SegmentBytes)
}

func (sp *space) crowded() bool {
	return sp.freeBytes() <= min(sp.log.stats.TotalBytes/2, crowdedBytesMax)
}

// LowMarkBytes is the free space under which the disk is Low. It is always Low before
// the log needs its reserve, since only then are segments freed as soon as they end.
func (l *Log) LowMarkBytes() int64 { return l.space.ledger.Balance().LowMarkBytes }

// GrowthBytes is how much more room the log will take under steady traffic, with no more that is
// live. It then has the segments that are too young to be freed, its head, the next, and its spare files.
// The figure is in whole segments, so that a quiet node has no news to report.
func (l *Log) GrowthBytes() int64 {
	size := int64(l.options.SegmentBytes)
	return max(int64(askAgeMin+copyAfter+2+sparesMax)-(l.stats.DiskBytes-l.stats.LiveBytes)/size, 0) * size
}

func (sp *space) freeBytes() int64 { return sp.ledger.Balance().FreeBytes }

// SegmentBytes returns the size of the log's files.
func (l *Log) SegmentBytes() int64 { return int64(l.options.SegmentBytes) }

// Ledger returns the log's account in the machine's ledger.
func (l *Log) Ledger() *room.Account { return l.space.ledger }

// noteGrowth follows a change in the size of the log's files. Those that recovery finds take no new room.
func (sp *space) noteGrowth(bytes int) {
	sp.log.stats.DiskBytes += int64(bytes)
	if bytes > 0 && !sp.recovering {
		sp.log.Spend(int64(bytes))
	}
}

// Book takes room for a write beside the log, from when it is decided until release is called.
func (l *Log) Book(bytes int64) (release func()) { return l.space.ledger.Book(bytes) }

// Spend counts bytes that were just written to the disk, by the log or beside it. It measures
// early when much has been written, since other programs may be writing as fast.
func (l *Log) Spend(bytes int64) {
	l.space.ledger.Spend(bytes)
	l.space.unmeasuredBytes += bytes
	l.space.reviewLow()
	if l.space.unmeasuredBytes >= int64(l.options.SegmentBytes) {
		l.space.measure()
	}
}

func (sp *space) measure() {
	l := sp.log
	if sp.measuring || l.stopped != nil {
		return
	}
	sp.measuring, sp.unmeasuredBytes = true, 0
	m := sp.ledger.BeginMeasurement()
	var err error
	var shortage Shortage
	var hasProbed bool
	refusals, probeName := sp.refusals, l.probeName()
	probeBytes := int64(probeSegments * l.options.SegmentBytes)
	l.loop.Go(func() {
		m.FreeBytes, m.TotalBytes, err = l.fs.Space()
		hasProbed = probeName != "" && m.FreeBytes > 2*probeBytes
		if hasProbed {
			shortage = findShortage(l.fs, probeName, probeBytes)
		}
	}, func() {
		sp.measuring = false
		if hasProbed && m.FreeBytes > 2*l.LowMarkBytes() {
			l.stats.RefusedWithRoomAt = l.loop.Now()
		}
		if err != nil || refusals != sp.refusals {
			return
		}
		sp.shortage = shortage
		if hasProbed && shortage == "" {
			sp.provenAfter = refusals
		}
		sp.measured(m)
	})
}

func (sp *space) set(free, total int64) {
	m := sp.ledger.BeginMeasurement()
	m.FreeBytes, m.TotalBytes = free, total
	sp.measured(m)
}

func (sp *space) measured(m room.Measurement) {
	sp.log.stats.FreeBytes, sp.log.stats.TotalBytes = m.FreeBytes, m.TotalBytes
	m.IsRefused = sp.shortage != ""
	sp.ledger.Measured(m)
	sp.reviewLow()
}

func (sp *space) reviewLow() {
	was := sp.low
	b := sp.ledger.Balance()
	sp.low, sp.isRoomy = b.Low, b.FreeBytes > crowdedBytesMax
	sp.isTight = b.Low || sp.isTight && b.FreeBytes < tightFactor*b.LowMarkBytes
	sp.log.reclaimer.askAll = sp.log.reclaimer.askAll || sp.low && !was
}
