package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// listener consumes from the queue "q", and acks nothing.
type listener struct {
	lateSink
	of             *declarer
	got, cancelled int
	failed         *amqp.Error
}

func (l *listener) Deliver(broker.Delivery) { l.got++ }
func (l *listener) Cancelled(string)        { l.cancelled++ }
func (l *listener) Failed(err *amqp.Error)  { l.failed = err }
func (l *listener) Ping(answered func())    { answered() }

func (r *rig) listen(n *machine) *listener {
	d := r.declarer(n)
	l := &listener{of: d}
	d.Sink = l
	d.must(func(done func(*amqp.Error)) {
		d.channel.Consume(broker.Consume{Queue: "q"}, func(_ string, err *amqp.Error) { done(err) })
	})
	return l
}

// leasedQueue binds a non-durable auto-delete queue on home to amq.fanout, and gives it one message from another node.
func (r *rig) leasedQueue(home *machine) *broadcaster {
	b := r.broadcaster(except(r.nodes, home)[0])
	r.declarer(home).subscribe(broker.QueueDeclare{Name: "q", AutoDelete: true})
	b.broadcast(false)
	return b
}

func TestAnAutoDeleteQueueOnADeadNodeGoesOnceItsOtherConsumersHaveLeft(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		b := r.leasedQueue(r.nodes[2])
		l := r.listen(b.node)
		r.crash(r.nodes[2])
		r.RunFor(12 * time.Second)
		b.node.loop.Post(func() { l.of.conn.Evict(nil) })
		began := r.Now()
		if b.broadcast(false); !b.saved || r.Now()-began > 17*time.Second {
			r.Errorf("after %v, confirmed is %v", r.Now()-began, b.saved)
		}
	})
}
