package sim

import (
	"io"
	"time"

	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/queue/queuehost"
)

const (
	// From firstStockSeed on, every storm runs on stock machines, which are as Linux and the default flags leave them.
	// Each run has a monotonic clock with its own origin and rate, and knows its machine's uptime. No anchor keeps receipts.
	firstStockSeed = 1_000_000_000_000
	// gainMaxPPM keeps two clocks within the one part in a thousand that leases allow for.
	gainMaxPPM = 499
)

var stockStorms = []func(uint64, io.Writer) Result{
	Run, Blackout, Ambush, Regroups, Witnesses, Cells, Sick, Partial, Zones, Lifetimes, Endings, Policies, Workers, Commits, Repeats, Credit, Letters, UpgradeFromPrevious,
}

// Stock plays one of the other storms on stock machines.
func Stock(seed uint64, w io.Writer) Result {
	return stockStorms[seed%uint64(len(stockStorms))](firstStockSeed+seed, w)
}

func (c *cluster) isStock() bool { return c.seed >= firstStockSeed }

// startClocks gives a new run on a stock machine its monotonic clock, and returns the machine's uptime.
func (c *cluster) startClocks(n *node, l *virtual.Loop) queuehost.Uptime {
	if !c.isStock() {
		return queuehost.Uptime{}
	}
	if n.gainPPM == 0 {
		n.gainPPM = pick[int64](c, -gainMaxPPM, gainMaxPPM)
	}
	l.Clock = virtual.Clock{Origin: c.Now() - time.Millisecond, GainPPM: n.gainPPM}
	o, sinceBoot := &n.odometer, virtual.Clock{Origin: n.bootedAt, GainPPM: n.gainPPM}
	if o.sinceBoot != sinceBoot {
		o.sinceBoot, o.offset = sinceBoot, o.saved-sinceBoot.At(c.Now())
	}
	return queuehost.Uptime{Boot: uint64(n.bootedAt) + 1, AtStart: o.at(l.Clock.Origin)}
}

// odometer carries a machine's uptime on over reboots, as that of a real node does.
type odometer struct {
	sinceBoot     virtual.Clock
	offset, saved time.Duration
}

func (o *odometer) at(now time.Duration) time.Duration { return o.offset + o.sinceBoot.At(now) }

// byFastestClock returns the most that any machine's clock advances in d.
func (c *cluster) byFastestClock(d time.Duration) time.Duration {
	if !c.isStock() {
		return d
	}
	return virtual.Clock{GainPPM: gainMaxPPM}.At(d)
}
