package wire

import (
	"bytes"
	"math"
	"slices"
	"testing"
)

// These bytes are on disks, in checkpoints, and between nodes, in offers.
func TestAscendingKeepsItsFormat(t *testing.T) {
	list, want := []uint64{3, 4, 304}, []byte{3, 3, 1, 0xac, 0x02}
	if got := Ascending(nil, list); !bytes.Equal(got, want) {
		t.Fatalf("wrote %x, want %x", got, want)
	}
	r := NewReader(want)
	if got := r.Ascending(1, 304); !slices.Equal(got, list) || r.Err() != nil || r.Len() != 0 {
		t.Fatalf("read %v, with error %v and %d bytes left", got, r.Err(), r.Len())
	}
}

func TestAscendingChecksItsBounds(t *testing.T) {
	for _, c := range []struct {
		name            string
		input           []byte
		gapMin, itemMax uint64
		ok              bool
	}{
		{"empty", Ascending(nil, nil), 1, 0, true},
		{"a repeat that is allowed", Ascending(nil, []uint64{2, 2}), 0, 9, true},
		{"a repeat", Ascending(nil, []uint64{2, 2}), 1, 9, false},
		{"zero", Ascending(nil, []uint64{0, 2}), 1, 9, false},
		{"too great", Ascending(nil, []uint64{2, 10}), 0, 9, false},
		{"a gap that overflows", Ascending(nil, []uint64{5, 1}), 0, math.MaxUint64, false},
		{"cut short", []byte{2, 1, 0x80}, 0, 9, false},
	} {
		r := NewReader(c.input)
		if list := r.Ascending(c.gapMin, c.itemMax); (r.Err() == nil) != c.ok {
			t.Errorf("%s: read %v, with error %v", c.name, list, r.Err())
		}
	}
}
