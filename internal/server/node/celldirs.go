package node

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/drover-mq/drover/internal/base/disk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/raft/wal"
	"github.com/drover-mq/drover/internal/server/core"
)

// The data directory is the first cell's. Each further cell has a directory in it, named for its number and its
// machine. So the machine is known before any log is read, even if the first cell has lost its identity.
const cellDirFormat = "cell-%d-%08x"

// retiredSuffix marks the directory of a cell that is being deleted.
const retiredSuffix = ".retired"

// cellDirs are the directories of a data directory's further cells.
type cellDirs struct {
	machine ident.Machine // zero if there are none
	paths   map[ident.Cell]string
}

func cellDir(dataDir string, cell ident.Cell, machine ident.Machine) string {
	return filepath.Join(dataDir, fmt.Sprintf(cellDirFormat, cell, uint32(machine)))
}

func findCellDirs(dataDir string) (cellDirs, error) {
	found := cellDirs{paths: map[ident.Cell]string{}}
	entries, err := os.ReadDir(dataDir)
	for _, entry := range entries {
		var cell ident.Cell
		var machine ident.Machine
		_, _ = fmt.Sscanf(entry.Name(), cellDirFormat, &cell, &machine) // Any other name fails the comparison.
		path := filepath.Join(dataDir, entry.Name())
		if cell == ident.FirstCell || cell >= CellsMax || path != cellDir(dataDir, cell, machine) {
			continue
		}
		if found.machine != 0 && machine != found.machine {
			return found, fmt.Errorf("%w: %s is from machine %v, and another from %v", peer.ErrMixedCells, path, machine, found.machine)
		}
		found.machine, found.paths[cell] = machine, path
	}
	return found, err
}

// everyCellDir returns a data directory, and then the directories of its further cells.
func everyCellDir(dataDir string) ([]string, error) {
	found, err := findCellDirs(dataDir)
	return append([]string{dataDir}, slices.Sorted(maps.Values(found.paths))...), err
}

// makeCellDir returns ErrDiskRefuses if it fails, so that the cell tries again.
func makeCellDir(dir string) error {
	if err := errors.Join(os.MkdirAll(dir, 0o700), syncDir(filepath.Dir(dir))); err != nil {
		return fmt.Errorf("%w: %w", core.ErrDiskRefuses, err)
	}
	return nil
}

// removeCellDir renames the directory first. Half of a log would look like damage, and be set aside.
func removeCellDir(dir string) error {
	doomed := dir + retiredSuffix
	if err := errors.Join(os.RemoveAll(doomed), os.Rename(dir, doomed), syncDir(filepath.Dir(dir))); err != nil {
		return err
	}
	return os.RemoveAll(doomed)
}

// removeRetiredDirs finishes what removeCellDir began in an earlier run.
func removeRetiredDirs(dataDir string) {
	names, _ := fs.Glob(os.DirFS(dataDir), "cell-*"+retiredSuffix) // The pattern is valid.
	for _, name := range names {
		_ = os.RemoveAll(filepath.Join(dataDir, name)) // The next start tries again.
	}
}

// setFurtherCellsAside leaves only the first cell in a data directory. None of the cells may be running.
func setFurtherCellsAside(dataDir string, l loop.Loop, cause error) error {
	found, err := findCellDirs(dataDir)
	for _, dir := range found.paths {
		if err := core.SetAside(cellFS{disk.OS(dir)}, l, cause); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		err = errors.Join(err, removeCellDir(dir))
	}
	return err
}

// cellFS is a further cell's directory. What the cell sets aside goes to the data directory, where the
// first cell lists and deletes it. So operators find all such files in one place, and they outlive the cell.
type cellFS struct{ disk.FS }

func (cellFS) path(name string) string {
	if wal.IsAside(name) {
		return filepath.Join("..", name)
	}
	return name
}

func (d cellFS) Create(name string) (disk.File, error)   { return d.FS.Create(d.path(name)) }
func (d cellFS) Open(name string) (disk.File, error)     { return d.FS.Open(d.path(name)) }
func (d cellFS) OpenRead(name string) (disk.File, error) { return d.FS.OpenRead(d.path(name)) }
func (d cellFS) Unlink(name string) error                { return d.FS.Unlink(d.path(name)) }
func (d cellFS) Remove(name string) error                { return d.FS.Remove(d.path(name)) }
func (d cellFS) Rename(from, to string) error            { return d.FS.Rename(d.path(from), d.path(to)) }
func (d cellFS) Link(from, to string) error              { return d.FS.Link(d.path(from), d.path(to)) }
func (d cellFS) List(dir string) ([]string, error)       { return d.FS.List(d.path(dir)) }
func (d cellFS) Mkdir(dir string) error                  { return d.FS.Mkdir(d.path(dir)) }

// SyncDir syncs the data directory first, so that no power cut leaves set-aside files in neither.
func (d cellFS) SyncDir(dir string) error {
	if dir == "." {
		if err := d.FS.SyncDir(".."); err != nil {
			return err
		}
	}
	return d.FS.SyncDir(d.path(dir))
}
