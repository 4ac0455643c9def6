package peer

import (
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/transport"
	"github.com/drover-mq/drover/internal/net/trunk"
)

// The first byte of what the network carries says what follows it.
const (
	plainFrame   = iota // a header and messages
	frameToRelay        // an envelope, and a plain frame to pass on
	relayedFrame        // an envelope, and a plain frame for the receiver
)

// IsRelayed reports whether what is given to the network is on its way to or from a relay.
func IsRelayed(frame []byte) bool { return len(frame) > 0 && frame[0] != plainFrame }

// envelope wraps a frame that goes through a relay. A relay keeps no state for it
// and does not look inside, so the two ends check order, loss and old disks as ever.
type envelope struct {
	kind uint8
	lane transport.Lane
	// first is the relay that the sender chose. It may pass the frame to a second.
	first ident.Node
	// node and addr are the destination's in a frameToRelay, and the last relay's in a
	// relayedFrame. The receiver may never have heard of either.
	node ident.Node
	addr []byte
}

func (e envelope) append(b []byte) []byte {
	b = append(b, e.kind, byte(e.lane))
	return wire.Bytes(wire.Fixed(wire.Fixed(b, e.first), e.node), e.addr)
}

func readEnvelope(kind uint8, r *wire.Reader) envelope {
	e := envelope{kind: kind, lane: transport.Lane(r.Byte()), first: ident.Node(r.Fixed()), node: ident.Node(r.Fixed()), addr: r.Bytes()}
	if e.lane > transport.Bulk || e.first == 0 || e.node == 0 || len(e.addr) > AddrBytesMax {
		r.Fail()
	}
	return e
}

// sendVia sends a plain frame to k through relay, or directly if that is zero.
func (m *Mesh) sendVia(relay ident.Node, k *link, lane transport.Lane, frame []byte, splices []wire.Splice, w trunk.Wait) {
	switch {
	case k.addr == "" || m.silenced:
	case relay == 0:
		m.outlet.send(k.addr, lane, frame, splices, w)
	default:
		m.sendWrapped(m.AddrOf(relay), envelope{frameToRelay, lane, relay, k.node, []byte(k.addr)}, frame, splices)
	}
}

func (m *Mesh) sendWrapped(addr string, e envelope, frame []byte, splices []wire.Splice) {
	if addr != "" {
		buf := append(e.append(m.outlet.buffer()[:0]), frame...)
		m.outlet.send(addr, e.lane, buf, shift(splices, len(buf)-len(frame)), trunk.Wait{})
		m.outlet.recycle(buf)
	}
}

// pass relays a frame. If this node needs a relay for that destination itself, it uses
// it, so that one bridge serves a whole side without each node having to find it. Only
// the first relay may do so, which rules out loops.
func (m *Mesh) pass(e envelope, frame []byte) {
	m.relayedBytes += uint64(len(frame))
	var splices []wire.Splice
	if len(frame) >= LargeBytes {
		frame, splices = nil, []wire.Splice{{Data: frame}}
	}
	if k := m.links[e.node]; k != nil && k.route.relay != 0 && e.first == m.Self() {
		m.sendWrapped(m.AddrOf(k.route.relay), e, frame, splices)
		return
	}
	m.sendWrapped(string(e.addr), envelope{relayedFrame, e.lane, e.first, m.Self(), m.addr}, frame, splices)
}

// RelayedBytes counts what this node has passed on for others.
func (m *Mesh) RelayedBytes() uint64 { return m.relayedBytes }

// probe sends k a bare header by a route that need not be its own. It is outside
// the sequence, so its loss or lateness is no gap.
func (m *Mesh) probe(relay ident.Node, k *link, flags uint8) {
	h := m.header(k)
	h.flags = h.flags&^flagAsking | flags
	m.transmit(relay, k, transport.Main, h, m.outlet.buffer(), nil)
}

// answerRelayed sees to it that a peer which is trying a relay learns that it works,
// even if this node's own route to that peer is broken too.
func (m *Mesh) answerRelayed(k *link, h *header, e envelope) {
	if h.flags&flagAsking == 0 || e.node == m.Self() {
		return
	}
	if relay := m.link(e.node); relay.addr == "" {
		m.setAddr(relay, string(e.addr))
	}
	if k.route.relay == e.node {
		return
	}
	m.probe(e.node, k, 0)
	m.Doubt(k.node)
	// The peer has not heard this node for a while, and that relay may work only one way.
	if now := m.loop.Now(); now-k.echo > askAfter+2*m.step(k, now) {
		m.searcher.searchRoute(k, now)
	}
}
