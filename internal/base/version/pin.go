package version

import "encoding/binary"

// PinKey names the record of a node's log that holds the cluster version which its directory may have data of.
const PinKey = "core/version"

// ReadPin decodes that record, and refuses a directory that a binary with this range cannot use.
func (r Range) ReadPin(record []byte) (Number, error) {
	pinned, _ := binary.Uvarint(record)
	n := Number(pinned)
	if n == 0 { // It has not joined a cluster yet.
		return 0, nil
	}
	return n, r.Check("the data directory", n)
}
