package peer

import (
	"time"

	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/transport"
	"github.com/drover-mq/drover/internal/net/trunk"
)

const (
	// spareBytesMax is the largest buffer that is kept for another frame.
	spareBytesMax = 2 << 20
	// sparePeriod is how often the spare buffers are let go. Otherwise each would in
	// time meet a large frame, and keep that size for good.
	sparePeriod = time.Second
)

// outlet gives each frame to a connection of this node's own, or to one that it shares with its siblings.
type outlet struct {
	net        Network
	port       *trunk.Port // nil unless there are Options.Trunks
	usesTrunks bool
	spare      [][]byte // buffers for frames
}

// trunkTo returns nil unless the main lane to addr is a trunk.
func (o *outlet) trunkTo(addr string) *trunk.Route {
	if !o.usesTrunks {
		return nil
	}
	return o.port.To(addr)
}

// directTrunk returns nil unless k's numbered frames take a trunk straight to it.
func (o *outlet) directTrunk(k *link) *trunk.Route {
	if k.route.relay != 0 {
		return nil
	}
	return o.trunkTo(k.addr)
}

// send lets only a trunk wait.
func (o *outlet) send(addr string, lane transport.Lane, frame []byte, splices []wire.Splice, w trunk.Wait) {
	if r := o.trunkTo(addr); r != nil && lane == transport.Main {
		r.Send(frame, splices, w)
	} else {
		o.net.Send(addr, lane, frame, splices)
	}
}

func (o *outlet) redial(addr string) {
	o.net.Drop(addr)
	if r := o.trunkTo(addr); r != nil {
		r.Redial()
	}
}

func (o *outlet) recycle(buf []byte) {
	if cap(buf) <= spareBytesMax && len(o.spare) < 64 {
		o.spare = append(o.spare, buf)
	}
}

func (o *outlet) buffer() []byte {
	if n := len(o.spare) - 1; n >= 0 {
		b := o.spare[n]
		o.spare = o.spare[:n]
		return b[:headerBytesMax]
	}
	return make([]byte, headerBytesMax, 2048)
}

// UseTrunks says whether to send through Options.Trunks, which needs version.Sixth. A frame that overtakes another
// at the change counts as a gap.
func (m *Mesh) UseTrunks(use bool) { m.outlet.usesTrunks = use && m.outlet.port != nil }

// Close gives up the node's place at the trunks. The loop must have stopped.
func (m *Mesh) Close() {
	if m.outlet.port != nil {
		m.outlet.port.Close()
	}
}
