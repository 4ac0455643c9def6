package broker

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/raft/member"
)

// fence has the second node stand still until its queues have given up on it.
func (r *rig) fence() {
	l := r.nodes[1].loop.(*virtual.Loop)
	l.Pause()
	r.world.RunFor(8 * time.Second)
	l.Resume()
	r.world.RunFor(3 * time.Second)
}

func TestAFenceGrantsNoFurtherPrefetch(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.fill("q", nil, "1", "2", "3", "4", "5")
	a.do(func(done func(*amqp.Error)) { a.Qos(2, 0, false, done) })
	a.ok(a.consume(Consume{Queue: "q"}))
	r.settle()
	r.fence()
	r.fence()
	wantStrings(t, "deliveries", bodies(a.deliveries), "1", "2")

	a.Settle(2, true, Ack) // It comes too late.
	r.settle()
	wantStrings(t, "deliveries", bodies(a.deliveries), "1", "2", "1*", "2*")
}

// An application that acks in batches would wait for ever if it had to settle first.
func TestAConsumerKeepsWhatItHeldThroughAFence(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.fill("q", nil, "1", "2", "3")
	a.do(func(done func(*amqp.Error)) { a.Qos(4, 0, false, done) })
	a.ok(a.consume(Consume{Queue: "q"}))
	r.settle()
	r.fence()
	a.fill("q", nil, "4", "5")
	wantStrings(t, "deliveries", bodies(a.deliveries), "1", "2", "3", "4")

	a.Settle(4, true, Ack)
	r.settle()
	a.Close(nil)
	r.wantQueue("q", "5*")
}

func TestAMessageThatWasGotBeforeAFenceCanStillBeGivenBack(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.fill("q", nil, "1", "2", "3")
	first := a.mustGet("q", false)
	r.fence()
	second := a.mustGet("q", false)
	a.Settle(first.Tag, false, Requeue)
	wantStrings(t, "gets", bodies([]Delivery{*second, *a.mustGet("q", false)}), "2", "1*")
}

func TestAFencedConsumerWhoseClientHasGoneTakesNothing(t *testing.T) {
	r := newRig(t)
	ghost, successor := r.connect(1), r.connect(0)
	ghost.durable("q", nil)
	ghost.ok(ghost.consume(Consume{Queue: "q"}))
	ghost.gone = true
	r.fence()
	successor.ok(successor.consume(Consume{Queue: "q"}))
	successor.fill("q", nil, "1", "2", "3")
	wantStrings(t, "deliveries", bodies(successor.deliveries), "1", "2", "3")
}

func TestAMessageThatWasGotBeforeARecoveryCanStillBeGivenBack(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.fill("q", nil, "1", "2")
	first := a.mustGet("q", false)
	g := r.groups[r.record("q").Group]
	g.term = member.NextEra(1, 0)
	g.node.loop.Post(g.machine.LeaderChanged)
	r.settle()

	second := a.mustGet("q", false)
	a.Settle(first.Tag, false, Requeue)
	third := a.mustGet("q", false)
	a.Settle(second.Tag, false, Requeue)
	wantStrings(t, "gets", bodies([]Delivery{*second, *third, *a.mustGet("q", false)}), "1*", "1*", "1*")
}

func TestATransactionGivesBackAMessageThatWasGotBeforeARecovery(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.fill("q", nil, "1", "2")
	a.do(a.TxSelect)
	first := a.mustGet("q", false)
	g := r.groups[r.record("q").Group]
	g.term = member.NextEra(1, 0)
	g.node.loop.Post(g.machine.LeaderChanged)
	r.settle()

	second := a.mustGet("q", false)
	a.Settle(first.Tag, false, Requeue)
	a.do(a.TxRollback)
	a.Settle(first.Tag, false, Requeue)
	a.do(a.TxCommit)
	wantStrings(t, "gets", bodies([]Delivery{*second, *a.mustGet("q", false)}), "1*", "1*")
}

