package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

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

// indirectSenders each have a message reach the exchange work by way of another queue.
var indirectSenders = map[string]func(awayWorker){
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

func TestOnlyAPublishGetsASpareCopy(t *testing.T) {
	for name, send := range indirectSenders {
		r := newRig(t, 1, 3)
		s := r.parkingWorker()
		before := s.lengthOf("q")
		send(s)
		if r.RunFor(10 * time.Second); s.lengthOf("q") != before+1 {
			t.Errorf("%s is in the queue %d times", name, s.lengthOf("q")-before)
		}
	}
}

func TestASpareCopyThatReturnsToItsQueueIsFlagged(t *testing.T) {
	r := newRig(t, 1, 3)
	s := r.parkingWorker()
	unflagged := &firstDeliveries{listener: s.worker}
	s.worker.of.Sink = unflagged
	s.isConfirmed("work", "1")
	r.RunFor(5 * time.Second)
	if s.setCut(false); unflagged.count > 0 {
		t.Errorf("a message with a spare copy came %d times without the flag", unflagged.count)
	}
}

func TestASpareCopyDoesNotMultiplyRoundALoop(t *testing.T) {
	r := newRig(t, 1, 3)
	s := r.awayWorker("fanout", amqp.Table{"alternate-exchange": "amq.fanout"}, broker.QueueDeclare{AutoDelete: true})
	s.subscribe(broker.QueueDeclare{Name: "unrouted", Durable: true, Args: amqp.Table{"x-dead-letter-exchange": "work"}})
	s.setCut(true)
	before := s.lengthOf("q")
	s.isConfirmed("work", "1")
	for range 5 {
		if spare := s.take("unrouted"); spare != nil {
			s.node.loop.Post(func() { s.channel.Settle(spare.Tag, false, broker.Reject) })
		}
		r.RunFor(time.Second)
	}
	if copies := s.lengthOf("q") - before; copies != 2 {
		t.Errorf("the queue has %d copies, in place of the message and its one spare", copies)
	}
}
