//go:build !linux

package disk

import "golang.org/x/sys/unix"

func (f osFile) Allocate(size int64) error { return f.grow(size) }

func (f osFile) WriteBack(bool) error { return nil }

func (f osFile) Punch(offset, length int64) error { return nil }

func (f osFile) isAt(path string) (bool, error) { return f.isAtByStat(path) }

func blockBytes(s *unix.Statfs_t) int64 { return int64(s.Bsize) }
