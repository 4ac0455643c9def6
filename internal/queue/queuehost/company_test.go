package queuehost

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

func TestAnAckThatWaitsForCompanyKeepsNoPublishFromBeingSent(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	n := w.nodes[3]
	n.client = session.NewClient(n.loop, n.mesh, n, session.Limits{SendingBytes: 128})
	n.meet()
	c := n.consume(session.ConsumeOptions{}, true)
	var p publisher
	p.send(n, 1, 0)
	w.await("the delivery", time.Second, c.has(1))
	p.send(n, 1, 0)
	w.await("the confirm", ackDelay/2, p.answered)
}
