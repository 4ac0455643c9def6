package queuehost

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
)

const ms = time.Millisecond

func want(t *testing.T, got any, want string) {
	t.Helper()
	if fmt.Sprint(got) != want {
		t.Fatalf("got %v, want %v", got, want)
	}
}

// holding returns a world in which a consumer on node 3 holds messages 0 and 1,
// and message 2 is ready.
func holding(t *testing.T, s queue.Settings) (*world, *consumer) {
	w := newWorld(t, 1, s)
	new(publisher).send(w.nodes[5], 3, 0)
	c := w.nodes[3].consume(session.ConsumeOptions{Prefetch: 2}, false)
	w.await("delivery", 50*ms, c.has(2))
	return w, c
}

func TestSlowQueueCostsOneEntryAMessage(t *testing.T) {
	for _, load := range []struct{ perSecond, prefetch int }{{5, 100}, {5, 1}, {1, 100}, {100, 100}} {
		w := newWorld(t, 1, queue.Settings{})
		c := w.nodes[3].consume(session.ConsumeOptions{Prefetch: load.prefetch}, true)
		w.RunFor(time.Second)
		var p publisher
		before := len(w.log)
		for range 1000 {
			p.send(w.nodes[4], 1, 0)
			w.RunFor(time.Duration(w.Rand().ExpFloat64() * float64(time.Second) / float64(load.perSecond)))
		}
		w.await("delivery", 10*ms, c.has(1000))
		entries := float64(len(w.log)-before) / 1000
		t.Logf("%+v: %.3f entries a message", load, entries)
		if len(c.got) != 1000 || load.perSecond >= 5 && entries > 1.15 {
			t.Errorf("%+v: %d deliveries, at %.2f entries each", load, len(c.got), entries)
		}
		w.RunFor(5 * time.Second)
		if w.stats().Unacked != 0 || w.leader.machine.leader.timer.Pending() {
			t.Errorf("the queue is not idle: %+v", w.stats())
		}
	}
}

// Raft takes an entry beyond its limit only while nothing else is uncommitted. A stamp in an
// entry of its own, ahead of each attempt, would keep such a message out for good.
func TestAStampRidesWithALargeMessage(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	var p publisher
	w.slowness = time.Second // The lease grows, and then each entry has a new length for it.
	p.send(w.nodes[4], 1, 0)
	w.await("the first confirm", 10*time.Second, p.answered)
	w.slowness = 20 * ms
	for range 3 {
		before := len(w.log)
		p.send(w.nodes[4], 1, 2*entryBytes)
		if w.await("a confirm", time.Second, p.answered); len(w.log) != before+1 {
			t.Errorf("the message took %d entries", len(w.log)-before)
		}
	}
}

func TestConfirmsResumeAsSoonAsThereIsALeader(t *testing.T) {
	for name, fail := range map[string]func(*world){
		"killed":      func(w *world) { w.nodes[0].kill() },
		"cut off":     func(w *world) { w.cut["n0"] = true },
		"handed over": func(*world) {},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, queue.Settings{})
			var p publisher
			p.send(w.nodes[3], 1, 0)
			w.await("a confirm", 10*ms, p.answered)
			fail(w)
			w.elect(nil)
			p.send(w.nodes[3], 1, 0)
			w.RunFor(1400 * ms)
			w.elect(w.nodes[1])
			start := w.Now()
			w.await("a confirm", 10*ms, p.answered)
			t.Log("confirmed after", w.Now()-start)
			want(t, p.answers, "[<nil> <nil>]")
		})
	}
}

func TestPublishWaitsForBootstrap(t *testing.T) {
	w := emptyWorld(t, 1, queue.Settings{})
	var p publisher
	p.send(w.nodes[3], 1, 0)
	w.RunFor(15 * ms)
	w.found()
	w.await("a confirm", 30*ms, p.answered)
	want(t, p.answers, "[<nil>]")
}

