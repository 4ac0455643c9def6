package sim

import (
	"io"
	"time"
)

// The faults of a machine that hangs or slows down, and goes on answering. None costs data.

// halfDeadMax is long enough for such a machine to let its clients go, and to lose its exclusive queues.
const halfDeadMax = 20 * time.Second

func (c *cluster) hangDisk() bool {
	c.stall(pick(c, c.nodes...), c.between(stallMax, halfDeadMax))
	return true
}

func (c *cluster) stallAllDisks() bool {
	length := c.between(0, pick(c, time.Second, stallMax, halfDeadMax))
	for _, n := range c.machines() {
		c.stall(n, length+c.between(0, 100*time.Millisecond))
	}
	return true
}

// inRhythm calls strike now and after each period, for a while.
func (c *cluster) inRhythm(period time.Duration, strike func()) {
	goesOn := true
	c.mendAfter(c.between(period, halfDeadMax), func() { goesOn = false })
	var again func()
	again = func() {
		if goesOn {
			strike()
			c.After(period, again)
		}
	}
	again()
}

func (c *cluster) stallNowAndThen() bool {
	n, length := pick(c, c.nodes...), c.between(100*time.Millisecond, pick(c, time.Second, 3*time.Second))
	c.inRhythm(length+c.between(100*time.Millisecond, 5*time.Second), func() { c.stall(n, length) })
	return true
}

func (c *cluster) stutter() bool {
	n, length := pick(c, c.nodes...), c.between(100*time.Millisecond, time.Second)
	c.inRhythm(length+c.between(20*time.Millisecond, time.Second), func() {
		if n.running() && !n.paused {
			resume := c.freeze(n)
			c.mendAfter(length, func() { resume(0) })
		}
	})
	return true
}

// slowReads makes the reads of a disk slow, or hang, while its writes work.
func (c *cluster) slowReads() bool {
	n := pick(c, c.nodes...)
	n.readTime, n.readsSlowUntil = pick(c, 500*time.Millisecond, halfDeadMax), c.Now()+c.between(0, halfDeadMax)
	c.lastMend = max(c.lastMend, n.readsSlowUntil)
	c.tell("reads on %s take %v until %v", n.name, n.readTime, n.readsSlowUntil)
	return true
}

// readDelay does some work on a node's disk, and returns how much longer its reads make it take.
func (c *cluster) readDelay(n *node, work func()) time.Duration {
	n.hasRead = false
	if work(); !n.hasRead {
		return 0
	}
	return min(n.readTime, n.readsSlowUntil-c.Now())
}

var halfDeadFaults = []func(*cluster) bool{
	(*cluster).hangDisk, (*cluster).stallNowAndThen, (*cluster).slowDisk, (*cluster).stutter, (*cluster).slowReads, (*cluster).stallAllDisks,
}

// HalfDead plays one seed as Run does, with those faults as well.
func HalfDead(seed uint64, w io.Writer) Result {
	return run(seed, w, func(c *cluster) {
		c.repeat(15*time.Second, func() {
			if !c.calm {
				pick(c, halfDeadFaults...)(c)
			}
		})
	})
}
