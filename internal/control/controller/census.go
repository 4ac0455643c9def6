package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

const (
	// countLasts is how long a node's count of its clients is believed. It sends one every second.
	countLasts = 5 * time.Second
	// storedReuse is how long one pass over the queues serves.
	storedReuse = 500 * time.Millisecond
)

// census adds up what the tenants that have limits use on all nodes. It is soft state:
// a new leader starts from nothing, and has every node's count within a second.
type census struct {
	*term
	tracker *tracker

	counts map[ident.Node]nodeCount
	totals map[meta.Tenant]meta.Usage // the sum of counts

	stored   map[string]meta.Stored // by vhost, for those with a limit on it
	storedAt time.Duration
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

// tick forgets the clients of nodes that have fallen silent.
func (c *census) tick() {
	for n, count := range c.counts {
		if c.loop.Now()-count.at > countLasts {
			c.forget(n)
		}
	}
}

// storedBytes keeps the queues' statistics fresh for as long as some vhost has a limit on them.
func (c *census) storedBytes() map[string]meta.Stored {
	if c.storedAt != 0 && c.loop.Now()-c.storedAt < storedReuse {
		return c.stored
	}
	c.stored, c.storedAt = map[string]meta.Stored{}, c.loop.Now()
	for _, l := range c.state.Access().Limits {
		if l.Kind == meta.MaxStoredBytes && l.Value >= 0 {
			c.stored[l.Tenant.VHost] = meta.Stored{}
		}
	}
	if len(c.stored) == 0 {
		return c.stored
	}
	c.tracker.refresh()
	for t := range c.tracker.tracks.All() {
		if stored, limited := c.stored[t.record.VHost]; limited {
			stored.Add(t.record.Settings, t.stats)
			c.stored[t.record.VHost] = stored
		}
	}
	return c.stored
}
