package disk_test

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/base/disk"
	"github.com/drover-mq/drover/internal/base/disk/memdisk"
)

// TestContract holds the real disk and its stand-in to the same behaviour.
func TestContract(t *testing.T) {
	for name, d := range map[string]disk.FS{"os": disk.OS(t.TempDir()), "memory": memdisk.New()} {
		t.Run(name, func(t *testing.T) {
			expect := func(got, want error) {
				t.Helper()
				if !errors.Is(got, want) {
					t.Fatalf("got %v, want %v", got, want)
				}
			}
			_, err := d.List("dir")
			expect(err, fs.ErrNotExist)
			expect(d.Mkdir("dir"), nil)
			expect(d.Mkdir("dir"), fs.ErrExist)
			f, err := d.Create("dir/a")
			expect(err, nil)
			_, err = d.Create("dir/a")
			expect(err, fs.ErrExist)
			_, err = f.WriteAt([]byte("hi"), 1)
			expect(errors.Join(err, f.Allocate(5), f.Allocate(2), f.Sync(), f.Close()), nil)
			expect(errors.Join(d.Rename("dir/a", "dir/b"), d.Rename("dir", "new"), d.SyncDir("new"), d.SyncDir(".")), nil)
			if names, err := d.List("new"); err != nil || !slices.Equal(names, []string{"b"}) || d.Remove("new") == nil {
				t.Fatalf("listed %v, %v", names, err)
			}

			f, err = d.OpenRead("new/b")
			expect(err, nil)
			expect(errors.Join(f.CheckName("new/b"), d.Remove("new/b")), nil)
			expect(f.CheckName("new/b"), fs.ErrNotExist)
			other, err := d.Create("new/b")
			expect(err, nil)
			expect(f.CheckName("new/b"), fs.ErrNotExist)
			expect(errors.Join(other.Close(), d.Remove("new/b"), d.Remove("new")), nil)
			buffer := []byte("........")
			n, err := f.ReadAt(buffer, 0)
			expect(err, io.EOF)
			if size, _ := f.Size(); size != 5 || string(buffer[:n]) != "\x00hi\x00\x00" {
				t.Fatalf("read %q of %d bytes", buffer[:n], size)
			}
			if _, err := f.WriteAt(buffer, 0); err == nil {
				t.Fatal("wrote to a read-only file")
			}
			expect(f.Close(), nil)
			_, err = d.Open("new/b")
			expect(err, fs.ErrNotExist)
			if free, total, err := d.Space(); err != nil || total <= 0 || free > total {
				t.Fatalf("%d of %d bytes free, %v", free, total, err)
			}
		})
	}
}

func TestLock(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "not", "yet")
	for range 2 {
		lock, err := disk.Lock(dir)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := disk.Lock(dir); !errors.Is(err, disk.ErrInUse) {
			t.Fatalf("a second lock gave %v", err)
		}
		lock.Close()
	}
}

// BenchmarkSync shows what it adds to a small write and its sync to check the file's name.
func BenchmarkSync(b *testing.B) {
	f, err := disk.OS(b.TempDir()).Create("log")
	if err != nil {
		b.Fatal(err)
	}
	defer f.Close()
	block := make([]byte, 4<<10)
	sync := func() error {
		_, err := f.WriteAt(block, 0)
		return errors.Join(err, f.Sync())
	}
	check := func() error { return f.CheckName("log") }
	run := func(name string, work func() error) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := work(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	run("unchecked", sync)
	run("checked", func() error { return errors.Join(sync(), check()) })
	run("check alone", check)
}
