package registrar

import (
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/trust"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/net/peer"
)

// resignation says that a witness will never attest a node's stop.
type resignation struct {
	Stopped ident.Node
	Witness trust.Witness
}

// resign is repeated at each review, so nothing needs to acknowledge it.
func (w *Waits) resign() {
	if c := w.feed.Cluster(); c == nil || c.Upgrade.Active < version.Fourth {
		return
	}
	if stopped, witness, keeper := w.evidence.Resign(); keeper != 0 {
		w.mesh.Send(keeper, peer.Registrar, meta.Encode(message{Resignation: &resignation{stopped, witness}}))
	}
}
