package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"github.com/drover-mq/drover/internal/base/thread"
)

// Sync skips the timestamps, so that overwriting needs no journal commit.
func (f osFile) Sync() error {
	return f.call("fdatasync", func(fd int) error {
		if errno := thread.Block(unix.SYS_FDATASYNC, uintptr(fd), 0, 0); errno != 0 {
			return errno
		}
		return nil
	})
}

func (f osFile) WriteBack(wait bool) error {
	flags := unix.SYNC_FILE_RANGE_WRITE
	if wait {
		flags |= unix.SYNC_FILE_RANGE_WAIT_BEFORE
	}
	err := f.call("sync_file_range", func(fd int) error { return unix.SyncFileRange(fd, 0, 0, flags) })
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, unix.EPERM) { // Sandboxes say either.
		return nil
	}
	return err
}

func (f osFile) Allocate(size int64) error {
	err := f.call("fallocate", func(fd int) error { return unix.Fallocate(fd, 0, 0, size) })
	if errors.Is(err, errors.ErrUnsupported) {
		return f.grow(size)
	}
	return err
}

func (f osFile) Punch(offset, length int64) error {
	size, err := f.Size()
	if err != nil {
		return err
	}
	punch := func(offset, length int64) error {
		return f.call("fallocate", func(fd int) error {
			return unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
		})
	}
	// The file's last slice goes together with all beyond its end, where XFS may have allocated room in advance.
	end := offset + length
	rest := min(max(size-size%freeSliceBytes, offset), end)
	if err = freeInSlices(offset, rest-offset, punch); err == nil && rest < end {
		err = punch(rest, end-rest)
	}
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

// isAt asks for no timestamps. Once they have been read, Linux 6.13 and later give the
// next write a new one, and that slows its sync.
func (f osFile) isAt(path string) (bool, error) {
	var open, named unix.Statx_t
	if unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO, &open) != nil ||
		unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO, &named) != nil {
		return f.isAtByStat(path) // The file is gone, or the kernel has no statx.
	}
	return open.Ino == named.Ino && open.Dev_major == named.Dev_major && open.Dev_minor == named.Dev_minor, nil
}

func (f osFile) dropCache() { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) }

func (f osFile) skipReadAhead() { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM) }

func (f osFile) call(name string, syscall func(fd int) error) error {
	for {
		switch err := syscall(int(f.Fd())); err {
		case nil:
			return nil
		case unix.EINTR:
		default:
			return &os.PathError{Op: name, Path: f.Name(), Err: err}
		}
	}
}

// blockBytes is the unit of a file system's counts. Bsize is only its best size for a transfer, such as 1 MiB on virtiofs.
func blockBytes(s *unix.Statfs_t) int64 { return int64(s.Frsize) }
