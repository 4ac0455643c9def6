package sched

import (
	"slices"
	"time"
)

const (
	// usualPeriods is the number of rest periods of which the usual time is the median.
	usualPeriods = 5
	// excessMax bounds by how much more than the pace tolerates a confirm counts as slow. Such a confirm
	// is in the tail already, and one queue's wait for an election must not outweigh all the others.
	excessMax = 1.5
)

// confirms compares the time that this node's clients wait for a confirm with what they wait while nothing moves.
type confirms struct {
	total, tallied, learnt Delays
	means                  []time.Duration // of the last rest periods that moves did not disturb
	usual                  time.Duration   // zero until it is known
	// In this rest period, moves have gone at over half of their best rate, or have been held back at all.
	disturbed, probed bool
}

// Confirmed takes the time that a client of this node has waited for a confirm.
func (s *Scheduler) Confirmed(took time.Duration) {
	c := &s.share.confirms
	if c.usual > 0 {
		took = min(took, c.usual+time.Duration((excessMax+s.pace.terms().tolerance)*c.scale()))
	}
	c.total.Sum += took
	c.total.Count++
}

// scale is what a rise in delay is measured against.
func (c *confirms) scale() float64 { return float64(c.usual + 2*slack) }

// since returns the mean and the number of the delays that are not in mark, and moves that on.
func (c *confirms) since(mark *Delays) (mean time.Duration, count uint64) {
	before := *mark
	*mark = c.total
	return mark.meanSince(before), mark.Count - before.Count
}

// learn ends a rest period, and reports whether it has forgotten the earlier ones.
func (c *confirms) learn() (afresh bool) {
	if mean, count := c.since(&c.learnt); count > 0 && (!c.disturbed || c.usual == 0) {
		if afresh = c.probed; afresh { // Moves have slowed down by half, and it has not helped. So something else has changed what is usual.
			c.means = nil
		}
		c.means = append(c.means[max(len(c.means)+1-usualPeriods, 0):], mean)
		c.usual = slices.Sorted(slices.Values(c.means))[len(c.means)/2]
	}
	c.disturbed, c.probed = false, false
	return afresh
}

// tally describes the confirms since it was last called.
func (c *confirms) tally() Tally {
	mean, count := c.since(&c.tallied)
	if count == 0 || c.usual == 0 {
		return Tally{}
	}
	return Tally{Confirms: count, Excess: float64(count) * float64(mean-c.usual) / c.scale()}
}
