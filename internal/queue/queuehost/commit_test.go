package queuehost

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

func TestAVetThatIsGivenUpLeavesItsSessionsConsumersAlone(t *testing.T) {
	w, vet := newWorld(t, 1, queue.Settings{}), new(waiter)
	gateway := w.nodes[3]
	gateway.consume(session.ConsumeOptions{}, true)
	w.RunFor(time.Second)
	for _, n := range w.nodes[:3] {
		n.kill()
	}
	w.RunFor(20 * time.Second)
	gateway.queue.Vet(queue.VetAll(queue.CommitID{}, 1, 0), vet, 0, func(bool) {})
	vet.sent++
	w.await("the vet's failure", time.Minute, vet.answered)
	if gateway.queue.Consumers() != 1 {
		t.Error("the gateway has forgotten its consumer")
	}
}
