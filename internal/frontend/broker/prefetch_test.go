package broker

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
)

func (a *app) qos(count int, global bool) {
	a.do(func(done func(*amqp.Error)) { a.Qos(count, 0, global, done) })
}

func (a *app) consumeBacklog(name string, count int) {
	var messages []string
	for i := range count {
		messages = append(messages, fmt.Sprint(name, i))
	}
	a.fill(name, nil, messages...)
	a.ok(a.consume(Consume{Queue: name, Tag: name}))
}

// The counts are those that RabbitMQ 4.0.5 gave, with classic queues of 20 messages.
func TestQosIsRabbitMQs(t *testing.T) {
	type qos struct {
		count  int
		global bool
	}
	consume := qos{count: -1}
	for _, scene := range []struct {
		steps []qos
		want  []int
	}{
		{[]qos{{2, false}, consume, {5, false}}, []int{0, 2, 2}},
		{[]qos{{2, true}, consume, {5, true}, consume, {0, true}}, []int{0, 2, 5, 5, 40}},
		{[]qos{consume, {5, true}, consume}, []int{20, 20, 20}},
		{[]qos{{3, false}, {5, true}, consume, consume}, []int{0, 0, 3, 5}},
		{[]qos{{5, true}, {3, false}, consume, consume}, []int{0, 0, 3, 6}},
		{[]qos{{2, true}, consume, {5, false}}, []int{0, 2, 20}},
	} {
		r := newRig(t)
		a := r.connect(1)
		var got []int
		for i, step := range scene.steps {
			if step == consume {
				a.consumeBacklog(fmt.Sprint("q", i), 20)
			} else {
				a.qos(step.count, step.global)
			}
			r.world.RunFor(time.Second)
			got = append(got, len(a.deliveries))
		}
		if !slices.Equal(got, scene.want) {
			t.Errorf("%v: %v deliveries, want %v", scene.steps, got, scene.want)
		}
	}
}

func TestAnAckMakesRoomOnlyOnceItIsCommitted(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.qos(1, true)
	a.consumeBacklog("a", 5)
	a.consumeBacklog("b", 5)
	a.do(a.TxSelect)
	var got []int
	for _, end := range []func(done func(*amqp.Error)){a.TxRollback, a.TxCommit} {
		a.Settle(a.deliveries[0].Tag, false, Ack)
		r.world.RunFor(time.Second)
		got = append(got, len(a.deliveries))
		a.do(end)
		r.world.RunFor(time.Second)
		got = append(got, len(a.deliveries))
	}
	if want := []int{1, 1, 1, 2}; !slices.Equal(got, want) {
		t.Errorf("%v deliveries, want %v", got, want)
	}
}

func TestABusyChannelLeavesMessagesToOthers(t *testing.T) {
	r := newRig(t)
	busy, idle := r.connect(1), r.connect(0)
	busy.qos(1, true)
	busy.consumeBacklog("a", 1)
	busy.consumeBacklog("b", 2)
	r.world.RunFor(time.Second)
	idle.ok(idle.consume(Consume{Queue: "b"}))
	r.settle()
	wantStrings(t, "busy", bodies(busy.deliveries), "a0")
	wantStrings(t, "idle", bodies(idle.deliveries), "b0", "b1")
}

func TestQueuesTakeTurnsUnderAGlobalPrefetch(t *testing.T) {
	for _, work := range []time.Duration{time.Millisecond, 200 * time.Millisecond, 5 * time.Second} {
		r := newRig(t)
		a := r.connect(1)
		a.qos(1, true)
		for _, name := range []string{"a", "b", "c"} {
			a.consumeBacklog(name, 10)
		}
		taken := map[string]int{}
		for i := range 30 {
			r.world.RunUntil(time.Second, func() bool { return len(a.deliveries) > i })
			r.world.RunFor(work)
			if len(a.deliveries) != i+1 {
				t.Fatalf("work of %v: after %d acks there are %d deliveries", work, i, len(a.deliveries))
			}
			d := a.deliveries[i]
			wantStrings(t, "the next of its queue", bodies(a.deliveries[i:]), fmt.Sprint(d.ConsumerTag, taken[d.ConsumerTag]))
			taken[d.ConsumerTag]++
			if i == 11 && min(taken["a"], taken["b"], taken["c"]) < 2 {
				t.Errorf("work of %v: the first twelve were %v", work, taken)
			}
			a.Settle(d.Tag, false, Ack)
		}
	}
}

func TestWhatAChannelHeldBackIsNotAnAttempt(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.qos(1, true)
	a.consumeBacklog("a", 1)
	a.consumeBacklog("b", 2)
	a.Close(nil)
	r.settle()
	r.wantQueue("a", "a0*")
	r.wantQueue("b", "b0", "b1")
}

