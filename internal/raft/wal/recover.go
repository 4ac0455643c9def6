package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/drover-mq/drover/internal/base/disk"
	"github.com/drover-mq/drover/internal/base/wire"
)

// recovery reads every segment, oldest first.
type recovery struct {
	log    *Log
	replay replay
	buffer []byte
	// faults says what was wrong with each damaged segment.
	faults map[uint32]error
	ioErr  error // any of those that the device reported
	// waitsFor is about the first file whose unreadable blocks may yet come back. The start fails, but first
	// reads the later files, and changes none, so that the waits for all of them run at once.
	waitsFor error
	// unlisted are the sound batches that their catalogs lack.
	unlisted []synced
	leftover []*segment // files that hold nothing of the log

	// last is the last batch found. Its data is set only if it is sound and not
	// catalogued, since then a crashed process may have left it unsynced.
	last      synced
	lastFinal bool
}

func (l *Log) recover() error {
	r := &recovery{log: l, replay: newReplay(l), faults: map[uint32]error{}}
	l.space.measuring, l.space.recovering = true, true
	err := r.run()
	l.space.measuring = false
	if errors.Is(err, ErrCorrupt) && r.ioErr != nil && l.loop != nil && l.faultsMayPass() {
		return r.ioErr
	}
	return err
}

// faultsMayPass reports whether the log that could not be recovered may still be there:
// a second attempt does better, or nothing shows that the device works at all.
func (l *Log) faultsMayPass() bool {
	second := newLog(l.fs, nil, Options{Identified: l.options.Identified})
	defer second.closeFiles()
	return second.recover() == nil || l.probe() != nil
}

// probe writes a byte to a new file, and reads it back.
func (l *Log) probe() error {
	s := newSegment(l.fs, l.dir, 0, l.newSalt())
	err := s.fill([]byte{0}, 1)
	if err == nil {
		err = s.readBack()
	}
	return errors.Join(err, s.remove())
}

func (r *recovery) run() error {
	l := r.log
	if err := r.readFiles(); err != nil {
		return err
	}
	if err := r.findHead(); err != nil {
		return err
	}
	inUse, err := r.checkManifest()
	if err != nil {
		return err
	}
	l.closedPosition, l.reclaimer.askAll = l.durablePosition, true
	for _, s := range l.segments {
		if fault := r.faults[s.number]; fault != nil && inUse(s.number) {
			s.suspect = true
			l.readFault(fault)
		}
	}
	if err := r.replay.finish(inUse); err != nil {
		return err
	}
	if r.replay.lost && l.options.Identified != nil && !l.options.Identified(l) {
		return corrupt("the records that say whose it is are lost")
	}
	l.space.recovering = false
	if l.loop != nil {
		r.settle()
	}
	return nil
}

func (r *recovery) readFiles() error {
	l := r.log
	names, err := l.fs.List(l.dir)
	if err != nil {
		return err
	}
	var numbers []uint32
	for _, name := range names {
		suffix := path.Ext(name)
		number, err := strconv.ParseUint(strings.TrimSuffix(name, suffix), 10, 31)
		if suffix == spareSuffix {
			r.findSpare(path.Join(l.dir, name))
		} else if err == nil && number > 0 && (suffix == segmentSuffix || suffix == catalogSuffix) {
			numbers = append(numbers, uint32(number))
		}
	}
	slices.Sort(numbers)
	for _, number := range slices.Compact(numbers) {
		if err := r.readSegment(r.addSegment(number)); err != nil {
			return cmp.Or(r.waitsFor, err)
		}
	}
	return r.waitsFor
}

func (r *recovery) open(name string) (disk.File, error) {
	if r.log.loop == nil {
		return insist(r.log.fs.OpenRead, name)
	}
	return insist(r.log.fs.Open, name)
}

func (r *recovery) findSpare(name string) {
	s := newSegment(r.log.fs, r.log.dir, 0, 0)
	s.name = name
	r.leftover = append(r.leftover, s)
	if f, err := r.open(name); err == nil {
		size, _ := sizeOf(f)
		s.file = f
		r.log.noteFileSize(s, int(size))
	}
}

func (r *recovery) addSegment(number uint32) *segment {
	l := r.log
	s := newSegment(l.fs, l.dir, number, 0)
	l.reclaimer.traffic = traffic(number) * traffic(l.options.SegmentBytes)
	s.name, s.ready, s.begun = s.path(segmentSuffix), true, l.reclaimer.traffic
	l.segments = append(l.segments, s)
	return s
}

func (r *recovery) fault(s *segment, err error) {
	r.faults[s.number] = cmp.Or(r.faults[s.number], err)
	if disk.IsFailure(err) {
		r.ioErr = err
	}
}

