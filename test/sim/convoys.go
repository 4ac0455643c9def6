package sim

import (
	"fmt"
	"io"
	"time"

	"github.com/drover-mq/drover/internal/raft/member"
)

// Convoys is a storm over quiet queues that share their placements and keep moving. Some have an idle consumer, some hold
// a few messages, and in some the messages expire. Faults and publishes are aimed at the middle of their moves.
func Convoys(seed uint64, w io.Writer) Result {
	c := newCluster(seed, w)
	c.grouping = grouping{placementGroups: pick(c, 1, 2, 3), spillsAsUsual: true}
	if seed%7 == 6 {
		return c.runUpgrade((*cluster).herdQuietQueues)
	}
	return c.run((*cluster).herdQuietQueues)
}

func (c *cluster) herdQuietQueues() {
	var publishers []*publisher
	for i := range 3 * c.shape.nodes {
		publishers = append(publishers, c.quietQueue(fmt.Sprint("quiet", i)))
	}
	c.repeat(10*time.Second, c.turnOver)
	c.repeat(time.Minute, c.retireWhileAway)
	c.ambushReserves()
	ambush, ambushOneIn := c.onReserves, pick(c, 10, 30, 100)
	c.onReserves = func(config member.Config) {
		if c.oneIn(ambushOneIn) {
			ambush(config)
		}
		p := pick(c, publishers...)
		c.After(c.between(0, 8*(c.shape.netDelay+c.shape.diskDelay)), func() {
			if k := p.connection; !c.healed && k != nil && !k.closed {
				p.publish()
			}
		})
	}
	// In the storm itself, few groups are ever at rest with all their members well. So most of the time goes before it.
	c.pass(time.Minute)
	c.shape.storm /= 4
}

func (c *cluster) quietQueue(name string) (p *publisher) {
	q := c.declareNow(name, nil)
	if c.oneIn(5) {
		p = c.delay(name+"-delay", toQueue(name), q)
	} else {
		p = c.newPublisher(q)
		p.start()
	}
	p.gapMax = 15 * time.Second
	if o := c.newConsumer(q); c.oneIn(2) {
		o.gets = false
		o.start()
	} else {
		c.atHeal = append(c.atHeal, o.start)
	}
	return p
}

// countSeats follows each turn. The older release must be sent no convoy.
func (c *cluster) countSeats(p *process) {
	if p.Core == nil || p.Raft == nil {
		return
	}
	now := p.Raft.Stats()
	if now.Seats == p.counted.Seats && now.Stragglers == p.counted.Stragglers {
		return
	}
	c.counts[fmt.Sprint("seats in convoys, taken together: ", now.Seats > p.counted.Seats+1)] += int(now.Seats - p.counted.Seats)
	c.counts["groups that left a convoy in mid-move"] += int(now.Stragglers - p.counted.Stragglers)
	p.counted = now
}
