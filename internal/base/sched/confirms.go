package sched

import (
	"slices"
	"time"
)

const (
	// usualPeriods is the number of rest periods of which the usual time is the median.
	usualPeriods = 5
	// excessMax bounds what a confirm counts for, so that the wait for an election does not outweigh all the others.
	excessMax = 4
)

// confirms compares the time that this node's clients wait for a confirm with what they wait while nothing moves.
type confirms struct {
	total           func() Delays
	tallied, learnt Delays
	means           []time.Duration // of the last rest periods that moves did not disturb
	// In this rest period, moves have gone faster than their least rate, or have been held back at all.
	disturbed, probed bool
}

// since returns the mean and the number of the delays that are not in mark, and moves that on.
func (c *confirms) since(mark *Delays) (mean time.Duration, count uint64) {
	if c.total == nil {
		return 0, 0
	}
	before := *mark
	*mark = c.total()
	return mark.meanSince(before), mark.Count - before.Count
}

// usual is zero until it is known.
func (c *confirms) usual() time.Duration {
	if len(c.means) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(c.means))[len(c.means)/2]
}

// learn ends a rest period.
func (c *confirms) learn() {
	if mean, count := c.since(&c.learnt); count > 0 && (!c.disturbed || len(c.means) == 0) {
		if c.probed { // Moves have all but stopped, and it has not helped. So something else has changed what is usual.
			c.means = nil
		}
		c.means = append(c.means[max(len(c.means)+1-usualPeriods, 0):], mean)
	}
	c.disturbed, c.probed = false, false
}

// tally describes the confirms since it was last called.
func (c *confirms) tally() Tally {
	mean, count := c.since(&c.tallied)
	usual := c.usual()
	if count == 0 || usual == 0 {
		return Tally{}
	}
	return Tally{Confirms: count, Excess: float64(count) * min(float64(mean-usual)/float64(usual+2*slack), excessMax)}
}
