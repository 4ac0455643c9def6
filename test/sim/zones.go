package sim

import (
	"fmt"
	"io"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
)

// zoning says where the machines stand. The zero value has no zones.
type zoning struct {
	// zoneOfRack is by rack, and zoneAt by address.
	zoneOfRack, zoneAt map[string]string
	zoneRoundTrip      time.Duration
}

// inThreeZones deals the racks r0 to r5 in turn to z0, z1 and z2. Racks r6 and r7 are for replacements, in z3.
func inThreeZones(roundTrip time.Duration) func(*cluster) {
	return func(c *cluster) {
		c.zoning = zoning{map[string]string{"r6": "z3", "r7": "z3"}, map[string]string{}, roundTrip}
		for rack := range 6 {
			c.zoneOfRack[fmt.Sprint("r", rack)] = fmt.Sprint("z", rack%3)
		}
	}
}

func (z *zoning) zoneDelay(from, to string) time.Duration {
	if z.zoneAt[from] == z.zoneAt[to] {
		return 0
	}
	return z.zoneRoundTrip / 2
}

func (c *cluster) zoneOf(of *node) []*node {
	return c.where(func(n *node) bool { return n.isFirst() && c.zoneOfRack[n.rack] == c.zoneOfRack[of.rack] })
}

func (c *cluster) oneZone() []*node { return c.zoneOf(pick(c, c.nodes...)) }

var zoneFaults = []fault{
	{"power loss of a zone", crashOf((*cluster).cutPower, (*cluster).oneZone)},
	{"long loss of a zone", (*cluster).loseZone},
	{"isolate a zone", partitionOf((*cluster).oneZone)},
	{"drain a zone", (*cluster).drainZone},
}

// Zones is Run on six racks in three zones, which are also lost, cut off and drained as a whole.
func Zones(seed uint64, w io.Writer) Result {
	c := newCluster(seed, w)
	inThreeZones(pick(c, 2*time.Millisecond, 30*time.Millisecond))(c)
	var settling time.Duration
	err := c.play(func() {
		s := c.chooseShape()
		s.nodes, s.racks = pick(c, 5, 6, 6, 9, 12), 6
		c.found(s)
		c.startWorkload()
		c.repeat(s.storm, func() {
			if f := pick(c, zoneFaults...); !c.calm {
				c.tell("FAULT: %s", f.name)
				if f.strike(c) {
					c.counts["fault: "+f.name]++
				}
			}
		})
		c.storm(s.storm)
		settling = c.settle()
	})
	return Result{err, c.trace, c.counts, settling}
}

// loseZone lasts until the zone has lost its seats in the metadata. Then all its machines return at once.
func (c *cluster) loseZone() bool {
	away := c.between(5*time.Second, c.shape.outageMax)
	for _, n := range c.oneZone() {
		if p := n.process; n.running() {
			c.cutPower(n)
			c.mendAfter(away, func() {
				if n.process == p {
					c.start(n)
				}
			})
		}
	}
	return true
}

func (c *cluster) drainZone() bool {
	zone := meta.Selection{Zones: []string{c.zoneOfRack[pick(c, c.nodes...).rack]}}
	c.order(meta.Drain{Selection: zone, AllowSharedRacks: true})
	c.mendLater(func() { c.order(meta.Undrain{Selection: zone}) })
	return true
}
