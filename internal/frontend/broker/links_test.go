package broker

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
)

// Refused implements SessionSink.
func (a *app) Refused(err *amqp.Error) { a.failed = err }

func (r *rig) beginSession(node int) *app {
	a := r.connect(node)
	a.Channel = a.conn.OpenSession(a)
	return a
}

func (a *app) attach(queue string) *Subscription {
	s, err := call(a, func(done func(*Subscription, *amqp.Error)) { a.Subscribe(Consume{Queue: queue, Tag: queue}, done) })
	a.ok(err)
	return s
}

func TestMessagesBeyondALoweredCreditGoBackUnflaggedAndUncharged(t *testing.T) {
	r := newRig(t)
	a := r.beginSession(1)
	a.fill("q", amqp.Table{"x-delivery-limit": 0}, "1", "2", "3", "4")
	s := a.attach("q")
	s.SetCredit(4)
	r.world.RunUntil(time.Second, func() bool {
		stats, _ := r.host.Stats(r.record("q").Group)
		return stats.Unacked == 4
	})
	s.SetCredit(1)
	r.settle()
	wantStrings(t, "deliveries", bodies(a.deliveries), "1")
	s.SetCredit(1)
	r.settle()
	a.Settle(2, true, Ack)
	r.settle()
	wantStrings(t, "deliveries", bodies(a.deliveries), "1", "2")
	r.wantQueue("q", "3", "4")
}

func TestAFenceNeitherGrantsNorUsesCredit(t *testing.T) {
	r := newRig(t)
	a := r.beginSession(1)
	a.fill("q", nil, "1", "2")
	a.attach("q").SetCredit(3)
	r.settle()
	r.fence()
	a.fill("q", nil, "3", "4")
	wantStrings(t, "deliveries", bodies(a.deliveries), "1", "2", "3")
	r.wantQueue("q", "4")
}

func TestADrainWaitsThroughAnOutageAndForAShutWindow(t *testing.T) {
	r := newRig(t)
	a, large := r.beginSession(1), string(make([]byte, 1<<20))
	a.fill("q", nil, large, large, large, large, large)
	s, delivered := a.attach("q"), -1
	r.net.Lose = func(_, _ string) bool { return true }
	s.SetCredit(10)
	r.world.RunFor(10 * time.Second)
	s.Drain(func() { delivered = len(a.deliveries) })
	r.world.RunFor(2 * time.Minute)
	r.net.Lose = nil
	if r.world.RunFor(time.Minute); delivered != 5 {
		t.Errorf("the drain ended after %d of 5 messages", delivered)
	}
}

func TestALinkToAQueueWithoutAMajorityHoldsUpNoOther(t *testing.T) {
	r := newRig(t)
	a := r.beginSession(1)
	a.durable("stalled", nil)
	a.durable("q", nil)
	r.groups[r.record("stalled").Group].stalled = true
	var refusal *amqp.Error
	a.Subscribe(Consume{Queue: "stalled"}, func(_ *Subscription, err *amqp.Error) { refusal = err })
	a.send("", "q", "1")
	r.settle()
	a.wantConfirms("+")
	r.world.RunFor(time.Minute)
	wantRefusal(t, refusal, "541 majority")
	a.send("", "q", "2")
	r.settle()
	a.wantConfirms("++")
}

// drain returns how many messages a drain has brought when it ends, or -1 if it does not end.
func (a *app) drain(s *Subscription, credit int, meanwhile func()) int {
	before, count := len(a.deliveries), -1
	s.SetCredit(credit)
	s.Drain(func() { count = len(a.deliveries) - before })
	meanwhile()
	a.r.world.RunFor(5 * time.Second)
	return count
}

func TestADrainAfterAFenceBringsTheMessagesThatWait(t *testing.T) {
	r := newRig(t)
	a := r.beginSession(1)
	a.fill("q", nil, "1", "2", "3", "4", "5")
	s := a.attach("q")
	a.drain(s, 2, r.settle)
	r.fence()
	if got := [2]int{a.drain(s, 2, r.settle), a.drain(s, 2, r.settle)}; got != [2]int{2, 1} {
		t.Errorf("the drains brought %v", got)
	}
}

func TestADrainWaitsForTheAckThatFreesAKey(t *testing.T) {
	r := newRig(t)
	a := r.beginSession(1)
	a.durable("results", nil)
	a.durable("q", amqp.Table{"x-group-header": "k"})
	for range 2 {
		a.sendWith("", "q", "job", amqp.Properties{Headers: amqp.Table{"k": 1}})
	}
	s, results := a.attach("q"), r.groups[r.record("results").Group]
	a.drain(s, 1, r.settle)
	results.stalled = true
	a.send("", "results", "result")
	a.Settle(1, false, Ack)
	if n := a.drain(s, 2, func() { r.settle(); results.resume() }); n != 1 {
		t.Errorf("the drain brought %d messages", n)
	}
}

