package sim

import (
	"cmp"
	"io"
	"time"
)

// retransmitAfter is TCP's shortest retransmission timeout.
const retransmitAfter = 200 * time.Millisecond

// badLink is what is wrong with a machine's network link, both ways. As under TCP, a lost packet only delays its frame and those behind it.
type badLink struct {
	delay       time.Duration
	lossPercent int
	// bytesPerSecond is the share of each connection, or zero for any number.
	bytesPerSecond int
}

// linkDelay is what the bad links at either end add to a frame's time in flight.
func (c *cluster) linkDelay(from, to string) (d time.Duration) {
	if len(c.badLinks) == 0 {
		return 0
	}
	for _, l := range []badLink{c.badLinks[from], c.badLinks[to]} {
		d += l.delay
		for wait := retransmitAfter; l.lossPercent > 0 && wait < 10*time.Second && c.rand.IntN(100) < l.lossPercent; wait *= 2 {
			d += wait
		}
	}
	return d
}

func (c *cluster) linkRate(from, to string) int {
	if len(c.badLinks) == 0 {
		return 0
	}
	return cmp.Or(c.badLinks[ownerOf(from)].bytesPerSecond, c.badLinks[ownerOf(to)].bytesPerSecond)
}

// spoilLink gives a machine a bad link for a while.
func (c *cluster) spoilLink(n *node, l badLink, length time.Duration) {
	addr := n.addr
	c.tell("the link of %s is bad for %v: %+v", n.name, length, l)
	c.counts["bad links"]++
	c.badLinks[addr] = l
	c.mendAfter(length, func() { delete(c.badLinks, addr) })
}

// BadLinks plays one seed as Run does, with slow, lossy and capped links as well.
func BadLinks(seed uint64, w io.Writer) Result {
	return run(seed, w, func(c *cluster) {
		c.repeat(12*time.Second, func() {
			l := pick(c, badLink{delay: c.between(0, time.Second)}, badLink{lossPercent: pick(c, 5, 20, 50)}, badLink{bytesPerSecond: pick(c, 2<<10, 32<<10)})
			if !c.calm {
				c.spoilLink(pick(c, c.nodes...), l, c.between(0, 15*time.Second))
			}
		})
	})
}
