package meta

import (
	"fmt"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/rows"
	"github.com/drover-mq/drover/internal/base/wire"
)

// From version.Seventh on a snapshot is stored and sent in parts, so that it is never in memory as a whole. A part is partMark
// and then some pieces, each of which is its section and its bytes. The sections come in order, and each has at least one piece.

// partMark begins no whole snapshot, since the head of that is never empty.
const partMark = 0

type section uint8

// The comments say what one piece is.
const (
	headSection    section = iota // some bytes of the snapshotHead, which has no users and no devices
	accessSection                 // a page of the users' rows
	recordSection                 // a count and some packed records
	bindingSection                // nothing, or the place of an exchange in the head, a count and some of its packed bindings
	deviceSection                 // nothing, or a storedDevices with some of the connections, wills and retained messages
	endSection                    // nothing
)

// pieces returns the next piece of a section. That ends with the item that takes it to some size.
type pieces func(bytes int) (piece []byte, isLast bool)

// Parts returns a function that encodes the next part of the snapshot, of about so many bytes.
// Equal states give equal parts. It needs version.Seventh.
func (f *Frozen) Parts() func(bytes int) (part []byte, isLast bool) {
	p, at := newPacker(f.records, true), headSection
	sections := [...]pieces{
		f.headPieces(), accessPieces(f.catalog.Access.table), p.recordPieces(), p.bindingPieces(f.catalog.bindings), f.devices.pieces(),
		func(int) ([]byte, bool) { return nil, true },
	}
	return func(bytes int) ([]byte, bool) {
		part := []byte{partMark}
		for at <= endSection && len(part) <= bytes {
			piece, isLast := sections[at](bytes + 1 - len(part))
			if part = wire.Bytes(wire.Uint(part, at), piece); isLast {
				sections[at], at = nil, at+1
			}
		}
		return part, at > endSection
	}
}

func (f *Frozen) headPieces() pieces {
	var rest []byte
	return func(bytes int) (piece []byte, isLast bool) {
		if rest == nil {
			head := f.head
			head.Catalog = *f.catalog.withoutBindings()
			rest = Encode(head)
		}
		bytes = min(bytes, len(rest))
		piece, rest = rest[:bytes], rest[bytes:]
		return piece, len(rest) == 0
	}
}

func accessPieces(table rows.Table) pieces {
	var from string
	return func(bytes int) ([]byte, bool) {
		var page rows.Batch
		page, from = table.Page(from, bytes)
		return []byte(page), from == ""
	}
}

func (p *packer) recordPieces() pieces {
	var last ident.Group
	var b []byte
	return func(bytes int) (piece []byte, isLast bool) {
		count := 0
		b, isLast = b[:0], true
		for id, item := range p.records.slots.From(last + 1) {
			if len(b) >= bytes {
				isLast = false
				break
			}
			b, last, count = p.appendRecord(wire.Uint(b, id-last), id, item), id, count+1
		}
		return append(p.appendCount(nil, count), b...), isLast
	}
}

func (p *packer) bindingPieces(sets []*bindingSet) pieces {
	var source int
	var from uint64
	var b []byte
	return func(bytes int) (piece []byte, isLast bool) {
		for source < len(sets) && sets[source].Len() == 0 {
			source++
		}
		if source == len(sets) {
			return nil, true
		}
		var last storedBinding
		count, rest := 0, sets[source].items.From(from)
		b, piece, source, from = b[:0], wire.Count(nil, source), source+1, 0
		for serial, item := range rest {
			if len(b) >= bytes {
				source, from = source-1, serial
				break
			}
			next := readStoredBinding(item.Bytes)
			b, last, count = p.appendBinding(b, &last, &next), next, count+1
		}
		return append(wire.Count(piece, count), b...), false
	}
}

// Decoder builds a State from the parts of a snapshot. The first error sticks.
type Decoder struct {
	at     section
	head   []byte
	packed *packedLoader // from the end of the head on
	state  *State
	err    error
}

// NewDecoder returns one that expects the first part.
func NewDecoder() *Decoder { return &Decoder{state: NewState()} }

// Add takes the next part.
func (d *Decoder) Add(part []byte) {
	r := wire.NewReader(part)
	if r.Byte() != partMark {
		r.Fail()
	}
	for d.err == nil && r.Len() > 0 {
		at, piece := section(r.Byte()), r.Bytes()
		if at == d.at+1 {
			d.err, d.at = d.endSection(), at
		}
		if d.err == nil && (at != d.at || r.Err() != nil || !d.addPiece(piece)) {
			r.Fail()
		}
	}
	if d.err == nil {
		d.err = r.Err()
	}
}

func (d *Decoder) addPiece(piece []byte) (isSound bool) {
	switch d.at {
	case headSection:
		d.head = append(d.head, piece...)
		return true
	case accessSection:
		return d.state.rights.restoreRows(rows.Batch(piece))
	case recordSection:
		return d.packed.readPiece(piece, d.packed.readRecords)
	case bindingSection:
		return len(piece) == 0 || d.packed.readPiece(piece, d.packed.readSomeBindings)
	case deviceSection:
		var devices *storedDevices
		return len(piece) == 0 || Decode(piece, &devices) == nil && devices.restore(d.state)
	}
	return d.at == endSection && len(piece) == 0
}

func (d *Decoder) endSection() error {
	switch d.at {
	case headSection:
		var head snapshotHead
		if err := Decode(d.head, &head); err != nil {
			return err
		}
		if l := (loader{d.state}); !l.restoreHead(&head) {
			return wire.ErrMalformed
		}
		d.head, d.packed = nil, newPackedLoader(d.state, wire.NewReader(nil), head.Catalog.Exchanges)
	case recordSection:
		d.packed.endRecords()
		return d.packed.Err()
	case bindingSection:
		err := d.packed.finish()
		d.packed = nil
		return err
	}
	return nil
}

// State returns the *State, and fails unless the last part has been added.
func (d *Decoder) State() (any, error) {
	if d.err == nil && d.at != endSection {
		d.err = wire.ErrMalformed
	}
	if d.err != nil {
		return nil, fmt.Errorf("metadata snapshot: %w", d.err)
	}
	return d.state, nil
}
