package disk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAReaderLocksADirectoryWhoseLockFileCannotBeOpened(t *testing.T) {
	dir := t.TempDir()
	if err := os.Symlink(lockName, filepath.Join(dir, lockName)); err != nil {
		t.Fatal(err)
	}
	held, err := LockToRead(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer held.Close()
	if _, err := Lock(dir); !errors.Is(err, ErrInUse) {
		t.Errorf("a node that starts meanwhile gets %v", err)
	}
}
