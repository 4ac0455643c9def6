package controller

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
)

func TestOneVHostsSearchesForRetainedMessagesHoldUpNoOtherQuestion(t *testing.T) {
	const flood = 10 * searchesPerTurn
	d := newDesk(t)
	d.declare(1)
	d.lead()
	l, queue := d.m.leader, d.m.state.Queues.Records()[1]
	from := l.roster.nodes[d.nodes[1]]
	search := func(id uint64, vhost string) {
		l.answerer.onRequest(from, &protocol.Request{ID: id, Op: protocol.Retained, Retained: meta.RetainedQuery{VHost: vhost}})
	}
	isOpen := func(id uint64) bool {
		_, is := l.answerer.open[requestKey{from.ID, id}]
		return is
	}
	for id := range uint64(flood) {
		search(id, "fleet")
	}
	search(flood, "other")
	for _, read := range l.proposer.readers { // The desk commits nothing.
		read()
	}
	if l.answerer.onRequest(from, &protocol.Request{ID: flood + 1, Op: protocol.Locate, Group: queue.Group}); isOpen(flood + 1) {
		t.Error("a lookup waits behind the searches")
	}
	if d.world.RunUntil(time.Second, func() bool { return !isOpen(flood) }); len(l.answerer.open) < flood/2 {
		t.Errorf("another vhost's search was answered when only %d of the flood were left", len(l.answerer.open))
	}
	if d.world.RunFor(time.Second); len(l.answerer.open) > 0 {
		t.Errorf("%d searches were never answered", len(l.answerer.open))
	}
}
