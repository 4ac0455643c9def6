package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
)

const (
	// countLasts is how long a node's count of its clients is believed. It sends one every second.
	countLasts = 5 * time.Second
	// reportTime allows for the census that starts a refresh, and for the reports that answer it.
	reportTime = 2 * time.Second
)

// census adds up what the tenants that have limits use on all nodes. It is soft state:
// a new leader starts from nothing, and has every node's count within a second.
type census struct {
	*term
	tracker *tracker

	counts map[ident.Node]nodeCount
	totals map[meta.Tenant]meta.Usage // the sum of counts
	grants meta.Grants
}

type nodeCount struct {
	usage []meta.Usage
	at    time.Duration
}

func newCensus(t *term, tr *tracker) *census {
	return &census{term: t, tracker: tr, counts: map[ident.Node]nodeCount{}, totals: map[meta.Tenant]meta.Usage{}}
}

// exchange takes a node's count, and returns what all other nodes have of the same
// tenants. It adds the vhosts that are full, since their dead letters are held back too.
func (c *census) exchange(from ident.Node, own []meta.Usage) (others []meta.Usage) {
	c.forget(from)
	stored, named := c.storedBytes(), map[string]bool{}
	for _, u := range own {
		total := c.totals[u.Tenant]
		total.Tenant, total.Stored = u.Tenant, stored[u.Tenant.VHost]
		others, named[u.Tenant.VHost] = append(others, total), true
	}
	for _, vhost := range slices.Sorted(maps.Keys(stored)) {
		t := meta.Tenant{VHost: vhost}
		if limit, _ := c.state.Access().Limit(t, meta.MaxStoredBytes); stored[vhost].Bytes >= limit && !named[vhost] {
			others = append(others, meta.Usage{Tenant: t, Stored: stored[vhost]})
		}
	}
	c.counts[from] = nodeCount{own, c.loop.Now()}
	c.add(own, +1)
	return others
}

// grant answers a node's claim. A new leader grants nothing while an earlier one's grants may be missing from its table or its figures.
func (c *census) grant(from ident.Node, claim meta.RoomClaim) meta.Grant {
	now := c.loop.Now()
	age := now - c.began
	if isInformed := age >= meta.GrantLasts && c.tracker.roster.isInformed(); !isInformed && age < meta.GrantLasts+c.figureAge() {
		c.grants.Note(from, claim, now)
		return meta.Grant{}
	}
	limit, _ := c.state.Access().Limit(meta.Tenant{VHost: claim.VHost}, meta.MaxStoredBytes)
	g := c.grants.Answer(from, claim, limit, c.tracker.stored[claim.VHost], now)
	g.FigureAge = c.figureAge()
	return g
}

// figureAge is how long a saved message may take to be in the figures. A queue reports after a refresh, or else within a StatsPeriod.
func (c *census) figureAge() time.Duration {
	return min(c.tracker.refreshPeriod(), protocol.StatsPeriod) + reportTime
}

func (c *census) add(usage []meta.Usage, sign int64) {
	for _, u := range usage {
		total := c.totals[u.Tenant]
		total.Connections += sign * u.Connections
		total.Channels += sign * u.Channels
		c.totals[u.Tenant] = total
		if total == (meta.Usage{}) {
			delete(c.totals, u.Tenant)
		}
	}
}

func (c *census) forget(n ident.Node) {
	c.add(c.counts[n].usage, -1)
	delete(c.counts, n)
}

// tick forgets the clients and the grants of nodes that have fallen silent. What those have spent is in the figures by then.
func (c *census) tick() {
	c.grants.Expire(c.loop.Now() - meta.GrantLasts - c.figureAge())
	for n, count := range c.counts {
		if c.loop.Now()-count.at > countLasts {
			c.forget(n)
		}
	}
}

// storedBytes returns what the vhosts store that have a limit on it. It keeps the queues' statistics fresh for as long as there is one.
func (c *census) storedBytes() map[string]meta.Stored {
	stored := map[string]meta.Stored{}
	for _, l := range c.state.Access().VHostLimits {
		if l.Kind == meta.MaxStoredBytes && l.Value >= 0 {
			stored[l.Tenant.VHost] = c.tracker.stored[l.Tenant.VHost].Under(c.state.Upgrade.Active)
		}
	}
	if len(stored) > 0 {
		c.tracker.refresh()
	}
	return stored
}
