package peer

import (
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/transport"
)

// SendBlocks is SendBulkWithBody for a body from wire.Borrow, which the caller gives up. It takes the connections that are
// for the contents of files, and so needs version.Sixth. A relay has none of those, and passes it on like any large message.
func (m *Mesh) SendBlocks(to ident.Node, kind Kind, body []byte, parts ...[]byte) {
	if to == m.Self() || len(body) == 0 || m.RelayTo(to) != 0 {
		m.SendBulkWithBody(to, kind, body, parts...)
		return
	}
	k := m.link(to)
	m.use(k)
	buf := appendStart(m.outlet.buffer(), kind, parts, len(body))
	m.transmit(0, k, transport.Blocks, m.header(k), buf, []wire.Splice{{At: len(buf), Data: body}})
}

// ReceivePooled is Receive for a frame that SendBlocks made, and that lies in a buffer from wire.Borrow.
func (m *Mesh) ReceivePooled(frame, buffer []byte) {
	m.pooled = buffer
	m.Receive(frame)
	m.pooled = nil
}

// TakeBuffer gives a handler the pooled buffer that its message lies in, or nil if it lies in none.
func (m *Mesh) TakeBuffer() (buffer []byte) {
	buffer, m.pooled = m.pooled, nil
	return buffer
}
