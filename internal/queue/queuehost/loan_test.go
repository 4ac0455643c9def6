package queuehost

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// Another client of the worker's node comes and goes, so their session waits at the barrier with something to give back.
func TestAcksDoNotPassTheBarrierAheadOfTheEndOfTheirLoan(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	home, first, slow := w.nodes[3], w.nodes[4], w.nodes[5]
	new(publisher).send(home, 20, 0)
	slow.consume(session.ConsumeOptions{Prefetch: 1}, false)
	worker := home.consume(session.ConsumeOptions{Prefetch: 2}, false)
	w.await("its prefetch", time.Second, worker.has(2))
	for _, d := range worker.got {
		d.Postponed(true)
	}
	w.await("its loan", time.Second, worker.has(4))

	slow.loop.Pause()
	first.consume(session.ConsumeOptions{Prefetch: 1}, false)
	w.RunFor(20 * ms)
	home.consume(session.ConsumeOptions{Prefetch: 1}, false).Release(queue.Return)
	for _, d := range worker.got[:2] {
		d.Postponed(false)
		d.Settle(queue.Ack)
		home.client.Flush(group, func() {})
	}
	w.RunFor(20 * ms)
	slow.loop.Resume()
	w.RunFor(3 * time.Second)
	want(t, []int{len(worker.got), w.stats().Unacked}, "[4 4]")
}

func TestWhatWasAskedOfADeletedQueuesSilentLeaderMayBeAskedOfItsSuccessor(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	n := w.nodes[3]
	var p publisher
	p.send(n, 1, 0)
	w.await("the confirm", time.Second, p.answered)
	w.cut["n0"], w.deleted = true, true
	c := n.consume(session.ConsumeOptions{}, false)
	var purged error
	n.queue.Purge(always, func(_ int, err error) { purged = err })
	p.send(n, 1, 0)
	w.await("the answers", 20*time.Second, p.answered)
	want(t, []error{c.ended, purged, p.answers[1]}, "[queue was deleted queue was deleted queue did not answer]")
}
