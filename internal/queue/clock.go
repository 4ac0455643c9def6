package queue

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

// LeaseMax bounds Clock.LeaseMillis.
const LeaseMax = 5 * time.Second

// Clock describes the clock that stamps a queue's entries. That is not the time
// of day: each leader carries on from its predecessor, at the rate of its own
// monotonic clock. Package queuehost says how.
type Clock struct {
	// Term is that of the leader whose clock it is.
	Term uint64
	// WallAheadMillis is how far Unix time, by the copies' wall clocks, was ahead of the queue's.
	WallAheadMillis int64
	// Corroborated says that WallAheadMillis rests on the wall clocks of most copies. Otherwise it must not be used to time an outage.
	Corroborated bool
	// LeaseMillis is how long after an entry gateways may go on writing its deliveries unflagged.
	LeaseMillis int64
	// Readings has the clocks of each copy's machine that had been heard. It is replaced, never changed.
	Readings []Reading
}

// Reading is how far a machine's clocks are ahead of some other, such as the queue's.
type Reading struct {
	Node       ident.Node
	WallMillis int64
	// UptimeMillis counts from the machine's Boot. It means nothing if that is zero.
	Boot         uint64
	UptimeMillis int64
}

func (c Clock) append(b []byte) []byte {
	b = wire.Int(wire.Bool(wire.Int(wire.Uint(b, c.Term), c.WallAheadMillis), c.Corroborated), c.LeaseMillis)
	b = wire.Count(b, len(c.Readings))
	for _, r := range c.Readings {
		b = wire.Int(wire.Uint(wire.Int(wire.Fixed(b, r.Node), r.WallMillis), r.Boot), r.UptimeMillis)
	}
	return b
}

// usualReadingsMax allows for a queue of five copies that is being moved.
const usualReadingsMax = 8

func readClock(r *wire.Reader) Clock {
	c := Clock{Term: r.Uint(), WallAheadMillis: r.Int(), Corroborated: r.Bool(), LeaseMillis: r.Int()}
	n := r.Count()
	for c.Readings = slices.Grow(c.Readings, min(n, usualReadingsMax)); n > 0 && r.Err() == nil; n-- {
		c.Readings = append(c.Readings, Reading{ident.Node(r.Fixed()), r.Int(), r.Uint(), r.Int()})
	}
	return c
}
