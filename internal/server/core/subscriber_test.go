package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// must runs an operation of the channel that has to succeed.
func (d *declarer) must(start func(done func(*amqp.Error))) {
	d.r.Helper()
	if err := call(d.r, d.node, func(done func(*amqp.Error, error)) { start(func(err *amqp.Error) { done(err, nil) }) }); err != nil {
		d.r.Fatal(err)
	}
}

func TestASubscriberOfAFailedNodeCanBindElsewhere(t *testing.T) {
	for name, scene := range map[string]struct {
		queue broker.QueueDeclare
		// pause is between the declares of the exchange and of the queue.
		pause time.Duration
	}{
		"exclusive":         {queue: broker.QueueDeclare{Name: "q", Exclusive: true}},
		"not durable":       {queue: broker.QueueDeclare{Name: "q", AutoDelete: true}},
		"forfeit meanwhile": {broker.QueueDeclare{Name: "q", Exclusive: true}, 15 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 3, func(r *rig) {
				subscribe := func(n *machine) {
					d := r.declarer(n)
					d.must(func(done func(*amqp.Error)) {
						d.channel.DeclareExchange(broker.ExchangeDeclare{Name: "x", Type: "fanout", AutoDelete: true}, done)
					})
					r.RunFor(scene.pause)
					d.create(scene.queue)
					d.must(func(done func(*amqp.Error)) { d.channel.Bind(broker.Binding{Source: "x", Destination: "q"}, done) })
				}
				subscribe(r.nodes[2])
				r.RunFor(time.Second)
				r.stop(r.nodes[2])
				r.RunFor(5 * time.Second)
				subscribe(r.nodes[0])
			})
		})
	}
}
