package feed

import (
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
)

const (
	// renewAfter leaves time for an election before the lease runs out.
	renewAfter = protocol.LeasePeriod / 4
	earlyMax   = 1 << 14
	// A Router is built off the loop if its bindings weigh more than inlineWeightMax. It is built anew, and not changed
	// in place, once the changes of one turn weigh more than changeWeightMax. That is beyond what one entry of commands can add.
	inlineWeightMax = 128 << 10
	changeWeightMax = 512 << 10
)

// Router is the broker's index of one exchange's bindings. Until it is in a Route, it may be filled on any goroutine.
type Router interface {
	Add(meta.Binding)
	Remove(meta.Binding)
}

// Route is an exchange under lease. Use it at once; do not keep it.
type Route struct {
	Exchange   meta.Exchange
	Router     Router
	Unattended routing.Unattended
}

type leases struct {
	routes    map[meta.Name]*lease
	newRouter func(meta.Exchange) Router
	// turnWeight is that of the changes made to Routers in this turn.
	turnWeight int
	// mayHoldUntil is when the last lease that was asked for runs out. leasesEnded is set by EndLeases.
	mayHoldUntil time.Duration
	leasesEnded  bool
}

type lease struct {
	Route
	version uint64 // of Route, or 0 if that is void
	// promised is the version that we have acknowledged. No older one may be used.
	promised uint64
	granted  time.Duration // when the lease was asked for
	asking   bool
	// early holds changes that overtook the grant they follow.
	early   []meta.RouteChange
	waiters []func(*Route, error)
	// behind is set while a Router is fetched, or built off the loop.
	behind *backlog
}

// backlog is what has changed since a Router began to be fetched or built off the loop. Changes that it could not catch up with in one turn
// are postponed, and so not acknowledged. Their authors wait, and the Router serves first: else they could keep it void for ever.
type backlog struct {
	weight    int
	postponed []meta.RouteChange
	from      ident.Node
}

// postpone reports whether a change has to wait. One that is dropped counts as lost, and voids the route with the next.
func (b *backlog) postpone(from ident.Node, change meta.RouteChange) bool {
	b.weight += weight(change.Binding)
	if len(b.postponed) == 0 && change.Binding != nil && b.weight <= inlineWeightMax {
		return false
	}
	if len(b.postponed) < earlyMax {
		b.postponed, b.from = append(b.postponed, change), from
	}
	return true
}

func (l *lease) valid(now time.Duration) bool {
	return l.version != 0 && now-l.granted < protocol.LeasePeriod
}

// SetRouters says how to make an empty Router. Call it before the first Lease.
func (c *Client) SetRouters(newRouter func(meta.Exchange) Router) { c.newRouter = newRouter }

// Leased returns an exchange if its lease is valid now, and keeps it so.
func (c *Client) Leased(vhost, name string) (*Route, bool) {
	key, now := meta.Name{VHost: vhost, Name: name}, c.loop.Now()
	l := c.routes[key]
	if l == nil || !l.valid(now) || c.leasesEnded {
		return nil, false
	}
	if now-l.granted > renewAfter && !l.asking {
		c.askLease(key, l, now+callTimeout)
	}
	return &l.Route, true
}

// Lease obtains an exchange's lease. An error of kind meta.NotFound comes from
// current metadata.
func (c *Client) Lease(vhost, name string, done func(*Route, error)) {
	if r, ok := c.Leased(vhost, name); ok {
		done(r, nil)
		return
	}
	if c.leasesEnded {
		done(nil, errStopping)
		return
	}
	key := meta.Name{VHost: vhost, Name: name}
	l := c.routes[key]
	if l == nil {
		l = &lease{}
		c.routes[key] = l
	}
	if l.waiters = append(l.waiters, done); !l.asking {
		c.askLease(key, l, c.loop.Now()+callTimeout)
	}
}

func (c *Client) askLease(key meta.Name, l *lease, deadline time.Duration) {
	asked, asking := c.loop.Now(), len(l.waiters)
	l.asking, c.mayHoldUntil = true, asked+protocol.LeasePeriod
	// It has a share of its own, or a vhost's lookups could make all of its routes lapse.
	askFor(c, key.VHost+"\x00leases", protocol.Request{Op: protocol.Lease, Name: key, Version: l.version}, deadline-asked, nil, func(g *protocol.Grant, err error) {
		finish := func(served int) {
			l.asking, l.early = false, nil
			c.serveWaiters(key, l, served, err, deadline)
		}
		switch {
		case err == nil:
			c.takeGrant(key, l, g, func() {
				l.granted = asked
				finish(len(l.waiters))
			})
		case meta.KindOf(err) == meta.NotFound:
			// The exchange may have been declared before a later waiter came.
			l.version = 0
			finish(asking)
		default:
			finish(len(l.waiters))
		}
	})
}

