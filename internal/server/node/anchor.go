package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"

	"github.com/drover-mq/drover/internal/base/disk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/trust"
)

// anchorDir is a trust.Anchor: two small files outside the data directory. The mark is written when the
// metadata's members change. The receipt exists while the node has suspended another, and is encoded as a mark is.
type anchorDir struct {
	dir string
	// keepsReceipts spares a blackout the wait for nodes that were dead already. That wait has no bound, so the gain was not measured.
	// It is off by default, because a snapshot
	// of the machine restores the default directory, and a stale receipt can lose messages, which a stale mark cannot.
	// An operator turns it on by naming an --anchor-dir, and should do so if there is a place that is never restored
	// with the data. See journal/bugs/restored-machine-keeps-its-receipt.md.
	keepsReceipts bool
	log           *slog.Logger
	marks         *markWriter
}

// defaultAnchorDir is where a node keeps its anchor unless it is told otherwise.
// Under systemd that is the service's cache directory, since its /var/tmp may go when it stops.
func defaultAnchorDir() string {
	if cache := filepath.SplitList(os.Getenv("CACHE_DIRECTORY")); len(cache) > 0 {
		return filepath.Join(cache[0], "anchors")
	}
	return fmt.Sprintf("/var/tmp/drover-%d", os.Getuid())
}

// openAnchorDir takes --anchor-dir, which may be empty. It returns nil, and says why, if the anchor would be inside the data directory.
func openAnchorDir(named, dataDir string, log *slog.Logger) trust.Anchor {
	dir := cmp.Or(named, defaultAnchorDir())
	if below, err := filepath.Rel(resolved(dataDir), resolved(dir)); err == nil && filepath.IsLocal(below) {
		log.Warn("keeping no anchor, because --anchor-dir is inside --data and would be restored with it", "dir", dir)
		return nil
	}
	return anchorDir{dir: dir, keepsReceipts: named != "", log: log, marks: new(markWriter)}
}

// resolved returns an absolute path, without symbolic links in the part of it that exists.
func resolved(path string) string {
	path, _ = filepath.Abs(path)
	if target, err := filepath.EvalSymlinks(path); err == nil {
		return target
	}
	if parent := filepath.Dir(path); parent != path {
		return filepath.Join(resolved(parent), filepath.Base(path))
	}
	return path
}

func (a anchorDir) markPath(n ident.Node) string    { return filepath.Join(a.dir, n.String()) }
func (a anchorDir) receiptPath(n ident.Node) string { return a.markPath(n) + ".receipt" }

// Load implements trust.Anchor.
func (a anchorDir) Load(n ident.Node) (ident.Mark, trust.Receipt, error) {
	mark, markErr := a.read(a.markPath(n))
	receipt, receiptErr := a.readReceipt(n)
	if err := cmp.Or(markErr, receiptErr); err != nil {
		return ident.Mark{}, trust.Receipt{}, fmt.Errorf("%w; mend --anchor-dir, or empty it if you are sure that --data has not been put back in time", err)
	}
	return mark, trust.Receipt{Boot: receipt.Since, Seq: receipt.Position}, nil
}

func (a anchorDir) readReceipt(n ident.Node) (ident.Mark, error) {
	if !a.keepsReceipts {
		return ident.Mark{}, nil
	}
	_ = syncDir(a.dir) // The last run may have died just after it removed one. A directory that is missing has none.
	return a.read(a.receiptPath(n))
}

// read returns zero if there is no file. It ignores a directory that this user cannot
// have written to, or in which another could plant a file.
func (a anchorDir) read(path string) (ident.Mark, error) {
	var b []byte
	err := checkPrivate(a.dir)
	if err == nil {
		b, err = os.ReadFile(path)
	} else if errors.Is(err, errNotPrivate) || errors.Is(err, fs.ErrPermission) {
		err = nil
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		err = nil
	}
	return decodeMark(b), err
}

// StoreMark implements trust.Anchor. It is called on the loop, and touches no file there.
func (a anchorDir) StoreMark(n ident.Node, mark ident.Mark) {
	a.marks.submit(mark, func(mark ident.Mark) {
		if err := a.write(a.markPath(n), mark); err != nil {
			a.log.Warn("cannot keep an anchor, so a data directory that is put back in time may go unnoticed after a reboot; see --anchor-dir", "dir", a.dir, "cause", err)
		}
	})
}

// StoreReceipt implements trust.Anchor. A receipt that cannot be written is removed.
func (a anchorDir) StoreReceipt(n ident.Node, r trust.Receipt) error {
	if !a.keepsReceipts {
		return nil
	}
	path := a.receiptPath(n)
	if r != (trust.Receipt{}) {
		err := a.write(path, ident.Mark{Since: r.Boot, Position: r.Seq})
		if err == nil {
			return nil
		}
		a.log.Warn("cannot keep an anchor, so after a blackout copies may wait for a node that is down already; see --anchor-dir", "dir", a.dir, "cause", err)
	}
	if left, err := a.read(path); err == nil && left == (ident.Mark{}) {
		return nil
	}
	if err := os.Remove(path); err != nil {
		return err
	}
	return syncDir(a.dir)
}

func (a anchorDir) makeIfMissing() error {
	if _, err := os.Stat(a.dir); err == nil { // Making it would sync every directory on the way.
		return nil
	}
	return disk.MakeDir(a.dir)
}

// write stores a mark durably.
func (a anchorDir) write(path string, mark ident.Mark) error {
	awaitSystemDisk()
	if err := cmp.Or(a.makeIfMissing(), checkPrivate(a.dir)); err != nil {
		return err
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	b := encodeMark(mark)
	_, err = f.WriteAt(b[:], 0)
	return errors.Join(err, f.Sync(), f.Close(), syncDir(a.dir))
}
