package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

func TestABroadcastWakesItsQueuesInPartsAndSilentOnesDoNotStopIt(t *testing.T) {
	const queues = 300
	r := newRig(t, 1, 3)
	via := r.nodes[0]
	b := r.broadcaster(via)
	for i := range queues {
		b.subscribe(broker.QueueDeclare{Name: fmt.Sprint("q", i), Durable: true})
	}
	b.broadcast(false)
	// mostSent returns the most bytes that a further broadcast has on their way at once.
	mostSent := func() (most int64) {
		b.answered = false
		via.loop.Post(func() { b.channel.Publish(amqp.NewMessage("amq.fanout", "", nil, []byte("m")), false, 1) })
		for range 2000 {
			r.RunFor(100 * time.Microsecond)
			most = max(most, via.Sessions.Stats().SendingBytes)
		}
		return most
	}
	inParts := mostSent()
	if !b.answered || !b.saved {
		t.Fatalf("answered: %v, confirmed: %v", b.answered, b.saved)
	}
	for _, n := range r.nodes[1:] {
		n.loop.Pause()
	}
	if all := mostSent(); inParts == 0 || all < 2*inParts {
		t.Errorf("%d bytes were on their way at once to queues that answer, and %d to silent ones", inParts, all)
	}
	for _, n := range r.nodes[1:] {
		n.loop.Resume()
	}
	r.await("the confirm", func() bool { return b.answered })
	if confirmed := via.Sessions.Stats().Confirmed; !b.saved || confirmed != 3*queues {
		t.Errorf("confirmed: %v, and the queues have saved %d messages", b.saved, confirmed)
	}
}
