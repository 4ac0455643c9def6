package sim

import (
	"io"
	"time"
)

// Witnesses is Run on three nodes, which are also stopped in order beside one that is dead or cut off.
func Witnesses(seed uint64, w io.Writer) Result {
	c := newCluster(seed, w)
	var settling time.Duration
	err := c.play(func() {
		s := c.chooseShape()
		s.nodes, s.racks = 3, 3
		c.found(s)
		c.startWorkload()
		c.repeat(s.storm/2, c.stopBesideADeadNode)
		c.storm(s.storm)
		settling = c.settle()
	})
	return Result{err, c.trace, c.counts, settling}
}

func (c *cluster) stopBesideADeadNode() {
	dead := c.any((*node).runsFirst)
	if c.calm || dead == nil {
		return
	}
	c.tell("FAULT: a stop beside %s, which is cut off", dead.name)
	others := c.where(func(n *node) bool { return n.isFirst() && n != dead })
	c.mendAfter(c.between(5*time.Second, 12*time.Second), c.sever(listed(dead), others))
	c.After(4500*time.Millisecond, func() {
		if !c.calm && pick(c, (*cluster).restartInOrder, (*cluster).coldBackup, (*cluster).changeMachine)(c) {
			c.counts["fault: stop beside a dead node"]++
		}
	})
}
