// Package store keeps the objects of backups in a directory or in an S3 bucket.
package store

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"syscall"

	"github.com/drover-mq/drover/internal/base/disk"
)

// Dir is a directory that only its owner can read. No name leads out of it.
type Dir struct{ root *os.Root }

// OpenDir makes the directory first, if asked to.
func OpenDir(name string, create bool) (*Dir, error) {
	if create {
		if err := disk.MakeDir(name); err != nil {
			return nil, err
		}
	}
	root, err := os.OpenRoot(name)
	return &Dir{root}, err
}

// Put stores an object durably. A crash leaves all of it, or what had its name before.
func (d *Dir) Put(_ context.Context, name string, data []byte) error {
	if err := d.root.MkdirAll(path.Dir(name), 0o700); err != nil {
		return err
	}
	if len(data) == 0 { // It cannot be torn, and several commands may store and delete it at once.
		return errors.Join(d.root.WriteFile(name, nil, 0o600), d.sync(path.Dir(name)), d.sync("."))
	}
	temporary := name + ".tmp"
	f, err := d.root.OpenFile(temporary, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return errors.Join(err, d.root.Remove(temporary))
	}
	return errors.Join(d.root.Rename(temporary, name), d.sync(path.Dir(name)), d.sync("."))
}

func (d *Dir) sync(name string) error {
	f, err := d.root.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// Get returns part of an object, which is short if the object is.
func (d *Dir) Get(_ context.Context, name string, offset, bytes int64) ([]byte, error) {
	f, err := d.root.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data := make([]byte, bytes)
	n, err := f.ReadAt(data, offset)
	if err == io.EOF {
		err = nil
	}
	return data[:n], err
}

// List returns the size of each object in a folder, by its name there. One whose inode is damaged has the size -1.
func (d *Dir) List(_ context.Context, folder string) (map[string]int64, error) {
	f, err := d.root.Open(folder)
	if err != nil {
		return map[string]int64{}, unlessAbsent(err)
	}
	defer f.Close()
	names, err := f.Readdirnames(0)
	if err != nil {
		return nil, err
	}
	return sizesOf(names, func(name string) (fs.FileInfo, error) { return d.root.Lstat(folder + "/" + name) })
}

func sizesOf(names []string, examine func(name string) (fs.FileInfo, error)) (map[string]int64, error) {
	sizes := map[string]int64{}
	for _, name := range names {
		switch info, err := examine(name); {
		case err == nil:
			sizes[name] = info.Size()
		case IsDamage(err):
			sizes[name] = -1
		case unlessAbsent(err) != nil:
			return nil, err
		}
	}
	return sizes, nil
}

// IsDamage reports whether an error comes from a bad sector, or from a file system that fails its own checks.
func IsDamage(err error) bool {
	const needsCleaning = syscall.Errno(117) // EUCLEAN, which only Linux has
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, needsCleaning)
}

// Delete succeeds if the object is gone already.
func (d *Dir) Delete(_ context.Context, name string) error { return unlessAbsent(d.root.Remove(name)) }

func unlessAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
