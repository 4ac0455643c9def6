package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// moveASubscriberInACut has it leave a node that is cut off, and declare its exchange elsewhere. It binds after the heal.
func (r *rig) moveASubscriberInACut(length time.Duration) {
	r.RunFor(time.Minute)
	others := except(r.nodes, r.metadataLeader())
	before, after := r.declarer(others[0]), r.declarer(others[1])
	x, q := broker.ExchangeDeclare{Name: "x", Type: "fanout", AutoDelete: true}, broker.QueueDeclare{Name: "q", AutoDelete: true}
	declare := func(done func(*amqp.Error)) { after.channel.DeclareExchange(x, done) }
	bind := func(done func(*amqp.Error)) { after.channel.Bind(broker.Binding{Source: "x", Destination: "q"}, done) }
	after.must(declare)
	after.create(q)
	after.must(bind)
	before.must(func(done func(*amqp.Error)) {
		before.channel.Consume(broker.Consume{Queue: "q"}, func(_ string, err *amqp.Error) { done(err) })
	})
	r.RunFor(10 * time.Second)
	after.must(declare) // Its node has a lease from now on.
	r.partition(before.node)
	before.node.loop.Post(func() { before.conn.Close(nil) })
	r.RunFor(length)
	after.must(declare)
	r.partition()
	r.RunFor(time.Minute)
	if info, err := after.declare(q); err != nil || !info.Created {
		r.Fatalf("the old queue has not ended: %+v, %v", info, err)
	}
	if err := call(r, after.node, func(done func(*amqp.Error, error)) { bind(func(err *amqp.Error) { done(err, nil) }) }); err != nil {
		r.Errorf("the bind got %v", err)
	}
}

func TestAQueueThatEndsAfterACutOfSecondsSparesARedeclaredExchange(t *testing.T) {
	for _, length := range []time.Duration{2 * time.Second, 4 * time.Second} {
		eachSeed(t, 3, func(r *rig) { r.moveASubscriberInACut(length) })
	}
}

func TestAQueueThatEndsAfterAnUnnoticedCutSparesARedeclaredExchange(t *testing.T) {
	for _, length := range []time.Duration{50 * time.Millisecond, 300 * time.Millisecond, time.Second} {
		eachSeed(t, 3, func(r *rig) { r.moveASubscriberInACut(length) })
	}
}
