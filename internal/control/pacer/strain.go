package pacer

import (
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/sched"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/peer"
)

// Tell gives this node's strain to those of some nodes that are up.
func (p *Pool) Tell(nodes []ident.Node, s sched.Strain) {
	if c := p.cluster(); c == nil || c.Upgrade.Active < version.Seventh {
		return
	}
	msg := wire.Int(wire.Int(wire.Int(nil, s.Lag), s.Usual), s.UsualOfLoop)
	for _, n := range nodes {
		if n != p.self && p.mesh.Alive(n) {
			p.mesh.SendSoon(n, peer.Strain, msg)
		}
	}
}

func hearStrain(s *sched.Scheduler, from ident.Node, msg []byte) {
	in := wire.NewReader(msg)
	strain := sched.Strain{Lag: time.Duration(in.Int()), Usual: time.Duration(in.Int()), UsualOfLoop: time.Duration(in.Int())}
	if in.Err() == nil {
		s.HearStrain(from, strain)
	}
}
