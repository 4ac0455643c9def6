package rows

import (
	"encoding/binary"
	"iter"
	"slices"
	"strings"
)

// Row is a key with its value or, in a Batch, the deletion of a key.
type Row struct {
	Key, Value string
	Deleted    bool
}

// Batch is rows in order of their keys, no two of which are equal. Each is the length of its key, the key,
// one more than the length of its value or else zero, and the value. The lengths are varints.
type Batch string

// NewBatch sorts some rows in place, and encodes them. Of those with equal keys the last one counts.
func NewBatch(rows ...Row) Batch {
	slices.SortStableFunc(rows, func(a, b Row) int { return strings.Compare(a.Key, b.Key) })
	var b []byte
	for i, r := range rows {
		if isLast := i+1 == len(rows) || rows[i+1].Key != r.Key; isLast {
			b = r.appendTo(b)
		}
	}
	return Batch(b)
}

func (r Row) appendTo(b []byte) []byte {
	b = append(binary.AppendUvarint(b, uint64(len(r.Key))), r.Key...)
	if r.Deleted {
		return append(b, 0)
	}
	return append(binary.AppendUvarint(b, uint64(len(r.Value))+1), r.Value...)
}

// IsValid must hold for a Batch that was read from a disk or a peer, before anything else is done with it.
func (b Batch) IsValid() bool {
	for last, isFirst := "", true; b != ""; isFirst = false {
		r, size := b.first()
		if size == 0 || !isFirst && r.Key <= last {
			return false
		}
		last, b = r.Key, b[size:]
	}
	return true
}

// All yields the rows.
func (b Batch) All() iter.Seq[Row] {
	return func(yield func(Row) bool) {
		for rest := b; rest != ""; {
			r, size := rest.first()
			if rest = rest[size:]; !yield(r) {
				return
			}
		}
	}
}

// first returns the first row and its encoded size, which is zero if it is malformed.
func (b Batch) first() (_ Row, size int) {
	keyLen, at := uvarint(string(b))
	if at == 0 || keyLen > len(b)-at {
		return Row{}, 0
	}
	key, rest := string(b[at:at+keyLen]), string(b[at+keyLen:])
	mark, at := uvarint(rest)
	if at == 0 || mark-1 > len(rest)-at {
		return Row{}, 0
	}
	end := at + max(mark-1, 0)
	return Row{key, rest[at:end], mark == 0}, len(b) - len(rest) + end
}

// cut parts the rows whose keys are below a key from the others.
func (b Batch) cut(key string) (below, rest Batch) {
	for rest = b; rest != ""; {
		r, size := rest.first()
		if r.Key >= key {
			break
		}
		rest = rest[size:]
	}
	return b[:len(b)-len(rest)], rest
}

// uvarint reads a length of up to 28 bits. Its size is zero if there is none.
func uvarint(s string) (n, size int) {
	for i := range min(len(s), 4) {
		if n |= int(s[i]&0x7f) << (7 * i); s[i] < 0x80 {
			return n, i + 1
		}
	}
	return 0, 0
}
