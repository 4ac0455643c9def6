package wire

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"
)

// A pooled buffer holds a power of two. From slackBitsMin on it holds pooledSlack more, for a header.
// Go aligns each to a page, unless it is smaller than one.
const (
	pooledBitsMin, slackBitsMin, pooledBitsMax = 8, 15, 20
	pooledSlack                                = 8 << 10

	poison = 0xdb
)

// LentBytesMax is the size up to which a received frame is only lent to those who read it, so that its buffer can be used again.
// They copy what they keep. A larger one is theirs, since those copies would cost a saturated loop more than its garbage does.
const LentBytesMax = 32 << 10

// pools hold pointers to the first bytes of buffers, since to store a slice would allocate.
var pools [pooledBitsMax + 1]sync.Pool

var poisons atomic.Bool

// PoisonReturned has every buffer overwritten as it is returned, so that a test notices any later use.
func PoisonReturned() { poisons.Store(true) }

func poolOf(bytes int) (class, capacity int) {
	if class = max(bits.Len(uint(max(bytes-1, 0))), pooledBitsMin); class < slackBitsMin {
		return class, 1 << class
	}
	class = max(bits.Len(uint(bytes-pooledSlack-1)), slackBitsMin)
	return class, 1<<class + pooledSlack
}

// Borrow returns a buffer with arbitrary contents, for data that would otherwise keep the collector busy.
// It has one owner at a time, who may pass it on, Return it, or leave it to the collector.
func Borrow(bytes int) []byte {
	class, capacity := poolOf(bytes)
	if class > pooledBitsMax {
		return Uncleared(bytes)[:bytes]
	}
	if first, ok := pools[class].Get().(*byte); ok {
		return unsafe.Slice(first, capacity)[:bytes]
	}
	return Uncleared(capacity)[:bytes]
}

// Return takes back what Borrow has returned, or a prefix of it, or nil. Nothing may refer to any part of it any more.
func Return(b []byte) {
	class, capacity := poolOf(cap(b))
	if class > pooledBitsMax || cap(b) != capacity {
		return
	}
	if poisons.Load() {
		for b = append(b[:0], poison); len(b) < capacity; {
			b = append(b, b[:min(len(b), capacity-len(b))]...)
		}
	}
	pools[class].Put(unsafe.SliceData(b))
}

// FrameBuffer returns an empty buffer for a frame of so many bytes that is being received.
func FrameBuffer(bytes int) []byte {
	if bytes > LentBytesMax {
		return Uncleared(bytes)
	}
	return Borrow(bytes)[:0]
}

// ReturnFrame takes a FrameBuffer with its whole frame, once that has been read.
func ReturnFrame(frame []byte) {
	if len(frame) <= LentBytesMax {
		Return(frame)
	}
}
