package wal

import "slices"

const (
	// A disk is low on room with less than lowBytesMax free, or a lowShare-th of a
	// smaller one.
	lowBytesMax = 1 << 30
	lowShare    = 20

	// smallEntryBytes is enough for some acknowledgements, or a change of members.
	smallEntryBytes = 512
)

// Room says how much more the node may write. It is the node's own judgement,
// and is current to the last write.
//
// Room runs out in two steps. A disk that is Low should be given no more
// publishes, copies or dead letters, but the log still takes what is on its way.
// Once the free bytes are gone it lives on its spare files, and what is left of
// those is kept for the small entries that free space: see Accepts.
type Room struct {
	// FreeBytes is what the disk has free, less the writes that are pending.
	FreeBytes int64
	// PendingBytes are those writes, which are held in memory.
	PendingBytes int64
	// AboveLowBytes is how much can be written before the disk is Low. It is 0 while it is.
	AboveLowBytes int64
	// Low begins under 1 GiB or 5% free, whichever is less, and ends an eighth above that.
	Low bool

	// usableBytes is FreeBytes and the unused part of the log's own files.
	usableBytes, segmentBytes int64
}

// Allows reports whether so many more bytes would leave the disk short of Low.
func (r Room) Allows(bytes int64) bool { return !r.Low && bytes <= r.AboveLowBytes }

// Accepts reports whether the log can afford one more record of some size, Low
// or not. The last two segments are for ever smaller records, so that elections,
// acknowledgements, purges, deletions and the copying that frees a segment can
// always be written.
func (r Room) Accepts(bytes int) bool {
	size := int64(bytes)
	switch {
	case size <= smallEntryBytes:
		return true
	case size > r.segmentBytes && size > r.FreeBytes:
		return false // No spare file holds it.
	}
	return size <= r.usableBytes-2*r.segmentBytes || size <= r.usableBytes/256
}

// space is the part of a Log that follows how full the disk is.
type space struct {
	// grownBytes is how much the node's files have grown since Stats.FreeBytes was measured.
	grownBytes int64
	low        bool
	measuring  bool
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
	r := Room{FreeBytes: max(0, l.freeBytes()-l.stats.PendingBytes), PendingBytes: l.stats.PendingBytes, segmentBytes: size}
	r.Low = l.space.low || r.FreeBytes < l.LowMarkBytes()
	if !r.Low {
		r.AboveLowBytes = r.FreeBytes - l.LowMarkBytes()
	}
	// A segment that is planned has yet to take a file, unless it is doing so now.
	files := len(l.spares) - len(l.unprepared)
	if l.preparing {
		files++
	}
	if l.next != nil {
		files++
	}
	r.usableBytes = l.freeBytes() + int64(files)*size + max(0, size-int64(l.head().usedBytes))
	for _, s := range slices.Backward(l.segments) {
		if s.syncedBytes == s.usedBytes && s != l.head() {
			break
		}
		r.usableBytes -= int64(max(0, s.usedBytes-max(s.fileBytes, l.options.SegmentBytes))) // It will overflow its file.
	}
	return r
}

// LowMarkBytes is the free space under which the disk is Low.
func (l *Log) LowMarkBytes() int64 { return min(lowBytesMax, l.stats.TotalBytes/lowShare) }

func (l *Log) freeBytes() int64 { return max(0, l.stats.FreeBytes-l.space.grownBytes) }

// noteGrowth follows a change in the size of the log's files. What is freed counts
// as room only once it is measured, since another program may take it first.
func (l *Log) noteGrowth(bytes int) {
	l.stats.DiskBytes += int64(bytes)
	if bytes > 0 {
		l.Spend(int64(bytes))
	}
}

// Spend counts bytes that were just written to the disk, by the log or beside it, until the
// next measurement shows them. It measures early when much has been written, since other
// programs, and other nodes on the same disk, may be writing as fast.
func (l *Log) Spend(bytes int64) {
	l.space.grownBytes += bytes
	l.reviewLow()
	if l.space.grownBytes >= int64(l.options.SegmentBytes) {
		l.measureSpace()
	}
}

func (l *Log) measureSpace() {
	if l.space.measuring || l.stopped != nil {
		return
	}
	l.space.measuring = true
	counted := l.space.grownBytes
	var free, total int64
	var err error
	l.loop.Go(func() { free, total, err = l.fs.Space() }, func() {
		l.space.measuring = false
		if err == nil {
			l.space.grownBytes -= counted
			l.setSpace(free, total)
		}
	})
}

func (l *Log) setSpace(free, total int64) {
	l.stats.FreeBytes, l.stats.TotalBytes = free, total
	l.reviewLow()
}

func (l *Log) reviewLow() {
	mark, was := l.LowMarkBytes(), l.space.low
	if was {
		mark += mark / 8
	}
	l.space.low = l.freeBytes() < mark
	l.askDue = l.askDue || l.space.low && !was
}
