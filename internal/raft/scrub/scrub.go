// Package scrub reads a node's disk over and over, to find damage before anybody needs what it
// has hit, and judges the disk by its faults. Package fill mends what is found.
package scrub

import (
	"cmp"
	"time"

	"github.com/drover-mq/drover/internal/base/disk"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/sched"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/wal"
)

const (
	// DefaultRate is in bytes a second. It covers a terabyte in a day and a half.
	DefaultRate = 8 << 20
	// Each step wakes several threads, so it is the largest that a log's syncs do not feel.
	scrubStepBytes = disk.SliceBytes
	// After a pass the scrub rests for restFactor times as long as its bytes take at the
	// rate, within these bounds. So a small node is checked often, and no node pays much for it.
	restFactor = 5
	restMin    = 20 * time.Second
	restMax    = 24 * time.Hour

	scrubbedKey = "scrubbed"
)

// Verifier checks about maxBytes more of some files, and has the damage that it finds
// repaired. It tells done how much it read, and whether that ended a pass. The call after
// that begins the next pass.
type Verifier func(maxBytes int, done func(bytes int, finished bool))

// Scrubber reads all that a node stores, over and over, as housekeeping and at a bounded rate.
type Scrubber struct {
	loop           loop.Loop
	log            *wal.Log
	bytesPerSecond int64
	verifiers      []Verifier
	lane           *sched.Lane
	due            bool // the next step may begin

	current int           // of verifiers
	paced   time.Duration // what the bytes of the present pass take at the rate
	// beganAt is of the present pass, and coveredFrom of the last that this run has finished.
	beganAt, coveredFrom time.Duration
	bytes                uint64
}

// New starts to scrub the log, and then what the other verifiers cover. A rate of
// zero means the default.
func New(l loop.Loop, scheduler *sched.Scheduler, log *wal.Log, bytesPerSecond int64, others ...Verifier) *Scrubber {
	var cursor wal.Cursor
	ofLog := func(maxBytes int, done func(int, bool)) { log.Verify(&cursor, maxBytes, done) }
	s := &Scrubber{loop: l, log: log, bytesPerSecond: cmp.Or(bytesPerSecond, DefaultRate), verifiers: append([]Verifier{ofLog}, others...)}
	s.lane = scheduler.Add(s)
	s.lane.Limit(sched.Bytes(s.bytesPerSecond))
	s.rest(restMin)
	return s
}

// rest varies by half, so that nodes which start together do not scrub together.
func (s *Scrubber) rest(d time.Duration) {
	s.loop.After(d+time.Duration(s.loop.Rand().Int64N(int64(d/2))), func() {
		s.current, s.paced, s.beganAt = 0, 0, s.loop.Now()
		s.ask()
	})
}

func (s *Scrubber) ask() {
	s.due = true
	s.lane.Wake()
}

// Backlog implements sched.Source. A scrub has no end to hurry towards.
func (s *Scrubber) Backlog() sched.Backlog { return sched.Backlog{} }

// Start implements sched.Source.
func (s *Scrubber) Start(c sched.Class) (sched.Cost, bool) {
	if c != sched.Housekeeping || !s.due {
		return 0, false
	}
	s.due = false
	s.step()
	return 0, true
}

func (s *Scrubber) step() {
	s.verifiers[s.current](scrubStepBytes, func(bytes int, finished bool) {
		s.bytes += uint64(bytes)
		s.lane.Charge(sched.Housekeeping, sched.Bytes(int64(bytes)))
		s.paced += time.Duration(bytes) * time.Second / time.Duration(s.bytesPerSecond)
		if finished {
			s.current++
		}
		if s.current < len(s.verifiers) {
			s.ask()
			return
		}
		s.coveredFrom = s.beganAt
		s.log.Put(scrubbedKey, wire.Int(nil, s.loop.Wall().Unix()))
		s.rest(min(max(restFactor*s.paced, restMin), restMax))
	})
}

// FinishedAt is when the last pass on this disk ended, or zero if none has.
func (s *Scrubber) FinishedAt() time.Time {
	stored := s.log.Get(scrubbedKey)
	if stored == nil {
		return time.Time{}
	}
	return time.Unix(wire.NewReader(stored).Int(), 0).UTC()
}

// CoveredFrom is a time on the loop's clock, or zero. All damage from before it has been found.
func (s *Scrubber) CoveredFrom() time.Duration { return s.coveredFrom }

// Bytes is how much has been checked in this run.
func (s *Scrubber) Bytes() uint64 { return s.bytes }
