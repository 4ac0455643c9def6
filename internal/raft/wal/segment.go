package wal

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/disk"
	"github.com/drover-mq/drover/internal/base/wire"
)

const (
	directory = "wal"

	// Only a file with a durable header gets the name of a segment.
	segmentSuffix = ".log"
	spareSuffix   = ".spare"

	sparesMax = 2
	// firstSegmentBytes is all that a new log allocates, so an idle node is cheap.
	firstSegmentBytes = 256 << 10
)

// place is where a record is. The zero place is nowhere.
type place struct{ segment, offset, size uint32 }

// segment is one file.
type segment struct {
	number uint32
	salt   uint64
	name   string
	file   disk.File
	ready  bool // the file exists, under its name and with its header

	fileBytes, usedBytes, liveBytes int
	writtenBytes                    int // in any use of the file, as far as this run knows

	begun     traffic
	retiredIn uint64 // the first batch whose manifest omits it
	readers   int    // reads in progress off the loop
}

func fileName(dir string, number uint32, suffix string) string {
	return path.Join(dir, fmt.Sprintf("%010d%s", number, suffix))
}

func isSegmentName(name string) bool { return path.Ext(name) == segmentSuffix }

// files is the part of a Log that takes segments through their life: planned,
// prepared, written, retired, and then either spare or deleted.
type files struct {
	segments   []*segment // ascending; the last is the head
	next       *segment   // follows the head, once planned
	unprepared []*segment
	retired    []*segment
	spares     []*segment

	prepareStart  time.Duration // set while unprepared[0] is being prepared
	prepareFailed error         // the disk was full; cleared for another try
	disposing     bool          // of retired[0]
}

func (f *files) head() *segment { return f.segments[len(f.segments)-1] }

// segment returns the segment in use that has a number, or nil.
func (f *files) segment(number uint32) *segment {
	// Recent segments are the usual ones, and have no gaps between them.
	if i := len(f.segments) - 1 - int(f.head().number-number); i >= 0 && f.segments[i].number == number {
		return f.segments[i]
	}
	i, found := slices.BinarySearchFunc(f.segments, number, func(s *segment, n uint32) int { return cmp.Compare(s.number, n) })
	if !found {
		return nil
	}
	return f.segments[i]
}

func (l *Log) noteFileSize(s *segment, atLeast int) {
	if atLeast > s.fileBytes {
		l.stats.DiskBytes += int64(atLeast - s.fileBytes)
		s.fileBytes = atLeast
	}
}

func (l *Log) planNext() {
	if l.next == nil {
		l.next = &segment{number: l.head().number + 1, salt: l.newSalt(), usedBytes: segmentHeaderBytes}
		l.unprepared = append(l.unprepared, l.next)
	}
}

// newSalt is never zero, which unwritten space would match.
func (l *Log) newSalt() uint64 { return l.loop.Rand().Uint64() | 1 }

// prepareFiles gets the next file ready ahead of need, so that the end of a
// segment costs a commit no directory operations.
func (l *Log) prepareFiles() {
	if l.head().usedBytes > l.options.SegmentBytes/2 {
		l.planNext()
	}
	if len(l.unprepared) == 0 || l.prepareStart != 0 || l.prepareFailed != nil || l.stopped != nil {
		return
	}
	s := l.unprepared[0]
	if last := len(l.spares) - 1; last >= 0 {
		spare := l.spares[last]
		s.name, s.file, s.fileBytes, s.writtenBytes = spare.name, spare.file, spare.fileBytes, spare.writtenBytes
		l.spares = l.spares[:last]
	}
	l.prepareStart = l.loop.Now()
	var err error
	l.loop.Go(func() { err = s.prepare(l.fs, directory, l.options.SegmentBytes) }, func() {
		l.prepareStart = 0
		switch {
		case err == nil:
			s.ready = true
			l.noteFileSize(s, l.options.SegmentBytes)
			l.unprepared = slices.Delete(l.unprepared, 0, 1)
		case errors.Is(err, disk.ErrFull) && s.file == nil:
			l.prepareFailed = err // Room may turn up before the head is full.
		default:
			l.fail(err)
		}
		l.flushSoon()
	})
}

