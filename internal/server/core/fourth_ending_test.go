package core

import (
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/queue"
)

func unfinalized(c *Config) {
	c.Versions = version.Range{Oldest: version.Fourth, Newest: version.Fourth}
}

func TestAQueueThatWaitsForItsLettersKeepsLaterJobsAndNoBroadcasts(t *testing.T) {
	for _, q := range []broker.QueueDeclare{
		{AutoDelete: true, Args: amqp.Table{}},
		{AutoDelete: true, Args: amqp.Table{"x-message-ttl": int64(3_600_000)}},
		{Args: amqp.Table{"x-expires": int64(20_000)}},
	} {
		s := newRig(t, 1, 3, unfinalized).lingeringWorker(q, false)
		for range 5 {
			if !s.isConfirmed("work", "1") || !s.isConfirmed("amq.direct", "1") {
				t.Fatalf("%+v: a publish is nacked", q)
			}
		}
		if length := s.lengthOf("q"); length != 0 {
			t.Errorf("%+v: it has collected %d messages", q, length)
		}
		s = newRig(t, 1, 3, unfinalized).lingeringWorker(q, true)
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
	s := newRig(t, 1, 3, unfinalized).lingeringWorker(broker.QueueDeclare{AutoDelete: true, Args: amqp.Table{}}, true)
	s.limitVHost()
	if sent := s.sendUntilHeld("work", "1", 20); sent < 8 || sent > 11 {
		t.Errorf("it has taken %d tenths of the limit", sent)
	}
}

func TestAnExclusiveQueueThatIsTakenOverOutlivesItsFormerOwnersNode(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		declare := func(n *machine) *meta.Queue {
			owner := meta.Owner{Node: n.Mesh.Self(), Boot: n.Mesh.Boot(), Connection: 1}
			return r.do(n, meta.DeclareQueue{VHost: "/", Name: "q", Owner: owner}).Queue
		}
		former, next := r.nodes[1], r.nodes[2]
		q := declare(former)
		r.do(former, meta.Abandon{Group: q.Group, Owner: q.Owner})
		if taken := declare(next); taken.Group != q.Group {
			r.Fatal("the queue was not taken over")
		}
		c := r.client(next, q)
		call(r, next, func(done func(queue.Stats, error)) { c.queue.Redeclare(done) })
		c.publish("a")
		r.converge(next)
		r.crash(former)
		c.publish("b")
		if stats := call(r, next, c.queue.Stats); stats.Ready != 2 {
			r.Errorf("it has %d messages", stats.Ready)
		}
	}, unfinalized)
}

func TestAQueueStaysUnattendedWhileItsLettersWait(t *testing.T) {
	args := amqp.Table{"x-message-ttl": int64(2000), "x-dead-letter-exchange": "amq.direct", "x-dead-letter-strategy": "at-least-once"}
	staysUnattended(t, broker.QueueDeclare{AutoDelete: true, Args: args}, unfinalized)
}
