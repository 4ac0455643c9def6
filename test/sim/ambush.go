package sim

import (
	"io"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/raft/member"
)

// Ambush is Run, with faults aimed at the one step in which a group has reserves.
// That lasts a round trip, so chance alone finds it in one run of many thousands.
func Ambush(seed uint64, w io.Writer) Result { return run(seed, w, (*cluster).ambush) }

func (c *cluster) ambush() {
	c.repeat(6*time.Second, c.retireWhileAway)
	c.ambushReserves()
}

// Regroups is Ambush, with queues of three and five copies and several nodes that leave or return at once.
// So groups move more than one copy in a step, and grow and shrink with the cluster.
func Regroups(seed uint64, w io.Writer) Result { return run(seed, w, (*cluster).regroups) }

func (c *cluster) regroups() {
	c.copiesAsked = map[string]int{"five": 5}
	q := c.declareNow("five", amqp.Table{"x-quorum-initial-group-size": int64(5)})
	c.newPublisher(q).start()
	c.newConsumer(q).start()
	c.repeat(5*time.Second, c.turnOver)
	c.ambushReserves()
	c.atHeal = append(c.atHeal, c.keepFiveNodes)
}

func (c *cluster) ambushReserves() {
	var lastStruck time.Duration
	c.onReserves = func(config member.Config) {
		if c.Now()-lastStruck < time.Second {
			return // The retired node's other groups have come to the same step.
		}
		lastStruck = c.Now()
		for range pick(c, 1, 1, 2, 3) {
			victim := c.disks[pick(c, config.Members...).Node].node
			c.After(c.between(0, pick(c, 0, c.shape.netDelay, 2*(c.shape.netDelay+c.shape.diskDelay))), func() { c.waylay(victim) })
		}
	}
}

// staying returns the first cell of each machine that works.
func (c *cluster) staying() []*node {
	return c.where(func(n *node) bool { return n.isFirst() && !n.scrapped && !c.departing(n) })
}

// turnOver drains several nodes with one command, or takes back all that are drained, or adds two.
func (c *cluster) turnOver() {
	switch staying, gone := c.staying(), c.where(c.retired); {
	case c.calm:
	case len(staying) >= 5 && !c.oneIn(4):
		c.rand.Shuffle(len(staying), func(i, j int) { staying[i], staying[j] = staying[j], staying[i] })
		c.order(meta.Drain{Selection: named(staying[:min(2+c.rand.IntN(3), len(staying)-3)]...)})
	case len(gone) >= 2:
		c.order(meta.Undrain{Selection: named(gone...)})
	case len(c.machines()) < 10:
		c.tell("OPERATOR: adds %s and %s", c.addNode().name, c.addNode().name)
	}
}

func (c *cluster) keepFiveNodes() {
	if len(c.staying()) < 5 {
		c.tell("OPERATOR: adds %s", c.addNode().name)
	}
	c.After(2*time.Second, c.keepFiveNodes)
}

// retireWhileAway drains a node that is out of reach, but will return.
func (c *cluster) retireWhileAway() {
	if c.calm {
		return
	}
	staying := c.staying()
	if len(staying) <= 3 {
		if n := c.any(c.retired); n != nil {
			c.order(meta.Undrain{Selection: named(n)})
		}
		return
	}
	n := pick(c, staying...)
	others := slices.DeleteFunc(slices.Clone(c.nodes), func(o *node) bool { return o.sharesHost(n) })
	c.mendAfter(c.between(time.Second, 5*time.Second), c.sever([]*node{n}, others))
	c.After(c.between(0, 2*time.Second), func() {
		if !c.healed {
			c.order(meta.Drain{Selection: named(n)})
		}
	})
}

func (c *cluster) waylay(n *node) {
	if c.calm || !n.running() {
		return
	}
	c.counts["ambushes"]++
	switch c.rand.IntN(8) {
	case 0, 1:
		_ = c.expendable(n) && c.emptyDiskOf(n)
	case 2:
		_ = c.expendable(n) && c.scrapOf(n)
	case 3:
		c.oldDiskOf(n)
	case 4, 5:
		c.crash(n, c.anyStop())
	case 6:
		partitionOf(func(*cluster) []*node { return []*node{n} })(c)
	default:
		c.mendLater(c.sever([]*node{n}, c.where(func(o *node) bool { return o != n && c.oneIn(2) })))
	}
}

// Blackout is Run, with one fault that chance alone would rarely set up: every node stops,
// one returns on an old disk, and the only other copy of what that forgot is away, often for
// longer than any timeout. One time in three, an empty disk runs under that one's name meanwhile.
// It may come in the middle of a move, or of any other fault.
func Blackout(seed uint64, w io.Writer) Result { return run(seed, w, (*cluster).blackouts) }

func (c *cluster) blackouts() {
	c.shape.outageMax = pick(c, 45*time.Second, 45*time.Second, 150*time.Second)
	c.shape.storm /= 2
	if c.seed%2 == 1 {
		c.After(c.shape.storm/2, c.blackoutBesideADeadNode)
	}
	c.After(c.between(0, c.shape.storm/2), func() {
		c.repeat(400*time.Millisecond, func() {
			if c.counts[blackoutCount] == 0 && !c.calm {
				pick(c, (*cluster).blackoutAndOldDisk, (*cluster).blackoutAndOldDisk, (*cluster).blackoutAndStandIn)(c)
			}
		})
	})
}