// isEnvironmental reports whether a failure to open a file is the machine's setup,
// which the operator can correct, rather than damage.
func isEnvironmental(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) ||
		errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// readSegment replays a segment. It sets waitsFor, and changes nothing, if an error of the device that
// may pass hides records which the catalog does not name.
func (r *recovery) readSegment(s *segment) error {
	u, err := r.load(s)
	if err != nil {
		return err
	}
	holesBefore := len(r.replay.holes)
	if err := r.replaySegment(s); err != nil {
		return err
	}
	isHidden := func(hole place) bool {
		offset := int(hole.offset)
		h, _ := decodeBatchHeader(r.buffer[min(offset, len(r.buffer)):], s.salt, offset)
		return u.overlaps(offset, offset+max(h.length, batchHeaderBytes))
	}
	if r.log.loop == nil || !slices.ContainsFunc(r.replay.holes[holesBefore:], isHidden) {
		return nil
	}
	if err := s.confirmBadSectors(u, len(r.buffer), r.log.probe, r.log.options.Suspicion, r.log.loop.Wall()); err != nil {
		r.waitsFor = cmp.Or(r.waitsFor, errUnreadable(s, err))
		return nil
	}
	if r.waitsFor != nil {
		return nil
	}
	r.readListedAgain(s, u)
	if err := r.goOnInCopy(s); err != nil {
		return errUnreadable(s, err)
	}
	return nil
}

// readListedAgain reads by itself each catalogued record that touches an unreadable block, as the running log would.
func (r *recovery) readListedAgain(s *segment, u unread) {
	file, _ := s.readCatalog(nil)
	catalog := parseCatalog(file, s.salt)
	for _, offset := range slices.Sorted(maps.Keys(catalog)) {
		batch, _ := catalog.summary(offset)
		offset += batchHeaderBytes
		for _, known := range batch.records {
			if end := offset + known.size; end <= len(r.buffer) && u.overlaps(offset, end) {
				_ = insistOnRead(s.read, r.buffer[offset:end], offset) // What is not delivered fails its checksum.
			}
			offset += known.size
		}
	}
}

// goOnInCopy keeps a segment's file, and replaces it in the log by what could be read of it.
func (r *recovery) goOnInCopy(s *segment) error {
	l := r.log
	other := newSegment(l.fs, l.dir, 0, l.newSalt())
	err := other.fill(r.buffer, len(r.buffer))
	if err == nil {
		err = s.keepFile(l.loop.Wall())
	}
	if err == nil {
		err = s.takeFileOf(other)
	}
	if err != nil {
		return errors.Join(err, other.remove())
	}
	return l.syncNames()
}

func errUnreadable(s *segment, cause error) error {
	return fmt.Errorf("%s may hold confirmed messages, and cannot be read, so the node waits until it can: %w", s.path(segmentSuffix), cause)
}

// load opens the segment's file, if there is one, and reads what it can of it into the buffer.
func (r *recovery) load(s *segment) (u unread, err error) {
	r.buffer = r.buffer[:0]
	var size int64
	f, err := r.open(s.name)
	if err == nil {
		s.file = f
		size, err = sizeOf(f)
	}
	switch {
	case err == nil:
		r.buffer, u, err = readFile(f, size, r.buffer)
	case isEnvironmental(err):
		return u, err
	case !errors.Is(err, fs.ErrNotExist) && r.log.loop != nil:
		return u, errUnreadable(s, err)
	}
	r.fault(s, err)
	return u, nil
}

func (r *recovery) replaySegment(s *segment) error {
	// A catalog may have gaps after any crash, and what it lacks is added again.
	catalog, err := s.readCatalog(nil)
	if !errors.Is(err, fs.ErrNotExist) {
		r.fault(s, err)
	}
	r.log.noteFileSize(s, len(r.buffer))
	r.log.space.noteGrowth(len(catalog))
	s.catalog.end, s.catalogBytes = len(catalog), len(catalog)

	if s.salt, err = decodeSegmentHeader(r.buffer, s.number); errors.Is(err, ErrCorrupt) {
		r.fault(s, err)
		s.salt = guessSalt(r.buffer, catalog, s.number)
	} else if err != nil {
		return err
	}
	if s.salt == 0 {
		r.replay.addHole(place{s.number, segmentHeaderBytes, 0})
		return nil
	}
	return r.readBatches(s, r.buffer, parseCatalog(catalog, s.salt))
}

