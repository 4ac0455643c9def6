package controller

import (
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
	"github.com/drover-mq/drover/internal/net/peer"
)

func TestLongRecordsReachANodeInSmallUpdatesAndInOrder(t *testing.T) {
	const records, argumentBytes = 100, 64 << 10
	d := newDesk(t)
	d.leading = true
	d.m.LeaderChanged()
	d.finishParts()
	p, largest, last := d.m.leader.publisher, 0, ident.Group(0)
	p.mesh.Handle(peer.ToFeed, func(_ ident.Node, msg []byte) {
		var m protocol.ToFeed
		if err := meta.Decode(msg, &m); err != nil || m.Update == nil {
			t.Fatalf("a message is no update: %v", err)
		}
		largest = max(largest, len(msg))
		for _, encoded := range m.Update.Records {
			var q meta.Queue
			if err := q.UnmarshalBinary(encoded); err != nil || q.Group != last+1 {
				t.Fatalf("record %d follows %d: %v", q.Group, last, err)
			}
			last = q.Group
		}
	})
	p.openStream(p.roster.nodes[d.nodes[0]])
	for i := range ident.Group(records) {
		p.tellRecord(&meta.Queue{Group: 1 + i, Args: amqp.Table{"pad": strings.Repeat("x", argumentBytes)}}, d.nodes[0])
	}
	d.world.RunFor(time.Millisecond)
	if last != records || largest > 1<<20 {
		t.Errorf("%d records came, in updates of up to %d bytes", last, largest)
	}
}
