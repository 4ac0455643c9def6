package outages

import (
	"slices"
	"strings"
	"time"
)

// Event is a kind of thing that happens to a cluster.
type Event uint8

// The events. Those up to RackLosesPower last until a node returns.
const (
	Killed Event = iota + 1
	CutOff
	ShutDown
	LosesPower
	TwoLosePower
	RackLosesPower
	Restarts
	Reboots
	PowerCycles
	Blackout
	FirstReturns  // one node that the first event took away
	SecondReturns // likewise for the second
)

var eventNames = [...]string{
	"", "killed", "cut off", "shut down", "loses power", "two lose power", "a rack loses power",
	"restarts", "reboots", "power cycles", "blackout", "the first returns", "the second returns",
}

// Sequence is up to three events, and then zeros.
type Sequence [3]Event

func (s Sequence) String() string {
	return strings.TrimRight(eventNames[s[0]]+", "+eventNames[s[1]]+", "+eventNames[s[2]], ", ")
}

// victims stand for all of nine nodes: they have two voters of one rack, and two nodes that do not vote.
const victims set = 0b110001111

// Survey plays every sequence on every choice of nodes, with a gap after each event. It returns those after which plain
// Raft serves for some choice, and whether the design then serves for all of those choices.
func Survey(size int, gap time.Duration, d Design) map[Sequence]bool {
	s := survey{gap: gap, ridden: map[Sequence]bool{}}
	s.extend(newCluster(size, &Design{TrustsDisks: true}), newCluster(size, &d), Sequence{}, [3]set{})
	return s.ridden
}

type survey struct {
	gap    time.Duration
	ridden map[Sequence]bool
}

// extend tries each next event. taken has the nodes that each event so far took away.
func (s survey) extend(plain, designed cluster, events Sequence, taken [3]set) {
	i := slices.Index(events[:], 0)
	if i < 0 {
		return
	}
	for events[i] = Killed; events[i] <= SecondReturns; events[i]++ {
		for n := range plain.targets(events[i], taken).all() {
			p, d := plain, designed
			for _, c := range []*cluster{&p, &d} {
				c.suffer(events[i], n)
				c.pass(s.gap)
			}
			if soFar, met := s.ridden[events]; p.serves() {
				s.ridden[events] = (soFar || !met) && d.serves()
			}
			next := taken
			next[i] = plain.running() &^ p.running()
			s.extend(p, d, events, next)
		}
	}
}

func (c *cluster) targets(e Event, taken [3]set) set {
	switch e {
	case FirstReturns, SecondReturns:
		return taken[e-FirstReturns] &^ c.running()
	case TwoLosePower:
		return victims & c.running() & (c.running() >> 1)
	case Blackout:
		return only(0)
	}
	if c.all.size() == nodesMax {
		return victims & c.running()
	}
	return c.running()
}

func (c *cluster) suffer(e Event, n int) {
	started := c.started
	switch e {
	case Killed, Restarts:
		c.kill(only(n))
	case CutOff:
		c.cutOff |= only(n)
	case ShutDown, Reboots:
		if others := c.metadata.voters & c.running() &^ only(n); c.Witnesses && c.metadata.voters.size() == 3 && others.size() == 1 && c.metadataServes() {
			c.nodes[n].witness, c.nodes[n].witnessHasRestarted = others, false
			if away := c.metadata.voters &^ c.running(); away&c.shutDown&^c.downFor(repairAfter) != 0 {
				c.nodes[n].witness = 0
			}
		}
		c.switchOff(only(n))
		c.shutDown |= only(n)
	case LosesPower, PowerCycles:
		c.cutPower(only(n))
	case TwoLosePower:
		c.cutPower(only(n) | only(n+1))
	case RackLosesPower:
		c.cutPower(rackOf(n) & c.all)
	case Blackout:
		c.cutPower(c.all)
	case FirstReturns, SecondReturns:
		started, c.cutOff = started|only(n), c.cutOff&^only(n)
	}
	if e >= Restarts {
		c.started, c.shutDown = started, c.shutDown&^started
	}
}

func (c *cluster) kill(nodes set) {
	c.started, c.registered = c.started&^nodes, c.registered&^nodes
	for n := range c.all.all() {
		r := &c.nodes[n]
		r.witnessHasRestarted = r.witnessHasRestarted || r.witness&nodes != 0
	}
}

func (c *cluster) switchOff(nodes set) {
	if c.kill(nodes); !c.TrustsDisks {
		c.metadata.doubted |= c.metadata.voters & nodes
	}
}

func (c *cluster) cutPower(nodes set) {
	if c.switchOff(nodes); !c.TrustsDisks {
		c.unproven |= nodes &^ c.shutDown
	}
}
