//go:build faults

// faults.go says what the tag `faults` gains, why it is off, and when to turn it on.

package node

import (
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
)

// smallDisk pretends that the data directory is a disk of its own, whose size is in
// DROVER_FAULT_DISK_BYTES. So nodes that share a machine can have disks of different sizes.
type smallDisk struct {
	dir   string
	bytes int64 // zero leaves the disk as it is
}

func newSmallDisk(dir string) smallDisk {
	bytes, _ := strconv.ParseInt(os.Getenv("DROVER_FAULT_DISK_BYTES"), 10, 64) // It is usually unset.
	return smallDisk{dir, bytes}
}

// freeBytes counts the blocks of all files, as the file system would.
func (d smallDisk) freeBytes() int64 {
	free := d.bytes
	_ = filepath.WalkDir(d.dir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return nil // It has just been deleted.
		}
		if info, err := entry.Info(); err == nil {
			free -= info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
	return max(free, 0)
}
