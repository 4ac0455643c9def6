package wal

import (
	"bytes"
	"testing"
)

// The spare room of a chunk is old memory, so no byte of it may become part of the log as it is.
func TestOldMemoryDoesNotReachTheLog(t *testing.T) {
	r := newRig(t, 1, Options{})
	s := found(r.log, 1)
	old := bytes.Repeat([]byte{0xdb}, 4)
	for i := range 200 {
		if tail := r.log.cache.tail; tail != nil {
			spare := tail.data[len(tail.data):cap(tail.data)]
			copy(spare, bytes.Repeat(old[:1], len(spare)))
		}
		commit(s, body("x", 100))
		r.log.Put("key", []byte("value"))
		if bytes.Contains(r.log.cache.tail.data, old) {
			t.Fatalf("after %d entries, the log holds old memory", i+1)
		}
		if i%3 == 0 {
			r.sync()
		}
	}
}

func TestAChunkIsUsedAgainUnlessItWasGivenAway(t *testing.T) {
	r := newRig(t, 1, Options{CacheBytes: 64 << 10})
	s, want := found(r.log, 1), body("first", 100)
	peeked, _ := s.Peek(commit(s, want))
	r.settle()
	if bytes.Equal(peeked.Data, want) {
		t.Error("a buffer that was only peeked at has not been returned")
	}
	kept, _ := s.Cached(commit(s, want))
	for range 2000 {
		commit(s, body("later", 200))
		r.sync()
	}
	if r.settle(); !bytes.Equal(kept, want) {
		t.Errorf("data that was given away has become %q", kept)
	}
}
