package wire

import (
	"math/bits"
	"sync"
)

// A pooled buffer holds a power of two, and pooledSlack more for a header. Each is so large that Go aligns it to a page.
const (
	pooledBitsMin, pooledBitsMax = 15, 20
	pooledSlack                  = 8 << 10
)

var pools [pooledBitsMax + 1]sync.Pool

func poolOf(bytes int) (class, capacity int) {
	class = max(bits.Len(uint(max(bytes-pooledSlack-1, 0))), pooledBitsMin)
	return class, 1<<class + pooledSlack
}

// Borrow returns a buffer with arbitrary contents, for bulk data that would otherwise keep the collector busy.
// It has one owner at a time, who may pass it on, Return it, or leave it to the collector.
func Borrow(bytes int) []byte {
	class, capacity := poolOf(bytes)
	if class > pooledBitsMax {
		return make([]byte, bytes)
	}
	if b, ok := pools[class].Get().(*[]byte); ok {
		return (*b)[:bytes]
	}
	return make([]byte, bytes, capacity)
}

// Return takes back what Borrow has returned, or a prefix of it, or nil. Nothing may refer to any part of it any more.
func Return(b []byte) {
	if class, capacity := poolOf(cap(b)); class <= pooledBitsMax && cap(b) == capacity {
		pools[class].Put(&b)
	}
}
