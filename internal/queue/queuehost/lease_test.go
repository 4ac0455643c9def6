package queuehost

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// mayWrite reports whether the node could write a delivery unflagged just now.
func (n *node) mayWrite(d session.Delivery) bool {
	return !d.Redelivered && n.loop.Now() < d.Lease().End()
}

// renew does what a gateway's writer does with a lease that has ended.
func (n *node) renew(d session.Delivery) {
	done := false
	n.loop.Post(func() { d.Lease().Renew(func() { done = true }) })
	n.w.await("the end of a renewal", 1100*ms, func() bool { return done })
}

// A delivery waits on node 3 for a client that does not read, while a publisher keeps the
// leases fresh. However its message goes back, nobody else gets it while it may still be written.
func TestALeaseEndsBeforeItsMessageIsRepeated(t *testing.T) {
	for name, takeBack := range map[string]func(w *world, c *consumer){
		"frozen":                     func(w *world, _ *consumer) { w.nodes[3].loop.Pause() },
		"cut off":                    func(w *world, _ *consumer) { w.cut["n3"] = true },
		"refusing connections":       func(w *world, _ *consumer) { w.nodes[3].port.Close() },
		"refusing, and a new leader": func(w *world, _ *consumer) { w.nodes[3].port.Close(); w.elect(w.nodes[1]) },
		"requeued":                   func(_ *world, c *consumer) { c.got[0].Settle(queue.Requeue); c.Cancel(nil) },
		"released":                   func(_ *world, c *consumer) { c.Release(queue.Requeue) },
	} {
		for _, slowness := range []time.Duration{0, time.Second} {
			t.Run(fmt.Sprint(name, " ", slowness), func(t *testing.T) {
				w := newWorld(t, 1, queue.Settings{ConsumerTimeout: 20 * time.Second})
				w.slowness = slowness
				var p publisher
				first := w.nodes[3].consume(session.ConsumeOptions{Prefetch: 1}, false)
				publishUntil := func(done func() bool) {
					for end := w.Now() + time.Minute; !w.RunUntil(100*ms, done); p.send(w.nodes[3+2*min(p.sent%4, 1)], 1, 0) {
						if w.Now() > end {
							t.Fatalf("no delivery: %+v", w.stats())
						}
					}
				}
				publishUntil(func() bool { return p.sent > 50 })
				waiting := first.got[0]
				want(t, w.nodes[3].mayWrite(waiting), "true")

				takeBack(w, first)
				second := w.nodes[4].consume(session.ConsumeOptions{}, true)
				publishUntil(func() bool { return second.hasMessage(idOf(waiting.Payload)) })
				want(t, w.nodes[3].mayWrite(waiting), "false")

				clear(w.cut)
				w.nodes[3].loop.Resume()
				w.RunFor(5 * time.Second)
				w.nodes[3].renew(waiting)
				want(t, w.nodes[3].mayWrite(waiting), "false")
			})
		}
	}
}

func (c *consumer) hasMessage(id int) bool {
	for _, d := range c.got {
		if idOf(d.Payload) == id {
			return true
		}
	}
	return false
}

// The old leader hears nothing of the election, and still has the gateway's ear.
func TestADeposedLeaderExtendsNoLease(t *testing.T) {
	w, c := holding(t, queue.Settings{})
	w.net.Lose = func(from, to string) bool { return (from == "n0" || from == "n3") != (to == "n0" || to == "n3") }
	w.term, w.leader = w.term+1, w.nodes[1]
	w.nodes[1].loop.Post(w.nodes[1].follow)
	w.await("a repeat", time.Minute, w.nodes[4].consume(session.ConsumeOptions{}, true).has(1))
	for range 5 {
		want(t, w.nodes[3].mayWrite(c.got[0]), "false")
		w.nodes[3].renew(c.got[0])
		w.RunFor(time.Second)
	}
}

func TestALeaseIsRenewedOnlyWhenItIsNeeded(t *testing.T) {
	w, c := holding(t, queue.Settings{})
	entries := len(w.log)
	w.RunFor(time.Minute)
	w.elect(w.nodes[1])
	w.RunFor(time.Minute)
	want(t, []any{w.nodes[3].mayWrite(c.got[0]), len(w.log) - entries}, "[false 0]")
	w.nodes[3].renew(c.got[0])
	want(t, []any{w.nodes[3].mayWrite(c.got[0]), w.nodes[3].mayWrite(c.got[1]), len(w.log) - entries}, "[true true 1]")
}

func TestDeliveriesComeWithALeaseWhetherTheQueueIsIdleOrSlow(t *testing.T) {
	for _, slowness := range []time.Duration{0, 3 * time.Second} {
		w := newWorld(t, 1, queue.Settings{})
		w.slowness = slowness
		c := w.nodes[3].consume(session.ConsumeOptions{}, true)
		var p publisher
		for i, pause := range []time.Duration{10 * time.Second, ms, 50 * time.Second, time.Hour} {
			w.RunFor(pause)
			p.send(w.nodes[4], 1, 0)
			w.await("a delivery", time.Minute, c.has(i+1))
			want(t, w.nodes[3].mayWrite(c.got[i]), "true")
		}
	}
}

// A new leader can answer the renewal before it has a lease to give.
func TestALeaseIsRenewedThroughAChangeOfLeader(t *testing.T) {
	for delay := time.Duration(0); delay < 10*ms; delay += ms / 4 {
		w, c := holding(t, queue.Settings{})
		w.RunFor(time.Minute)
		n, isOver, mayWrite := w.nodes[3], false, false
		n.loop.Post(func() { c.got[0].Lease().Renew(func() { isOver, mayWrite = true, n.mayWrite(c.got[0]) }) })
		w.RunFor(delay)
		w.elect(w.nodes[1])
		if w.await("the end of the renewal", 1100*ms, func() bool { return isOver }); !mayWrite {
			t.Errorf("with an election after %v, a first delivery must be flagged", delay)
		}
	}
}

// The leader tells a lease's end by the gateway's clock, which has lost several times the lease's margin since they first spoke.
func TestALeaseEndsInTimeOnASlowClock(t *testing.T) {
	w := emptyWorld(t, 1, queue.Settings{})
	gateway := w.nodes[3]
	gateway.loop.Clock.GainPPM = -999
	w.found()
	first := gateway.consume(session.ConsumeOptions{Prefetch: 1}, false)
	w.RunFor(10 * time.Minute)
	new(publisher).send(gateway, 1, 0)
	w.await("the delivery", time.Second, func() bool { return len(first.got) == 1 })
	want(t, gateway.mayWrite(first.got[0]), "true")

	w.RunFor(w.nodes[0].machine.leases.end - w.Now())
	if gateway.mayWrite(first.got[0]) {
		t.Error("the lease outlasts the leader's wait for it")
	}
}
