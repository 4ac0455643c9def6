package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/drover-mq/drover/internal/base/disk"
)

const (
	directory = "wal"

	// Only a file with a durable header gets the name of a segment.
	segmentSuffix = ".log"
	catalogSuffix = ".catalog"
	spareSuffix   = ".spare"

	// firstSegmentBytes is all that a new log allocates before it starts.
	firstSegmentBytes = 256 << 10
	// blockBytes is the unit in which a file with bad sectors is read.
	blockBytes = 4 << 10
)

// place is where a record is. The zero place is nowhere.
type place struct{ segment, offset, size uint32 }

func (p place) before(o place) bool {
	return p.segment < o.segment || p.segment == o.segment && p.offset < o.offset
}

// segment is one file of the log, or a spare. Its methods block.
type segment struct {
	fs     disk.FS
	dir    string
	number uint32
	salt   uint64
	name   string

	// file is nil if it is missing. It changes only under fileLock, which reads
	// hold. Writes need no lock, since it is the writer that changes it.
	file     disk.File
	fileLock sync.RWMutex
	catalog  catalog
	// isKept says that the file is also kept for its unreadable blocks, and so must never be recycled.
	isKept atomic.Bool

	// The rest belongs to the loop.

	// hungReads counts the records of this file that loads have long been reading.
	hungReads int
	// wasKept says that an earlier run kept this file, or the one of which it is a copy.
	wasKept bool

	ready bool // it has been prepared: the file exists, under its name and with its header
	blank bool // a spare that holds nothing of an earlier use
	// suspect says that part of the file is damaged. What is live is copied out of
	// it, and evacuated says that all that can be has been.
	suspect, evacuated bool
	// catalogIncomplete says that a write to the catalog failed, so that a gap in it is no news.
	catalogIncomplete bool
	// repeats says that this run has stated Options.Repeated in it. catalogSyncedBytes is cataloguedBytes as of the catalog's last sync.
	repeats            bool
	catalogSyncedBytes int

	// Invariant: cataloguedBytes <= syncedBytes <= usedBytes.
	cataloguedBytes, syncedBytes, usedBytes int
	fileBytes, catalogBytes, liveBytes      int
	writtenBytes                            int // in any use of the file, as far as this run knows

	begun       traffic
	retiredIn   uint64 // the first batch whose manifest omits it
	unrescued   int    // its records that have yet to be set aside
	readers     int    // jobs off the loop that read its files
	cataloguing int    // batches and jobs that are yet to write its catalog
}

// saltFor puts the low bits of a segment's number into a random salt. So a batch
// names its segment even if the file's header is damaged, and the file has been
// another segment before. A salt is never zero, which unwritten space would match.
func saltFor(number uint32, random uint64) uint64 {
	const numberMask = 1<<20 - 1
	return 1<<63 | random&^numberMask | uint64(number)&numberMask
}

func newSegment(fs disk.FS, dir string, number uint32, salt uint64) *segment {
	return &segment{fs: fs, dir: dir, number: number, salt: saltFor(number, salt), usedBytes: segmentHeaderBytes, syncedBytes: segmentHeaderBytes}
}

func (s *segment) path(suffix string) string {
	return path.Join(s.dir, fmt.Sprintf("%010d%s", s.number, suffix))
}

// sparePath is unique, because salts are.
func (s *segment) sparePath() string {
	return path.Join(s.dir, fmt.Sprintf("%016x%s", s.salt, spareSuffix))
}

func isSegmentName(name string) bool { return path.Ext(name) == segmentSuffix }

func (s *segment) missing() error { return corrupt("segment %d is missing", s.number) }

// checkName fails if a restart would not find the file that is being written.
func (s *segment) checkName() error { return s.file.CheckName(s.name) }

func (s *segment) read(buffer []byte, offset int) error {
	s.fileLock.RLock()
	defer s.fileLock.RUnlock()
	if s.file == nil {
		return s.missing()
	}
	_, err := s.file.ReadAt(buffer, int64(offset))
	if errors.Is(err, io.EOF) {
		return corrupt("segment %d is cut short", s.number)
	}
	return err
}

// insist repeats a call a few times if the device fails it, before the loss is taken for real.
func insist[A, R any](call func(A) (R, error), argument A) (result R, err error) {
	const attempts = 4
	for range attempts {
		if result, err = call(argument); !disk.IsFailure(err) {
			break
		}
	}
	return result, err
}

func insistOnRead(read func(buffer []byte, offset int) error, buffer []byte, offset int) error {
	_, err := insist(func(offset int) (any, error) { return nil, read(buffer, offset) }, offset)
	return err
}

func sizeOf(f disk.File) (int64, error) { return insist(disk.File.Size, f) }

func (s *segment) size() (int64, error) {
	s.fileLock.RLock()
	defer s.fileLock.RUnlock()
	if s.file == nil {
		return 0, s.missing()
	}
	return sizeOf(s.file)
}

