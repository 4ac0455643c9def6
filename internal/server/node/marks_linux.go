package node

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// checkMarkDir makes sure that nobody else can write to dir, and that it cannot be
// restored from a snapshot together with the data.
func checkMarkDir(dir string) error {
	var file unix.Stat_t
	var system unix.Statfs_t
	if err := errors.Join(unix.Lstat(dir, &file), unix.Statfs(dir, &system)); err != nil {
		return err
	}
	switch {
	case system.Type != unix.TMPFS_MAGIC:
		return errors.New("it is not on a tmpfs")
	case int(file.Uid) != os.Getuid() || file.Mode&0o022 != 0:
		return errors.New("another user can write to it")
	}
	return nil
}
