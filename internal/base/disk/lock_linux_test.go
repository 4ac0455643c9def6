package disk

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// Of another machine's locks on a shared file system, only that of the file is seen here.
func TestADirectoryThatAnotherMachineHasLockedIsRefused(t *testing.T) {
	dir := t.TempDir()
	theirs, err := Lock(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer theirs.Close()
	for _, f := range theirs.(locks) {
		if info, _ := f.Stat(); info.IsDir() {
			f.Close()
		}
	}
	_, toWrite := Lock(dir)
	if _, toRead := LockToRead(dir); !errors.Is(toWrite, ErrInUse) || !errors.Is(toRead, ErrInUse) {
		t.Errorf("got %v and %v", toWrite, toRead)
	}
}

func TestLockingToReadChangesNothing(t *testing.T) {
	dir := t.TempDir()
	held, err := LockToRead(dir)
	if entries, _ := os.ReadDir(dir); err != nil || len(entries) > 0 {
		t.Fatalf("it has made %v: %v", entries, err)
	}
	defer held.Close()
	if _, err := Lock(dir); !errors.Is(err, ErrInUse) {
		t.Error("a node could start meanwhile:", err)
	}
}

func TestSpaceIsCountedInFragments(t *testing.T) {
	if virtiofs := (&unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096}); blockBytes(virtiofs) != 4096 {
		t.Error("a block has", blockBytes(virtiofs))
	}
}
