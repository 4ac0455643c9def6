package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

var withAlternate = amqp.Table{"alternate-exchange": "amq.fanout"}

// lingeringWorker has lost its node for good. Its queue cannot end, since a message that it has rejected waits for the full queue "failed".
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

func TestAQueueThatWaitsForItsLettersKeepsLaterJobsAndNoBroadcasts(t *testing.T) {
	for _, q := range []broker.QueueDeclare{
		{AutoDelete: true, Args: amqp.Table{}},
		{AutoDelete: true, Args: amqp.Table{"x-message-ttl": int64(3_600_000)}},
		{Args: amqp.Table{"x-expires": int64(20_000)}},
	} {
		s := newRig(t, 1, 3).lingeringWorker(q, false)
		for range 5 {
			if !s.isConfirmed("work", "1") || !s.isConfirmed("amq.direct", "1") {
				t.Fatalf("%+v: a publish is nacked", q)
			}
		}
		if length := s.lengthOf("q"); length != 0 {
			t.Errorf("%+v: it has collected %d messages", q, length)
		}
		s = newRig(t, 1, 3).lingeringWorker(q, true)
		for range 5 {
			s.isConfirmed("work", "1")
		}
		s.must(func(done func(*amqp.Error)) {
			s.channel.PurgeQueue("failed", func(_ int, err *amqp.Error) { done(err) })
		})
		if kept := s.keptAtEnd(); kept != 6 || s.lengthOf("failed") != 1 {
			t.Errorf("%+v: %d of 6 jobs are kept", q, kept)
		}
	}
}

func TestWhatAQueueTakesWhileItWaitsForItsLettersCountsForItsVHost(t *testing.T) {
	s := newRig(t, 1, 3).lingeringWorker(broker.QueueDeclare{AutoDelete: true, Args: amqp.Table{}}, true)
	s.limitVHost()
	if sent := s.sendUntilHeld("work", "1", 20); sent < 8 || sent > 11 {
		t.Errorf("it has taken %d tenths of the limit", sent)
	}
}