func TestUnconfiguredQueueServesNothing(t *testing.T) {
	w := emptyWorld(t, 1, queue.Settings{})
	n := w.nodes[0]
	n.machine = n.host.Machine(n)
	w.elect(n)
	var p publisher
	p.send(w.nodes[3], 2, 0)
	w.RunFor(3 * time.Second)
	want(t, p.answers, "[]")
	n.host.Configure(group, 1, queue.Since{}, queue.Settings{MaxLength: queue.LimitOf(1), Overflow: queue.RejectPublish})
	w.await("answers", 10*ms, p.answered)
	want(t, p.answers, "[<nil> queue is full]")
}

func TestOutageNacksPublishesButKeepsAcks(t *testing.T) {
	w, c := holding(t, queue.Settings{})
	w.elect(nil)
	p := publisher{sent: 3, answers: make([]error, 3)}
	p.send(w.nodes[3], 1, 0)
	c.got[0].Settle(queue.Ack)
	w.RunFor(10 * ms)
	p.send(w.nodes[3], 1, 0)
	w.await("nacks", 32*time.Second, p.answered)
	want(t, p.answers[3:], "[queue did not answer queue did not answer]")

	c.eager = true
	w.elect(w.nodes[2])
	p.send(w.nodes[3], 1, 0)
	w.await("delivery", 50*ms, c.has(4))
	want(t, c, "[0 1 2 5]")
}

func TestNewConsumerDoesNotOvertakeADeadGateway(t *testing.T) {
	for name, fail := range map[string]func(*world, *consumer){
		"killed":   func(w *world, _ *consumer) { w.nodes[3].kill() },
		"cut off":  func(w *world, _ *consumer) { w.cut["n3"] = true },
		"rebooted": func(w *world, _ *consumer) { w.nodes[3].kill(); w.nodes[3].restart() },
		"slow to release": func(w *world, c *consumer) {
			w.nodes[3].loop.Pause()
			c.Release(queue.Return)
			w.After(300*ms, w.nodes[3].loop.Resume)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, old := holding(t, queue.Settings{})
			fail(w, old)
			c := w.nodes[4].consume(session.ConsumeOptions{}, true)
			w.await("delivery", 2*time.Second, c.has(3))
			want(t, c, "[0* 1* 2]")
			want(t, c.got[0].Attempts, "0")
		})
	}
}

func TestFalselyFencedGatewayResubscribes(t *testing.T) {
	w, c := holding(t, queue.Settings{})
	w.cut["n3"] = true
	w.RunFor(4 * time.Second)
	want(t, w.stats().Consumers, "1")
	w.RunFor(4 * time.Second)
	want(t, w.stats().Consumers, "0")
	w.elect(w.nodes[1])
	w.cut["n3"] = false
	w.await("a subscription", 2*time.Second, func() bool { return w.stats().Consumers == 1 })
	w.RunFor(2 * time.Second)
	want(t, c, "[0 1]") // These fill its prefetch, although the queue has taken them back.
	c.got[0].Settle(queue.Ack)
	w.RunFor(2 * time.Second)
	want(t, c, "[0 1 0*]")
	c.got[1].Settle(queue.Ack)
	w.RunFor(2 * time.Second)
	want(t, c, "[0 1 0* 1*]")
	want(t, c.ended, "<nil>")
}

func TestMovesRedeliverNothing(t *testing.T) {
	w, c := holding(t, queue.Settings{})
	for i := range 6 {
		w.elect(w.nodes[i%3])
		w.RunFor(40 * time.Second)
	}
	c.got[1].Settle(queue.Ack)
	w.await("delivery", 10*ms, c.has(3))
	want(t, c, "[0 1 2]")
}

