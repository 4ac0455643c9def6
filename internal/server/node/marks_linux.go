package node

import (
	"errors"

	"golang.org/x/sys/unix"
)

// checkMarkDir makes sure that nobody else can write to dir, and that it cannot be
// restored from a snapshot together with the data.
func checkMarkDir(dir string) error {
	var system unix.Statfs_t
	if err := unix.Statfs(dir, &system); err != nil {
		return err
	}
	if system.Type != unix.TMPFS_MAGIC {
		return errors.New("it is not on a tmpfs")
	}
	return checkPrivate(dir)
}
