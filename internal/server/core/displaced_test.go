package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// steadyRelay publishes each of its jobs without confirms, and acks it.
type steadyRelay struct {
	listener
	channel *broker.Channel
	node    *machine
	nextAt  time.Duration
}

func (s *steadyRelay) Published(uint64, int, bool) {}

func (s *steadyRelay) Deliver(d broker.Delivery) {
	now := s.node.loop.Now()
	s.nextAt = max(s.nextAt, now) + 2*time.Millisecond
	s.node.loop.After(s.nextAt-now, func() {
		s.got++
		s.channel.Passed(d.Tag)
		s.channel.PublishUnconfirmed(amqp.NewMessage("work", "1", nil, nil), false)
		s.channel.Settle(d.Tag, false, broker.Ack)
	})
}

func TestARelayKeepsItsAutoDeleteQueueWhenADeadSubscribersQueueEnds(t *testing.T) {
	const jobs = 5000
	eachSeed(t, 3, func(r *rig) {
		s := r.idleWorker("direct", withAlternate, broker.QueueDeclare{AutoDelete: true})
		s.bindTo("amq.fanout", "other")
		s.create(broker.QueueDeclare{Name: "relay", AutoDelete: true})
		s.Sink = &mandatoryAnswers{}
		s.node.loop.Post(func() {
			for range jobs {
				s.channel.Publish(amqp.NewMessage("", "relay", nil, nil), false, 1)
			}
		})
		r.RunFor(5 * time.Second)
		r.crash(s.away)
		d := r.declarer(s.node)
		relay := &steadyRelay{channel: d.channel, node: s.node}
		d.Sink = relay
		d.must(func(done func(*amqp.Error)) {
			d.channel.Consume(broker.Consume{Queue: "relay"}, func(_ string, err *amqp.Error) { done(err) })
		})
		r.RunFor(3 * time.Second)
		r.start(s.away)
		kept, unrouted := s.keptAtEnd(), s.lengthOf("other")
		if relay.failed != nil || unrouted == 0 || kept+unrouted != jobs {
			r.Errorf("the quarantine has %d and the alternate %d of %d, and the relay has met %v", kept, unrouted, jobs, relay.failed)
		}
	})
}
