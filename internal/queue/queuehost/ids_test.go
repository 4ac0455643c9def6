package queuehost

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/queue"
)

func TestAQueueWhoseIDsCrowdMemoryHoldsItsPublishesUntilSomeExpire(t *testing.T) {
	w, p := newWorld(t, 1, queue.Settings{Dedup: queue.Dedup{WindowMillis: 60_000, IDsMax: 1000, ByMessageID: true}}), new(waiter)
	for _, n := range w.nodes {
		n.host.options.IDBytesMax = 7 << 10
	}
	for i := range 300 {
		w.nodes[3].queue.Publish(amqp.NewMessage("", "q", amqp.Properties{MessageID: fmt.Sprint(i)}.Encode(), nil), 0, queue.Terms{}, p, uint64(p.sent))
		p.sent++
		w.RunFor(50 * time.Millisecond)
	}
	if len(p.answers) > 200 || p.held != 300-len(p.answers) {
		t.Fatalf("%d publishes were answered, and %d are held", len(p.answers), p.held)
	}
	w.await("all confirms", time.Minute, p.answered)
	w.RunFor(2 * time.Minute)
	for i, n := range w.nodes {
		if ids := n.host.memory.ids; ids.bytes != 0 || len(ids.vhosts) > 0 {
			t.Errorf("node %d still counts %+v", i, ids)
		}
	}
}
