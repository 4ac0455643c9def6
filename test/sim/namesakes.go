package sim

import (
	"fmt"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/core"
)

// The faults in this file leave a disk as it is, but may make it look lost or old. It has
// not failed, so the other copies of its groups can still be destroyed meanwhile.

// standIn starts an empty disk under the name of n, which has stopped. The story calls it n+.
func (c *cluster) standIn(n *node, sameAddress bool) *node {
	n = n.first()
	name := fmt.Sprint(n.name, "+", len(c.machines()))
	other := c.newMachine(name, n.claim, name, n.rack)
	if c.reap(n); sameAddress {
		other.addr = n.addr
	}
	c.tell("%s starts at %s, under the name of %s", other.name, other.addr, n.name)
	c.start(other)
	return other
}

// mayStandIn bounds the number of machines, as operate does.
func (c *cluster) mayStandIn(n *node) bool {
	return n != nil && !n.shelved && !c.healed && len(c.machines()) < c.shape.nodes+4
}

// unmount boots a stopped machine without its volume. mount boots it again, with the volume.
func (c *cluster) unmount(n *node) (mount func()) {
	n.shelved = true
	bare := c.standIn(n, true)
	return func() {
		c.tell("%s has its volume again", n.name)
		c.anyStop()(c, bare)
		c.reap(bare)
		// What was written meanwhile is now hidden under the mount, and that is a lost disk.
		// If some group cannot bear it, that directory goes to a second machine.
		switch {
		case bare.scrapped:
		case bare.identity == nil:
			bare.scrapped = true
		case c.bearsLossOf(bare):
			c.condemn(bare)
			bare.scrapped = true
		default:
			bare.addr = bare.name
			c.start(bare)
		}
		n.shelved = false
		c.start(n)
	}
}

// ownsAddress is false for the directory under a mount point.
func (n *node) ownsAddress() bool { return n.first().addr == n.first().name }

func (c *cluster) unmountedVolume() bool {
	n := c.any(func(n *node) bool { return n.running() && n.ownsAddress() })
	if !c.mayStandIn(n) {
		return false
	}
	pick(c, (*cluster).kill, (*cluster).cutPower)(c, n)
	c.mendLater(c.unmount(n))
	return true
}

// spare replaces a machine as the runbook says. The old one may be dead, or return later.
func (c *cluster) spare() bool {
	n := c.any(func(n *node) bool { return !n.scrapped })
	if !c.mayStandIn(n) {
		return false
	}
	if c.oneIn(2) && c.expendable(n) {
		c.scrapOf(n)
	} else {
		c.crash(n, c.anyStop())
	}
	c.startSpare(n)
	return true
}

func (c *cluster) startSpare(n *node) {
	c.standIn(n, false)
	if c.oneIn(2) {
		c.After(c.between(0, 5*time.Second), func() { c.order(meta.Admit{Selection: named(n)}) })
	}
}

// blackoutAndStandIn is blackoutAndOldDisk, with an empty disk under the name of the only intact copy.
func (c *cluster) blackoutAndStandIn() bool {
	return c.blackoutAndOldDiskThen(func(intact *node) {
		if !c.mayStandIn(intact) {
			return
		}
		c.counts["fault: stand-in after a blackout"]++
		if intact.ownsAddress() && c.oneIn(2) {
			c.mendAfter(c.between(3*time.Second, c.shape.outageMax), c.unmount(intact))
		} else {
			c.startSpare(intact)
		}
	})
}

// failStarts has a stopped node open its disk again and again, and get no further, as
// when its certificate is missing.
func (c *cluster) failStarts(n *node, count int) {
	c.tell("%s fails %d starts", n.name, count)
	c.reap(n)
	for range count {
		l := c.NewLoop()
		l.Kill()
		opened, err := core.Open(l, n.disk, nil, c.configOf(n))
		if err != nil {
			return // The next real start meets the same error.
		}
		_ = opened.Close() // As package node does.
	}
}

// failedStarts stops a few nodes. Their starts then fail at once, or after a few turns.
func (c *cluster) failedStarts() (struck bool) {
	stop := pick(c, (*cluster).kill, (*cluster).cutPower, (*cluster).stopInOrder)
	for _, n := range c.where(func(n *node) bool { return n.runsFirst() && !n.paused && c.oneIn(2) }) {
		if !c.crash(n, stop) {
			continue
		}
		if struck = true; c.oneIn(4) {
			c.crashLoop(n, pick(c, 3, 30))
		} else {
			c.failStarts(n, pick(c, 1, 3, 10, 30, 300))
		}
	}
	return struck
}

func (c *cluster) crashLoop(n *node, count int) {
	c.start(n)
	c.After(c.between(0, 4*(c.shape.netDelay+c.shape.diskDelay)), func() {
		if count > 0 && !n.halted && c.crash(n, (*cluster).kill) {
			c.crashLoop(n, count-1)
		}
	})
}
