package feed

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
)

// heldMax bounds a list of leases. A node that has more ends the others, and renews them when it next needs them.
const heldMax = 4096

var errStopping = meta.Errorf(meta.Unavailable, "this node is stopping")

// reportLeases tells a leader that has just admitted this node of the leases that earlier leaders granted.
// One that has been asked for counts, since its grant may be on its way through another goroutine.
func (c *Client) reportLeases() {
	if c.Cluster().Upgrade.Active < version.Third {
		return
	}
	now, report := c.loop.Now(), protocol.Leases{Term: c.term, Boot: c.mesh.Boot(), Final: c.leasesEnded}
	for name, l := range c.routes {
		if !c.leasesEnded && (l.asking || l.valid(now)) {
			report.Held = append(report.Held, protocol.RouteAck{Exchange: name, Version: l.promised})
		}
	}
	slices.SortFunc(report.Held, func(a, b protocol.RouteAck) int { return a.Exchange.Compare(b.Exchange) })
	excess := len(report.Held) - heldMax
	report.Held = slices.DeleteFunc(report.Held, func(held protocol.RouteAck) bool {
		l := c.routes[held.Exchange]
		ends := excess > 0 && !l.asking
		if ends {
			l.granted, excess = now-protocol.LeasePeriod, excess-1
		}
		return ends
	})
	c.send(c.leader, protocol.ToController{Leases: &report})
}

// EndLeases gives up all leases for good, so that no bind waits for a node that has stopped.
// It reports whether there is no leader left to tell.
func (c *Client) EndLeases() (done bool) {
	c.leasesEnded = true
	if c.subscribed() {
		c.reportLeases()
	}
	return c.subscribed() || c.loop.Now() >= c.mayHoldUntil
}
