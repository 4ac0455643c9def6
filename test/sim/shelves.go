package sim

import (
	"fmt"
	"io"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/raft/member"
)

// Quiet is a storm over quiet queues that share their placements and keep moving. Some have an idle consumer, some hold
// a few messages, and in some the messages expire. Faults and publishes are aimed at the middle of their moves.
func Quiet(seed uint64, w io.Writer) Result {
	c := newCluster(seed, w)
	c.grouping = grouping{placementGroups: pick(c, 1, 2, 3), spillsAsUsual: true, boardAfter: boardAfterOf(seed)}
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

func boardAfterOf(seed uint64) time.Duration {
	return []time.Duration{5 * time.Second, 100 * time.Millisecond, time.Second, 300 * time.Millisecond}[seed/2%4]
}

// Shelves plays one of the other storms over queues that are on shelves when it begins. Each holds a message, and half get another now and then.
func Shelves(seed uint64, w io.Writer) Result { return stormOverShelves(seed, w, true) }

// ShelvesWithFiles is Shelves with messages that mostly go to cold files, so that a shelf must be filled when it moves.
func ShelvesWithFiles(seed uint64, w io.Writer) Result { return stormOverShelves(seed, w, false) }

func stormOverShelves(seed uint64, w io.Writer, spillsAsUsual bool) Result {
	c := newCluster(seed, w)
	c.grouping = grouping{placementGroups: pick(c, 1, 2, 3), spillsAsUsual: spillsAsUsual, boardAfter: boardAfterOf(seed), placements: map[revision]*meta.Queue{}}
	if seed%3 == 2 {
		c.drawLastCell = func() ident.Cell { return ident.Cell(c.rand.IntN(cellsMax)) }
	}
	storms := []func(*cluster){func(*cluster) {}, (*cluster).ambush, (*cluster).regroups, (*cluster).blackouts, (*cluster).sicken}
	return c.run(func(c *cluster) {
		for i := range c.shape.nodes {
			c.idleQueue(fmt.Sprint("idle", i))
			c.quietQueue(fmt.Sprint("quiet", i))
		}
		c.comeAndGo("visiting")
		c.repeat(20*time.Second, c.turnOver)
		c.repeat(250*time.Millisecond, c.checkRecords)
		c.pass(10 * time.Second)
		storms[seed%uint64(len(storms))](c)
	})
}
