package disk

import (
	"os"
	"path"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/drover-mq/drover/internal/base/thread"
)

// Some file systems tell the device of each range that is freed, and a sync waits until the device has dealt
// with it. So room is freed a slice at a time, and the log's syncs pass in between. See journal/sharing-a-disk.md.

// freeSliceBytes is more than SliceBytes, since a device frees faster than it writes.
const freeSliceBytes = 2 << 20

// freeing lets the whole process free only one slice at a time.
var freeing sync.Mutex

// Remove keeps a large file open while it takes the name away, and then shrinks it. So a power cut finds the
// file whole or not at all. Shrinking may fail, since closing the file frees the rest.
func (d osFS) Remove(name string) error {
	var before, after unix.Stat_t
	if unix.Lstat(d.path(name), &before) != nil || before.Mode&unix.S_IFMT != unix.S_IFREG || before.Nlink != 1 || before.Blocks*statBlockBytes <= freeSliceBytes {
		return os.Remove(d.path(name))
	}
	f, err := unlessHung(func() (*os.File, error) { return os.OpenFile(d.path(name), os.O_WRONLY, 0) })
	if err != nil {
		return os.Remove(d.path(name))
	}
	defer f.Close()
	if err := os.Remove(f.Name()); err != nil {
		return err
	}
	if err := d.SyncDir(path.Dir(name)); err != nil {
		return err
	}
	if unix.Fstat(int(f.Fd()), &after) == nil && after.Nlink == 0 {
		_ = freeInSlices(0, after.Size, func(offset, length int64) error {
			_, err := unlessHung(func() (*os.File, error) { return f, f.Truncate(after.Size - offset - length) })
			return err
		})
	}
	return nil
}

func (d osFS) Unlink(name string) error { return os.Remove(d.path(name)) }

// hungAfter is far longer than a slow device takes to free a slice.
const hungAfter = 2 * time.Second

// unlessHung gives up on a call that the kernel makes wait for all reads of the file, since one of those may hang
// for good. The collector closes a file that comes late.
func unlessHung(call func() (*os.File, error)) (*os.File, error) {
	var f *os.File
	result := make(chan error, 1)
	go func() {
		var err error
		f, err = call()
		result <- err
	}()
	select {
	case err := <-result:
		return f, err
	case <-time.After(hungAfter):
		return nil, os.ErrDeadlineExceeded
	}
}

const statBlockBytes = 512

// freeInSlices calls free for each slice of a range, until it fails.
func freeInSlices(offset, length int64, free func(offset, length int64) error) (err error) {
	for end := offset + length; offset < end && err == nil; {
		next := min(offset-offset%freeSliceBytes+freeSliceBytes, end)
		thread.Yield()
		freeing.Lock()
		err = free(offset, next-offset)
		freeing.Unlock()
		offset = next
	}
	return err
}
