package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

var withAlternate = amqp.Table{"alternate-exchange": "amq.fanout"}

// lingeringWorker has lost its node for good. Its queue cannot be sealed, since a message that it has rejected waits for the full queue "failed".
func (r *rig) lingeringWorker(q broker.QueueDeclare, holdsJob bool) awayWorker {
	q.Args["x-dead-letter-exchange"], q.Args["x-dead-letter-routing-key"] = "", "failed"
	s := r.awayWorker("direct", withAlternate, q)
	s.create(broker.QueueDeclare{Name: "failed", Durable: true, Args: amqp.Table{"x-max-length": int64(1), "x-overflow": "reject-publish"}})
	s.isConfirmed("", "failed")
	s.bindTo("amq.direct", "q")
	s.isConfirmed("", "q")
	r.await("the second message", func() bool { return s.worker.got == 2 })
	s.away.loop.Post(func() {
		if s.worker.of.channel.Settle(2, false, broker.Reject); !holdsJob {
			s.worker.of.channel.Settle(1, false, broker.Ack)
		}
	})
	r.RunFor(2 * time.Second)
	r.crash(s.away)
	r.RunFor(7 * time.Minute)
	return s
}

func TestLaterJobsGoToTheAlternateWhileADeadWorkersLettersWait(t *testing.T) {
	for _, q := range []broker.QueueDeclare{
		{AutoDelete: true, Args: amqp.Table{}},
		{AutoDelete: true, Args: amqp.Table{"x-message-ttl": int64(3_600_000)}},
		{Args: amqp.Table{"x-expires": int64(20_000)}},
	} {
		s := newRig(t, 1, 3).lingeringWorker(q, true)
		s.bindTo("amq.fanout", "other")
		if confirmed := s.sendJobs(5); confirmed != 5 || s.lengthOf("other") != 5 {
			t.Errorf("%+v: %d are confirmed, and the alternate has %d", q, confirmed, s.lengthOf("other"))
		}
		s.must(func(done func(*amqp.Error)) {
			s.channel.PurgeQueue("failed", func(_ int, err *amqp.Error) { done(err) })
		})
		if kept := s.keptAtEnd(); kept != 1 || s.lengthOf("failed") != 1 {
			t.Errorf("%+v: %d jobs are kept, and %d letters have arrived", q, kept, s.lengthOf("failed"))
		}
		s.r.expectNoClosedQueue(s.node)
	}
}

func TestAQueueThatWaitsForItsLettersStoresNoMoreThanItsLengthLimit(t *testing.T) {
	limit := amqp.Table{"x-max-length": int64(2), "x-overflow": "reject-publish"}
	s := newRig(t, 1, 3).lingeringWorker(broker.QueueDeclare{AutoDelete: true, Args: limit}, false)
	s.limitVHost()
	sent := s.sendUntilHeld("work", "1", 20)
	other := s
	other.broadcaster = s.r.broadcaster(s.node)
	if other.sendUntilHeld("", "other", 1) == 0 {
		t.Errorf("a queue with room for two has blocked its vhost, by taking %d", sent)
	}
}

func TestAWorkerThatReturnsWhileItsFormerQueuesLettersWaitGetsItsJobs(t *testing.T) {
	s := newRig(t, 1, 3).lingeringWorker(broker.QueueDeclare{AutoDelete: true, Args: amqp.Table{}}, false)
	s.r.declarer(s.node).create(broker.QueueDeclare{Name: "q", AutoDelete: true})
	for range 5 {
		if !s.isConfirmed("", "q") {
			t.Fatal("a job is nacked")
		}
	}
	worker := s.r.listen(s.node)
	if s.r.RunFor(10 * time.Second); worker.got != 5 {
		t.Errorf("the worker gets %d of 5 confirmed jobs", worker.got)
	}
}
