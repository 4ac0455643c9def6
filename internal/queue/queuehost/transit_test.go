package queuehost

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

func foundedWorld(t *testing.T, s queue.Settings) *world {
	w := emptyWorld(t, 1, s)
	w.found()
	w.RunFor(10 * time.Millisecond)
	return w
}

// sealIfEmpty returns the answer.
func (n *node) sealIfEmpty() (refusal error) {
	answered := false
	n.queue.Seal(session.SealOptions{IfEmpty: true}, always, func(_ int, err error) { answered, refusal = true, err })
	n.w.await("an answer", 10*time.Second, func() bool { return answered })
	return refusal
}

// losingAWorker has a queue assign five of its ten messages to a consumer whose node has just died, and returns the other one.
func losingAWorker(t *testing.T) (*world, *consumer) {
	w, p := foundedWorld(t, queue.Settings{}), new(publisher)
	w.nodes[3].consume(session.ConsumeOptions{}, true)
	survivor := w.nodes[4].consume(session.ConsumeOptions{}, true)
	w.RunFor(time.Second)
	w.nodes[3].kill()
	p.send(w.nodes[5], 10, 0)
	w.await("confirms", time.Second, p.answered)
	return w, survivor
}

func TestAQueueIsNotEmptyWhileADeadWorkersMessagesAreOnTheirWayToAnother(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		w, survivor := losingAWorker(t)
		if changesLeader {
			w.After(300*time.Millisecond, func() { w.elect(w.nodes[1]) })
		}
		want(t, []any{w.nodes[5].sealIfEmpty(), len(survivor.got)}, "[<nil> 10]")
	}
}

func TestNoMessageOfADeadWorkerArrivesAfterAPurge(t *testing.T) {
	w, survivor := losingAWorker(t)
	accounted := 0
	w.nodes[5].queue.Purge(always, func(dropped int, _ error) { accounted = dropped + len(survivor.got) })
	w.RunFor(10 * time.Second)
	want(t, accounted, "10")
}

func TestAQueueIsEmptyOnlyOnceItsDeliveriesHaveBeenWritten(t *testing.T) {
	for _, asker := range []int{3, 4} {
		w := foundedWorld(t, queue.Settings{})
		slow := w.nodes[3].consume(session.ConsumeOptions{}, false)
		new(publisher).send(w.nodes[5], 1, 0)
		w.await("a delivery", time.Second, slow.has(1))
		want(t, w.nodes[asker].sealIfEmpty() == session.ErrNotEmpty, "true")
		slow.got[0].Passed()
		want(t, w.nodes[asker].sealIfEmpty(), "<nil>")
	}
}

func TestAQueueIsNotEmptyUntilWhatAnEndedConsumerWasHandedHasBeenWritten(t *testing.T) {
	for name, take := range map[string]func(*node) *consumer{
		"get": func(n *node) *consumer {
			c := new(consumer)
			n.queue.Get(false, func(d *session.Delivery, _ int, _ error) { c.got = append(c.got, *d) })
			return c
		},
		"cancelled": func(n *node) *consumer {
			c := n.consume(session.ConsumeOptions{}, false)
			n.w.await("a delivery", time.Second, c.has(1))
			c.Cancel(nil)
			return c
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, asker := range []int{3, 4} {
				w, p := foundedWorld(t, queue.Settings{}), new(publisher)
				p.send(w.nodes[5], 1, 0)
				w.await("a confirm", time.Second, p.answered)
				slow := take(w.nodes[3])
				w.RunFor(time.Second)
				want(t, w.nodes[asker].sealIfEmpty() == session.ErrNotEmpty, "true")
				slow.got[0].Passed()
				want(t, w.nodes[asker].sealIfEmpty(), "<nil>")
			}
		})
	}
}
