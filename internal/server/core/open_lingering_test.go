package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/test/known"
)

func TestAQueueThatWaitsForItsLettersStoresNoMoreThanItsLengthLimit(t *testing.T) {
	known.Bug(t, "lingering-queue-blocks-its-vhost", "a queue with room for two has blocked its vhost")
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

func TestAWorkerThatReturnsToAQueueThatWaitsForItsLettersGetsItsJobs(t *testing.T) {
	known.Bug(t, "lingering-queue-drops-a-returning-workers-jobs", "the worker gets 0 of 5 confirmed jobs")
	s := newRig(t, 1, 3).lingeringWorker(broker.QueueDeclare{AutoDelete: true, Args: amqp.Table{}}, false)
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