// prepare blocks. It reuses s.file if there is one.
func (s *segment) prepare(fs disk.FS, dir string, size int) error {
	if s.file == nil {
		if err := s.allocate(fs, fileName(dir, s.number, spareSuffix), size); err != nil {
			return err
		}
	}
	if _, err := s.file.WriteAt(encodeSegmentHeader(formatVersion, s.number, s.salt), 0); err != nil {
		return err
	}
	if err := s.file.Sync(); err != nil {
		return err
	}
	return s.rename(fs, fileName(dir, s.number, segmentSuffix))
}

func (s *segment) allocate(fs disk.FS, name string, size int) error {
	f, err := fs.Create(name)
	if err != nil {
		return err
	}
	if err := f.Allocate(int64(size)); err != nil {
		return errors.Join(err, f.Close(), fs.Remove(name))
	}
	s.name, s.file = name, f
	return nil
}

func (s *segment) rename(fs disk.FS, name string) error {
	if err := fs.Rename(s.name, name); err != nil {
		return err
	}
	s.name = name
	return fs.SyncDir(path.Dir(name))
}

func (s *segment) remove(fs disk.FS) error {
	if err := errors.Join(s.close(), fs.Remove(s.name)); err != nil {
		return err
	}
	return fs.SyncDir(directory)
}

func (s *segment) close() error {
	f := s.file
	if f == nil {
		return nil
	}
	s.file = nil
	return f.Close()
}

// retireEmpty takes the segments that hold nothing live out of use. Their files
// are touched only once a manifest without them is durable, and with it all the
// earlier records that emptied them.
func (l *Log) retireEmpty() {
	head, before := l.head(), len(l.retired)
	l.segments = slices.DeleteFunc(l.segments, func(s *segment) bool {
		empty := s.liveBytes == 0 && s != head
		if empty {
			l.retired = append(l.retired, s)
		}
		return empty
	})
	if len(l.retired) == before {
		return
	}
	l.writeManifest()
	for _, s := range l.retired[before:] {
		s.retiredIn = l.opened
	}
	l.Sync(l.disposeOfRetired)
}

// writeManifest never ends the head, since that could empty a segment and call
// for another manifest. The record needs no tracking: freeing its segment
// writes a newer one.
func (l *Log) writeManifest() {
	var runs []byte
	for i, s := range l.segments {
		if i == 0 || l.segments[i-1].number != s.number-1 {
			runs = wire.Uint(runs, s.number)
		}
		if s == l.head() || l.segments[i+1].number != s.number+1 {
			runs = wire.Uint(runs, s.number)
		}
	}
	l.reserveInHead(recordOverheadBytes + len(runs))
	l.endRecord(append(l.beginRecord(kindManifest, 0, 0), runs...))
}

// disposeOfRetired recycles or deletes retired files, one at a time.
func (l *Log) disposeOfRetired() {
	if l.disposing || l.stopped != nil {
		return
	}
	if len(l.retired) == 0 {
		l.finishExpunge()
		return
	}
	s := l.retired[0]
	if s.retiredIn > l.durable || s.readers > 0 {
		return
	}
	usual := l.options.SegmentBytes
	recycle := !l.expunging() && len(l.spares) < sparesMax && usual <= s.fileBytes && s.fileBytes <= usual+usual/8
	l.disposing = true
	var err error
	l.loop.Go(func() {
		if recycle {
			err = s.rename(l.fs, fileName(directory, s.number, spareSuffix))
		} else {
			err = s.remove(l.fs)
		}
	}, func() { l.disposed(s, recycle, err) })
}

func (l *Log) disposed(s *segment, recycled bool, err error) {
	if err != nil {
		l.fail(err)
		return
	}
	l.disposing, l.prepareFailed = false, nil
	l.retired = slices.Delete(l.retired, 0, 1)
	switch {
	case !recycled:
		l.stats.DiskBytes -= int64(s.fileBytes)
	case l.expunging():
		l.retired = append(l.retired, s)
	default:
		l.spares = append(l.spares, s)
	}
	l.flushSoon()
	l.disposeOfRetired()
}

func (l *Log) closeFiles() error {
	var err error
	for _, s := range slices.Concat(l.segments, l.retired, l.spares) {
		err = errors.Join(err, s.close())
	}
	if l.next != nil {
		err = errors.Join(err, l.next.close())
	}
	return err
}
