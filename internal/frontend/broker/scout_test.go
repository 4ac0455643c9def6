package broker

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
)

func TestAQueueDeletedBeforeThePublishFailsNoCommit(t *testing.T) {
	r := newRig(t)
	a, janitor := newBiller(r, nil, "1"), r.connect(0)
	janitor.ok(refusal(janitor.delete("out", false, false))) // The worker's node keeps the record.
	r.settle()
	a.bill("out")
	a.do(a.TxCommit)
}

func TestTransactionsOfOneNodeShareTheirQuestionsAboutAQueue(t *testing.T) {
	r := newRig(t)
	var workers []*app
	for range 10 {
		workers = append(workers, newBiller(r, nil))
	}
	before := r.nodes[1].requests
	for _, a := range workers {
		a.sendLoosely("", "out")
	}
	if r.settle(); r.nodes[1].requests-before != 2 {
		t.Errorf("they asked %d questions", r.nodes[1].requests-before)
	}
}

// The answer to another transaction's question is on its way during both the delete and the publish.
func TestAnEarlierQuestionIsNotTakenForTheStateThatAPublishMet(t *testing.T) {
	r := newRig(t)
	a, other, janitor := newBiller(r, nil, "1"), newBiller(r, nil), r.connect(0)
	a.bill()
	r.nodes[1].delay = 100 * time.Millisecond
	other.sendLoosely("", "out")
	r.world.RunFor(110 * time.Millisecond)
	isDeleted := false
	janitor.DeleteQueue("out", false, false, func(_ int, err *amqp.Error) { isDeleted = err == nil })
	if r.world.RunFor(80 * time.Millisecond); !isDeleted {
		t.Fatal("the delete is not over")
	}
	a.sendLoosely("", "out")
	r.world.RunFor(time.Second)
	r.nodes[1].delay = time.Millisecond
	a.do(a.TxCommit)
}

func TestASubscriberThatLeavesAtAnyMomentFailsNoCommit(t *testing.T) {
	for lead := range 60 {
		r := newRig(t)
		a, subscriber := newBiller(r, nil, "1"), r.connect(0)
		subscriber.mustDeclare(QueueDeclare{Name: "events", AutoDelete: true})
		subscriber.ok(subscriber.bind(Binding{Source: "amq.fanout", Destination: "events"}))
		a.bill()
		r.nodes[1].delay = 5 * time.Millisecond
		r.nodes[0].loop.After(time.Duration(lead)*time.Millisecond, func() {
			subscriber.DeleteQueue("events", false, false, func(int, *amqp.Error) {})
		})
		r.world.RunFor(20 * time.Millisecond)
		a.sendLoosely("amq.fanout", "")
		r.world.RunFor(11 * time.Millisecond)
		if err := a.try(a.TxCommit); err != nil {
			t.Errorf("lead %d: %v", lead, err)
		}
	}
}

func TestSlowMetadataFailsNoCommitForAQueueDeletedLongBefore(t *testing.T) {
	r := newRig(t)
	a, janitor := newBiller(r, nil, "1"), r.connect(0)
	janitor.ok(refusal(janitor.delete("out", false, false)))
	r.world.RunFor(time.Minute)
	r.nodes[1].delay = time.Second
	a.bill("out")
	if err := a.try(a.TxCommit); err != nil {
		t.Error("the commit was refused:", err)
	}
}

func TestALateAnswerDoesNotProveThatAQueueWasDeletedBeforeThePublish(t *testing.T) {
	r := newRig(t)
	a, janitor := newBiller(r, nil, "1"), r.connect(0)
	a.bill()
	r.nodes[1].delay = 2 * time.Second
	a.sendLoosely("", "out")
	r.world.RunFor(time.Second)
	janitor.ok(refusal(janitor.delete("out", false, true)))
	r.nodes[1].delay = time.Millisecond
	r.world.RunFor(5 * time.Second)
	wantRefusal(t, a.try(a.TxCommit), "406 had no effect: queue 'out'")
}

func TestADeleteAfterAnAnswerCountsAsLaterThanThePublishBeforeIt(t *testing.T) {
	for _, delay := range []time.Duration{200 * time.Millisecond, 2 * time.Second} {
		for _, target := range []string{"out", "uncached"} {
			r := newRig(t)
			a, janitor := newBiller(r, nil, "1"), r.connect(0)
			janitor.durable("uncached", nil)
			a.bill()
			r.nodes[1].delay = delay
			a.sendLoosely("", target)
			a.Barrier(func(*amqp.Error) {
				r.nodes[0].loop.After(0, func() { janitor.DeleteQueue(target, false, true, func(_ int, err *amqp.Error) { janitor.ok(err) }) })
			})
			r.world.RunFor(5 * time.Second)
			r.nodes[1].delay = time.Millisecond
			wantRefusal(t, a.try(a.TxCommit), "406 had no effect")
		}
	}
}

func TestAnAnswerBetweenAnUnroutableResultAndItsCommitFailsNothing(t *testing.T) {
	r := newRig(t)
	a := newBiller(r, nil, "1", "2")
	a.bill("nowhere", "out")
	a.bill("out")
	a.do(a.TxCommit)
	r.wantQueue("out", "1", "2")
}

// With an alternate exchange the message would still have had a queue, so it must not be dropped.
func TestASubscriberThatTakesItsExchangeWithItFailsNoCommit(t *testing.T) {
	for _, args := range []amqp.Table{nil, {"alternate-exchange": "amq.fanout"}} {
		r := newRig(t)
		a, subscriber := newBiller(r, nil, "1"), r.connect(0)
		subscriber.ok(subscriber.exchange(ExchangeDeclare{Name: "news", Type: "fanout", AutoDelete: true, Args: args}))
		subscriber.mustDeclare(QueueDeclare{Name: "events", AutoDelete: true})
		subscriber.ok(subscriber.bind(Binding{Source: "news", Destination: "events"}))
		a.bill("out")
		a.sendLoosely("news", "")
		r.settle()
		subscriber.ok(refusal(subscriber.delete("events", false, false)))
		if err := a.try(a.TxCommit); args != nil {
			wantRefusal(t, err, "404 no exchange")
		} else {
			a.ok(err)
			r.wantQueue("out", "1")
		}
	}
}

func TestADeletedAutoDeleteExchangeFailsACommitForADurableQueue(t *testing.T) {
	r := newRig(t)
	a, janitor := newBiller(r, nil, "1"), r.connect(0)
	janitor.ok(janitor.exchange(ExchangeDeclare{Name: "news", Type: "fanout", AutoDelete: true}))
	janitor.ok(janitor.bind(Binding{Source: "news", Destination: "out"}))
	a.bill()
	a.sendLoosely("news", "")
	r.settle()
	janitor.do(func(done func(*amqp.Error)) { janitor.DeleteExchange("news", false, done) })
	wantRefusal(t, a.try(a.TxCommit), "404 no exchange")
}
