package sched

import "time"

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
	// atRest is what usual was, or would have been, when nothing last moved.
	atRest time.Duration
	tail   tail
}

// Confirmed takes the time that a client of this node has waited for a confirm.
func (s *Scheduler) Confirmed(took time.Duration) {
	c := &s.share.confirms
	if c.tail.add(took, s.pace.terms().tolerance); c.usual > 0 {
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

// learn takes the rest period that has ended as a usual one.
func (c *confirms) learn() {
	if mean, count := c.since(&c.learnt); count > 0 {
		c.take(mean)
	}
}

func (c *confirms) take(mean time.Duration) {
	c.usual = medianWith(&c.means, mean)
	c.tail.learn()
	c.tail.micros.Reset()
}

// skip passes over it, unless nothing else is known.
func (c *confirms) skip() {
	if c.usual == 0 {
		c.learn()
	}
	c.learnt = c.total
	c.tail.micros.Reset()
}

// relearn takes it as a usual one, and forgets all but the last two, so that a second like it decides. Its mean is too low if most confirms were clipped.
func (c *confirms) relearn() {
	if mean, count := c.since(&c.learnt); count > 0 {
		c.means, c.tail.p99s = lastOf(c.means, 2), lastOf(c.tail.p99s, 2)
		c.take(max(mean, c.tail.quantile(50)))
	}
}

// tally describes the confirms since it was last called.
func (c *confirms) tally() Tally {
	mean, count := c.since(&c.tallied)
	late := c.tail.late
	if c.tail.late = 0; count == 0 || c.usual == 0 {
		return Tally{}
	}
	part := func(d time.Duration) float64 { return float64(count) * float64(d-c.usual) / c.scale() }
	return Tally{Confirms: count, Late: late, Excess: part(mean), Spread: max(part(c.tail.usual), 0)}
}
