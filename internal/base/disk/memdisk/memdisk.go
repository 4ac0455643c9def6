// Package memdisk is a disk.FS in memory that can lose power, rot, fill up and
// fail. It is as unkind as the contract of package disk allows, and all its
// choices come from the caller's random source, so a seed replays.
//
// A file keeps one copy of its bytes, plus what its unsynced writes replaced;
// a crash undoes some of those. Room that is allocated but unwritten takes no memory.
package memdisk

import (
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/drover-mq/drover/internal/base/disk"
)

// Disk implements disk.FS.
type Disk struct {
	mu        sync.Mutex
	root      *node
	crashes   int // files opened before a crash are dead after it
	full      bool
	capacity  int64
	sharers   func() []*Disk
	watch     func(op Op, name string)
	intercept func(Op, string) error
	flaky     func(Op) error
}

var _ disk.FS = (*Disk)(nil)

// node is a directory if it has names, and otherwise a file.
type node struct {
	names, syncedNames map[string]*node
	changes            []change // lead from syncedNames to names

	data             []byte // zeros follow, up to size
	size, syncedSize int64
	undo             []overwritten
	bad              []extent // sectors that cannot be read

	owned       []bool // for each block, whether it takes room
	ownedBlocks int64
	counted     uint64 // the last count of the disk's room that included it
}

// change is a creation (no from), a removal (no to) or a rename.
type change struct {
	from, to string
	node     *node
}

func (c change) applyTo(names map[string]*node) {
	if names[c.from] == c.node {
		delete(names, c.from)
	}
	if c.to != "" {
		names[c.to] = c.node
	}
}

func newDir() *node { return &node{names: map[string]*node{}, syncedNames: map[string]*node{}} }

func (n *node) isDir() bool { return n.names != nil }

func (n *node) change(c change) {
	c.applyTo(n.names)
	n.changes = append(n.changes, c)
}

func (n *node) sortedNames() []string { return slices.Sorted(maps.Keys(n.names)) }

// eachFile visits the files below n in the order of their names.
func (n *node) eachFile(dir string, visit func(name string, file *node)) {
	for _, name := range n.sortedNames() {
		if child := n.names[name]; child.isDir() {
			child.eachFile(path.Join(dir, name), visit)
		} else {
			visit(path.Join(dir, name), child)
		}
	}
}

// New returns an empty disk.
func New() *Disk { return &Disk{root: newDir()} }

// do runs one operation, unless the test has chosen to fail it.
func (d *Disk) do(op Op, name string, f func() error) error {
	d.mu.Lock()
	watch, intercept, flaky := d.watch, d.intercept, d.flaky
	d.mu.Unlock()
	if watch != nil {
		watch(op, name)
	}
	var err error
	if intercept != nil {
		err = intercept(op, name)
	}
	if err == nil && flaky != nil {
		err = flaky(op)
	}
	if err == nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		err = f()
	}
	if err != nil {
		return &fs.PathError{Op: string(op), Path: name, Err: err}
	}
	return nil
}

func (d *Disk) find(name string) *node {
	n := d.root
	for part := range strings.SplitSeq(path.Clean(name), "/") {
		if part != "." && n != nil {
			n = n.names[part]
		}
	}
	return n
}

func (d *Disk) findDir(name string) (*node, error) {
	switch n := d.find(name); {
	case n == nil:
		return nil, fs.ErrNotExist
	case !n.isDir():
		return nil, syscall.ENOTDIR
	default:
		return n, nil
	}
}

func (d *Disk) add(name string, n *node) error {
	dir, err := d.findDir(path.Dir(name))
	switch {
	case err != nil:
		return err
	case d.find(name) != nil:
		return fs.ErrExist
	case d.free() == 0:
		return disk.ErrFull
	}
	dir.change(change{to: path.Base(name), node: n})
	return nil
}

// Create implements disk.FS.
func (d *Disk) Create(name string) (disk.File, error) {
	f := &file{disk: d, name: name, node: &node{}, writable: true}
	err := d.do(OpCreate, name, func() error {
		f.crashes = d.crashes
		return d.add(name, f.node)
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

// Mkdir implements disk.FS.
func (d *Disk) Mkdir(dir string) error {
	return d.do(OpMkdir, dir, func() error { return d.add(dir, newDir()) })
}

// Open implements disk.FS.
func (d *Disk) Open(name string) (disk.File, error) { return d.open(name, true) }

// OpenRead implements disk.FS.
func (d *Disk) OpenRead(name string) (disk.File, error) { return d.open(name, false) }

func (d *Disk) open(name string, writable bool) (disk.File, error) {
	f := &file{disk: d, name: name, writable: writable}
	err := d.do(OpOpen, name, func() error {
		f.node, f.crashes = d.find(name), d.crashes
		switch {
		case f.node == nil:
			return fs.ErrNotExist
		case f.node.isDir():
			return syscall.EISDIR
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

// Remove implements disk.FS.
func (d *Disk) Remove(name string) error {
	return d.do(OpRemove, name, func() error {
		n := d.find(name)
		switch {
		case n == nil:
			return fs.ErrNotExist
		case len(n.names) > 0:
			return syscall.ENOTEMPTY
		}
		d.find(path.Dir(name)).change(change{from: path.Base(name), node: n})
		return nil
	})
}

// Unlink implements disk.FS.
func (d *Disk) Unlink(name string) error { return d.Remove(name) }

// Rename implements disk.FS.
func (d *Disk) Rename(from, to string) error {
	return d.do(OpRename, from, func() error {
		n, replaced := d.find(from), d.find(to)
		switch {
		case n == nil:
			return fs.ErrNotExist
		case path.Dir(from) != path.Dir(to):
			return errors.ErrUnsupported
		case replaced != nil && (replaced.isDir() || n.isDir()):
			return fs.ErrExist
		}
		d.find(path.Dir(from)).change(change{from: path.Base(from), to: path.Base(to), node: n})
		return nil
	})
}

// Link implements disk.FS.
func (d *Disk) Link(from, to string) error {
	return d.do(OpCreate, to, func() error {
		n := d.find(from)
		if n == nil {
			return fs.ErrNotExist
		}
		return d.add(to, n)
	})
}

// List implements disk.FS.
func (d *Disk) List(dir string) (names []string, err error) {
	err = d.do(OpList, dir, func() error {
		n, err := d.findDir(dir)
		if err == nil {
			names = n.sortedNames()
		}
		return err
	})
	return names, err
}

// SyncDir implements disk.FS.
func (d *Disk) SyncDir(dir string) error {
	return d.do(OpSyncDir, dir, func() error {
		n, err := d.findDir(dir)
		if err != nil {
			return err
		}
		for _, c := range n.changes {
			c.applyTo(n.syncedNames)
		}
		n.changes = nil
		return nil
	})
}
