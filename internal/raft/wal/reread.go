package wal

import (
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/base/backoff"
	"github.com/drover-mq/drover/internal/base/disk"
)

// A file whose blocks were taken for bad sectors is kept in a directory of its own, and is tried again now and then.
// While they stay unreadable it has nothing for an operator. If they can be read after all, it becomes a set-aside one.

const unreadablePrefix = "unreadable-"

// rereadPause grows long, since a disk may take seconds over a bad sector.
var rereadPause = backoff.Policy{First: time.Second, Most: time.Hour}

// rereader is the part of a Log that looks after those directories.
type rereader struct {
	// wanted says that there may be one.
	wanted, busy bool
	attempts     int
	nextAt       time.Duration
}

// keepFile gives the segment's file a second name in such a directory, unless it has one, or has
// no name at all. Nothing that it holds may be overwritten afterwards. It blocks.
func (s *segment) keepFile(now time.Time) error {
	if s.isKept.Load() {
		return nil
	}
	file, dir := s.path(segmentSuffix), unreadablePrefix+asideName(now, s.tag())
	if err := s.fs.Mkdir(dir); errors.Is(err, fs.ErrExist) { // Files whose headers cannot be read all have one tag.
		return s.keepFile(now.Add(time.Second))
	} else if err != nil {
		return err
	}
	err := s.fs.Link(file, path.Join(dir, path.Base(file)))
	if errors.Is(err, fs.ErrNotExist) {
		return removeDirectory(s.fs, dir)
	} else if err == nil {
		err = errors.Join(s.fs.SyncDir(dir), s.fs.SyncDir("."))
	}
	if err != nil {
		return errors.Join(err, removeDirectory(s.fs, dir))
	}
	s.isKept.Store(true)
	return nil
}

// tag ends the name of a directory in which the segment's file is kept.
func (s *segment) tag() uint32 { return uint32(s.salt >> 20) }

// noteKept finds the segment whose file an earlier run may have kept in a directory, set aside since or not.
func (l *Log) noteKept(dir string) {
	tag, err := strconv.ParseUint(dir[strings.LastIndex(dir, "-")+1:], 16, 32)
	for _, s := range slices.Concat(l.segments, l.retired) {
		s.wasKept = s.wasKept || err == nil && s.tag() == uint32(tag)
	}
}

// rereadSoon follows work that may have kept a file.
func (l *Log) rereadSoon() { l.rereader.wanted, l.rereader.attempts, l.rereader.nextAt = true, 0, 0 }

// rereadIfDue tries each file that is kept. An Expunge deletes those that still cannot be read.
func (l *Log) rereadIfDue() {
	r, expunging := &l.rereader, l.reclaimer.expunging()
	if !r.wanted || r.busy || l.loop.Now() < r.nextAt && !expunging {
		return
	}
	r.wanted, r.busy, r.nextAt = false, true, l.loop.Now()+rereadPause.Pause(r.attempts)
	r.attempts++
	var err error
	l.loop.Go(func() {
		var names []string
		names, err = l.fs.List(".")
		for _, name := range names {
			if strings.HasPrefix(name, unreadablePrefix) {
				err = errors.Join(err, reread(l.fs, name, expunging))
			}
		}
	}, func() { r.wanted, r.busy = r.wanted || err != nil, false })
}

// reread fails if the directory is still there afterwards. It blocks.
func reread(d disk.FS, dir string, giveUp bool) error {
	names, err := d.List(dir)
	if err != nil {
		return err
	}
	if len(names) > 0 {
		err = readThrough(d, path.Join(dir, names[0])) // It comes before any reason.
	}
	if len(names) == 0 || err != nil && giveUp {
		return removeDirectory(d, dir)
	} else if err != nil {
		return err
	}
	return promote(d, dir, "a file of the log that was given up for its bad sectors, and can be read again")
}

// setUnreadableAside is for when the whole log is. The node may never join again, and so never expunge them. It blocks.
func setUnreadableAside(d disk.FS) error {
	names, err := d.List(".")
	for _, name := range names {
		if strings.HasPrefix(name, unreadablePrefix) {
			err = errors.Join(err, promote(d, name, "a file with bad sectors, of a log that was set aside"))
		}
	}
	return err
}

// promote makes such a directory a set-aside one.
func promote(d disk.FS, dir, reason string) error {
	_ = writeReason(d, dir, reason) // The disk may be full.
	return errors.Join(d.Rename(dir, strings.TrimPrefix(dir, unreadablePrefix)), d.SyncDir("."))
}

func readThrough(d disk.FS, name string) error {
	f, err := d.OpenRead(name)
	if err != nil {
		return err
	}
	defer f.Close()
	size, err := f.Size()
	if err == nil {
		_, err = io.Copy(io.Discard, io.NewSectionReader(f, 0, size))
	}
	return err
}
