package node

import (
	"bytes"
	"fmt"
	"hash/fnv"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// deviceOf hashes a directory's inode and birth time, and the serial number of its device. A restore of its files, or a
// volume that is made from a snapshot, changes the hash. It is zero without a serial number, and on a file system
// that is remote or can be rolled back in place.
func deviceOf(dir string) uint64 {
	var fs unix.Statfs_t
	var stat unix.Statx_t
	if unix.Statfs(dir, &fs) != nil || unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_INO|unix.STATX_BTIME, &stat) != nil {
		return 0
	}
	isPlain := fs.Type == unix.EXT4_SUPER_MAGIC || fs.Type == unix.XFS_SUPER_MAGIC
	if !isPlain || stat.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	h := fnv.New64a()
	fmt.Fprint(h, stat.Ino, stat.Btime.Sec, stat.Btime.Nsec)
	serials := serialsOf(fmt.Sprintf("/sys/dev/block/%d:%d", stat.Dev_major, stat.Dev_minor))
	if len(serials) == 0 {
		return 0
	}
	fmt.Fprint(h, serials)
	return h.Sum64()
}

// serialsOf returns, in order, the serial numbers of a block device in sysfs, or of the disks that it is made from.
func serialsOf(device string) (serials []string) {
	device, err := filepath.EvalSymlinks(device)
	if err != nil {
		return nil
	}
	if _, err := os.Stat(device + "/partition"); err == nil {
		device = filepath.Dir(device)
	}
	for _, name := range []string{"serial", "wwid", "device/wwid"} { // Each driver has its own place.
		if serial, _ := os.ReadFile(device + "/" + name); len(bytes.TrimSpace(serial)) > 0 {
			serials = append(serials, string(serial))
		}
	}
	parts, _ := filepath.Glob(device + "/slaves/*")
	for _, part := range parts {
		serials = append(serials, serialsOf(part)...)
	}
	slices.Sort(serials)
	return serials
}
