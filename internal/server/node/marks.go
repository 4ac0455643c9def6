package node

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/net/peer"
)

const markBytes = 24

// markFile is a peer.Memory: one small file in a directory that lives in memory. It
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

// Load implements peer.Memory.
func (m *markFile) Load(n ident.Node) (peer.LocalMark, bool) {
	b, err := os.ReadFile(m.path(n))
	if err != nil || len(b) != markBytes {
		return peer.LocalMark{}, false
	}
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(b[8*i:]) }
	return peer.LocalMark{Boot: ident.Boot(word(0)), Position: word(1), Starting: ident.Boot(word(2))}, true
}

// Store implements peer.Memory. A mark that has fallen behind would pass an old disk,
// so one that cannot be written is removed.
func (m *markFile) Store(n ident.Node, mark peer.LocalMark) {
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

func (m *markFile) write(n ident.Node, mark peer.LocalMark) (err error) {
	if m.file == nil {
		if m.file, err = os.OpenFile(m.path(n), os.O_WRONLY|os.O_CREATE, 0o600); err != nil {
			return err
		}
	}
	var b [markBytes]byte
	binary.LittleEndian.PutUint64(b[0:], uint64(mark.Boot))
	binary.LittleEndian.PutUint64(b[8:], mark.Position)
	binary.LittleEndian.PutUint64(b[16:], uint64(mark.Starting))
	_, err = m.file.WriteAt(b[:], 0)
	return err
}

func (m *markFile) close() {
	if m.file != nil {
		_ = m.file.Close() // There is nothing to flush.
	}
}
