package wal

import (
	"errors"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/disk"
)

// exportBatchBytes is about the most that an export holds in memory.
const exportBatchBytes = 1 << 20

// SetAside copies all that the stream retains now into a new set-aside
// directory, off the loop, and passes done its name once it is durable. Records
// that are damaged are left out. If the device fails to read one, its whole file is kept. The stream
// itself is unchanged, and may be erased at any time; a caller that wants the copy first waits for done.
func (s *Stream) SetAside(reason string, done func(name string, err error)) {
	s.log.setAside(s.places(), reason, done)
}

func (s *Stream) places() []place {
	return slices.Concat([]place{s.checkpointAt, s.stateAt}, s.partPlaces(), s.held.places, s.entries)
}

func (l *Log) setAside(places []place, reason string, done func(name string, err error)) {
	var list []wanted
	for _, at := range places {
		if at.size > 0 {
			list = append(list, l.want(0, at))
		}
	}
	name := newAsideName(l.loop)
	e := &export{fs: l.fs, dir: exportPrefix + name, salt: l.newSalt(), segmentBytes: l.options.SegmentBytes, now: l.loop.Wall()}
	var err error
	l.readOffLoop(list, func() { err = e.run(list, name, reason) }, func() {
		if slices.ContainsFunc(list, func(w wanted) bool { return w.segment != nil && w.segment.isKept.Load() }) {
			l.rereadSoon()
		}
		if err != nil {
			l.removeExport(e.dir)
		}
		done(name, err)
	})
}

// removeExport deletes what a failed export has left, however many attempts that takes.
func (l *Log) removeExport(dir string) {
	var err error
	l.loop.Go(func() { err = removeDirectory(l.fs, dir) }, func() {
		if err != nil {
			l.loop.After(tickPeriod, func() { l.removeExport(dir) })
		}
	})
}

// export writes records as a new log. All its methods block.
type export struct {
	fs           disk.FS
	dir          string
	salt         uint64
	segmentBytes int
	now          time.Time

	segment *segment
	data    []byte // the next batch, with room for its header
}

func (e *export) run(list []wanted, name, reason string) error {
	if err := e.fs.Mkdir(e.dir); err != nil {
		return err
	}
	err := errors.Join(e.copy(list), e.segment.close(), writeReason(e.fs, e.dir, reason))
	if err != nil {
		return err
	}
	return errors.Join(e.fs.Rename(e.dir, name), e.fs.SyncDir("."))
}

func (e *export) copy(list []wanted) error {
	e.segment, e.data = e.newSegment(1), make([]byte, batchHeaderBytes)
	if err := e.segment.prepare(segmentHeaderBytes); err != nil {
		return err
	}
	for _, w := range list {
		w.readAlone()
		if w.raw == nil && isDeviceError(w.fault) {
			if err := w.segment.checkReadable(); err != nil {
				return err
			}
			if err := w.segment.keepFile(e.now); err != nil {
				return err
			}
		}
		if w.raw == nil {
			continue
		}
		e.data = appendUnsealed(e.data, w.raw)
		if len(e.data) >= exportBatchBytes {
			if err := e.flush(e.segment.usedBytes >= e.segmentBytes); err != nil {
				return err
			}
		}
	}
	return e.flush(false)
}

func (e *export) newSegment(number uint32) *segment {
	return newSegment(e.fs, e.dir, number, e.salt)
}

// flush writes the next batch. If that is final, it also begins another segment.
func (e *export) flush(final bool) error {
	s := e.segment
	b := batch{segment: s, offset: s.usedBytes, data: e.data}
	if final {
		b.next = e.newSegment(s.number + 1)
	}
	s.usedBytes, e.data = s.usedBytes+len(e.data), e.data[:batchHeaderBytes]
	if err := b.write(); err != nil || !final {
		return err
	}
	e.segment = b.next
	return errors.Join(s.close(), e.segment.prepare(segmentHeaderBytes))
}

// NewAside makes an empty set-aside directory, for files that are not the log's. The name is
// empty if no directory was made.
func (l *Log) NewAside(reason string, done func(name string, err error)) {
	name := newAsideName(l.loop)
	var err error
	l.loop.Go(func() {
		if err = l.fs.Mkdir(name); err != nil {
			name = ""
			return
		}
		err = errors.Join(writeReason(l.fs, name, reason), l.fs.SyncDir("."))
	}, func() { done(name, err) })
}
