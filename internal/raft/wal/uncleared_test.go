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