func TestQosWaitsOnlyIfItMakesManyCommands(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("q", nil)
	answeredAtOnce := func(count int) bool {
		answered := false
		a.Qos(count, 0, true, func(*amqp.Error) { answered = true })
		atOnce := answered
		r.settle()
		if !answered {
			t.Fatal("basic.qos was not answered")
		}
		return atOnce
	}
	for range unappliedMax {
		a.ok(a.consume(Consume{Queue: "q"}))
	}
	if !answeredAtOnce(1) {
		t.Error("it waited with few consumers")
	}
	a.ok(a.consume(Consume{Queue: "q"}))
	if answeredAtOnce(2) {
		t.Error("it did not wait with many")
	}
}

func TestQosOverManyConsumersEndsTheTurnEvenWithoutCommands(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("q", nil)
	for range passPromptMax + 1 {
		a.ok(a.consume(Consume{Queue: "q", NoAck: true}))
	}
	r.wantAnswerInALaterTurn(t, func(done func(*amqp.Error)) { a.Qos(1, 0, true, done) })
}

func TestARollbackOfManyDeliveriesEndsTheTurn(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.consumeBacklog("q", passPromptMax+1)
	a.do(a.TxSelect)
	r.settle()
	a.Settle(0, true, Ack)
	r.wantAnswerInALaterTurn(t, a.TxRollback)
}

func (r *rig) wantAnswerInALaterTurn(t *testing.T, start func(done func(*amqp.Error))) {
	t.Helper()
	answers := 0
	start(func(*amqp.Error) { answers++ })
	atOnce := answers
	r.settle()
	if atOnce != 0 || answers != 1 {
		t.Errorf("%d answers at once and %d in all, want 0 and 1", atOnce, answers)
	}
}

// A pass over all that the channel holds, for each of thousands of consumers, would stop the node.
func TestWhatOneConsumerGivesBackLeavesTheOthersAlone(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.qos(2, true)
	for _, name := range []string{"a", "b", "c", "d"} {
		a.durable(name, nil)
		a.ok(a.consume(Consume{Queue: name, Tag: name}))
	}
	for _, body := range []string{"a1", "a2", "b1", "c1", "d1", "c2", "b2"} {
		a.send("", body[:1], body)
		r.world.RunFor(10 * time.Millisecond)
	}
	turns := len(a.limiter.withheld)
	a.do(func(done func(*amqp.Error)) { a.Cancel("c", done) })
	if len(a.limiter.withheld) != turns {
		t.Errorf("the list of %d held deliveries was rewritten", turns)
	}
	a.Settle(2, true, Ack)
	a.Settle(4, true, Ack)
	wantStrings(t, "deliveries", bodies(a.deliveries), "a1", "a2", "b1", "d1", "b2")
	r.wantQueue("c", "c1", "c2")
}

func TestACrowdOfConsumersGivesBackOverManyTurns(t *testing.T) {
	const consumers, limit = 700, 10
	r := newRig(t)
	a := r.connect(1)
	a.qos(limit, true)
	a.durable("q", nil)
	for range consumers {
		a.ok(a.consume(Consume{Queue: "q"}))
	}
	for range consumers * limit {
		a.send("", "q", "")
	}
	most := 0
	for step := 0; step < 5000 && a.limiter.paused.Len() < consumers; step++ {
		before := a.limiter.paused.Len()
		r.world.RunFor(time.Millisecond)
		most = max(most, a.limiter.paused.Len()-before)
	}
	if paused := a.limiter.paused.Len(); paused != consumers || most > consumers/3 || len(a.deliveries) != limit {
		t.Errorf("%d consumers were paused, %d of them at once, and the client got %d messages", paused, most, len(a.deliveries))
	}
}

// The run is cut either as it arrives, or as the channel gains room for its start.
func TestAGlobalPrefetchKeepsAKeysOrderWhenItsRunIsGivenBack(t *testing.T) {
	for _, others := range []int{3, 4} {
		r := newRig(t)
		a, worker := r.connect(1), r.connect(1)
		a.fill("scans", amqp.Table{"x-group-routing-key": true, "x-group-prefetch": 10}, "0", "1", "2", "3", "4")
		first := a.mustGet("scans", false)
		worker.qos(4, true)
		worker.consumeBacklog("reports", others)
		worker.ok(worker.consume(Consume{Queue: "scans", Tag: "scans"}))
		a.Settle(first.Tag, false, Ack)
		if r.world.RunFor(50 * time.Millisecond); others == 4 {
			worker.Settle(1, false, Ack)
			r.world.RunFor(50 * time.Millisecond)
		}
		wantStrings(t, "the start of the run", bodies(worker.deliveries[others:]), "1")
		worker.Settle(worker.deliveries[others].Tag, false, Requeue)
		for range 4 {
			r.settle()
			worker.Settle(worker.deliveries[len(worker.deliveries)-1].Tag, false, Ack)
		}
		wantStrings(t, "the key's messages", bodies(worker.deliveries[others+1:]), "1*", "2", "3", "4")
	}
}
