package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	clusterversion "github.com/drover-mq/drover/internal/base/version"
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
	*term
	leases map[meta.Name]*lease
	// oldLeasesEnd is when the leases of earlier leaders have run out. Until then the nodes in unheard may have some
	// that we do not know of, and answers wait in awaitingOld. If unheard is nil, any node may. See inherit.go.
	oldLeasesEnd time.Duration
	unheard      map[ident.Node]time.Duration // when those of each run out
	awaitingOld  []func()
	// mayHoldUntil is when each node's last lease runs out.
	mayHoldUntil map[ident.Node]time.Duration
	// unsent have changes to push, and awaited have answers waiting on them.
	unsent, awaited []*lease
	checkScheduled  bool
	leasesSwept     time.Duration
}

func newLessor(t *term) *lessor {
	r := &lessor{term: t, leases: map[meta.Name]*lease{}, mayHoldUntil: map[ident.Node]time.Duration{}}
	r.inherit()
	return r
}

// lease is the holders of one exchange, and those whose leases have run out but who keep its bindings.
type lease struct {
	holders map[ident.Node]*tenancy
	changes []meta.RouteChange // not yet pushed
	version uint64             // of the last change
	waiters []leaseWaiter      // oldest first
	// pages are those of the present version that were asked for lately, by their first serial: holders tend to ask together.
	pages map[uint64]grantPage
}

// A grantPage is an encoded Grant that has bindings.
type grantPage struct {
	body    []byte
	hasNext bool
}

func (l *lease) keep(serial uint64, page grantPage) {
	if l.pages == nil {
		l.pages = map[uint64]grantPage{}
	}
	l.pages[serial] = page
}

func pageOf(g *protocol.Grant) grantPage { return grantPage{meta.Encode(*g), g.Next != 0} }

// isLargeGrant reports whether grant is known to answer with the first of several pages.
func (ls *lessor) isLargeGrant(to ident.Node, name meta.Name, has uint64) bool {
	l := ls.leases[name]
	_, version := ls.state.VHosts.Exchange(name)
	return l != nil && l.pages[0].hasNext && has != version && (has == 0 || l.holders[to] == nil)
}

type tenancy struct {
	expires time.Duration
	acked   uint64
	// granted are the bindings of version grantedVersion, while the holder has yet to fetch some.
	granted        *meta.FrozenBindings
	grantedVersion uint64
}

type leaseWaiter struct {
	version uint64
	// By deadline every lease that was granted without the change has run out.
	deadline time.Duration
	done     func()
}

// grant gives a lease on an exchange to a node that has the given version of it.
//
// It must run behind a barrier, which proves that we still led after the asker
// started its clock. So a later leader that waits for one lease period outlasts this lease.
func (ls *lessor) grant(to ident.Node, name meta.Name, has uint64) protocol.Reply {
	exchange, version := ls.state.VHosts.Exchange(name)
	if version == 0 {
		return protocol.Reply{Err: meta.NoExchange(name)}
	}
	l, now := ls.leaseOn(name, version), ls.loop.Now()
	t := l.holders[to]
	isFollowing := t != nil && has != 0
	if t == nil || t.expires <= now {
		t = &tenancy{acked: version}
		l.holders[to] = t
	}
	t.expires, t.acked = now+leaseHold, max(t.acked, has)
	if has == version || isFollowing {
		// While bindings keep changing, a renewal always names an older version. If the changes do not bring the holder here, it asks again with none.
		ls.pushRoutes()
		return protocol.Reply{Body: meta.Encode(protocol.Grant{Version: version})}
	}
	first, isKept := l.pages[0]
	if !isKept {
		g := protocol.Grant{Version: version, Exchange: &exchange, Unattended: ls.state.UnattendedBehind(name)}
		if ls.state.Upgrade.Active >= clusterversion.Sixth {
			g.Page, g.Next = meta.FreezeBindings(ls.state, name).Page(0)
		} else {
			g.Bindings = ls.state.VHosts.BindingsInForce(name)
		}
		first = pageOf(&g)
		l.keep(0, first)
	}
	if first.hasNext {
		t.granted, t.grantedVersion = meta.FreezeBindings(ls.state, name), version
	}
	return protocol.Reply{Body: first.body}
}

