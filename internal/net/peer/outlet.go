package peer

import (
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/transport"
	"github.com/drover-mq/drover/internal/net/trunk"
)

// outlet gives each frame to a connection of this node's own, or to one that it shares with its siblings.
type outlet struct {
	net        Network
	port       *trunk.Port // nil unless there are Options.Trunks
	usesTrunks bool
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

// UseTrunks says whether to send through Options.Trunks, which needs version.Sixth. A frame that overtakes another
// at the change counts as a gap.
func (m *Mesh) UseTrunks(use bool) { m.outlet.usesTrunks = use && m.outlet.port != nil }

// Close gives up the node's place at the trunks. The loop must have stopped.
func (m *Mesh) Close() {
	if m.outlet.port != nil {
		m.outlet.port.Close()
	}
}
