package store

import (
	"io/fs"
	"os"
	"syscall"
	"testing"
)

func TestARottenInodeHidesNoOtherObject(t *testing.T) {
	dir, failures := t.TempDir(), map[string]error{"rotten": syscall.EBADMSG, "gone": fs.ErrNotExist, "forbidden": fs.ErrPermission}
	examine := func(name string) (fs.FileInfo, error) {
		if failures[name] != nil {
			return nil, failures[name]
		}
		return os.Stat(dir)
	}
	if sizes, err := sizesOf([]string{"rotten", "gone", "sound"}, examine); err != nil || len(sizes) != 2 || sizes["rotten"] != -1 {
		t.Errorf("it lists %v: %v", sizes, err)
	}
	if _, err := sizesOf([]string{"forbidden"}, examine); err == nil {
		t.Error("a missing permission counts as damage")
	}
}
