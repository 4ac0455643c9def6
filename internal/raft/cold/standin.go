package cold

import (
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"
	"sync"

	"github.com/drover-mq/drover/internal/base/disk"
)

// A file whose inode has rotted can be neither opened, renamed nor deleted, so its name is lost for good. Its blocks are then
// written to a stand-in, which has the same name in a directory beside the file's.
//
// Invariant: once a file has a stand-in, every write goes there, and a read takes each block from there unless that is a hole.
// So the newest bytes always win, and what only the first file has is still read if its error passes.

const standInSuffix = "-stand-ins"

func standInOf(name string) string { return path.Join(path.Dir(name)+standInSuffix, path.Base(name)) }

// standInFS shows each file of one directory and its stand-in as one. Nearly every disk has none, and pays one listing for that.
type standInFS struct {
	disk.FS

	mu sync.Mutex
	// has says, for each directory that has been looked at, whether it has one of stand-ins.
	has map[string]bool
}

func newStandInFS(d disk.FS) *standInFS { return &standInFS{FS: d, has: map[string]bool{}} }

func (d *standInFS) hasStandIns(dir string) (bool, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if has, isKnown := d.has[dir]; isKnown {
		return has, nil
	}
	_, err := d.FS.List(dir + standInSuffix)
	if unlessAbsent(err) != nil {
		return false, err
	}
	d.has[dir] = err == nil
	return err == nil, nil
}

func (d *standInFS) makeDirectory(dir string) error {
	if err := d.FS.Mkdir(dir + standInSuffix); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	d.mu.Lock()
	d.has[dir] = true
	d.mu.Unlock()
	return d.FS.SyncDir(path.Dir(dir))
}

// createStandIn is Create for a file that cannot be opened.
func (d *standInFS) createStandIn(name string) (disk.File, error) {
	if err := d.makeDirectory(path.Dir(name)); err != nil {
		return nil, err
	}
	file, err := d.FS.Create(standInOf(name))
	if err != nil {
		return nil, err
	}
	return &standIn{File: file, fs: d.FS, name: name}, nil
}

// Open implements disk.FS.
func (d *standInFS) Open(name string) (disk.File, error) { return d.open(name, d.FS.Open) }

// OpenRead implements disk.FS.
func (d *standInFS) OpenRead(name string) (disk.File, error) { return d.open(name, d.FS.OpenRead) }

func (d *standInFS) open(name string, open func(string) (disk.File, error)) (disk.File, error) {
	has, err := d.hasStandIns(path.Dir(name))
	if err != nil {
		return nil, err
	} else if !has {
		return open(name)
	}
	file, err := open(standInOf(name))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return open(name)
	case err != nil:
		return nil, err
	}
	return &standIn{File: file, fs: d.FS, name: name}, nil
}

// both calls f for the stand-in of a file, which may be absent, and then for the file.
func (d *standInFS) both(name string, f func(string) error) error {
	has, err := d.hasStandIns(path.Dir(name))
	if has {
		err = unlessAbsent(f(standInOf(name)))
	}
	if err != nil {
		return err
	}
	return f(name)
}

// Remove implements disk.FS.
func (d *standInFS) Remove(name string) error { return d.both(name, d.FS.Remove) }

// Unlink implements disk.FS.
func (d *standInFS) Unlink(name string) error { return d.both(name, d.FS.Unlink) }

// Link implements disk.FS. Of a file that has a stand-in it takes as much as the disk lets it.
func (d *standInFS) Link(from, to string) error {
	file, err := d.OpenRead(from)
	if err != nil {
		return err
	}
	_, hasStandIn := file.(*standIn)
	if err := file.Close(); err != nil {
		return err
	} else if !hasStandIn {
		return d.FS.Link(from, to)
	}
	if err := errors.Join(d.makeDirectory(path.Dir(to)), d.FS.Link(standInOf(from), standInOf(to))); err != nil {
		return err
	}
	if err := d.FS.Link(from, to); !disk.IsFailure(err) {
		return err
	}
	return nil
}

// List implements disk.FS.
func (d *standInFS) List(dir string) ([]string, error) {
	names, err := d.FS.List(dir)
	if err != nil {
		return nil, err
	}
	if has, err := d.hasStandIns(dir); !has {
		return names, err
	}
	standIns, err := d.FS.List(dir + standInSuffix)
	return slices.Compact(slices.Sorted(slices.Values(append(names, standIns...)))), err
}

// syncDirs is SyncDir for a directory of cold files.
func (d *standInFS) syncDirs(dir string) error {
	has, err := d.hasStandIns(dir)
	if has {
		err = d.FS.SyncDir(dir + standInSuffix)
	}
	return errors.Join(err, d.FS.SyncDir(dir))
}

// standIn is an open stand-in, and the name of the file that it stands in for.
type standIn struct {
	disk.File
	fs   disk.FS
	name string
}

// CheckName implements disk.File.
func (s *standIn) CheckName(name string) error { return s.File.CheckName(standInOf(name)) }

// ReadAt implements disk.File, for whole blocks. It leaves zeros in those that neither file gives.
func (s *standIn) ReadAt(buffer []byte, offset int64) (int, error) {
	read, err := s.File.ReadAt(buffer, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return read, err
	}
	clear(buffer[read:])
	first, err := s.fs.OpenRead(s.name)
	if err != nil {
		return len(buffer), nil
	}
	defer first.Close()
	for block := range slices.Chunk(buffer, diskBlockBytes) {
		if isHole := !slices.ContainsFunc(block, func(b byte) bool { return b != 0 }); isHole {
			_, _ = first.ReadAt(block, offset) // The block's checksum shows a failure.
		}
		offset += diskBlockBytes
	}
	return len(buffer), nil
}

// Punch implements disk.File. What the first file keeps meanwhile is dead, and goes with it.
func (s *standIn) Punch(offset, length int64) error {
	if first, err := s.fs.Open(s.name); err == nil {
		if err := errors.Join(first.Punch(offset, length), first.Close()); err != nil {
			return err
		}
	}
	return s.File.Punch(offset, length)
}