// The node must look the queue up, which a cut delays. The client has left by the time that it is found.
func TestAClientThatLeftDuringASlowLookupTakesNothing(t *testing.T) {
	for name, ask := range map[string]func(*app){
		"get":     func(a *app) { a.Get("q", true, func(*Delivery, *amqp.Error) {}) },
		"consume": func(a *app) { a.Consume(Consume{Queue: "q", NoAck: true}, func(string, *amqp.Error) {}) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.connect(0).fill("q", nil, "1", "2")
			ghost := r.connect(1)
			ghost.gone, r.nodes[1].delay = true, 2*time.Second
			ask(ghost)
			r.world.RunFor(10 * time.Second)
			r.wantQueue("q", "1", "2")
		})
	}
}

func TestAClientThatWaitsThroughASlowLookupIsServed(t *testing.T) {
	r := newRig(t)
	r.connect(0).fill("q", nil, "1", "2")
	a := r.connect(1)
	r.nodes[1].delay = 2 * time.Second
	got := a.mustGet("q", false)
	delete(r.nodes[1].cache, "q")
	a.ok(a.consume(Consume{Queue: "q"}))
	r.settle()
	wantStrings(t, "deliveries", bodies(append([]Delivery{*got}, a.deliveries...)), "1", "2")
}

func TestASlowGetThatMeetsWhatItsChannelHoldsPingsOnce(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.fill("q", nil, "1", "2", "3", "4")
	for range 3 {
		a.mustGet("q", false)
	}
	r.fence()
	delete(r.nodes[1].cache, "q")
	r.nodes[1].delay = time.Second
	wantStrings(t, "the get", bodies([]Delivery{*a.mustGet("q", false)}), "4")
	if a.pings != 1 {
		t.Errorf("%d pings", a.pings)
	}
}

func TestAConsumerKeepsWhatItHasSettledInAnOpenTransactionThroughAFence(t *testing.T) {
	for _, rollsBack := range []bool{true, false} {
		r := newRig(t)
		a := r.connect(1)
		a.fill("q", nil, "1", "2")
		a.do(a.TxSelect)
		a.ok(a.consume(Consume{Queue: "q"}))
		r.settle()
		a.Settle(1, false, Ack)
		r.fence()
		if rollsBack {
			a.do(a.TxRollback)
			r.fence()
			a.Settle(1, false, Ack)
		}
		a.do(a.TxCommit)
		r.settle()
		wantStrings(t, "deliveries", bodies(a.deliveries), "1", "2")
		a.Close(nil)
		r.wantQueue("q", "2*")
	}
}

func TestACommitThatFailsCostsWhatTheChannelHoldsNoAttempt(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.fill("q", amqp.Table{"x-delivery-limit": 0}, "1")
	a.durable("results", nil)
	a.ok(a.consume(Consume{Queue: "q"}))
	a.do(a.TxSelect)
	r.groups[r.record("results").Group].stalled = true
	a.send("", "results", "r")
	wantRefusal(t, a.try(a.TxCommit), "406 partial")
	a.Close(nil)
	r.wantQueue("q", "1*")
}

func TestAGetDoesNotRepeatWhatItsOpenTransactionHasSettledBeforeAFence(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.fill("q", nil, "1", "2")
	a.do(a.TxSelect)
	a.Settle(a.mustGet("q", false).Tag, false, Ack)
	r.fence()
	wantStrings(t, "gets", bodies([]Delivery{*a.mustGet("q", false)}), "2")
	a.do(a.TxCommit)
	a.Close(nil)
	r.wantQueue("q", "2*")
}

func TestAConsumerIsNotSentWhatItStillHoldsAfterAFenceAndARetryElsewhere(t *testing.T) {
	r := newRig(t)
	a, other := r.connect(1), r.connect(0)
	a.fill("q", amqp.Table{"x-delayed-retry-type": "all", "x-delayed-retry-min": 1000}, "1")
	a.ok(a.consume(Consume{Queue: "q"}))
	r.settle()
	l := r.nodes[1].loop.(*virtual.Loop)
	l.Pause()
	r.world.RunFor(12 * time.Second)
	other.Settle(other.mustGet("q", false).Tag, false, Requeue)
	l.Resume()
	r.world.RunFor(5 * time.Second)
	wantStrings(t, "deliveries", bodies(a.deliveries), "1")

	a.Settle(1, false, Ack)
	r.settle()
	a.Close(nil)
	r.wantQueue("q")
}
