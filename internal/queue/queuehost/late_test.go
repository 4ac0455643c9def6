package queuehost

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// No other consumer is there, so no barrier holds the request, and the fault is too short for a fence.
func TestARequestThatWaitedThroughAShortFaultTakesNothingUntilItsClientAnswers(t *testing.T) {
	const length = 3 * time.Second
	lose := func(lost func(from, to string) bool) func(*world, *node, func()) {
		return func(w *world, _ *node, ask func()) {
			usual := w.net.Lose
			w.net.Lose = lost
			ask()
			w.RunFor(length)
			w.net.Lose = usual
		}
	}
	faults := map[string]func(w *world, n *node, ask func()){
		"cut":  lose(func(from, to string) bool { return from == "n3" || to == "n3" }),
		"deaf": lose(func(_, to string) bool { return to == "n3" }),
		"mute": lose(func(from, _ string) bool { return from == "n3" }),
		"paused before it read": func(w *world, n *node, ask func()) {
			n.loop.Pause()
			w.RunFor(length)
			n.loop.Resume()
			n.loop.After(10*ms, ask)
		},
		"paused after it sent": func(w *world, n *node, ask func()) {
			n.loop.Post(ask)
			w.await("the entry", time.Second, func() bool { return len(w.proposed) > 0 })
			n.loop.Pause()
			w.RunFor(length)
			n.loop.Resume()
		},
	}
	for name, fault := range faults {
		for verb, all := range map[string]string{"consume": "[0 1 2]", "get": "[0]"} {
			t.Run(name+"/"+verb, func(t *testing.T) {
				w := newWorld(t, 1, queue.Settings{})
				n, c := w.nodes[3], &consumer{eager: true}
				var answer func()
				n.queue.Pinging(func(answered func()) { answer = answered })
				new(publisher).send(n, 3, 0)
				w.RunFor(time.Second)
				fault(w, n, func() {
					if verb == "get" {
						n.queue.Get(true, func(d *session.Delivery, _ int, _ error) { c.Deliver(*d) })
					} else {
						n.queue.Consume(session.ConsumeOptions{AutoAck: true}, c, func(error) {})
					}
				})
				w.RunFor(5 * time.Second)
				want(t, []any{c, w.stats().Ready}, "[[] 3]")

				n.loop.Post(answer)
				w.RunFor(time.Second)
				want(t, c, all)
			})
		}
	}
}
