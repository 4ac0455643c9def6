package peer

import (
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

// SendSpliced is Send for the message head, rest, with splices that belong in rest. It copies the list,
// but not the data in it, so the loop does not touch a body on its way to another node.
func (m *Mesh) SendSpliced(to ident.Node, kind Kind, head, rest []byte, splices []wire.Splice) {
	k, last := m.linkOrSelf(to), len(splices)-1
	parts := [][]byte{head, rest}
	switch {
	case last >= 0 && splices[last].At == len(rest) && len(splices[last].Data) >= LargeBytes: // It may be a parcel.
		m.SendWithBody(to, kind, splices[last].Data, join(parts[:1], rest, splices[:last]))
	case len(k.parcels.outgoing) > 0: // It may have to wait behind one of them.
		m.Send(to, kind, join(parts[:1], rest, splices))
	default:
		m.enqueueSpliced(k, kind, parts[:1], rest, splices)
	}
}

// SendWithBodies is Send for a message that ends with bodies. They must never change, since they are not copied.
func (m *Mesh) SendWithBodies(to ident.Node, kind Kind, head []byte, bodies [][]byte) {
	splices := make([]wire.Splice, 0, 16)
	for _, body := range bodies {
		splices = append(splices, wire.Splice{At: len(head), Data: body})
	}
	m.SendSpliced(to, kind, nil, head, splices)
}

// enqueue puts a message in k's next frame.
func (m *Mesh) enqueue(k *link, kind Kind, body []byte, parts ...[]byte) {
	if len(body) < wire.SpliceBytesMin {
		m.enqueueSpliced(k, kind, parts, body, nil)
	} else {
		m.enqueueSpliced(k, kind, parts, nil, []wire.Splice{{Data: body}})
	}
}

// enqueueSpliced is enqueue for the message parts, rest, with splices that belong in rest.
func (m *Mesh) enqueueSpliced(k *link, kind Kind, parts [][]byte, rest []byte, splices []wire.Splice) {
	if k == &m.self {
		msg := join(parts, rest, splices)
		m.loop.Defer(func() { m.deliver(m.Self(), kind, msg) })
		return
	}
	m.use(k)
	m.greet(k)
	splicedBytes := wire.SplicedBytes(splices)
	k.out = appendStart(k.out, kind, parts, len(rest)+splicedBytes)
	k.splices, k.splicedBytes = wire.AppendShifted(k.splices, splices, len(k.out)), k.splicedBytes+splicedBytes
	if k.out = append(k.out, rest...); k.outBytes() >= frameBytesMax {
		m.sendFrame(k)
	}
}

// join returns a whole message in a new buffer.
func join(parts [][]byte, rest []byte, splices []wire.Splice) []byte {
	size := len(rest) + wire.SplicedBytes(splices)
	for _, p := range parts {
		size += len(p)
	}
	msg := wire.Uncleared(size)
	for _, p := range parts {
		msg = append(msg, p...)
	}
	return wire.AppendSpliced(msg, rest, splices)
}

// outBytes is the size of the frame that k is gathering.
func (k *link) outBytes() int { return len(k.out) + k.splicedBytes }

// shift moves splices by so many bytes, in place.
func shift(splices []wire.Splice, bytes int) []wire.Splice {
	return wire.AppendShifted(splices[:0], splices, bytes)
}
