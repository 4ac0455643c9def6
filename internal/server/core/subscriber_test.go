package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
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

func TestAnOrderlyStopLeavesNoTemporaryQueueBehind(t *testing.T) {
	for i, name := range []string{"the metadata's leader", "another node"} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 3, func(r *rig) {
				r.RunFor(10 * time.Second)
				leader := r.metadataLeader()
				nodes := append([]*machine{leader}, except(r.nodes, leader)...)
				away, here := nodes[i], nodes[2]
				owner := r.declarer(away)
				owner.create(broker.QueueDeclare{Name: "mine", Exclusive: true})
				q := owner.create(broker.QueueDeclare{Name: "q"})
				c := r.client(here, q)
				c.publish("1")

				began := r.Now()
				away.loop.Post(away.StepDown)
				away.loop.Post(func() { owner.conn.Evict(nil) })
				c.publish("2")
				r.await("the queues have ended or moved", func() bool { return away.Steward.TemporariesLeft() == 0 })
				r.stop(away)
				if c.publish("3"); r.Now()-began > 3*time.Second {
					r.Errorf("that took %v", r.Now()-began)
				}
				c.consume()
				r.await("the messages", func() bool { return len(c.got) == 3 })
				if _, err := attempt(r, here, func(done func(*meta.Queue, error)) { here.Feed.LookupFresh("/", "mine", done) }); meta.KindOf(err) != meta.NotFound {
					r.Errorf("the lookup of the exclusive queue got %v", err)
				}
			})
		})
	}
}

func TestAQueueWhoseMoveWasCutShortByAStopCanBeDeclaredAnew(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		others := except(r.nodes, r.metadataLeader())
		away, here := others[0], others[1]
		what := broker.QueueDeclare{Name: "q"}
		q := r.declarer(away).create(what)
		r.client(here, q).publish("1")
		away.loop.Post(away.StepDown)
		for deadline := r.Now() + time.Second; len(away.Steward.Record(q.Group).Leaving) == 0; r.RunFor(50 * time.Microsecond) {
			if r.Now() > deadline {
				r.Fatal("the queue does not move")
			}
		}
		r.stop(away)
		r.RunFor(5 * time.Second)
		r.declarer(here).create(what)
	})
}
