package disk

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestEveryNameOnTheWayToADataDirectoryIsSynced(t *testing.T) {
	top := t.TempDir()
	made := filepath.Join(top, "made by an operator")
	if err := os.Mkdir(made, dirPermissions); err != nil {
		t.Fatal(err)
	}
	var synced []string
	err := makeDurably(filepath.Join(made, "new", "data"), func(dir string) error {
		synced = append(synced, dir)
		return nil
	})
	for _, dir := range []string{top, made, filepath.Join(made, "new")} {
		if err != nil || !slices.Contains(synced, dir) {
			t.Errorf("%s is not among %q: %v", dir, synced, err)
		}
	}
}

// A path that is too long stands for one that the user may not search, since root may search any.
func TestARelativeDataDirectoryNeedsNoWayFromTheRoot(t *testing.T) {
	t.Chdir(t.TempDir())
	for name, depth := strings.Repeat("d", 250), 0; depth < 20; depth++ {
		if err := errors.Join(os.Mkdir(name, dirPermissions), os.Chdir(name)); err != nil {
			t.Fatal(err)
		}
	}
	lock, err := Lock("data")
	if err != nil {
		t.Fatalf("%.100v", err)
	}
	lock.Close()
}