func TestADrainDoesNotWaitForAMessageThatItsClientHasYetToFinish(t *testing.T) {
	for _, args := range []amqp.Table{nil, {"x-group-header": "k"}} {
		r := newRig(t)
		a := r.beginSession(1)
		a.durable("q", args)
		a.sendWith("", "q", "job", amqp.Properties{Headers: amqp.Table{"k": 1}})
		s := a.attach("q")
		a.drain(s, 1, r.settle)
		unfinished := a.AnnounceTransfer()
		a.Settle(1, false, Ack)
		if n := a.drain(s, 2, r.settle); n != 0 {
			t.Errorf("with %v the drain brought %d messages", args, n)
		}
		a.CallOffTransfer(unfinished, false)
		r.settle()
		a.conn.Close(nil)
		r.settle()
		r.wantQueue("q", "job*")
	}
}

func TestADrainDoesNotWaitForAnAckThatFreesNothing(t *testing.T) {
	w := newJobSession(t, sender{}, nil)
	w.r.stall("results")
	if w.work("ra"); w.drain(w.jobs, 2, w.r.settle) != 0 {
		t.Error("the drain waits for another queue's outage")
	}
}

func TestADrainWaitsForTheAckOfASuspect(t *testing.T) {
	r := newRig(t)
	a := r.beginSession(1)
	a.durable("results", nil)
	a.fill("in", amqp.Table{"x-crash-blames": "oldest"}, "1", "2")
	r.crashOn(func(*app) {})
	s := a.attach("in")
	a.drain(s, 1, r.settle)
	resume := r.stall("results")
	a.send("", "results", "result")
	a.Settle(1, false, Ack)
	if n := a.drain(s, 2, func() { r.settle(); resume() }); n != 1 {
		t.Errorf("the drain brought %d messages", n)
	}
}

func TestADrainEndsWhileAnotherLinkOfItsSessionHoldsASuspect(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.Channel = a.conn.OpenSession(&holder{app: a})
	a.fill("in", amqp.Table{"x-crash-blames": "oldest"}, "1", "2")
	r.crashOn(func(*app) {})
	a.drain(a.attach("in"), 1, r.settle)
	other, err := call(a, func(done func(*Subscription, *amqp.Error)) { a.Subscribe(Consume{Queue: "in", Tag: "other"}, done) })
	a.ok(err)
	if n := a.drain(other, 1, r.settle); n != 0 {
		t.Errorf("beside the suspect the drain brought %d messages", n)
	}
	a.Settle(1, false, Ack)
	if n := a.drain(other, 1, r.settle); n != 1 {
		t.Errorf("after its ack the drain brought %d messages", n)
	}
}

func TestADrainWaitsForTheHandoverOfASingleActiveConsumer(t *testing.T) {
	r := newRig(t)
	first, a := r.connect(0), r.beginSession(1)
	first.fill("q", amqp.Table{"x-single-active-consumer": true}, "1", "2")
	first.do(func(done func(*amqp.Error)) { first.Qos(1, 0, false, done) })
	first.ok(first.consume(Consume{Queue: "q", Tag: "c"}))
	s := a.attach("q")
	r.settle()
	first.do(func(done func(*amqp.Error)) { first.Cancel("c", done) })
	if n := a.drain(s, 5, r.settle); n != 1 {
		t.Errorf("the drain brought %d messages", n)
	}
}

func TestADetachChargesOnlyWhatItsClientCanHaveSeen(t *testing.T) {
	r := newRig(t)
	a := r.beginSession(1)
	a.fill("q", amqp.Table{"x-delivery-limit": 0}, "seen", "written later")
	s := a.attach("q")
	a.drain(s, 2, r.settle)
	s.Stop(2)
	a.do(func(done func(*amqp.Error)) { s.Close(1, done) })
	r.wantQueue("q", "written later*")
}

func TestADetachDoesNotCopyTheDeliveriesOfOtherLinks(t *testing.T) {
	const held = 20_000
	r := newRig(t)
	a := r.beginSession(1)
	a.fill("busy", nil, slices.Repeat([]string{"m"}, held)...)
	a.durable("idle", nil)
	a.attach("busy").SetCredit(held)
	idle := a.attach("idle")
	r.world.RunUntil(time.Minute, func() bool { return len(a.deliveries) == held })
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	idle.Stop(0)
	runtime.ReadMemStats(&after)
	if bytes := after.TotalAlloc - before.TotalAlloc; bytes > 50*held || len(a.deliveries) != held {
		t.Errorf("a detach beside %d deliveries allocated %d bytes", len(a.deliveries), bytes)
	}
}
