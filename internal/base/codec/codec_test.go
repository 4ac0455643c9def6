package codec

import (
	"reflect"
	"testing"

	"github.com/fxamacker/cbor/v2"
)

func TestLongListsAndMapsAreReadBack(t *testing.T) {
	const items = 1<<17 + 1 // The library's own bound is one less.
	type document struct {
		List []int
		Map  map[int]string
	}
	written := document{make([]int, items), map[int]string{}}
	for i := range items {
		written.Map[i] = "not UTF-8: \xff"
	}
	data, err := cbor.Marshal(written)
	if err != nil {
		t.Fatal(err)
	}
	var read document
	if err := Unmarshal(data, &read); err != nil || !reflect.DeepEqual(read, written) {
		t.Fatalf("it read %d and %d of %d items: %v", len(read.List), len(read.Map), items, err)
	}
}

func TestALengthThatTheInputLacksIsRefused(t *testing.T) {
	var read []string
	if err := Unmarshal([]byte{0x9a, 0x7f, 0xff, 0xff, 0xff, 0x60}, &read); err == nil || cap(read) > 0 {
		t.Fatalf("it made room for %d items: %v", cap(read), err)
	}
}
