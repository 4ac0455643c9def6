package wal

import (
	"errors"
	"io"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/disk"
)

// A read that the device fails says nothing about what is stored there, and the error may
// pass. So no file is given up for that reason alone. The log waits instead, both at its
// start and while it runs.
//
// Bad sectors never pass, and must not stop a node for good. They show in that they are few,
// the device works, the rest of the file can be read, and the same blocks go on failing. Only
// then does the log take those blocks for damage. That may still be wrong, so it goes on in a
// copy of the file, and keeps the file itself (reread.go).

const (
	// badBlocksMax is far less than the part of a volume that one server of a shared store holds.
	badBlocksMax = 64
	// badBlocksAfter is how long they must have failed. It only spares an operator the salvage.
	badBlocksAfter = 30 * time.Second
)

// Suspicion remembers since when blocks have been unreadable. Its zero value is ready for use.
type Suspicion struct{ segments map[uint32]suspected }

type suspected struct {
	blocks []int
	since  time.Time
}

// hasLasted notes that some blocks fail now, and reports whether just those have done so for long enough.
// A nil Suspicion has no patience.
func (s *Suspicion) hasLasted(segment uint32, blocks []int, now time.Time) bool {
	if s == nil {
		return true
	}
	if s.segments == nil {
		s.segments = map[uint32]suspected{}
	}
	if known := s.segments[segment]; !slices.Equal(known.blocks, blocks) || now.Before(known.since) {
		s.segments[segment] = suspected{blocks, now}
	}
	return now.Sub(s.segments[segment].since) >= badBlocksAfter
}

// unread is what the device failed to deliver of a file. It is zero if that is nothing.
type unread struct {
	blocks []int // their offsets, ascending
	cause  error
}

// overlaps reports whether any byte from one offset up to another is missing.
func (u unread) overlaps(from, to int) bool {
	return slices.ContainsFunc(u.blocks, func(block int) bool { return from < block+blockBytes && block < to })
}

// isDeviceError tells a read that failed from one that found a file short, missing or damaged.
func isDeviceError(err error) bool {
	return err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, ErrCorrupt)
}

// checkReadable fails if the device delivers neither end of the segment's file. It blocks.
func (s *segment) checkReadable() error {
	first := insistOnRead(s.read, make([]byte, 1), 0)
	if !isDeviceError(first) {
		return nil
	}
	size, err := s.size()
	if err != nil || isDeviceError(insistOnRead(s.read, make([]byte, 1), int(size)-1)) {
		return first
	}
	return nil
}

// confirmBadSectors fails unless u is bad sectors, among the first so many bytes of the segment's
// file. probe checks that the device works. It blocks.
func (s *segment) confirmBadSectors(u unread, bytes int, probe func() error, earlier *Suspicion, now time.Time) error {
	if len(u.blocks) > badBlocksMax {
		return u.cause
	}
	if err := s.checkReadable(); err != nil {
		return err
	}
	if err := probe(); err != nil {
		return err
	}
	if again, _ := readAround(make([]byte, bytes), s.read); !slices.Equal(again.blocks, u.blocks) || !earlier.hasLasted(s.number, u.blocks, now) {
		return u.cause
	}
	return nil
}

// takeFileOf replaces the segment's file by a copy, which another segment has. It blocks.
func (s *segment) takeFileOf(other *segment) error {
	if err := s.fs.Rename(other.name, s.path(segmentSuffix)); err != nil {
		return err
	}
	s.name = s.path(segmentSuffix)
	_ = s.setFile(other.file) // The old file has no name in the log any more.
	s.isKept.Store(false)
	return nil
}

// readBack reads the start of a file that has been synced, from the device. It blocks.
func (s *segment) readBack() error {
	disk.DropCache(s.file)
	return s.read(make([]byte, 1), 0)
}
