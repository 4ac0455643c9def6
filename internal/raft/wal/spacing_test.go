package wal

import (
	"testing"
	"time"
)

func TestSyncsAreSpacedOnlyWhenThatCanHelp(t *testing.T) {
	const idle = 150 * time.Microsecond
	for _, c := range []struct {
		name           string
		best, usual    time.Duration
		bytes, waiters int
		want           time.Duration
	}{
		{"a disk that keeps up", idle, 2 * idle, 4096, 3, 0},
		{"a congested disk", idle, 2 * time.Millisecond, 4096, 3, spacingMax},
		{"a stalled disk", idle, time.Minute, 4096, 3, spacingMax},
		{"a lone writer", idle, 2 * time.Millisecond, 4096, 1, 0},
		{"full batches", idle, 2 * time.Millisecond, fullBatchBytes, 3, 0},
		{"a disk that is slow by nature", 4 * time.Millisecond, 6 * time.Millisecond, 4096, 3, 0},
	} {
		var s spacing
		s.observe(c.best, 4096, 1)
		for range 1000 {
			s.observe(c.usual, c.bytes, c.waiters)
		}
		if got := s.gap(); got != c.want {
			t.Errorf("%s: a gap of %v, want %v", c.name, got, c.want)
		}
		for range 100 {
			s.observe(c.best, 4096, c.waiters)
		}
		if got := s.gap(); got != 0 {
			t.Errorf("%s: a gap of %v remains once the disk is quick", c.name, got)
		}
	}
}

func TestABusyLoopIsNotTakenForABusyDisk(t *testing.T) {
	r := newRig(t, 1, Options{})
	r.loop.WorkDelay = func() time.Duration { return 100 * time.Microsecond }
	s := found(r.log, 1)
	for range 3 { // So that the log knows how quick the disk can be.
		commit(s, []byte("entry"))
		r.sync()
	}
	for range 200 {
		commit(s, []byte("entry"))
		r.log.Sync(func() {})
		r.log.Sync(func() {})
		r.world.RunUntil(time.Second, func() bool { return r.log.flightStart != 0 })
		r.loop.Pause()
		r.world.RunFor(2 * time.Millisecond)
		r.loop.Resume()
		r.sync()
	}
	if gap := r.log.spacing.gap(); gap != 0 {
		t.Errorf("syncs of 0.1 ms are kept %v apart", gap)
	}
}