// page goes on with a grant. It needs no barrier, since it lengthens no lease.
func (ls *lessor) page(to ident.Node, request *protocol.Request) protocol.Reply {
	var t *tenancy
	l := ls.leases[request.Name]
	if l != nil {
		t = l.holders[to]
	}
	if t == nil || t.granted == nil || t.grantedVersion != request.Version {
		return protocol.Reply{Err: meta.Errorf(meta.Precondition, "the grant of exchange '%s' has lapsed", request.Name.Name)}
	}
	_, version := ls.state.VHosts.Exchange(request.Name)
	isShared := request.Version == version && request.Serial != 0
	page, isKept := l.pages[request.Serial]
	if !isKept || !isShared {
		var g protocol.Grant
		g.Page, g.Next = t.granted.Page(request.Serial)
		if page = pageOf(&g); isShared {
			l.keep(request.Serial, page)
		}
	}
	if !page.hasNext {
		t.granted = nil
	}
	return protocol.Reply{Body: page.body}
}

// leaseOn returns the lease of an exchange that has the given version now.
func (ls *lessor) leaseOn(name meta.Name, version uint64) *lease {
	if ls.leases[name] == nil {
		ls.leases[name] = &lease{holders: map[ident.Node]*tenancy{}, version: version}
	}
	return ls.leases[name]
}

func (ls *lessor) routeChanged(change meta.RouteChange) {
	l := ls.leases[change.Exchange]
	if l == nil {
		return
	}
	l.version, l.pages = change.To, nil
	if len(ls.unsent) == 0 {
		ls.soon(ls.pushRoutes)
	}
	if len(l.changes) == 0 {
		ls.unsent = append(ls.unsent, l)
	}
	l.changes = append(l.changes, change)
}

func (ls *lessor) pushRoutes() {
	for _, l := range ls.unsent {
		msg := meta.Encode(protocol.ToFeed{Routes: l.changes, Raised: ls.state.Upgrade.Active})
		l.changes = nil
		for _, id := range slices.Sorted(maps.Keys(l.holders)) {
			ls.mesh.Send(id, peer.ToFeed, msg)
		}
	}
	ls.unsent = nil
}

func (ls *lessor) onRouteAcks(from ident.Node, acks []protocol.RouteAck) {
	for _, ack := range acks {
		if l := ls.leases[ack.Exchange]; l != nil && l.holders[from] != nil {
			l.holders[from].acked = max(l.holders[from].acked, ack.Version)
		}
	}
	if len(acks) > 0 && !ls.checkScheduled {
		ls.checkScheduled = true
		ls.soon(ls.check)
	}
}

// whenHeeded calls done once nobody can route by a state from before a command. It goes by what the command asks for, and not
// only by what it has changed: a repeat changes nothing, but the first may still be waiting for some holder, even under an earlier leader.
func (ls *lessor) whenHeeded(cmd meta.Command, out meta.Outcome, done func()) {
	var names []meta.Name
	vhosts := policedVHosts(cmd)
	switch c := cmd.(type) {
	case meta.Bind:
		names = ls.unsettled(routeOf(&c.Binding))
	case meta.Unbind:
		names = ls.unsettled(routeOf(&c.Binding))
	case meta.DeclareExchange: // A holder may still have a deleted exchange of that name.
		names = ls.unsettled(route{exchange: meta.Name{VHost: c.Exchange.VHost, Name: c.Exchange.Name}})
	case meta.DeleteExchange:
		names = append(names, meta.Name{VHost: c.VHost, Name: c.Name})
	case meta.PutVHost:
		vhosts = append(vhosts, c.Name)
	case meta.DeleteVHost:
		vhosts = append(vhosts, c.Name)
	case meta.Import:
		for _, b := range c.Definitions.Bindings {
			names = append(names, meta.Name{VHost: b.VHost, Name: b.Source})
		}
	}
	for _, change := range out.Changes.Routes {
		names = append(names, change.Exchange)
	}
	ls.whenKnown(slices.Compact(names), func() { ls.whenKnownIn(vhosts, done) })
}

