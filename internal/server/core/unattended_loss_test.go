package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/test/known"
)

func TestJobsThatAreConfirmedJustAfterAWorkersNodeFailsReachAnother(t *testing.T) {
	known.Bug(t, "dead-workers-queue-still-confirms", "the live queue got only")
	r := newRig(t, 1, 3)
	s := r.awayWorker(routing.ConsistentHash, nil, broker.QueueDeclare{AutoDelete: true})
	s.bindToWork("other")
	r.crash(s.away)
	confirmed := s.sendJobs(40)
	if r.RunFor(7 * time.Minute); s.lengthOf("other") < confirmed {
		t.Errorf("%d are confirmed, and the live queue got only %d", confirmed, s.lengthOf("other"))
	}
}

func TestAMandatoryMessageDoesNotEndWithADeadWorkersQueue(t *testing.T) {
	known.Bug(t, "dead-workers-queue-still-confirms", "it was confirmed, and has gone")
	r := newRig(t, 1, 3)
	s := r.awayWorker("fanout", nil, broker.QueueDeclare{AutoDelete: true})
	s.setCut(true)
	r.RunFor(time.Minute)
	s.saved = false
	s.node.loop.Post(func() { s.channel.Publish(amqp.NewMessage("work", "", nil, nil), true, 1) })
	r.RunFor(7 * time.Minute)
	if _, err := s.declare(broker.QueueDeclare{Name: "q", Passive: true}); s.saved && !s.returned && err != nil {
		t.Errorf("it was confirmed, and has gone with its queue: %v", err)
	}
}

// firstDeliveries counts those without the redelivered flag.
type firstDeliveries struct {
	*listener
	count int
}

func (f *firstDeliveries) Deliver(d broker.Delivery) {
	if !d.Redelivered {
		f.count++
	}
}

func TestASpareCopyThatReturnsToItsQueueIsFlagged(t *testing.T) {
	known.Bug(t, "spare-copy-returns-unflagged", "came 2 times without the flag")
	r := newRig(t, 1, 3)
	s := r.awayWorker("fanout", amqp.Table{"alternate-exchange": "amq.fanout"}, broker.QueueDeclare{AutoDelete: true})
	s.subscribe(broker.QueueDeclare{Name: "parked", Durable: true, Args: amqp.Table{"x-message-ttl": int64(2000), "x-dead-letter-exchange": "work"}})
	unflagged := &firstDeliveries{listener: s.worker}
	s.worker.of.Sink = unflagged
	s.create(broker.QueueDeclare{Name: "source", Durable: true, Args: amqp.Table{"x-message-ttl": int64(1), "x-dead-letter-exchange": "work"}})
	s.setCut(true)
	s.isConfirmed("", "source")
	r.RunFor(5 * time.Second)
	if s.setCut(false); unflagged.count > 1 {
		t.Errorf("one message came %d times without the flag", unflagged.count)
	}
}
