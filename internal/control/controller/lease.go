package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
	"github.com/drover-mq/drover/internal/net/peer"
)

// leaseHold is how long the leader honours a lease. The margin is for clocks
// that run at different rates.
const leaseHold = protocol.LeasePeriod + protocol.LeasePeriod/20

// lessor knows who may be routing through each exchange, and holds back the
// answer to a change until they all know of it.
type lessor struct {
	leases map[meta.Name]*lease
	// oldLeasesEnd is when the leases of earlier leaders, which we cannot know, have run out.
	oldLeasesEnd time.Duration
	// unsent have changes to push, and awaited have answers waiting on them.
	unsent, awaited []*lease
	checkScheduled  bool
	leasesSwept     time.Duration
}

// lease is the holders of one exchange.
type lease struct {
	holders map[ident.Node]*tenancy
	changes []meta.RouteChange // not yet pushed
	version uint64             // of the last change
	waiters []leaseWaiter      // oldest first
	// grant is the last full Grant, encoded: holders tend to ask together.
	grant []byte
}

type tenancy struct {
	expires time.Duration
	acked   uint64
}

type leaseWaiter struct {
	version uint64
	// By deadline every lease that was granted without the change has run out.
	deadline time.Duration
	done     func()
}

// grant runs behind a barrier. So we still led after the asker started its
// clock, and any later leader's wait of one lease outlasts this one.
func (r *leaderState) grant(q asked) {
	name := q.request.Name
	exchange, version := r.state.Exchange(name)
	if version == 0 {
		r.refuse(q, meta.NoExchange(name))
		return
	}
	l, now := r.leases[name], r.loop.Now()
	if l == nil {
		l = &lease{holders: map[ident.Node]*tenancy{}, version: version}
		r.leases[name] = l
	}
	t := l.holders[q.from.ID]
	if t == nil || t.expires <= now {
		t = &tenancy{acked: version}
		l.holders[q.from.ID] = t
	}
	t.expires, t.acked = now+leaseHold, max(t.acked, q.request.Version)
	if q.request.Version == version {
		r.answer(q, protocol.Grant{Version: version})
		return
	}
	if l.grant == nil {
		l.grant = meta.Encode(protocol.Grant{Version: version, Exchange: &exchange, Bindings: r.state.Bindings(name)})
	}
	r.reply(q, protocol.Reply{Body: l.grant})
}

func (r *leaderState) routeChanged(change meta.RouteChange) {
	l := r.leases[change.Exchange]
	if l == nil {
		return
	}
	l.version, l.grant = change.To, nil
	if l.changes = append(l.changes, change); len(l.changes) == 1 {
		if r.unsent = append(r.unsent, l); len(r.unsent) == 1 {
			r.soon(r.pushRoutes)
		}
	}
}

func (r *leaderState) pushRoutes() {
	for _, l := range r.unsent {
		msg := meta.Encode(protocol.ToFeed{Routes: l.changes})
		l.changes = nil
		for _, id := range slices.Sorted(maps.Keys(l.holders)) {
			if l.holders[id].expires > r.loop.Now() {
				r.mesh.Send(id, peer.ToFeed, msg)
			}
		}
	}
	r.unsent = nil
}

func (r *leaderState) onRouteAcks(from ident.Node, acks []protocol.RouteAck) {
	for _, ack := range acks {
		if l := r.leases[ack.Exchange]; l != nil && l.holders[from] != nil {
			l.holders[from].acked = max(l.holders[from].acked, ack.Version)
		}
	}
	if len(acks) > 0 && !r.checkScheduled {
		r.checkScheduled = true
		r.soon(r.checkLeases)
	}
}

// rerouted returns the exchanges whose holders must know of a command before it
// is answered. A repeated command changes nothing, but the first may still be
// waiting for them.
func rerouted(cmd meta.Command, out meta.Outcome) (names []meta.Name) {
	switch c := cmd.(type) {
	case meta.Bind:
		names = append(names, meta.Name{VHost: c.Binding.VHost, Name: c.Binding.Source})
	case meta.Unbind:
		names = append(names, meta.Name{VHost: c.Binding.VHost, Name: c.Binding.Source})
	case meta.DeleteExchange:
		names = append(names, meta.Name{VHost: c.VHost, Name: c.Name})
	case meta.Import:
		for _, b := range c.Definitions.Bindings {
			names = append(names, meta.Name{VHost: b.VHost, Name: b.Source})
		}
	}
	for _, change := range out.Changes.Routes {
		names = append(names, change.Exchange)
	}
	return slices.Compact(names)
}

// whenKnown calls done once nobody can route by an older state of the exchanges.
func (r *leaderState) whenKnown(names []meta.Name, done func()) {
	now, left := r.loop.Now(), 1
	step := func() {
		if left--; left == 0 {
			done()
		}
	}
	if len(names) > 0 && now < r.oldLeasesEnd {
		left++
		r.after(r.oldLeasesEnd-now, step)
	}
	for _, name := range names {
		if l := r.leases[name]; l != nil && l.known(now) < l.version {
			left++
			if l.waiters = append(l.waiters, leaseWaiter{l.version, now + leaseHold, step}); len(l.waiters) == 1 {
				r.awaited = append(r.awaited, l)
			}
		}
	}
	step()
}

// known returns the version that every holder has acknowledged.
func (l *lease) known(now time.Duration) uint64 {
	version := l.version
	for _, t := range l.holders {
		if t.expires > now {
			version = min(version, t.acked)
		}
	}
	return version
}

func (r *leaderState) checkLeases() {
	r.checkScheduled = false
	now := r.loop.Now()
	r.awaited = slices.DeleteFunc(r.awaited, func(l *lease) bool {
		known := l.known(now)
		for len(l.waiters) > 0 && (l.waiters[0].version <= known || l.waiters[0].deadline <= now) {
			l.waiters[0].done()
			l.waiters = l.waiters[1:]
		}
		return len(l.waiters) == 0
	})
	if now-r.leasesSwept > leaseHold {
		r.leasesSwept = now
		maps.DeleteFunc(r.leases, func(_ meta.Name, l *lease) bool {
			maps.DeleteFunc(l.holders, func(_ ident.Node, t *tenancy) bool { return t.expires <= now })
			return len(l.holders) == 0
		})
	}
}
