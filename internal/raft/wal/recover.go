package wal

import (
	"errors"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/drover-mq/drover/internal/base/wire"
)

// recovery reads every segment, oldest first.
type recovery struct {
	log      *Log
	replay   replay
	buffer   []byte
	ended    bool     // the head has been found
	leftover []string // files that hold nothing of the log

	// The last good batch, which a crashed process may have left unsynced.
	last       *segment
	lastOffset int
}

func (l *Log) recover() error {
	names, err := l.fs.List(l.dir)
	if err != nil {
		return err
	}
	r := &recovery{log: l, replay: newReplay(l)}
	for _, name := range names {
		digits, isSegment := strings.CutSuffix(name, segmentSuffix)
		if number, err := strconv.ParseUint(digits, 10, 32); isSegment && err == nil {
			if err := r.readSegment(uint32(number), path.Join(l.dir, name)); err != nil {
				return err
			}
		} else if strings.HasSuffix(name, spareSuffix) {
			r.leftover = append(r.leftover, path.Join(l.dir, name))
		}
	}
	if !r.ended {
		return corrupt("the newest segment is missing")
	}
	if err := r.checkManifest(); err != nil {
		return err
	}
	if err := r.replay.finish(); err != nil {
		return err
	}
	l.closedPosition, l.askDue = l.durablePosition, true
	if l.stats.FreeBytes, l.stats.TotalBytes, err = l.fs.Space(); err != nil {
		return err
	}
	if l.loop == nil {
		return r.countLeftovers()
	}
	return r.settle()
}

func (r *recovery) readSegment(number uint32, name string) error {
	l := r.log
	open := l.fs.Open
	if l.loop == nil {
		open = l.fs.OpenRead
	}
	f, err := open(name)
	if err != nil {
		return err
	}
	s := &segment{number: number, name: name, file: f, ready: true, usedBytes: segmentHeaderBytes}
	if r.ended {
		defer s.close()
	} else {
		l.traffic = traffic(number) * traffic(l.options.SegmentBytes)
		s.begun = l.traffic
		l.segments = append(l.segments, s)
	}
	size, err := f.Size()
	if err != nil {
		return err
	}
	if size > segmentBytesMax+writeBytesMax {
		return corrupt("segment %d has %d bytes", number, size)
	}
	r.buffer = slices.Grow(r.buffer[:0], int(size))[:size]
	if err := s.read(r.buffer, 0); err != nil {
		return err
	}
	if s.salt, err = decodeSegmentHeader(r.buffer, number); err != nil {
		return err
	}
	if !r.ended {
		l.noteFileSize(s, int(size))
		return r.readBatches(s, r.buffer)
	}
	// The file was prepared ahead of need, unless the head only looks like one.
	if hasBatchHeader(r.buffer, s.salt, segmentHeaderBytes) {
		return damagedBatch(l.head())
	}
	r.leftover = append(r.leftover, name)
	return nil
}

func damagedBatch(s *segment) error {
	return corrupt("the batch at offset %d of segment %d is damaged, and later ones prove that it was synced", s.usedBytes, s.number)
}

func (r *recovery) readBatches(s *segment, file []byte) error {
	for {
		rest := file[s.usedBytes:]
		h, ok := decodeBatchHeader(rest, s.salt, s.usedBytes)
		if !ok || h.length > len(rest) || h.bodyChecksum != checksum(rest[batchHeaderBytes:h.length]) {
			if hasBatchHeader(file, s.salt, s.usedBytes+1) {
				return damagedBatch(s)
			}
			r.ended = true
			return nil
		}
		for at := batchHeaderBytes; at < h.length; {
			raw := splitRecord(rest[at:h.length])
			if raw == nil || !r.replay.add(raw, place{s.number, uint32(s.usedBytes + at), uint32(len(raw))}) {
				return corrupt("segment %d has a malformed record at offset %d", s.number, s.usedBytes+at)
			}
			at += len(raw)
		}
		r.last, r.lastOffset = s, s.usedBytes
		r.log.durablePosition = h.position
		r.log.unwitnessed = h.length > batchHeaderBytes || h.final
		s.usedBytes += h.length
		if h.final {
			return nil
		}
	}
}

// checkManifest requires the segments that the latest manifest lists, and all
// that were begun after it. Others may be there too, if their removal was not
// durable; replaying them did no harm, since later records outrank theirs.
func (r *recovery) checkManifest() error {
	l := r.log
	require := func(first, last uint64) error {
		for n := first; n <= last; n++ {
			if n > uint64(l.head().number) || l.segment(uint32(n)) == nil {
				return corrupt("segment %d is missing", n)
			}
		}
		return nil
	}
	last := uint64(1)
	runs := wire.NewReader(r.replay.manifest)
	for runs.Len() > 0 {
		first := runs.Uint()
		last = runs.Uint()
		if err := require(first, last); err != nil {
			return err
		}
	}
	if runs.Err() != nil {
		return corrupt("the manifest is malformed")
	}
	return require(last, uint64(l.head().number))
}

// settle makes what was recovered durable. It writes the last batch again
// first: had its sync failed, the kernel would show it but never write it.
func (r *recovery) settle() error {
	fs := r.log.fs
	if s := r.last; s != nil {
		last := r.buffer[:s.usedBytes-r.lastOffset]
		if err := s.read(last, r.lastOffset); err != nil {
			return err
		}
		if _, err := s.file.WriteAt(last, int64(r.lastOffset)); err != nil {
			return err
		}
		if err := s.file.Sync(); err != nil {
			return err
		}
	}
	for _, name := range r.leftover {
		if err := fs.Remove(name); err != nil {
			return err
		}
	}
	return errors.Join(fs.SyncDir(directory), fs.SyncDir("."))
}

func (r *recovery) countLeftovers() error {
	for _, name := range r.leftover {
		f, err := r.log.fs.OpenRead(name)
		if err != nil {
			return err
		}
		size, err := f.Size()
		if err := errors.Join(err, f.Close()); err != nil {
			return err
		}
		r.log.stats.DiskBytes += size
	}
	return nil
}