func TestCancelKeepsWhatWasDelivered(t *testing.T) {
	w, c := holding(t, queue.Settings{})
	c.got[0].Settle(queue.Ack) // That sends message 2 on its way.
	c.Cancel(nil)
	next := w.nodes[3].consume(session.ConsumeOptions{}, true)
	w.RunFor(time.Second)
	c.Release(queue.Requeue)
	w.RunFor(time.Second)
	want(t, []any{c, next, next.got[1].Attempts}, "[[0 1] [2 1*] 1]")
}

func TestGet(t *testing.T) {
	w, _ := holding(t, queue.Settings{})
	var got []string
	for range 2 {
		w.nodes[4].queue.Get(true, func(d *session.Delivery, ready int, err error) {
			if got = append(got, fmt.Sprint(d != nil, ready, err)); d != nil {
				d.Passed()
			}
		})
		w.RunFor(20 * ms)
	}
	want(t, got, "[true 0 <nil> false 0 <nil>]")
	w.RunFor(3 * time.Minute)
	want(t, []int{w.stats().Unacked, w.nodes[4].client.Stats().Sessions}, "[2 0]")
}

func TestRequestsFailInAnOutageAndLeaveNothingBehind(t *testing.T) {
	w, _ := holding(t, queue.Settings{})
	n := w.nodes[4]
	c := n.consume(session.ConsumeOptions{}, true)
	w.await("a subscription", 10*ms, func() bool { return w.stats().Consumers == 2 })
	w.cut["n4"] = true // It never hears that the Consume applied.
	w.elect(nil)
	var answers []any
	n.queue.Purge(always, func(dropped int, err error) { answers = append(answers, dropped, err) })
	w.RunFor(32 * time.Second)
	want(t, c.ended, "queue did not answer")

	w.cut["n4"] = false
	w.elect(w.nodes[1])
	n.queue.Stats(func(s queue.Stats, err error) { answers = append(answers, s.Ready, s.Consumers, err) })
	w.RunFor(3 * time.Second)
	want(t, []any{answers, c}, "[[0 queue did not answer 1 1 <nil>] []]")
}

func TestIdleHandleSurvivesAMoveOffDeadMachines(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	n := w.nodes[3]
	n.queue = n.client.Queue(group, w.members()[:1])
	var p publisher
	p.send(n, 1, 0)
	w.RunFor(2 * time.Minute)
	w.cut["n0"] = true
	w.elect(w.nodes[1])
	w.RunFor(time.Minute)
	p.send(n, 1, 0)
	w.await("a confirm", 10*ms, p.answered)
}

func TestSlowReaderHoldsOneWindow(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	var p publisher
	p.send(w.nodes[4], 200, 64<<10)
	p.send(w.nodes[4], 1, 16<<20)
	c := w.nodes[3].consume(session.ConsumeOptions{AutoAck: true}, false)
	w.RunFor(2 * time.Second)
	want(t, []int{len(p.answers), len(c.got)}, "[201 32]")
	c.eager = true
	for _, d := range c.got {
		d.Passed()
	}
	w.await("an empty queue", 3*time.Second, func() bool { return w.stats().Bytes == 0 && c.has(201)() })
}

func TestSealTellsEveryone(t *testing.T) {
	w, c := holding(t, queue.Settings{})
	var answers []any
	for _, ifUnused := range []bool{true, false, false} {
		w.nodes[4].queue.Seal(session.SealOptions{IfUnused: ifUnused}, always, func(n int, err error) { answers = append(answers, n, err) })
	}
	var p publisher
	claimed := func() bool { return w.leader.machine.state().Session(w.nodes[4].mesh.Self()) != nil }
	w.await("the proposal of the seals", 10*ms, func() bool { return claimed() && len(w.proposed) > 0 })
	p.send(w.nodes[4], 1, 0)
	w.RunFor(10 * ms)
	want(t, answers, "[0 queue has consumers 1 <nil> 0 queue was deleted]")
	want(t, []any{p.answers, c.ended, w.sealedSaid}, "[[queue was deleted] queue was deleted 1]")
}

