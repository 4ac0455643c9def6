package wal

import (
	"errors"
	"io/fs"
	"path"
	"strings"
	"syscall"

	"github.com/drover-mq/drover/internal/base/disk"
)

const newDirectory = directory + ".new"

// createIfAbsent builds a new log under another name and then renames it. So
// a log directory without a segment is always damage, never a first start.
func (l *Log) createIfAbsent() error {
	if _, err := l.fs.List(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := removeDirectory(l.fs, newDirectory); err != nil {
		return err
	}
	if err := l.fs.Mkdir(newDirectory); err != nil {
		return err
	}
	s := newSegment(l.fs, newDirectory, 1, l.newSalt())
	err := s.prepare(min(l.options.SegmentBytes, firstSegmentBytes))
	if err := errors.Join(err, s.close()); err != nil {
		return err
	}
	return l.fs.Rename(newDirectory, directory)
}

// reviewDirectories deletes what a crash left of calls to Stream.SetAside, and notices files that were kept as unreadable.
func (l *Log) reviewDirectories() {
	names, _ := l.fs.List(".")
	for _, name := range names {
		if strings.HasPrefix(name, unreadablePrefix) {
			l.rereadSoon()
		}
		l.noteKept(name)
		if strings.HasPrefix(name, exportPrefix) {
			_ = removeDirectory(l.fs, name) // It only takes up room, and the next start tries again.
		}
	}
}

// removeDirectory deletes a directory, if there is one, and all that is in it.
func removeDirectory(d disk.FS, dir string) error {
	names, err := d.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for _, name := range names {
		name = path.Join(dir, name)
		err := d.Remove(name)
		if errors.Is(err, syscall.ENOTEMPTY) {
			err = removeDirectory(d, name)
		}
		if err != nil {
			return err
		}
	}
	if err := d.Remove(dir); err != nil {
		return err
	}
	return d.SyncDir(path.Dir(dir))
}

// syncNames makes the names of the log's files, and of its directory, durable. It blocks.
func (l *Log) syncNames() error { return errors.Join(l.fs.SyncDir(l.dir), l.fs.SyncDir(".")) }
