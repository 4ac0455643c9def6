package queuehost

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// backlog returns a world whose queue has waited with some messages of 1 KiB. An odd
// seed has the real thresholds, and an even one tiny ones.
func backlog(t *testing.T, seed uint64, s queue.Settings, messages int) *world {
	w, p := newWorld(t, seed, s), new(publisher)
	for p.sent < messages {
		p.send(w.nodes[3], 100, 1016)
		w.await("confirms", time.Second, p.answered)
	}
	w.RunFor(time.Second)
	return w
}

func (w *world) line() queue.LineStats { return w.leader.machine.state().Store().Line(queue.FreshLine) }

func TestOnlyMessagesThatWaitAreSpilled(t *testing.T) {
	w, p := newWorld(t, 1, queue.Settings{}), new(publisher)
	c := w.nodes[4].consume(session.ConsumeOptions{Prefetch: 200}, true)
	for range 20 {
		p.send(w.nodes[3], 500, 1016)
		w.await("deliveries", time.Second, c.has(p.sent))
	}
	c.Cancel(nil)
	p.send(w.nodes[3], 30, 1016)
	if w.RunFor(10 * time.Second); len(w.leader.pages) > 0 {
		t.Fatalf("bursts and a few stragglers took %d pages", len(w.leader.pages))
	}
	p.send(w.nodes[3], 100, 1016)
	if w.RunFor(time.Second); w.line().TailBytes > 0 {
		t.Errorf("a backlog is left in the log: %+v", w.line())
	}
}

func TestASmallBacklogIsSpilledOnlyOnceItIsAtRest(t *testing.T) {
	w, p := newWorld(t, 1, queue.Settings{}), new(publisher)
	after := w.leader.machine.host.options.SpillAfter
	for range 100 {
		p.send(w.nodes[3], 1, 1016)
		w.RunFor(after)
	}
	if len(w.leader.pages) > 0 {
		t.Fatalf("a trickle took %d pages", len(w.leader.pages))
	}
	if w.RunFor(restPatience * after); w.line().TailBytes > 0 {
		t.Errorf("a backlog at rest is left in the log: %+v", w.line())
	}
}

func TestAnIdleBacklogKeepsLittleAtHandAndNoTimer(t *testing.T) {
	w := backlog(t, 1, queue.Settings{}, 20_000)
	w.RunFor(5 * time.Second)
	if line := w.line(); line.MiddleFrom > 1024 || w.leader.machine.leader.timer.Pending() {
		t.Errorf("the line is %+v", line)
	}
}

func TestCompetingConsumersEmptyABacklogThroughElections(t *testing.T) {
	for seed := range uint64(4) {
		w := backlog(t, seed, queue.Settings{}, 10_000)
		a, b := w.nodes[3].consume(session.ConsumeOptions{Prefetch: 50}, true), w.nodes[4].consume(session.ConsumeOptions{Prefetch: 500}, true)
		for got := 0; got < 10_000; got += 1000 {
			w.elect(w.nodes[w.Rand().IntN(3)])
			w.await("more deliveries", 5*time.Second, func() bool { return len(a.got)+len(b.got) >= got+1000 })
		}
		seen := map[int]bool{}
		for _, c := range []*consumer{a, b} {
			for i, d := range c.got {
				id := idOf(d.Payload)
				if seen[id] || len(d.Payload) != 1024 || i > 0 && id < idOf(c.got[i-1].Payload) {
					t.Fatalf("seed %d: message %d is repeated, cut or late", seed, id)
				}
				seen[id] = true
			}
		}
	}
}

func TestAGetNeverFindsABacklogEmpty(t *testing.T) {
	w := backlog(t, 0, queue.Settings{}, 1000)
	got := 0
	for range 1000 { // All at once, so that they outrun the loads.
		w.nodes[4].queue.Get(true, func(d *session.Delivery, _ int, err error) {
			if got++; d == nil {
				t.Fatalf("get %d found nothing: %v", got, err)
			}
		})
	}
	w.await("the gets", 5*time.Second, func() bool { return got == 1000 })
}

func TestABacklogExpiresWithNoClientInSight(t *testing.T) {
	w := backlog(t, 1, queue.Settings{MessageTTLMillis: queue.LimitOf(10_000)}, 20_000)
	w.await("expiry", 11*time.Second, func() bool { return w.stats().Bytes == 0 })
}

func TestABacklogIsStillConsumedWhileOthersAreAssignedTooMuch(t *testing.T) {
	w := backlog(t, 1, queue.Settings{}, 10_000)
	host := w.leader.machine.host
	host.assigned += assignedMax
	c := w.nodes[4].consume(session.ConsumeOptions{}, true)
	w.await("the backlog", 5*time.Second, c.has(10_000))
	if counted := host.assigned - assignedMax; counted != w.stats().Unacked {
		t.Errorf("%d deliveries are counted, and %d are unsettled", counted, w.stats().Unacked)
	}
}

