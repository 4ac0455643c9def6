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
