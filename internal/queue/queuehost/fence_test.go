package queuehost

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// fence pauses a gateway until the queue has given up on it.
func (w *world) fence(gateway *node) {
	w.t.Helper()
	gateway.loop.Pause()
	w.await("a fence", 10*time.Second, func() bool { return w.stats().Unacked == 0 })
}

func (w *world) sealed() bool {
	w.stats()
	return w.observer.Sealed()
}

func TestAFencedConsumerGetsNothingUntilItsClientAnswers(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	var answer func()
	w.nodes[3].queue.Pinging(func(answered func()) { answer = answered })
	ghost := w.nodes[3].consume(session.ConsumeOptions{}, true)
	w.RunFor(20 * ms)
	w.cut["n3"] = true
	successor := w.nodes[4].consume(session.ConsumeOptions{}, true)
	w.await("the successor", 5*time.Second, func() bool { return successor.began })
	w.cut["n3"] = false
	w.RunFor(3 * time.Second)

	var p publisher
	p.send(w.nodes[5], 4, 0)
	w.RunFor(time.Second)
	want(t, []any{ghost, successor}, "[[] [0 1 2 3]]")

	w.nodes[3].loop.Post(answer)
	w.RunFor(20 * ms)
	p.send(w.nodes[5], 2, 0)
	w.RunFor(time.Second)
	want(t, []any{ghost, successor}, "[[4] [0 1 2 3 5]]")
}

// The client left while its node stood still for too short a time to be fenced. The node reads the probe first.
func TestAGatewayThatThawsReadsItsClientsBeforeItVouchesForThem(t *testing.T) {
	w, old := holding(t, queue.Settings{})
	frozen := w.nodes[3]
	frozen.loop.Pause()
	w.RunFor(550 * ms)
	c := w.nodes[4].consume(session.ConsumeOptions{}, true)
	w.RunFor(10 * ms)
	frozen.loop.Resume()
	frozen.loop.After(20*ms, func() { old.Release(queue.Return) })
	w.RunFor(3 * time.Second)
	want(t, c, "[0* 1* 2]")
}

func TestAQueueThatDeletesItselfOutlastsAPauseOfItsConsumersNode(t *testing.T) {
	for _, settings := range []queue.Settings{{AutoDelete: true}, {Expires: time.Second}} {
		w, c := holding(t, settings)
		w.fence(w.nodes[3])
		w.RunFor(time.Minute)
		w.elect(w.nodes[1])
		w.RunFor(time.Minute)
		w.nodes[3].loop.Resume()
		c.eager = true
		c.got[0].Settle(queue.Ack)
		w.RunFor(2 * awaitSilent)
		want(t, []any{c, w.sealed()}, "[[0 1 0* 1* 2] false]")

		c.Cancel(nil)
		w.await("the queue's end", 2*time.Second, w.sealed)
	}
}

func TestAnAutoDeleteQueueEndsOnceItsConsumerCannotComeBack(t *testing.T) {
	for name, fault := range map[string]struct {
		do    func(*node)
		limit time.Duration
	}{
		"restarted": {func(n *node) { n.kill(); n.restart() }, 3 * time.Second},
		"killed":    {(*node).kill, awaitRefusing + 2*fenceAfter},
		"silent":    {func(n *node) { n.loop.Pause() }, awaitSilent + 2*fenceAfter},
	} {
		t.Run(name, func(t *testing.T) {
			w, _ := holding(t, queue.Settings{AutoDelete: true})
			fault.do(w.nodes[3])
			w.await("the queue's end", fault.limit, w.sealed)
		})
	}
}
