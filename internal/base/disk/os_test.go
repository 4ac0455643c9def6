package disk

import (
	"os"
	"path/filepath"
	"slices"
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
