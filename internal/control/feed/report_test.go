package feed

import (
	"testing"

	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/net/peer/memnet"
)

// withVitals is a Local that has nothing else to report.
type withVitals struct {
	records
	vitals meta.Vitals
}

func (l withVitals) Vitals() meta.Vitals { return l.vitals }

func TestOnlyAnEmptyLeaverAnswersAnUpdateAtOnce(t *testing.T) {
	for _, isEmpty := range []bool{false, true} {
		world, store := virtual.NewWorld(1), memnet.NewStore()
		l := world.NewLoop()
		mesh, _ := memnet.New(world).Mesh(l, store, 0, peer.Options{Addr: "n0"})
		c := New(l, mesh, store, Options{})
		c.local, c.leader, c.stream, c.seq = withVitals{vitals: meta.Vitals{Empty: isEmpty}}, 7, 1, 1
		c.cluster.Store(&meta.Cluster{Nodes: []meta.Node{{ID: mesh.Self(), State: meta.Draining}}, Access: new(meta.Access)})
		c.VitalsChanged()
		if c.onUpdate(7, &protocol.Update{Stream: 1, Seq: 2}); (c.reports.sentSeq == 2) != isEmpty {
			t.Errorf("empty %t: its last report follows update %d", isEmpty, c.reports.sentSeq)
		}
	}
}
