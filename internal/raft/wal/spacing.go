package wal

import "time"

const (
	// spacingMax bounds what spacing can add to a write's wait. A disk that is
	// slower than this by nature is never held back.
	spacingMax = 4 * time.Millisecond
	// spacingGain is how much longer a log stays away than it spent queueing.
	spacingGain = 6
	// fullBatchBytes is a batch whose bytes cost about as much as its sync. It has
	// nothing to gain by waiting, and its time says nothing about a queue.
	fullBatchBytes = 64 << 10
)

// spacing keeps syncs apart while the disk is congested.
//
// A log that syncs again as soon as it can keeps a shared or throttled disk's queue
// full, and then every write waits in that queue twice: for the sync ahead of it,
// and for its own. If the time between syncs is spent outside the disk instead,
// there are about as many of them, and each is quick.
//
// On a disk that keeps up, and for a lone writer that waits for each sync, the gap
// is zero.
type spacing struct {
	best    time.Duration // about the quickest sync that this disk can do
	mean    time.Duration
	company float64 // the mean number of waiters that a sync serves
}

// observe takes a sync that has ended.
func (s *spacing) observe(took time.Duration, bytes, waiters int) {
	if bytes >= fullBatchBytes {
		return
	}
	if s.best == 0 || took < s.best {
		s.best = took
	} else {
		s.best += s.best >> 15 // The disk may have become slower for good. Congestion must not teach that.
	}
	s.mean += (min(took, spacingMax) - s.mean) / 16
	s.company += (float64(min(waiters, 4)) - s.company) / 64
}

// gap is the least time from the start of one sync to the start of the next.
func (s *spacing) gap() time.Duration {
	if s.company < 1.2 {
		return 0
	}
	queueing := s.mean - 3*s.best // Less is the usual scatter of an idle disk.
	return min(max(spacingGain*queueing, 0), spacingMax)
}
