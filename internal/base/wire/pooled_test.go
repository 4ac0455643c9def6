package wire

import (
	"bytes"
	"testing"
)

func TestAReturnedBufferIsPoisonedAndKeepsItsSize(t *testing.T) {
	PoisonReturned()
	for _, n := range []int{0, 1, 256, 257, 5000, 16<<10 + 1, 40 << 10, 40<<10 + 1, 1 << 20} {
		for range 3 {
			b := Borrow(n)
			if len(b) != n || cap(b) > max(3*n, 256) {
				t.Fatalf("asked for %d bytes, got %d of %d", n, len(b), cap(b))
			}
			b = append(b[:0], bytes.Repeat([]byte("x"), cap(b))...)
			if Return(b[:1]); bytes.Count(b, []byte{poison}) != len(b) {
				t.Fatalf("a buffer of %d bytes still has its data", len(b))
			}
		}
	}
}