// unsettled returns the exchange of a route that is not settled, or else nothing.
func (ls *lessor) unsettled(r route) []meta.Name {
	if ls.isSettled(r) {
		return nil
	}
	return []meta.Name{r.exchange}
}

// whenKnownIn is whenKnown for every exchange that some vhosts have, or have had.
func (ls *lessor) whenKnownIn(vhosts []string, done func()) {
	if len(vhosts) == 0 {
		done()
		return
	}
	if ls.hasUnknownLeases() && (ls.unheard == nil || ls.leaseLog.mayHaveChangesIn(vhosts)) {
		ls.awaitingOld = append(ls.awaitingOld, func() { ls.whenKnownIn(vhosts, done) })
		return
	}
	var names []meta.Name
	for name, l := range ls.leases {
		if l.known(ls.loop.Now()) < l.version && slices.Contains(vhosts, name.VHost) {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, meta.Name.Compare)
	ls.whenKnown(names, done)
}

// whenKnown calls done once nobody can route by an older state of the exchanges.
func (ls *lessor) whenKnown(names []meta.Name, done func()) {
	now, left := ls.loop.Now(), 1
	step := func() {
		left--
		if left == 0 {
			done()
		}
	}
	if len(names) > 0 && ls.hasUnknownLeases() {
		left++
		ls.awaitingOld = append(ls.awaitingOld, func() { ls.awaitTakenOver(names, step) })
	}
	for _, name := range names {
		if l := ls.leases[name]; l != nil && l.known(now) < l.version {
			left++
			l.waiters = append(l.waiters, leaseWaiter{l.version, now + leaseHold, step})
			if len(l.waiters) == 1 {
				ls.awaited = append(ls.awaited, l)
			}
		}
	}
	step()
}

// awaitTakenOver is whenKnown for the holders that have only just listed their leases, unless those have run out.
func (ls *lessor) awaitTakenOver(names []meta.Name, done func()) {
	if ls.loop.Now() >= ls.oldLeasesEnd {
		done()
	} else {
		ls.whenKnown(names, done)
	}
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

func (ls *lessor) check() {
	ls.checkScheduled = false
	maps.DeleteFunc(ls.unheard, func(_ ident.Node, ends time.Duration) bool { return ends <= ls.loop.Now() })
	if waiting := ls.awaitingOld; !ls.hasUnknownLeases() {
		ls.awaitingOld = nil
		for _, resume := range waiting {
			resume()
		}
	}
	now := ls.loop.Now()
	var due []func() // They run afterwards, since they may begin another wait.
	ls.awaited = slices.DeleteFunc(ls.awaited, func(l *lease) bool {
		known := l.known(now)
		for len(l.waiters) > 0 && (l.waiters[0].version <= known || l.waiters[0].deadline <= now) {
			due, l.waiters = append(due, l.waiters[0].done), l.waiters[1:]
		}
		return len(l.waiters) == 0
	})
	for _, done := range due {
		done()
	}
	if now-ls.leasesSwept > leaseHold {
		ls.leasesSwept = now
		maps.DeleteFunc(ls.leases, ls.sweep)
	}
}

// sweep forgets the holders that no longer keep an exchange's bindings, and reports whether none is left.
func (ls *lessor) sweep(name meta.Name, l *lease) bool {
	kept := protocol.RouteKept
	if _, version := ls.state.VHosts.Exchange(name); version == 0 {
		kept = 0 // They have been told that it is gone.
	}
	maps.DeleteFunc(l.holders, func(_ ident.Node, t *tenancy) bool { return t.expires+kept <= ls.loop.Now() })
	l.pages = nil
	return len(l.holders) == 0
}
