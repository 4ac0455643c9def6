package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/test/known"
)

// The publisher never pauses, and the queue has a backlog to hand over. So some publish is sure to meet its end.
func TestNoJobIsNackedWhileADeadSubscribersQueueEnds(t *testing.T) {
	known.Bug(t, "ending-queue-nacks-the-alternates-jobs", "jobs are nacked")
	r := newRig(t, 1, 3)
	s := r.idleWorker("direct", withAlternate, broker.QueueDeclare{AutoDelete: true})
	s.bindTo("amq.fanout", "other")
	r.crash(s.away)
	r.RunFor(12 * time.Second)
	for range 100 {
		if !s.isConfirmed("work", "1") {
			t.Fatal("a job is refused long before the end")
		}
	}
	r.start(s.away)
	nacked := 0
	for until := r.Now() + 10*time.Second; r.Now() < until; {
		if !s.isConfirmed("work", "1") {
			nacked++
		}
	}
	if s.lengthOf("other") == 0 {
		t.Fatal("the queue has not ended")
	}
	if nacked > 0 {
		t.Errorf("%d jobs are nacked", nacked)
	}
}
