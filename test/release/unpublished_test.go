package release_test

import (
	"crypto/sha256"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// hashes has a hash of each file under dir that is not empty.
func hashes(t *testing.T, dir string) map[string][sha256.Size]byte {
	found := map[string][sha256.Size]byte{}
	check(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		b, err := os.ReadFile(path)
		if len(b) > 0 {
			found[path] = sha256.Sum256(b)
		}
		return err
	}))
	return found
}

func TestADataDirectoryFromBeforeTheFirstReleaseIsRefusedAndLeftAlone(t *testing.T) {
	for _, name := range []string{"v0.1.0", "v0.2.0"} {
		t.Run(name, func(t *testing.T) {
			n, err := newSite(t, thisBuild, 1).Prepare("n1", "r1")
			check(t, err)
			check(t, os.MkdirAll(n.DataDir(), 0o700))
			command(t, "tar", "-xzf", "testdata/unpublished/"+name+".tar.gz", "-C", n.DataDir())
			before := hashes(t, n.DataDir())
			check(t, n.Start())
			for deadline := time.Now().Add(time.Minute); n.Running(); time.Sleep(20 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatal("the node runs")
				}
			}
			if log, _ := os.ReadFile(n.LogPath()); !strings.Contains(string(log), "from before the first release") {
				t.Errorf("the node exited with:\n%s", log)
			}
			if !maps.Equal(before, hashes(t, n.DataDir())) {
				t.Error("the data directory has changed")
			}
		})
	}
}
