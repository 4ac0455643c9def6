package wal

import (
	"errors"
	"io/fs"
	"path"
	"strings"

	"github.com/drover-mq/drover/internal/base/disk"
)

const (
	newDirectory = directory + ".new"
	asidePrefix  = "set-aside-"
	ownerPrefix  = "owner-"
)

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
	s := &segment{number: 1, salt: l.newSalt()}
	err := s.prepare(l.fs, newDirectory, min(l.options.SegmentBytes, firstSegmentBytes))
	if err := errors.Join(err, s.close()); err != nil {
		return err
	}
	return l.fs.Rename(newDirectory, directory)
}

// SetAside moves a log that is not open out of the way, under a name that is
// not yet taken. The next Open starts an empty one.
func SetAside(d disk.FS, name string) error {
	if err := d.Rename(directory, asidePrefix+name); err != nil {
		return err
	}
	return d.SyncDir(".")
}

// ListAside returns the names under which logs are set aside, in order. It
// returns none if the directory cannot be read.
func ListAside(d disk.FS) []string {
	all, _ := d.List(".")
	var names []string
	for _, entry := range all {
		if name, ok := strings.CutPrefix(entry, asidePrefix); ok {
			names = append(names, name)
		}
	}
	return names
}

// SetOwner says whose the log is. That is kept in the name of an empty file, so
// that it can be read however damaged the log is. It blocks.
func SetOwner(d disk.FS, owner string) error {
	f, err := d.Create(path.Join(directory, ownerPrefix+owner))
	if err == nil {
		err = f.Close()
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return d.SyncDir(directory)
}

// AsideOwner says whose a log that was set aside is, if that is known. It blocks.
func AsideOwner(d disk.FS, name string) string {
	all, _ := d.List(asidePrefix + name)
	for _, entry := range all {
		if owner, ok := strings.CutPrefix(entry, ownerPrefix); ok {
			return owner
		}
	}
	return ""
}

// DropAside deletes a log that was set aside, if there is one. It blocks.
func DropAside(d disk.FS, name string) error { return removeDirectory(d, asidePrefix+name) }

func removeDirectory(d disk.FS, dir string) error {
	names, err := d.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for _, name := range names {
		if err := d.Remove(path.Join(dir, name)); err != nil {
			return err
		}
	}
	if err := d.Remove(dir); err != nil {
		return err
	}
	return d.SyncDir(".")
}
