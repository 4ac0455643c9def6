package wal

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"github.com/drover-mq/drover/internal/base/disk"
)

// Cursor is how far a pass of Verify has come. The zero value begins one.
type Cursor struct {
	segment, last uint32 // last was the head when the pass began
	offset        int    // of the next batch in segment, or 0 at its end
	// listing is the catalog of segment, which should cover it up to catalogued.
	listing    listing
	catalogued int
	catalog    []byte // which listing refers to
	buffer     []byte // for each read
}

// Verify reads about maxBytes of the log off the loop, and checks it against its
// checksums and catalogs. What it finds is handled like damage found by any other
// read. It passes done the bytes read, and whether the pass is finished. Only one
// call may use a cursor at a time.
func (l *Log) Verify(c *Cursor, maxBytes int, done func(bytes int, finished bool)) {
	c.last = cmp.Or(c.last, l.head().number)
	i := slices.IndexFunc(l.segments, func(s *segment) bool {
		unread := s.number > c.segment || s.number == c.segment && c.offset < s.syncedBytes && c.offset > 0
		return unread && s.number <= c.last && s.ready && s.syncedBytes > segmentHeaderBytes && !s.suspect
	})
	if i < 0 {
		*c = Cursor{}
		l.loop.Defer(func() { done(0, true) })
		return
	}
	s := l.segments[i]
	if s.number != c.segment {
		c.segment, c.offset, c.listing = s.number, segmentHeaderBytes, nil
	}
	v := &verification{segment: s, cursor: c, end: s.syncedBytes, catalogued: s.cataloguedBytes, cold: s != l.head()}
	s.readers++
	l.goRead(maxBytes, func() { v.run(maxBytes) }, func() {
		s.readers--
		l.verified(v)
		l.disposeOfRetired()
		done(v.bytes, false)
	})
}

// verification is one call of Verify.
type verification struct {
	segment         *segment
	cursor          *Cursor
	end, catalogued int  // of the segment, at the call
	cold            bool // it is no longer written to

	bytes    int
	fault    error
	unlisted []synced
}

// run blocks.
func (v *verification) run(maxBytes int) {
	s, c := v.segment, v.cursor
	if c.listing == nil {
		v.fault = v.begin()
	}
	if v.fault != nil {
		return
	}
	c.buffer, v.fault = s.readBatches(c.buffer, c.offset, maxBytes, v.end, func(batch []byte) {
		if _, listed := c.listing[c.offset]; !listed && c.offset < c.catalogued {
			v.unlisted = append(v.unlisted, synced{segment: s, offset: c.offset, data: slices.Clone(batch)})
		}
		c.offset, v.bytes = c.offset+len(batch), v.bytes+len(batch)
	})
	if c.offset >= v.end {
		c.offset = 0 // The head may grow faster than it is read.
	}
}

// begin checks the segment's header, and reads its catalog. It opens the file by
// name, since an open file does not show that it has been deleted or replaced.
func (v *verification) begin() error {
	s := v.segment
	f, err := s.fs.OpenRead(s.path(segmentSuffix))
	if isEnvironmental(err) {
		v.cursor.listing, v.cursor.catalogued = listing{}, 0
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	if v.cold {
		disk.DropCache(f)
	}
	header := make([]byte, segmentHeaderBytes)
	if _, err := f.ReadAt(header, 0); err != nil {
		return err
	}
	if !slices.Equal(header, encodeSegmentHeader(formatVersion, s.number, s.salt)) {
		return corrupt("segment %d has a damaged header", s.number)
	}
	catalog, err := s.readCatalog(v.cursor.catalog)
	v.cursor.catalog = catalog
	v.cursor.listing, v.cursor.catalogued, v.bytes = parseCatalog(catalog, s.salt), v.catalogued, len(catalog)
	if errors.Is(err, fs.ErrNotExist) || isEnvironmental(err) {
		return nil
	}
	return err
}

func (l *Log) verified(v *verification) {
	s := v.segment
	if s.retiredIn != 0 || l.stopped != nil {
		return
	}
	if v.fault != nil {
		l.distrust(s, v.fault)
	}
	if len(v.unlisted) > 0 && !s.catalogIncomplete {
		s.catalogIncomplete = true
		l.readFault(corrupt("the catalog of segment %d is damaged or missing", s.number))
	}
	for _, b := range v.unlisted {
		l.cataloguer.add(b)
	}
}
