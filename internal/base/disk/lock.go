package disk

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// lockName is the empty file by which a directory is locked. NFS and FUSE pass on the lock of a file, but keep that of a directory
// on the machine that took it. The directory is locked as well, because that lasts if somebody deletes or replaces the file.
const lockName = "lock"

// ErrInUse reports a directory that another process has locked.
var ErrInUse = errors.New("in use by another process")

// Lock claims dir, creating it if need be, until the result is closed or the process ends.
func Lock(dir string) (io.Closer, error) {
	if err := MakeDir(dir); err != nil {
		return nil, err
	}
	return lock(dir, os.O_RDWR|os.O_CREATE, unix.LOCK_EX)
}

// LockToRead is Lock for a directory that exists and must not be changed. It may be on a read-only disk.
func LockToRead(dir string) (io.Closer, error) { return lock(dir, os.O_RDONLY, unix.LOCK_SH) }

func lock(dir string, flags, how int) (io.Closer, error) {
	var held locks
	if err := held.take(dir, ".", os.O_RDONLY, unix.LOCK_EX); err != nil {
		return nil, errors.Join(err, held.Close())
	}
	// A reader does without a lock file that is missing or damaged, since it has the directory's own lock.
	if err := held.take(dir, lockName, flags, how); err != nil && (flags&os.O_CREATE != 0 || errors.Is(err, ErrInUse)) {
		return nil, errors.Join(err, held.Close())
	}
	return held, nil
}

type locks []*os.File

func (l *locks) take(dir, name string, flags, how int) error {
	f, err := os.OpenFile(filepath.Join(dir, name), flags, filePermissions)
	if err != nil {
		return err
	}
	*l = append(*l, f)
	switch err := unix.Flock(int(f.Fd()), how|unix.LOCK_NB); {
	case errors.Is(err, unix.EWOULDBLOCK):
		return fmt.Errorf("data directory %s is %w", dir, ErrInUse)
	case err != nil:
		return fmt.Errorf("lock %s: %w", f.Name(), err)
	}
	return nil
}

func (l locks) Close() (err error) {
	for _, f := range l {
		err = errors.Join(err, f.Close())
	}
	return err
}
