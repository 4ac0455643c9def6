package repair

import (
	"cmp"
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/wal"
)

const (
	// DefaultScrubRate is in bytes a second. It covers a terabyte in a day and a half.
	DefaultScrubRate = 8 << 20
	scrubStepBytes   = 256 << 10
	// After a pass the scrub rests for restFactor times as long as its bytes take at the
	// rate, within these bounds. So a small node is checked often, and no node pays much for it.
	restFactor = 5
	restMin    = 20 * time.Second
	restMax    = 24 * time.Hour

	scrubbedKey = "repair/scrubbed"
)

// Verifier checks about maxBytes more of some files, and has the damage that it finds
// repaired. It tells done how much it read, and whether that ended a pass. The call after
// that begins the next pass.
type Verifier func(maxBytes int, done func(bytes int, finished bool))

// Scrubber reads all that a node stores, over and over, at a bounded rate.
type Scrubber struct {
	loop           loop.Loop
	log            *wal.Log
	bytesPerSecond int64
	verifiers      []Verifier

	current int           // of verifiers
	paced   time.Duration // what the bytes of the present pass take at the rate
	// beganAt is of the present pass, and coveredFrom of the last that this run has finished.
	beganAt, coveredFrom time.Duration
	bytes                uint64
}

// NewScrubber starts to scrub the log, and then what the other verifiers cover. A rate of
// zero means the default.
func NewScrubber(l loop.Loop, log *wal.Log, bytesPerSecond int64, others ...Verifier) *Scrubber {
	var cursor wal.Cursor
	ofLog := func(maxBytes int, done func(int, bool)) { log.Verify(&cursor, maxBytes, done) }
	s := &Scrubber{loop: l, log: log, bytesPerSecond: cmp.Or(bytesPerSecond, DefaultScrubRate), verifiers: append([]Verifier{ofLog}, others...)}
	s.rest(restMin)
	return s
}

// rest varies by half, so that nodes which start together do not scrub together.
func (s *Scrubber) rest(d time.Duration) {
	s.loop.After(d+time.Duration(s.loop.Rand().Int64N(int64(d/2))), func() {
		s.current, s.paced, s.beganAt = 0, 0, s.loop.Now()
		s.step()
	})
}

func (s *Scrubber) step() {
	askedAt := s.loop.Now()
	s.verifiers[s.current](scrubStepBytes, func(bytes int, finished bool) {
		s.bytes += uint64(bytes)
		allowed := time.Duration(bytes) * time.Second / time.Duration(s.bytesPerSecond)
		s.paced += allowed
		if finished {
			s.current++
		}
		if s.current < len(s.verifiers) {
			s.loop.After(max(0, askedAt+allowed-s.loop.Now()), s.step)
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