func TestGoneOnlyIfCertainlyNotApplied(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	w.hearOldLeader(w.nodes[4]) // So its publish is sent, and refused.
	var unsure, sure publisher
	unsure.send(w.nodes[3], 1, 0)
	w.await("a proposal", 10*ms, func() bool { return len(w.proposed) > 0 })
	w.deleted = true
	for _, n := range w.nodes[:3] {
		n.machine.Close()
		n.machine = nil
	}
	sure.send(w.nodes[4], 1, 0)
	w.RunFor(50 * ms)
	want(t, []any{unsure.answers, sure.answers}, "[[queue did not answer] [queue was deleted]]")
}

// FuzzMessages gives both ends bytes that start like a message of their session.
func FuzzMessages(f *testing.F) {
	publish := queue.Command{Verb: queue.Publish, Data: []byte("00000009")}
	delivery := protocol.Delivery{Number: 3, Consumer: 1, Payload: publish.Data}
	f.Add(byte(protocol.KindRequest), publish.Append((&protocol.Request{First: 2, Count: 1, Rewind: true}).Append(nil)))
	f.Add(byte(protocol.KindUnknown), []byte{})
	f.Add(byte(protocol.KindUpdate), delivery.Append((&protocol.Update{Term: 1, Applied: 1, Fences: 1, Probe: 9, ConsumerTimeout: 1}).Append(nil)))
	f.Add(byte(protocol.KindRedirect), (&protocol.Redirect{First: 1, Count: 9, Leader: 5}).Append(nil))
	f.Fuzz(func(t *testing.T, kind byte, rest []byte) {
		w, _ := holding(t, queue.Settings{})
		w.exchange(w.nodes[3], protocol.Kind(kind), rest)
		w.RunFor(2 * time.Second)
	})
}

// Chaos seed 4058. A client gave up on a node that was cut off, and subscribed
// elsewhere. When the node returns it still has the Consume to send.
func TestAConsumerThatWasCancelledBeforeItBeganTakesNothing(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	w.cut["n3"] = true
	abandoned := w.nodes[3].consume(session.ConsumeOptions{}, false)
	new(publisher).send(w.nodes[3], 4, 0)
	w.RunFor(2 * time.Second)
	abandoned.Release(queue.Return)
	c := w.nodes[4].consume(session.ConsumeOptions{}, true)
	w.RunFor(time.Second)
	clear(w.cut)
	w.await("delivery", 5*time.Second, c.has(4))
	want(t, c, "[0 1 2 3]")
}

func TestFiguresLeaveOutAcksThatAreOnTheirWay(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	c := w.nodes[4].consume(session.ConsumeOptions{}, false)
	var p publisher
	p.send(w.nodes[3], 10, 0)
	w.await("deliveries", time.Second, c.has(10))
	for _, d := range c.got[:7] {
		d.Settle(queue.Ack)
	}
	w.leader.host.Figures(group)
	w.RunFor(10 * ms)
	figures, _ := w.leader.host.Figures(group)
	want(t, []int{w.stats().Unacked, figures.Unacked}, "[10 3]")
}

func TestFiguresCountMessagesThatAreOnTheirWayBack(t *testing.T) {
	for name, giveBack := range map[string]func(*consumer){
		"a close": func(c *consumer) { c.Release(queue.Requeue) },
		"a requeue": func(c *consumer) {
			for _, d := range c.got {
				d.Settle(queue.Requeue)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, queue.Settings{})
			c := w.nodes[4].consume(session.ConsumeOptions{}, false)
			new(publisher).send(w.nodes[3], 10, 0)
			w.await("deliveries", time.Second, c.has(10))
			w.nodes[3].consume(session.ConsumeOptions{}, false)
			w.RunFor(100 * ms)
			w.leader.host.Figures(group)
			giveBack(c)
			w.RunFor(time.Second)
			figures, _ := w.leader.host.Figures(group)
			want(t, figures.Ready+figures.Unacked, "10")
		})
	}
}