// guessSalt returns the salt of a segment whose header is damaged, or 0.
func guessSalt(file, catalog []byte, number uint32) uint64 {
	fromHeader, _ := decodeSegmentHeader(catalog, number)
	for _, salt := range []uint64{catalogSalt(fromHeader), catalogSalt(firstSalt(catalog)), firstSalt(file)} {
		if salt == saltFor(number, salt) {
			return salt
		}
	}
	return 0
}

// readBatches replays a segment up to its final batch, or as far as it goes.
func (r *recovery) readBatches(s *segment, file []byte, catalog listing) error {
	for final := false; !final; {
		offset := s.usedBytes
		if h, ok := soundBatch(file, s.salt, offset); ok {
			final = h.final
			if err := r.replaySound(s, h, file[offset:offset+h.length], catalog); err != nil {
				return err
			}
			continue
		}
		batch, listed := catalog.summary(offset)
		known := listed
		next := earliest(findBatchHeader(file, s.salt, offset+1), catalog.firstFrom(offset+1))
		if !known && next < 0 {
			// A torn write, or unused space. If a later segment has batches, it was neither.
			h, _ := decodeBatchHeader(file[min(offset, len(file)):], s.salt, offset)
			r.replay.addLostBatch(s.number, file, offset, min(offset+h.length, len(file)))
			return nil
		}
		r.fault(s, corrupt("segment %d has a damaged batch at offset %d", s.number, offset))
		if !known {
			batch, known = summarizeDamaged(file, s.salt, offset)
		}
		if !known {
			r.replay.addLostBatch(s.number, file, offset, min(next, len(file)))
			s.usedBytes = next
			continue
		}
		final = batch.final
		if err := r.replayDamaged(s, batch, listed, file); err != nil {
			return err
		}
	}
	return nil
}

// earliest returns the lesser of two offsets, either of which may be -1 for none.
func earliest(a, b int) int {
	if a < 0 || b < 0 {
		return max(a, b)
	}
	return min(a, b)
}

func (r *recovery) replaySound(s *segment, h batchHeader, data []byte, catalog listing) error {
	for at := batchHeaderBytes; at < len(data); {
		raw := splitRecord(data[at:])
		if raw == nil || !r.replay.add(raw, place{s.number, uint32(s.usedBytes + at), uint32(len(raw))}, true) {
			return corrupt("segment %d has a malformed record at offset %d", s.number, s.usedBytes+at)
		}
		at += len(raw)
	}
	batch := synced{segment: s, offset: s.usedBytes}
	if _, listed := catalog[s.usedBytes]; !listed && r.log.loop != nil {
		batch.data = slices.Clone(data)
		r.unlisted = append(r.unlisted, batch)
	}
	r.passBatch(batch, h)
	return nil
}

// replayDamaged takes each record of a batch from the summary, and an entry's
// data from the file if it is intact there.
func (r *recovery) replayDamaged(s *segment, batch summary, listed bool, file []byte) error {
	offset := s.usedBytes + batchHeaderBytes
	for _, known := range batch.records {
		found := file[min(offset, len(file)):min(offset+known.size, len(file))]
		intact := len(found) == known.size && recordIntact(found) &&
			slices.Equal(found[recordLengthAt:len(known.raw)], known.raw[recordLengthAt:])
		if !r.replay.add(known.raw, place{s.number, uint32(offset), uint32(known.size)}, intact || listed && known.whole()) {
			return corrupt("segment %d has a malformed record at offset %d", s.number, offset)
		}
		offset += known.size
	}
	r.passBatch(synced{segment: s, offset: s.usedBytes}, batch.batchHeader)
	return nil
}

func (r *recovery) passBatch(b synced, h batchHeader) {
	r.last, r.lastFinal, r.log.durablePosition = b, h.final, h.position
	s := b.segment
	s.usedBytes += h.length
	s.syncedBytes = s.usedBytes
	if b.data == nil {
		s.cataloguedBytes = s.usedBytes
	}
}

// summarizeDamaged works out what a damaged batch held from the batch itself,
// which it can if only the data of entries was hit.
func summarizeDamaged(file []byte, salt uint64, offset int) (s summary, ok bool) {
	rest := file[min(offset, len(file)):]
	if s.batchHeader, ok = decodeBatchHeader(rest, salt, offset); !ok || s.length > len(rest) {
		return s, false
	}
	for rest = rest[batchHeaderBytes:s.length]; len(rest) > 0; {
		raw := splitRecord(rest)
		if raw == nil || !identityIntact(raw) {
			return s, false
		}
		known := summarized{len(raw), raw}
		if r, _ := decodeRecord(raw); r.isBulk() {
			known.raw = raw[:len(raw)-len(r.payload)]
		} else if !recordIntact(raw) {
			return s, false
		}
		s.records, rest = append(s.records, known), rest[len(raw):]
	}
	return s, true
}