// serveWaiters answers the first count waiters, and asks again for the others.
func (c *Client) serveWaiters(key meta.Name, l *lease, count int, err error, deadline time.Duration) {
	now := c.loop.Now()
	if c.leasesEnded {
		err = errStopping
	}
	if err == nil && !l.valid(now) {
		if count > 0 && now < deadline {
			c.askLease(key, l, deadline)
			return
		}
		err = meta.Errorf(meta.Unavailable, "the metadata is too slow to grant a lease on exchange '%s'", key.Name)
	}
	served := l.waiters[:count]
	if l.waiters = slices.Clone(l.waiters[count:]); len(l.waiters) > 0 {
		c.askLease(key, l, now+callTimeout)
	}
	route := &l.Route
	if err != nil {
		route = nil
	}
	for _, done := range served {
		done(route, err)
	}
}

// takeGrant calls done once the lease has the granted version or a later one, or else is void.
func (c *Client) takeGrant(key meta.Name, l *lease, g *protocol.Grant, done func()) {
	l.promised = max(l.promised, g.Version)
	adopt := func(route Route, version uint64) {
		if l.Route, l.version = route, version; version < l.promised {
			l.version = 0
		}
		done()
	}
	if g.Version > l.version {
		c.send(c.leader, protocol.ToController{RouteAcks: []protocol.RouteAck{{Exchange: key, Version: g.Version}}})
	}
	if g.Version <= l.version || g.Exchange == nil {
		adopt(l.Route, l.version)
		return
	}
	l.Route, l.version = Route{}, 0
	draft := &lease{Route: Route{*g.Exchange, c.newRouter(*g.Exchange), routing.NewUnattended(g.Unattended)}, version: g.Version}
	b := &build{c: c, key: key, lease: l, draft: draft, listed: g.Bindings, done: func() { adopt(draft.Route, draft.version) }}
	b.take(g)
}

// weight is roughly in proportion to the work of adding a binding to a Router, or of removing it.
func weight(b *meta.Binding) int {
	const perItem = 64
	if b == nil {
		return 0
	}
	return len(b.Key) + perItem*(1+len(b.Args))
}

// apply follows a change, or voids the route if one was missed.
func (l *lease) apply(change meta.RouteChange) {
	l.promised = max(l.promised, change.To)
	switch {
	case change.To <= l.version:
		return
	case l.version == 0 || change.From != l.version || change.Binding == nil:
		l.version = 0
		return
	case change.Removed:
		l.Router.Remove(*change.Binding)
	default:
		l.Router.Add(*change.Binding)
	}
	l.version = change.To
}

// onRoutes takes changes from any leader: they are committed, whoever sent them.
func (c *Client) onRoutes(from ident.Node, changes []meta.RouteChange) {
	var acks []protocol.RouteAck
	if c.turnWeight == 0 {
		c.loop.Defer(func() { c.turnWeight = 0 })
	}
	for i, change := range changes {
		if l := c.routes[change.Exchange]; l != nil {
			if l.behind != nil && l.behind.postpone(from, change) {
				continue
			}
			if l.version != 0 {
				c.turnWeight += weight(change.Binding)
			}
			if c.turnWeight > changeWeightMax {
				l.version = 0
			}
			if l.apply(change); l.version == 0 && l.asking && len(l.early) < earlyMax {
				l.early = append(l.early, change)
			}
		}
		if i+1 == len(changes) || changes[i+1].Exchange != change.Exchange {
			acks = append(acks, protocol.RouteAck{Exchange: change.Exchange, Version: change.To})
		}
	}
	c.send(from, protocol.ToController{RouteAcks: acks})
}

func (c *Client) tickLeases() {
	now := c.loop.Now()
	maps.DeleteFunc(c.routes, func(_ meta.Name, l *lease) bool {
		return !l.asking && (l.version == 0 || now-l.granted > protocol.RouteKept)
	})
}
