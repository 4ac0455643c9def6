package queuehost

import (
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
)

// markIfHeldUp sets queue.CameLate in the farewells of a request that has been long on its way, as it is in a cut too short for a fence.
// The gateway cannot, since it does not know that when it sends them.
func (k *link) markIfHeldUp(req *protocol.Request, b *batch) {
	l := k.leader
	if !b.returns || k.clock.at(l.now())-req.SentAt < retryAfter || !l.state().IsFourth() {
		return
	}
	var commands []byte
	var c queue.Command
	for r := wire.NewReader(b.commands); r.Len() > 0; commands = c.Append(commands) { // scan has checked them
		c.Read(r)
		c.MarkLate()
		b.format = max(b.format, c.Format())
	}
	b.commands = commands
}