func TestConsumersThatDoNotReadAreAssignedNoMoreThanTheirGatewayTakes(t *testing.T) {
	w, p := newWorld(t, 1, queue.Settings{}), new(publisher)
	for _, n := range w.nodes[:3] {
		n.machine.host.assigned += assignedMax
	}
	gateway := w.nodes[4]
	gateway.client = session.NewClient(gateway.loop, gateway.mesh, gateway, session.Limits{ReceivingBytes: 256 << 10})
	gateway.meet()
	var deaf []*consumer
	for range 10 {
		deaf = append(deaf, gateway.consume(session.ConsumeOptions{}, false))
	}
	for p.sent < 10_000 {
		p.send(w.nodes[3], 100, 0)
		w.await("confirms", time.Second, p.answered)
	}
	assigned := w.stats().Unacked
	if assigned > 3000 {
		t.Fatalf("%d messages are assigned", assigned)
	}
	reader := w.nodes[3].consume(session.ConsumeOptions{}, true)
	w.await("another gateway to get the rest", 5*time.Second, reader.has(p.sent-assigned))
	reader.Cancel(nil)

	w.elect(w.nodes[1]) // A new leader finds the session congested.
	p.send(w.nodes[3], 100, 0)
	for _, c := range deaf {
		c.eager = true
		for _, d := range c.got {
			d.Passed()
			d.Settle(queue.Ack)
		}
	}
	w.await("the consumers to catch up once they read", 5*time.Second, func() bool { return p.answered() && w.stats().Bytes == 0 })
}

func TestABacklogOfTinyMessagesLeavesEveryCopysMemory(t *testing.T) {
	for _, messages := range []int{300, 1000, 4000} { // All have under 128 KiB.
		w, p := newWorld(t, 1, queue.Settings{}), new(publisher)
		for p.sent < messages {
			p.send(w.nodes[3], 100, 8)
			w.await("confirms", time.Second, p.answered)
		}
		check := func(when string, most uint64) {
			w.RunFor(10 * time.Second)
			for _, n := range w.nodes[:3] {
				line := n.machine.state().Store().Line(queue.FreshLine)
				if held := line.MiddleFrom - line.HeadFrom + line.End - line.TailFrom; held > most {
					t.Errorf("%s, %s has %d of %d messages in memory", when, n.addr, held, messages)
				}
			}
		}
		check("unread", 256)
		c := w.nodes[4].consume(session.ConsumeOptions{Prefetch: 250}, false)
		w.await("deliveries", time.Second, c.has(250))
		check("partly read", 512)
	}
}

func TestALengthLimitIsExactWhileTheHeadIsOnDisk(t *testing.T) {
	for _, s := range []queue.Settings{{MaxLength: queue.LimitOf(4000)}, {MaxBytes: queue.LimitOf(4000 << 10)}} {
		w := backlog(t, 1, s, 4000)
		w.RunFor(5 * time.Second)
		p, count := publisher{sent: 4000}, -1
		p.send(w.nodes[3], 2500, 1016)
		w.nodes[3].queue.Stats(func(s queue.Stats, _ error) { count = s.Ready })
		w.await("the count", time.Second, func() bool { return count >= 0 })
		want(t, count, "4000")

		w.RunFor(10 * time.Second)
		p.send(w.nodes[3], 2500, 1016)
		c := w.nodes[3].consume(session.ConsumeOptions{}, true)
		w.RunFor(5 * time.Second)
		want(t, []int{len(c.got), idOf(c.got[0].Payload)}, "[4000 5000]")
	}
}

func TestConsumersCrowdOthersNearTheLimitWhateverTheirPrefetch(t *testing.T) {
	w, p := newWorld(t, 1, queue.Settings{}), new(publisher)
	gateway := w.nodes[4]
	gateway.client = session.NewClient(gateway.loop, gateway.mesh, gateway, session.Limits{ReceivingBytes: 1 << 20})
	gateway.meet()
	bounded := gateway.consume(session.ConsumeOptions{Prefetch: 30}, false)
	vast := gateway.consume(session.ConsumeOptions{Prefetch: 1000}, false)
	unlimited := gateway.consume(session.ConsumeOptions{}, false)
	expect := func(when string, want ...bool) {
		t.Helper()
		if got := []bool{bounded.CrowdsOthers(), vast.CrowdsOthers(), unlimited.CrowdsOthers()}; !slices.Equal(got, want) {
			t.Errorf("%s: %v, and not %v", when, got, want)
		}
	}
	deliver := func(count int) {
		p.send(w.nodes[3], count, 10_000)
		w.await("the deliveries", 5*time.Second, func() bool { return len(bounded.got)+len(vast.got)+len(unlimited.got) == p.sent })
	}

	deliver(30)
	expect("with room to spare", false, false, false)
	deliver(60)
	expect("near the limit", true, true, true)
	for _, d := range unlimited.got {
		d.Passed()
	}
	expect("after some were written", false, false, false)
}

// The consumer stops reading twice. By the second time its session has a credit, and a backlog to spend it on.
func TestACreditAdmitsNoMoreEmptyMessagesThanItPaysFor(t *testing.T) {
	const limitBytes, messages = 4 << 20, 100_000
	w, p := newWorld(t, 1, queue.Settings{}), new(publisher)
	gateway := w.nodes[4]
	gateway.client = session.NewClient(gateway.loop, gateway.mesh, gateway, session.Limits{ReceivingBytes: limitBytes})
	gateway.meet()
	var deaf []*consumer
	for range 40 {
		deaf = append(deaf, gateway.consume(session.ConsumeOptions{}, false))
	}
	for p.sent < messages {
		p.send(w.nodes[3], 1000, 0)
		w.await("confirms", time.Second, p.answered)
	}
	for _, c := range deaf {
		for _, d := range c.got {
			d.Passed()
			d.Settle(queue.Ack)
		}
	}
	w.RunFor(5 * time.Second)
	held := gateway.client.Stats().ReceivingBytes
	if held < limitBytes || held > 2*limitBytes {
		t.Errorf("the gateway holds %d bytes", held)
	}
}
