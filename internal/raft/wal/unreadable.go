package wal

import (
	"errors"
	"io"
	"slices"

	"github.com/drover-mq/drover/internal/base/disk"
)

// A read that the device fails says nothing about what is stored there, and the error may
// pass. So no file is given up for that reason alone. The log waits instead, both at its
// start and while it runs.
//
// Bad sectors never pass, and must not stop a node for good. They show in that they are few,
// the device works, the rest of the file can be read, and the same blocks fail again. Only
// then does the log take those blocks for damage.

// badBlocksMax is far less than the part of a volume that one server of a shared store holds.
const badBlocksMax = 64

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
func (s *segment) confirmBadSectors(u unread, bytes int, probe func() error) error {
	if len(u.blocks) > badBlocksMax {
		return u.cause
	}
	if err := s.checkReadable(); err != nil {
		return err
	}
	if err := probe(); err != nil {
		return err
	}
	if again, _ := readAround(make([]byte, bytes), s.read); !slices.Equal(again.blocks, u.blocks) {
		return u.cause
	}
	return nil
}

// readBack reads the start of a file that has been synced, from the device. It blocks.
func (s *segment) readBack() error {
	disk.DropCache(s.file)
	return s.read(make([]byte, 1), 0)
}
