package broker

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/control/meta"
)

// keepingRig has a queue "work" whose route is in doubt. Its letters go to amq.topic.
func keepingRig(t *testing.T) (*rig, *app) {
	r := newRig(t)
	a := r.connect(1)
	a.ok(a.exchange(ExchangeDeclare{Name: "in", Type: "fanout"}))
	a.durable("work", amqp.Table{"x-message-ttl": 100, "x-dead-letter-exchange": "amq.topic", policy.KeepLettersArgument: true})
	a.ok(a.bind(Binding{Source: "in", Destination: "work"}))
	return r, a
}

func (r *rig) wantWaitingLetters(want int) {
	r.t.Helper()
	r.world.RunFor(2 * time.Minute)
	if s, _ := r.host.Stats(r.record("work").Group); s.Dead != want {
		r.t.Errorf("%d letters wait, want %d", s.Dead, want)
	}
}

func TestAStrayLetterKeepsNoOthersStoredOnceItsQueuesRouteWorks(t *testing.T) {
	r, a := keepingRig(t)
	a.send("in", "bound", "early")
	r.wantWaitingLetters(1)
	a.durable("sub", nil)
	a.ok(a.bind(Binding{Source: "amq.topic", Destination: "sub", Key: "bound"}))
	a.send("in", "unbound", "stray")
	a.send("in", "bound", "later")
	r.wantWaitingLetters(0)
	r.wantQueue("sub", "early", "later")
	r.wantQueue(meta.QuarantineQueue, "stray")
}

func TestAStrayLetterThatCameFirstKeepsNoOthersStored(t *testing.T) {
	r, a := keepingRig(t)
	a.durable("sub", nil)
	a.ok(a.bind(Binding{Source: "amq.topic", Destination: "sub", Key: "bound"}))
	a.send("in", "unbound", "stray")
	r.wantWaitingLetters(1)
	a.send("in", "bound", "later")
	r.wantWaitingLetters(0)
	r.wantQueue(meta.QuarantineQueue, "stray")
}

func TestAPolicysStrategyEndsTheKeepingOfLetters(t *testing.T) {
	r, a := keepingRig(t)
	a.send("in", "unbound", "stray")
	r.wantWaitingLetters(1)
	r.giveWorkAPolicy(amqp.Table{"dead-letter-strategy": "at-most-once"})
	if r.wantWaitingLetters(0); r.record(meta.QuarantineQueue) != nil {
		t.Error("there is a quarantine")
	}
}
