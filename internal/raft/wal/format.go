package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

const (
	magic = "DROVRWAL"
	// formatVersion also covers what callers store. Version 1 was never released.
	formatVersion = 2

	segmentHeaderBytes = 28
	batchHeaderBytes   = 32
	recordHeaderBytes  = 8
	// recordOverheadBytes bounds a record's size apart from its payload.
	recordOverheadBytes = recordHeaderBytes + 1 + 6*binary.MaxVarintLen64

	flagFinal = 1 // the batch is its segment's last, and the next segment exists
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

func corrupt(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, args...))
}

func encodeSegmentHeader(version, number uint32, salt uint64) []byte {
	b := le.AppendUint32([]byte(magic), version)
	b = le.AppendUint32(b, number)
	b = le.AppendUint64(b, salt)
	return le.AppendUint32(b, checksum(b))
}

// decodeSegmentHeader checks the checksum before the version, so that rot is
// not taken for a newer format. Every format must keep both where they are.
func decodeSegmentHeader(b []byte, number uint32) (salt uint64, err error) {
	if len(b) < segmentHeaderBytes || string(b[:8]) != magic || le.Uint32(b[24:]) != checksum(b[:24]) {
		return 0, corrupt("segment %d has a damaged header", number)
	}
	if version := le.Uint32(b[8:]); version > formatVersion {
		return 0, fmt.Errorf("%w: it has version %d, and this build reads up to %d", ErrNewerFormat, version, formatVersion)
	} else if version < formatVersion {
		return 0, fmt.Errorf("the log has version %d, from before the first release, which this build cannot read", version)
	}
	if claimed := le.Uint32(b[12:]); claimed != number {
		return 0, corrupt("the file of segment %d holds segment %d", number, claimed)
	}
	return le.Uint64(b[16:]), nil
}

type batchHeader struct {
	length       int // with the header
	final        bool
	position     uint64
	bodyChecksum uint32
}

// headerChecksum depends on the offset, so a header is valid in one place only.
func headerChecksum(b []byte, offset int) uint32 {
	return crc32.Update(uint32(offset), castagnoli, b[:batchHeaderBytes-4])
}

// finishBatch fills in the header of a batch and the checksums of its records.
func finishBatch(b []byte, salt uint64, offset int, position uint64, final bool) {
	for rest := b[batchHeaderBytes:]; len(rest) > 0; {
		length := le.Uint32(rest[4:])
		le.PutUint32(rest, checksum(rest[4:length]))
		rest = rest[length:]
	}
	var flags uint32
	if final {
		flags = flagFinal
	}
	le.PutUint64(b, salt)
	le.PutUint32(b[8:], uint32(len(b)))
	le.PutUint32(b[12:], flags)
	le.PutUint64(b[16:], position)
	le.PutUint32(b[24:], checksum(b[batchHeaderBytes:]))
	le.PutUint32(b[28:], headerChecksum(b, offset))
}

// decodeBatchHeader reads the header that starts b, and was found at offset.
func decodeBatchHeader(b []byte, salt uint64, offset int) (h batchHeader, ok bool) {
	if len(b) < batchHeaderBytes || le.Uint64(b) != salt || le.Uint32(b[28:]) != headerChecksum(b, offset) {
		return h, false
	}
	h = batchHeader{
		length:       int(le.Uint32(b[8:])),
		final:        le.Uint32(b[12:])&flagFinal != 0,
		position:     le.Uint64(b[16:]),
		bodyChecksum: le.Uint32(b[24:]),
	}
	return h, h.length >= batchHeaderBytes
}

// hasBatchHeader reports whether any batch begins in file at or after from.
func hasBatchHeader(file []byte, salt uint64, from int) bool {
	pattern := le.AppendUint64(nil, salt)
	for from < len(file) {
		skip := bytes.Index(file[from:], pattern)
		if skip < 0 {
			return false
		}
		from += skip
		if _, ok := decodeBatchHeader(file[from:], salt, from); ok {
			return true
		}
		from++
	}
	return false
}

// kind says what a record states. The comments list its fields.
type kind byte

const (
	kindState      kind = 1 + iota // term, vote, commit, last index
	kindEntry                      // index, term, type, data
	kindBody                       // index, data: a committed entry that came with a snapshot
	kindCheckpoint                 // index, term, count, gaps between live indexes, state
	kindTombstone                  // none
	kindValue                      // key, value
	kindManifest                   // pairs of first and last: the runs of segments in use
)

// record is a decoded record. Which fields are set depends on its kind.
type record struct {
	kind        kind
	entryType   raftpb.EntryType
	group       ident.Group
	replica     ident.Replica
	index, term uint64
	state       raftpb.HardState
	key         []byte
	payload     []byte // all that follows the fields above
}

// splitRecord returns the record that starts b, or nil if it cannot be one.
func splitRecord(b []byte) []byte {
	if len(b) < recordHeaderBytes {
		return nil
	}
	length := int(le.Uint32(b[4:]))
	if length <= recordHeaderBytes || length > len(b) {
		return nil
	}
	return b[:length:length]
}

func recordIntact(raw []byte) bool { return le.Uint32(raw) == checksum(raw[4:]) }

// decodeRecord does not look at the checksum, which the writer may be filling in.
func decodeRecord(raw []byte) (rec record, ok bool) {
	r := wire.NewReader(raw[recordHeaderBytes:])
	rec.kind, rec.group, rec.replica = kind(r.Byte()), ident.Group(r.Uint()), ident.Replica(r.Uint())
	switch rec.kind {
	case kindState:
		rec.state = raftpb.HardState{Term: r.Uint(), Vote: r.Uint(), Commit: r.Uint()}
		rec.index = r.Uint()
	case kindEntry:
		rec.index, rec.term, rec.entryType = r.Uint(), r.Uint(), raftpb.EntryType(r.Byte())
	case kindBody:
		rec.index = r.Uint()
	case kindCheckpoint:
		rec.index, rec.term = r.Uint(), r.Uint()
	case kindValue:
		rec.key = r.Bytes()
	case kindTombstone, kindManifest:
	default:
		r.Fail()
	}
	if r.Len() > 0 {
		rec.payload = r.Take(r.Len())
	}
	return rec, r.Err() == nil
}

func decodeCheckpoint(rec record) (Checkpoint, error) {
	r := wire.NewReader(rec.payload)
	c := Checkpoint{Index: rec.index, Term: rec.term, Live: r.Ascending(0, rec.index)}
	if r.Len() > 0 {
		c.State = r.Take(r.Len())
	}
	if r.Err() != nil {
		return Checkpoint{}, corrupt("group %d has a malformed checkpoint", rec.group)
	}
	return c, nil
}
