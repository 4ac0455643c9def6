package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/base/disk"
	"github.com/drover-mq/drover/internal/base/loop"
)

// A set-aside directory is a log like any other, which OpenReadOnly can read.
// It is a node's whole former log, one stream that was exported, or one file with bad sectors.

const (
	asidePrefix = "set-aside-"
	// exportPrefix marks an export that is still being written. Open deletes those.
	exportPrefix = "exporting-"
	// reasonFile says, for people, why its directory was set aside.
	reasonFile     = "reason.txt"
	reasonBytesMax = 512
)

// Aside describes a set-aside directory.
type Aside struct {
	Name   string
	Bytes  int64
	Reason string
}

// Exists reports whether a disk may have a log, apart from those that were set aside.
func Exists(d disk.FS) bool {
	_, err := d.List(directory)
	return !errors.Is(err, fs.ErrNotExist)
}

// IsAside reports whether a path is that of a set-aside directory, or in one.
func IsAside(name string) bool { return strings.HasPrefix(name, asidePrefix) }

func newAsideName(l loop.Loop) string { return asideName(l.Wall(), l.Rand().Uint32()) }

func asideName(now time.Time, random uint32) string {
	return fmt.Sprintf("%s%s-%08x", asidePrefix, now.UTC().Format("20060102-150405"), random)
}

// SetAside moves a log that is not open out of the way. The next Open starts an
// empty one. It blocks.
func SetAside(d disk.FS, l loop.Loop, reason string) error { return SetAsideAs(d, l, reason, "") }

// SetAsideAs is SetAside to a directory whose name ends with suffix. Unlike the reason, that is kept
// even if the disk is full or loses power.
func SetAsideAs(d disk.FS, l loop.Loop, reason, suffix string) error {
	if err := setUnreadableAside(d); err != nil {
		return err
	}
	name := newAsideName(l) + suffix
	if err := d.Rename(directory, name); err != nil {
		return err
	}
	_ = writeReason(d, name, reason) // A full or failing disk may refuse, and the files matter more.
	return d.SyncDir(".")
}

func writeReason(d disk.FS, dir, reason string) error {
	f, err := d.Create(path.Join(dir, reasonFile))
	if err != nil {
		return err
	}
	_, err = f.WriteAt([]byte(reason+"\n"), 0)
	return errors.Join(err, f.Sync(), f.Close(), d.SyncDir(dir))
}

// ListAside describes the set-aside directories, oldest first, as far as they
// can be read. It blocks.
func ListAside(d disk.FS) (list []Aside) {
	names, _ := d.List(".")
	for _, name := range names {
		if IsAside(name) {
			list = append(list, describeAside(d, name))
		}
	}
	return list
}

func describeAside(d disk.FS, dir string) Aside {
	a := Aside{Name: dir}
	names, _ := d.List(dir)
	for _, name := range names {
		if _, err := d.List(path.Join(dir, name)); err == nil {
			a.Bytes += describeAside(d, path.Join(dir, name)).Bytes
			continue
		}
		f, err := d.OpenRead(path.Join(dir, name))
		if err != nil {
			continue
		}
		size, _ := f.Size()
		a.Bytes += size
		if name == reasonFile {
			text, _ := io.ReadAll(io.NewSectionReader(f, 0, reasonBytesMax))
			a.Reason = strings.TrimSpace(string(text))
		}
		_ = f.Close()
	}
	return a
}

// DropAside deletes a directory that ListAside named. It blocks.
func DropAside(d disk.FS, name string) error { return removeDirectory(d, name) }
