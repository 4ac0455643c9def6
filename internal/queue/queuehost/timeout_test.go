package queuehost

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// impatient gives the fourth node a consumer of a queue that drops a message at its first counted attempt.
func impatient(t *testing.T) (*world, *consumer) {
	w := newWorld(t, 1, queue.Settings{ConsumerTimeout: 3 * time.Second, DeliveryLimit: queue.LimitOf(0)})
	c := w.nodes[3].consume(session.ConsumeOptions{}, false)
	w.RunFor(time.Second)
	return w, c
}

func TestATimeoutCountsNoAttemptAgainstAGatewayThatIsAway(t *testing.T) {
	deliver := func(w *world) {
		new(publisher).send(w.nodes[5], 1, 0)
		w.RunFor(100 * ms)
	}
	for name, fault := range map[string]func(*world){
		"dead before the delivery": func(w *world) { w.nodes[3].kill(); deliver(w) },
		"silent just before the deadline": func(w *world) {
			deliver(w)
			w.RunFor(2800 * ms)
			w.nodes[3].loop.Pause()
		},
		"dead in an outage": func(w *world) {
			deliver(w)
			w.elect(nil)
			w.nodes[3].kill()
			w.RunFor(10 * time.Second)
			w.elect(w.nodes[1])
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, _ := impatient(t)
			fault(w)
			w.RunFor(10 * time.Second)
			want(t, []any{w.stats().Ready, w.stats().Unacked}, "[1 0]")
		})
	}
}

func TestAnAckThatWasInTimeIsNotTimedOut(t *testing.T) {
	for name, ack := range map[string]func(*world, session.Delivery){
		"it waits for company": func(w *world, d session.Delivery) {
			w.RunFor(2800 * ms)
			d.Settle(queue.Ack)
		},
		"it waits for a leader": func(w *world, d session.Delivery) {
			w.elect(nil)
			w.RunFor(time.Second)
			d.Settle(queue.Ack)
			w.RunFor(10 * time.Second)
			w.cut["n3"] = true
			w.elect(w.nodes[1])
			w.RunFor(200 * ms)
			w.cut["n3"] = false
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, c := impatient(t)
			new(publisher).send(w.nodes[5], 1, 0)
			w.await("the delivery", time.Second, c.has(1))
			ack(w, c.got[0])
			w.RunFor(10 * time.Second)
			want(t, []any{c.ended, w.stats().Bytes}, "[<nil> 0]")
		})
	}
}

func TestADeliveryThatAnOutageHeldUpGetsItsWholeTimeout(t *testing.T) {
	for name, outage := range map[string]func(*world){
		"cut": func(w *world) { w.RunFor(2500 * ms) },
		"no leader": func(w *world) {
			w.elect(nil)
			w.RunFor(10 * time.Second)
			w.elect(w.nodes[1])
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, c := impatient(t)
			w.cut["n3"] = true
			new(publisher).send(w.nodes[5], 1, 0)
			w.RunFor(100 * ms)
			outage(w)
			w.cut["n3"] = false
			w.await("the delivery", 3*time.Second, c.has(1))
			w.RunFor(2900 * ms)
			want(t, c.ended, "<nil>")
			w.await("the timeout", 1500*ms, func() bool { return c.ended == session.ErrTimedOut })
		})
	}
}

func TestATimeoutIsNotPutOffByLaterDeliveriesOrByANewLeader(t *testing.T) {
	w, c := impatient(t)
	var p publisher
	for i := range 13 {
		if p.send(w.nodes[5], 1, 0); i == 10 {
			w.elect(w.nodes[1])
		}
		w.RunFor(250 * ms)
	}
	want(t, c.ended == session.ErrTimedOut, "true")
}

func TestATimeoutThatAPolicyBringsInNeedsNoOtherTraffic(t *testing.T) {
	w, c := holding(t, queue.Settings{})
	w.RunFor(10 * time.Second)
	for _, n := range w.nodes[:3] {
		n.host.Configure(group, 2, queue.Since{}, queue.Settings{ConsumerTimeout: time.Second})
	}
	w.await("the timeout", 1200*ms, func() bool { return c.ended == session.ErrTimedOut })
}

// The publishes fill the session's window, so the answer to a probe is sent long before the ack.
func TestAnAckBehindPublishesThatAnOutageHeldUpIsNotTimedOut(t *testing.T) {
	w, c := impatient(t)
	c.SetPrefetch(1, nil)
	var p publisher
	p.send(w.nodes[3], 1, 0)
	w.await("the delivery", time.Second, c.has(1))
	w.elect(nil)
	w.RunFor(100 * ms)
	p.send(w.nodes[3], 600, 64<<10)
	c.got[0].Settle(queue.Ack)
	w.RunFor(6 * time.Second)
	w.slowness = 100 * ms
	w.elect(w.nodes[1])
	w.await("the next delivery", 5*time.Second, c.has(2))
	want(t, []any{c.ended, idOf(c.got[1].Payload)}, "[<nil> 1]")
}

func TestAcksThatAlwaysWaitDoNotPutOffATimeout(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{ConsumerTimeout: 3 * time.Second})
	w.slowness = 50 * ms
	f := &flood{via: w.nodes[3].throttled(), bytes: 4 << 10}
	stuck := f.via.consume(session.ConsumeOptions{Prefetch: 1}, false)
	f.via.consume(session.ConsumeOptions{}, true)
	for range 100 {
		f.publish()
	}
	w.await("the timeout", 5*time.Second, func() bool { return stuck.ended == session.ErrTimedOut })
}

func TestADeliveryThatLayUnreadThroughAnElectionGetsItsWholeTimeout(t *testing.T) {
	for _, before := range []time.Duration{100 * ms, 3800 * ms} {
		w, c := impatient(t)
		w.nodes[3].loop.Pause()
		new(publisher).send(w.nodes[5], 1, 0)
		w.RunFor(before)
		w.elect(w.nodes[1])
		w.RunFor(4*time.Second - before)
		w.nodes[3].loop.Resume()
		w.await("the delivery", time.Second, c.has(1))
		w.RunFor(2900 * ms)
		want(t, c.ended, "<nil>")
		w.await("the timeout", 1500*ms, func() bool { return c.ended == session.ErrTimedOut })
	}
}

// The gateway has taken the delivery, and may not have written it.
func TestADeliveryGetsItsWholeTimeoutAfterItsGatewayHasStoodStill(t *testing.T) {
	w, c := impatient(t)
	new(publisher).send(w.nodes[5], 1, 0)
	w.await("the delivery", time.Second, c.has(1))
	w.nodes[3].loop.Pause()
	w.RunFor(4 * time.Second)
	w.nodes[3].loop.Resume()
	w.RunFor(2900 * ms)
	want(t, c.ended, "<nil>")
	w.await("the timeout", 1500*ms, func() bool { return c.ended == session.ErrTimedOut })
}