// readAround fills a buffer from the start of a file, with zeros for the blocks that cannot
// be read. It returns the first error, even if a second attempt has made up for it.
func readAround(buffer []byte, read func(buffer []byte, offset int) error) (u unread, err error) {
	if err = read(buffer, 0); err == nil {
		return u, nil
	}
	for offset := 0; offset < len(buffer); offset += blockBytes {
		block := buffer[offset:min(offset+blockBytes, len(buffer))]
		clear(block) // What is not delivered stays zero, and fails its checksum.
		if err := insistOnRead(read, block, offset); isDeviceError(err) {
			u.blocks, u.cause = append(u.blocks, offset), err
		}
	}
	return u, err
}

// readFile returns all that can be read of a file of some size, in buffer if that has room.
func readFile(f disk.File, size int64, buffer []byte) ([]byte, unread, error) {
	size = min(size, segmentBytesMax+writeBytesMax)
	buffer = slices.Grow(buffer[:0], int(size))[:size]
	u, err := readAround(buffer, func(b []byte, offset int) error {
		_, err := f.ReadAt(b, int64(offset))
		return err
	})
	return buffer, u, err
}

// prepare makes the segment's file, out of s.file if there is one.
func (s *segment) prepare(size int) error {
	if err := s.fill(encodeSegmentHeader(formatVersion, s.number, s.salt), size); err != nil {
		return err
	}
	return s.rename(s.path(segmentSuffix))
}

// fill durably writes the start of a file that does not have a segment's name yet.
func (s *segment) fill(start []byte, size int) error {
	if s.file == nil {
		if err := s.allocate(size); err != nil {
			return err
		}
	}
	if _, err := s.file.WriteAt(start, 0); err != nil {
		return err
	}
	if err := s.file.Sync(); err != nil {
		return err
	}
	return s.checkName() // Otherwise another file would be given the segment's name.
}

func (s *segment) allocate(size int) error {
	s.name = s.sparePath()
	f, err := s.fs.Create(s.name)
	if err != nil {
		return err
	}
	if err := f.Allocate(int64(size)); err != nil {
		return errors.Join(err, f.Close(), s.remove())
	}
	return s.setFile(f)
}

// allocateDurably makes a spare that a power loss cannot take back.
func (s *segment) allocateDurably(size int) error {
	if err := s.allocate(size); err != nil {
		return err
	}
	if err := errors.Join(s.file.Sync(), s.fs.SyncDir(s.dir)); err != nil {
		return errors.Join(err, s.remove())
	}
	return nil
}

// setFile closes the file that the segment had.
func (s *segment) setFile(f disk.File) (err error) {
	s.fileLock.Lock()
	defer s.fileLock.Unlock()
	if s.file != nil {
		err = s.file.Close()
	}
	s.file = f
	return err
}

func (s *segment) rename(name string) error {
	if err := s.fs.Rename(s.name, name); err != nil {
		return err
	}
	s.name = name
	return s.fs.SyncDir(s.dir)
}

// dispose removes the catalog first. Left alone by a crash, it would report all
// that it lists as damaged.
func (s *segment) dispose(how disposal) error {
	if s.mayHaveCatalog() {
		if err := s.removeDurably(s.path(catalogSuffix)); err != nil {
			return err
		}
	}
	if how == deleted {
		return s.remove()
	}
	if err := s.rename(s.sparePath()); err != nil || how == recycled {
		return err
	}
	return s.wipe()
}

func (s *segment) mayHaveCatalog() bool { return s.number != 0 && path.Ext(s.name) != spareSuffix }

// deleteTogether is dispose for several segments of one log that are all to be deleted.
// It closes only the unread ones. The collector closes the others, if their reads ever end.
func deleteTogether(batch, unread []*segment, remove func(string) error) error {
	for _, s := range unread {
		_ = s.setFile(nil) // Nothing in it is wanted.
	}
	var catalogs, files []string
	for _, s := range batch {
		if s.mayHaveCatalog() {
			catalogs = append(catalogs, s.path(catalogSuffix))
		}
		if s.name != "" {
			files = append(files, s.name)
		}
	}
	if err := batch[0].removeWith(remove, catalogs); err != nil {
		return err
	}
	return batch[0].removeWith(remove, files)
}

func (s *segment) wipe() error {
	size, err := s.file.Size()
	for offset := int64(0); offset < size && err == nil; offset += int64(len(zeros)) {
		_, err = s.file.WriteAt(zeros[:min(int64(len(zeros)), size-offset)], offset)
	}
	return errors.Join(err, s.file.Sync())
}

// remove clears the name once the file is gone.
func (s *segment) remove() error {
	_ = s.setFile(nil) // Nothing in it is wanted.
	if s.name == "" {
		return nil
	}
	err := s.removeDurably(s.name)
	if err == nil {
		s.name = ""
	}
	return err
}

func (s *segment) removeDurably(names ...string) error { return s.removeWith(s.fs.Remove, names) }

func (s *segment) removeWith(remove func(string) error, names []string) error {
	for _, name := range names {
		if err := remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return s.fs.SyncDir(s.dir)
}

// close leaves file set, so that a write that is still under way fails cleanly.
func (s *segment) close() error {
	s.catalog.close()
	s.fileLock.RLock()
	defer s.fileLock.RUnlock()
	if s.file == nil {
		return nil
	}
	return s.file.Close()
}
