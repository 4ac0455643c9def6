package search

import (
	"math/bits"
	"sync"
	"unsafe"
)

// Set is a set of fingerprints for many goroutines, at 10 to 21 bytes each.
type Set struct{ shards [1 << shardBits]shard }

const shardBits = 10

// shard is a hash table with open addressing. Zero marks a free slot.
type shard struct {
	sync.Mutex
	slots []uint64
	used  int
	_     [24]byte // so that no two locks share a cache line
}

// NewSet returns an empty set.
func NewSet() *Set {
	s := &Set{}
	for i := range s.shards {
		s.shards[i].slots = make([]uint64, 16)
	}
	return s
}

// Add adds a fingerprint, and reports whether it is new.
func (s *Set) Add(fingerprint uint64) bool {
	h := &s.shards[fingerprint>>(64-shardBits)]
	h.Lock()
	defer h.Unlock()
	if h.used > len(h.slots)*3/4 {
		h.grow()
	}
	return h.add(max(fingerprint, 1))
}

// Has reports whether a fingerprint has been added.
func (s *Set) Has(fingerprint uint64) bool {
	h := &s.shards[fingerprint>>(64-shardBits)]
	h.Lock()
	defer h.Unlock()
	return *h.find(max(fingerprint, 1)) != 0
}

func (h *shard) add(fingerprint uint64) (isNew bool) {
	slot := h.find(fingerprint)
	if *slot != 0 {
		return false
	}
	*slot = fingerprint
	h.used++
	return true
}

// find returns the slot that has the fingerprint, or else the free one for it.
func (h *shard) find(fingerprint uint64) *uint64 {
	for i := fingerprint; ; i++ {
		if slot := &h.slots[i&uint64(len(h.slots)-1)]; *slot == fingerprint || *slot == 0 {
			return slot
		}
	}
}

func (h *shard) grow() {
	old := h.slots
	h.slots, h.used = make([]uint64, 2*len(old)), 0
	for _, fingerprint := range old {
		if fingerprint != 0 {
			h.add(fingerprint)
		}
	}
}

// Most bytes of a state are zero, so one that waits for its turn is packed: for each
// eight bytes, one that says which are not zero, and then those.

func bytesOf[S any](s *S) []byte { return unsafe.Slice((*byte)(unsafe.Pointer(s)), unsafe.Sizeof(*s)) }

func pack[S any](packed []byte, s *S) []byte {
	var mask int
	for i, b := range bytesOf(s) {
		if i%8 == 0 {
			mask, packed = len(packed), append(packed, 0)
		}
		if b != 0 {
			packed = append(packed, b)
			packed[mask] |= 1 << (i % 8)
		}
	}
	return packed
}

func unpack[S any](packed []byte, s *S) (rest []byte) {
	raw := bytesOf(s)
	clear(raw)
	for i := 0; i < len(raw); i += 8 {
		mask := packed[0]
		for packed = packed[1:]; mask != 0; mask &= mask - 1 {
			raw[i+bits.TrailingZeros8(mask)], packed = packed[0], packed[1:]
		}
	}
	return packed
}
