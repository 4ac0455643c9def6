package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/test/known"
)

func TestARelaysEventThatAnotherSubscriberHasSavedIsNotQuarantined(t *testing.T) {
	known.Bug(t, "relays-spare-copies-fill-the-vhost", "events that the durable subscriber has too")
	const jobs = 2000
	eachSeed(t, 3, func(r *rig) {
		s := r.idleWorker("fanout", withAlternate, broker.QueueDeclare{AutoDelete: true})
		s.bindToWork("other")
		s.create(broker.QueueDeclare{Name: "relay", AutoDelete: true})
		s.Sink = &mandatoryAnswers{}
		s.node.loop.Post(func() {
			for range jobs {
				s.channel.Publish(amqp.NewMessage("", "relay", nil, nil), false, 1)
			}
		})
		r.RunFor(5 * time.Second)
		d := r.declarer(s.node)
		d.Sink = &steadyRelay{channel: d.channel, node: s.node}
		d.must(func(done func(*amqp.Error)) {
			d.channel.Consume(broker.Consume{Queue: "relay"}, func(_ string, err *amqp.Error) { done(err) })
		})
		r.RunFor(time.Second)
		s.away.loop.Post(func() { s.worker.of.conn.Close(nil) })
		kept := s.keptAtEnd()
		if saved := s.lengthOf("other"); saved != jobs {
			r.Fatalf("the durable subscriber has %d of %d", saved, jobs)
		}
		if kept > 0 {
			r.Errorf("the quarantine has %d events that the durable subscriber has too", kept)
		}
	})
}
