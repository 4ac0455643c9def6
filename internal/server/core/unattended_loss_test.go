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
