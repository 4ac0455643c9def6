package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
)

func sharedMemory(t *testing.T) string {
	dir, err := os.MkdirTemp("/dev/shm", "drover-test-")
	if err != nil {
		t.Skip("no shared memory:", err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

func openMarks(t *testing.T, dir string) *markFile {
	return openMarkDir(dir, slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
}

func TestAMarkOutlivesItsProcess(t *testing.T) {
	dir, want := sharedMemory(t), ident.Mark{Since: 5, Position: 9}
	first := openMarks(t, dir)
	first.Store(7, ident.Mark{Since: 5})
	first.Store(7, want)
	first.close()
	if got := openMarks(t, dir).Load(7); got != want {
		t.Errorf("found %+v", got)
	}
}

func TestAMarkThatCannotBeKeptUpIsRemoved(t *testing.T) {
	m := openMarks(t, sharedMemory(t))
	m.Store(7, ident.Mark{Since: 5, Position: 9})
	m.close()
	m.Store(7, ident.Mark{Since: 5, Position: 10})
	if got := m.Load(7); got != (ident.Mark{}) {
		t.Errorf("%+v would pass an old disk", got)
	}
}

func TestMarksAreNotKeptWhereOthersCanWrite(t *testing.T) {
	dir := sharedMemory(t)
	if err := os.Chmod(dir, 0o777); err != nil {
		t.Fatal(err)
	}
	if openMarks(t, dir) != nil {
		t.Error("it trusts the directory")
	}
}

func TestMarksAreKeptBehindALinkSuchAsSystemdMakes(t *testing.T) {
	private, link := sharedMemory(t), filepath.Join(t.TempDir(), "drover")
	if err := os.Symlink(private, link); err != nil {
		t.Fatal(err)
	}
	if openMarks(t, link) == nil {
		t.Error("it does not trust a link of its own to a private directory")
	}
	if os.Lchown(link, os.Getuid()+1, -1) == nil && openMarks(t, link) != nil { // Only root can try this.
		t.Error("it trusts another user's link")
	}
	_ = os.Lchown(link, os.Getuid(), -1)
	if err := os.Chmod(private, 0o777); err != nil {
		t.Fatal(err)
	}
	if openMarks(t, link) != nil {
		t.Error("it trusts a link to a directory that others can write to")
	}
}
