package memdisk

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/base/disk"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// synced returns a disk with one durable file of three sectors.
func synced() (*Disk, disk.File) {
	d := New()
	f := must(d.Create("file"))
	must(f.WriteAt(bytes.Repeat([]byte("o"), 3*sectorBytes), 0))
	must(0, errors.Join(f.Sync(), d.SyncDir(".")))
	return d, f
}

func TestCrashKeepsEverySubsetOfSectors(t *testing.T) {
	d, f := synced()
	must(f.WriteAt(bytes.Repeat([]byte("n"), 3*sectorBytes-2), 1))
	outcomes := map[string]bool{}
	for seed := range uint64(500) {
		c := d.Clone()
		c.Crash(rand.New(rand.NewPCG(seed, 0)))
		b := make([]byte, 3*sectorBytes)
		must(must(c.Open("file")).ReadAt(b, 0))
		if b[0] != 'o' || b[len(b)-1] != 'o' {
			t.Fatalf("synced bytes were harmed: %q", b)
		}
		outcomes[string(b)] = true
	}
	if len(outcomes) != 8 {
		t.Fatalf("%d outcomes, want 8", len(outcomes))
	}
}

func TestCrashKeepsEverySubsetOfNames(t *testing.T) {
	d, f := synced()
	must(d.Create("new"))
	must(0, d.Rename("file", "moved"))
	outcomes := map[string]bool{}
	for seed := range uint64(200) {
		c := d.Clone()
		c.Crash(rand.New(rand.NewPCG(seed, 0)))
		outcomes[strings.Join(must(c.List(".")), " ")] = true
	}
	if len(outcomes) != 4 || !outcomes["file"] || !outcomes["file new"] || !outcomes["moved"] || !outcomes["moved new"] {
		t.Fatalf("outcomes %v", outcomes)
	}
	d.Crash(rand.New(rand.NewPCG(1, 0)))
	if f.Sync() == nil {
		t.Fatal("an open file outlived the crash")
	}
}

func TestFaults(t *testing.T) {
	d, f := synced()
	d.SetFull(true)
	must(f.WriteAt([]byte("o"), 0))
	if _, err := f.WriteAt([]byte("o"), blockBytes); !errors.Is(err, disk.ErrFull) {
		t.Fatalf("growing on a full disk gave %v", err)
	}
	injected := errors.New("injected")
	d.FailNext(OpSync, injected)
	if first, second := f.Sync(), f.Sync(); !errors.Is(first, injected) || second != nil {
		t.Fatalf("got %v, then %v", first, second)
	}
	whole, before := bytes.Repeat([]byte("o"), 3*sectorBytes), d.Clone()
	if d.Corrupt(rand.New(rand.NewPCG(1, 0))) != "file" || d.Contains(whole) || !before.Contains(whole) {
		t.Fatal("Corrupt missed the file, or hit its clone")
	}
}

func TestASecondNameTakesNoRoom(t *testing.T) {
	d := New()
	d.SetCapacity(1 << 20)
	err := errors.Join(must(d.Create("first")).Allocate(600<<10), d.Link("first", "second"), d.Link("first", "third"), d.Remove("first"))
	if free, _, _ := d.Space(); err != nil || free != 424<<10 {
		t.Fatalf("%d bytes are free: %v", free, err)
	}
}