// findHead makes the last segment the one that takes the next batch. Files after
// that one were only prepared ahead of need.
func (r *recovery) findHead() error {
	l, number := r.log, uint32(1)
	if last := r.last.segment; last != nil && r.lastFinal {
		number = last.number + 1
	} else if last != nil {
		number = last.number
	}
	for len(l.segments) > 0 && l.head().number > number {
		r.leftover, l.segments = append(r.leftover, l.head()), l.segments[:len(l.segments)-1]
	}
	if len(l.segments) == 0 || r.last.segment == nil && l.head().salt == 0 {
		return corrupt("none of its batches can be found")
	}
	if l.head().number < number {
		head := r.addSegment(number)
		r.fault(head, head.missing())
	}
	// What may be missing from here on is a suffix, which Position shows.
	r.replay.dropHolesFrom(place{number, uint32(l.head().usedBytes), 0})
	return nil
}

// checkManifest requires the segments that the latest manifest lists, and all
// that were begun after it. Others may be there too, if their removal was not
// durable; replaying them did no harm, since later records outrank theirs.
func (r *recovery) checkManifest() (inUse func(number uint32) bool, err error) {
	l := r.log
	type run struct{ first, last uint64 }
	var runs []run
	head := uint64(l.head().number)
	manifest := wire.NewReader(r.replay.manifest)
	for manifest.Len() > 0 {
		runs = append(runs, run{manifest.Uint(), manifest.Uint()})
	}
	if manifest.Err() != nil || slices.ContainsFunc(runs, func(n run) bool { return n.first == 0 || n.last > head }) {
		return nil, corrupt("the manifest is malformed")
	}
	if len(runs) == 0 {
		runs = []run{{first: 1}}
	}
	runs[len(runs)-1].last = head
	for _, n := range runs {
		for number := uint32(n.first); uint64(number) <= n.last; number++ {
			if l.segment(number) == nil {
				r.replay.addHole(place{segment: number})
			}
		}
	}
	return func(number uint32) bool {
		return slices.ContainsFunc(runs, func(n run) bool { return n.first <= uint64(number) && uint64(number) <= n.last })
	}, nil
}

// settle makes what was recovered durable, and starts to mend what was damaged.
// A disk that refuses does not stop it: the writer tries again.
func (r *recovery) settle() {
	l := r.log
	l.rescuer.resume()
	r.keepLeftovers()
	if l.head().salt == 0 {
		// The first write finds no file, and makes one.
		l.head().salt, l.head().suspect = saltFor(l.head().number, l.newSalt()), false
		_ = l.head().setFile(nil)
	}
	r.rewriteLast()
	for _, b := range r.unlisted {
		l.cataloguer.add(b)
	}
	if l.head().suspect {
		l.roll() // Batches that could not be read now must not turn up after later ones.
	}
	r.replay.recordLosses()
}

// rewriteLast writes the last batch again: had its sync failed, the kernel would
// show it but never write it. The names of the files may be unsynced too.
func (r *recovery) rewriteLast() {
	l, last := r.log, r.last
	err := l.syncNames()
	if last.data != nil {
		b := batch{number: 1, segment: last.segment, offset: last.offset, data: last.data, position: l.durablePosition}
		if r.lastFinal {
			b.next = l.head()
		}
		if err = cmp.Or(err, b.write()); err != nil {
			l.closed, l.opened, l.stats.PendingBytes = []batch{b}, b.number, int64(len(b.data))
			r.unlisted = r.unlisted[:len(r.unlisted)-1]
		}
	}
	if err != nil {
		l.writeFault(fmt.Errorf("at start: %w", err))
		l.retry.failures = 1
		l.flushSoon()
	}
}

// keepLeftovers takes the files that hold nothing as spares, or has them deleted.
// On a full disk they are all the room that the log has.
func (r *recovery) keepLeftovers() {
	l := r.log
	for _, s := range r.leftover {
		s.salt, s.suspect = l.newSalt(), r.faults[s.number] != nil
		if l.chooseDisposal(s) == recycled && (s.number == 0 || s.dispose(recycled) == nil) {
			l.spares = append(l.spares, s)
			continue
		}
		l.space.noteGrowth(-s.fileBytes - s.catalogBytes)
		s.fileBytes, s.catalogBytes = 0, 0 // So it is never recycled.
		if err := s.dispose(deleted); err != nil {
			l.writeFault(err)
			_ = s.setFile(nil)
			l.retired = append(l.retired, s) // It may hold messages, and an idle log would never replace it.
		}
	}
}
