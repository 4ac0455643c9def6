package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// waysToWork each have one message reach the exchange work.
var waysToWork = map[string]func(awayWorker){
	"a publish": func(s awayWorker) { s.isConfirmed("work", "1") },
	"a dead letter": func(s awayWorker) {
		s.create(broker.QueueDeclare{Name: "source", Durable: true, Args: amqp.Table{"x-message-ttl": int64(1), "x-dead-letter-exchange": "work"}})
		s.isConfirmed("", "source")
	},
	"a delayed message": func(s awayWorker) {
		s.must(func(done func(*amqp.Error)) {
			s.channel.DeclareExchange(broker.ExchangeDeclare{Name: "later", Type: "x-delayed-message", Durable: true, Args: amqp.Table{"x-delayed-type": "fanout"}}, done)
		})
		s.must(func(done func(*amqp.Error)) {
			s.channel.Bind(broker.Binding{Source: "later", Destination: "work", ToExchange: true}, done)
		})
		header := amqp.Properties{Headers: amqp.Table{"x-delay": int64(100)}}.Encode()
		s.node.loop.Post(func() { s.channel.Publish(amqp.NewMessage("later", "1", header, nil), false, 1) })
	},
	"a result": func(s awayWorker) {
		s.create(broker.QueueDeclare{Name: "source", Durable: true})
		s.isConfirmed("", "source")
		worker := s.r.broadcaster(s.node)
		job := worker.take("source")
		worker.must(worker.channel.TxSelect)
		worker.isConfirmed("work", "1")
		s.node.loop.Post(func() { worker.channel.Settle(job.Tag, false, broker.Ack) })
		worker.must(worker.channel.TxCommit)
	},
}

func (d *declarer) take(queue string) (job *broker.Delivery) {
	d.must(func(done func(*amqp.Error)) {
		d.channel.Get(queue, false, func(got *broker.Delivery, err *amqp.Error) {
			job = got
			done(err)
		})
	})
	return job
}

// parkingWorker has an alternate exchange that offers each message again after 2 s, and a worker that is cut off.
func (r *rig) parkingWorker() awayWorker {
	s := r.awayWorker("fanout", amqp.Table{"alternate-exchange": "amq.fanout"}, broker.QueueDeclare{AutoDelete: true})
	s.subscribe(broker.QueueDeclare{Name: "parked", Durable: true, Args: amqp.Table{"x-message-ttl": int64(2000), "x-dead-letter-exchange": "work"}})
	s.setCut(true)
	return s
}

func TestAnUnattendedQueueGetsEachMessageOnce(t *testing.T) {
	for name, send := range waysToWork {
		r := newRig(t, 1, 3)
		s := r.parkingWorker()
		before := s.lengthOf("q")
		send(s)
		if r.RunFor(10 * time.Second); s.lengthOf("q") != before+1 {
			t.Errorf("%s is in the queue %d times", name, s.lengthOf("q")-before)
		}
	}
}

func TestASubscribersPauseDoesNotInvolveTheAlternate(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		s := r.awayWorker("fanout", amqp.Table{"alternate-exchange": "amq.fanout"}, broker.QueueDeclare{AutoDelete: true})
		s.subscribe(broker.QueueDeclare{Name: "unrouted", Durable: true, Args: amqp.Table{"x-max-length": int64(2), "x-overflow": "reject-publish"}})
		s.setCut(true)
		if confirmed, got := s.sendJobs(10), s.lengthOf("unrouted"); confirmed != 10 || got != 0 {
			r.Errorf("%d are confirmed, and the alternate got %d", confirmed, got)
		}
		if s.setCut(false); s.worker.got < 11 {
			r.Errorf("the subscriber is back, and got %d", s.worker.got)
		}
	})
}
