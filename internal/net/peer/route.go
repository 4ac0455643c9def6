package peer

import (
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

// returnAfter is how long the direct link must have worked before a relay is given up.
const returnAfter = time.Second

// receipt is the part of a header that tells the receiver how its frames arrive.
// It is about the frame whose stamp the header echoes.
type receipt struct {
	// via is the relay that the frame was given to, or zero if it came directly.
	via ident.Node
	// directLag is how much older the latest frame is that came directly.
	directLag time.Duration
	// held is how long ago the frame arrived. The rest of the echo's age is the round trip.
	held time.Duration
	// lag is the sender's lag.value.
	lag time.Duration
}

func (r receipt) append(b []byte) []byte {
	b = wire.Int(wire.Uint(b, r.via), r.directLag)
	return wire.Int(wire.Int(b, r.held/time.Microsecond), r.lag/time.Millisecond)
}

func readReceipt(r *wire.Reader) receipt {
	return receipt{
		via: ident.Node(r.Uint()), directLag: time.Duration(r.Int()),
		held: time.Duration(r.Int()) * time.Microsecond, lag: time.Duration(r.Int()) * time.Millisecond,
	}
}

// arrivals is what a node remembers of a peer's frames, to fill in its receipts.
type arrivals struct {
	stamp, directStamp time.Duration // the peer's latest, by any route and directly
	at                 time.Duration // when stamp arrived
	via                ident.Node
}

// note records a frame, and reports whether it is the peer's latest.
func (a *arrivals) note(stamp time.Duration, via ident.Node, now time.Duration) bool {
	if via == 0 {
		a.directStamp = max(a.directStamp, stamp)
	}
	if stamp > a.stamp {
		a.stamp, a.at, a.via = stamp, now, via
	}
	return stamp == a.stamp
}

func (a *arrivals) receipt(now, lag time.Duration) receipt {
	return receipt{via: a.via, directLag: a.stamp - a.directStamp, held: now - a.at, lag: lag}
}

// route is the way that this node's frames take to one peer. Each direction of a
// link has its own, which the sender chooses from the peer's receipts alone.
//
// All numbered frames take the one route, so they stay in order. When the route
// changes, those on the old one may be lost or overtaken, which the peer sees as a gap.
type route struct {
	relay ident.Node // zero for the direct link
	// confirmed is the latest stamp known to have arrived by this route. Those from
	// before brokenAt prove nothing.
	confirmed, brokenAt time.Duration

	// offer is another route by which a frame has arrived while this one lagged.
	// It is taken unless this one is confirmed within a step: a peer that wakes from a
	// pause may read a relayed frame before the direct ones that were waiting.
	offer            ident.Node
	offeredAt        time.Duration // zero if there is no offer
	directWorksSince time.Duration // zero unless it does, while a relay is in use
}

// observe takes a receipt for the stamp echo. It reports whether that is the first
// sign that this route has failed and another works.
func (r *route) observe(echo time.Duration, c receipt, now time.Duration) (newOffer bool) {
	switch {
	case r.relay == 0:
		r.confirmed = max(r.confirmed, echo-c.directLag)
	case r.relay == c.via:
		r.confirmed = max(r.confirmed, echo)
	}
	switch directWorks := r.relay != 0 && c.directLag <= 2*beatPeriod; {
	case !directWorks:
		r.directWorksSince = 0
	case r.directWorksSince == 0:
		r.directWorksSince = now
	}

	works := r.confirmed >= r.brokenAt && echo-r.confirmed <= askAfter
	if works || c.via == r.relay || echo < r.brokenAt {
		r.offeredAt = 0
		return false
	}
	r.offer, newOffer = c.via, r.offeredAt == 0
	if newOffer {
		r.offeredAt = now
	}
	return newOffer
}

// next returns the route to change to, if it is time to change.
func (r *route) next(now, step, progressAt time.Duration) (relay ident.Node, change bool) {
	if r.directWorksSince != 0 && progressAt-r.directWorksSince >= returnAfter {
		return 0, true
	}
	return r.offer, r.offeredAt != 0 && now-r.offeredAt >= step
}

// bypassed reports whether k has a relay, and still needs it.
func (k *link) bypassed() bool { return k.route.relay != 0 && k.route.directWorksSince == 0 }

// reroute sends k's frames through relay from now on, or directly if that is zero.
func (m *Mesh) reroute(k *link, relay ident.Node) {
	now := m.loop.Now()
	k.route = route{relay: relay, confirmed: k.echo}
	k.lastRedial = now
	m.ask(k) // If frames were lost, this one shows the gap.
	if relay == 0 {
		m.opts.Log.Debug("peer is reached directly again", "peer", k.addr)
		return
	}
	k.keepUntil = max(k.keepUntil, now+downMemory)
	m.searcher.favourite = m.link(relay)
	m.opts.Log.Debug("peer is reached through another", "peer", k.addr, "through", m.AddrOf(relay))
}

// Detours returns the peers that this node has reached only through another for
// at least d.
func (m *Mesh) Detours(d time.Duration) (peers []ident.Node) {
	now := m.loop.Now()
	for _, k := range m.active {
		if k.route.relay != 0 && !k.down && now-k.directAt >= d {
			peers = append(peers, k.node)
		}
	}
	return peers
}

// RelayTo returns the node through which this one reaches n, or zero if it needs none.
func (m *Mesh) RelayTo(n ident.Node) ident.Node { return m.link(n).route.relay }
