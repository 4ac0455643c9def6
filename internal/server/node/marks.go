package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/drover-mq/drover/internal/base/ident"
)

const markBytes = 16

var errNotPrivate = errors.New("another user can write to it")

// markFile is a trust.Memory: one small file in a directory that lives in memory. It
// costs one system call for each sync of the log, which a kill cannot interrupt.
type markFile struct {
	dir   string
	file  *os.File // once a mark has been stored
	log   *slog.Logger
	fatal func(error)
	// failed says that the file is gone, so the next start finds no mark.
	failed bool
}

// defaultMarkDir is where a node keeps its mark unless it is told otherwise.
func defaultMarkDir() string { return fmt.Sprintf("/dev/shm/drover-%d", os.Getuid()) }

// openMarkDir returns nil, and says why, if marks in dir could not be trusted.
func openMarkDir(dir string, log *slog.Logger, fatal func(error)) *markFile {
	err := os.MkdirAll(dir, 0o700)
	if err == nil {
		err = checkMarkDir(dir)
	}
	if err != nil {
		log.Warn("cannot keep a mark in memory, so a restart after a crash is treated like one after a power cut; see --mark-dir", "dir", dir, "cause", err)
		return nil
	}
	return &markFile{dir: dir, log: log, fatal: fatal}
}

func (m *markFile) path(n ident.Node) string { return filepath.Join(m.dir, n.String()) }

// Load implements trust.Memory.
func (m *markFile) Load(n ident.Node) ident.Mark {
	b, _ := os.ReadFile(m.path(n)) // Without a mark the disk is doubted, which is safe.
	return decodeMark(b)
}

// decodeMark returns zero for a file that is not whole.
func decodeMark(b []byte) ident.Mark {
	if len(b) != markBytes {
		return ident.Mark{}
	}
	return ident.Mark{Since: ident.Boot(binary.LittleEndian.Uint64(b)), Position: binary.LittleEndian.Uint64(b[8:])}
}

func encodeMark(mark ident.Mark) (b [markBytes]byte) {
	binary.LittleEndian.PutUint64(b[0:], uint64(mark.Since))
	binary.LittleEndian.PutUint64(b[8:], mark.Position)
	return b
}

// Store implements trust.Memory. A mark that has fallen behind would pass an old disk,
// so one that cannot be written is removed.
func (m *markFile) Store(n ident.Node, mark ident.Mark) {
	if m.failed {
		return
	}
	err := m.write(n, mark)
	if err == nil {
		return
	}
	m.failed = true
	m.log.Warn("cannot keep a mark in memory, so a restart after a crash is treated like one after a power cut", "cause", err)
	if err := os.Remove(m.path(n)); err != nil && !os.IsNotExist(err) {
		m.fatal(fmt.Errorf("can neither update nor remove the mark in --mark-dir: %w", err))
	}
}

func (m *markFile) write(n ident.Node, mark ident.Mark) (err error) {
	if m.file == nil {
		if m.file, err = os.OpenFile(m.path(n), os.O_WRONLY|os.O_CREATE, 0o600); err != nil {
			return err
		}
	}
	b := encodeMark(mark)
	_, err = m.file.WriteAt(b[:], 0)
	return err
}

func (m *markFile) close() {
	if m.file != nil {
		_ = m.file.Close() // There is nothing to flush.
	}
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// checkPrivate makes sure that nobody else can write to dir. It may be a symbolic link
// that root or this user made, as systemd's directories are for a DynamicUser.
func checkPrivate(dir string) error {
	var file unix.Stat_t
	if err := unix.Lstat(dir, &file); err != nil {
		return err
	}
	if file.Mode&unix.S_IFMT == unix.S_IFLNK && (file.Uid == 0 || int(file.Uid) == os.Getuid()) {
		if err := unix.Stat(dir, &file); err != nil {
			return err
		}
	}
	if int(file.Uid) != os.Getuid() || file.Mode&0o022 != 0 {
		return errNotPrivate
	}
	return nil
}
