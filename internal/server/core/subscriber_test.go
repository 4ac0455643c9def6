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
					isNew := scene.queue.Exclusive || n == r.nodes[2]
					if info, err := d.declare(scene.queue); err != nil || info.Created != isNew {
						r.Fatalf("the declare got %+v, %v", info, err)
					}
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

func TestAQueueThatEndsAfterItsSubscribersNodeFailedSparesARedeclaredExchange(t *testing.T) {
	for _, fault := range []string{"death", "pause", "none"} {
		t.Run(fault, func(t *testing.T) {
			eachSeed(t, 3, func(r *rig) {
				r.RunFor(time.Minute)
				others := except(r.nodes, r.metadataLeader())
				away, before, after := others[0], r.declarer(others[0]), r.declarer(others[1])
				x := broker.ExchangeDeclare{Name: "x", Type: "fanout", AutoDelete: true}
				before.must(func(done func(*amqp.Error)) { before.channel.DeclareExchange(x, done) })
				before.create(broker.QueueDeclare{Name: "old", AutoDelete: true})
				before.must(func(done func(*amqp.Error)) {
					before.channel.Bind(broker.Binding{Source: "x", Destination: "old"}, done)
				})
				before.must(func(done func(*amqp.Error)) {
					before.channel.Consume(broker.Consume{Queue: "old"}, func(_ string, err *amqp.Error) { done(err) })
				})
				switch r.RunFor(time.Second); fault {
				case "death":
					r.stop(away)
				case "pause":
					away.loop.Pause()
				}
				r.RunFor(3 * time.Second)
				after.must(func(done func(*amqp.Error)) { after.channel.DeclareExchange(x, done) })
				if fault != "death" {
					away.loop.Resume()
					away.loop.Post(func() { before.conn.Close(nil) })
				}
				r.RunFor(6 * time.Minute)
				if info, err := after.declare(broker.QueueDeclare{Name: "old", AutoDelete: true}); err != nil || !info.Created {
					r.Fatalf("the declare got %+v, %v", info, err)
				}
				err := call(r, after.node, func(done func(*amqp.Error, error)) {
					after.channel.Bind(broker.Binding{Source: "x", Destination: "old"}, func(err *amqp.Error) { done(err, nil) })
				})
				if (err != nil) != (fault == "none") {
					r.Errorf("the bind got %v", err)
				}
			})
		})
	}
}

func TestASubscriberThatIsSentAwayByADrainCanBindElsewhere(t *testing.T) {
	for _, durable := range []bool{true, false} {
		eachSeed(t, 4, func(r *rig) {
			what := broker.QueueDeclare{Name: "q", Durable: durable, AutoDelete: true}
			declareExchange := func(d *declarer) {
				d.must(func(done func(*amqp.Error)) {
					d.channel.DeclareExchange(broker.ExchangeDeclare{Name: "x", Type: "fanout", AutoDelete: true}, done)
				})
			}
			bind := func(d *declarer) {
				d.create(what)
				d.must(func(done func(*amqp.Error)) { d.channel.Bind(broker.Binding{Source: "x", Destination: "q"}, done) })
			}
			away := r.nodes[3]
			r.RunFor(time.Minute)
			before, after := r.declarer(away), r.declarer(r.nodes[0])
			declareExchange(before)
			bind(before)
			before.must(func(done func(*amqp.Error)) {
				before.channel.Consume(broker.Consume{Queue: "q"}, func(_ string, err *amqp.Error) { done(err) })
			})
			r.drain(r.nodes[0], away)
			r.RunFor(5 * time.Second)
			declareExchange(after) // The client has read its close before the queue hears of it.
			away.loop.Post(func() { before.conn.Evict(nil) })
			r.RunFor(time.Second)
			bind(after)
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
				q := r.lodge(away, "q", here)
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
	eachSeed(t, 4, func(r *rig) {
		others := except(r.nodes, r.metadataLeader())
		away, here := others[0], others[1]
		what := broker.QueueDeclare{Name: "q", Exclusive: true}
		q := r.lodge(away, "q", here)
		r.client(here, q).publish("1")
		away.loop.Post(away.StepDown)
		for deadline := r.Now() + time.Second; len(away.Steward.Record(q.Group).Leaving) == 0; r.RunFor(50 * time.Microsecond) {
			if r.Now() > deadline {
				r.Fatal("the queue does not move")
			}
		}
		r.stop(away)
		r.RunFor(5 * time.Second)
		r.do(here, meta.Drain{Selection: meta.Selection{Nodes: []string{r.record(away).Name}}, AllowSharedRacks: true})
		r.declarer(here).create(what)
	})
}

// The metadata's last news is from the middle of the move.
func TestAQueueThatHasJustMovedIsNotForfeitWhileItsNewNodeIsSilent(t *testing.T) {
	eachSeed(t, 5, func(r *rig) {
		r.RunFor(10 * time.Second)
		here := r.metadataLeader()
		away := except(r.nodes, here)[0]
		q := r.lodge(away, "q", here)
		r.client(here, q).publish("1")
		r.do(here, meta.Drain{Selection: meta.Selection{Nodes: []string{r.record(away).Name}}, AllowSharedRacks: true})
		var target *machine
		for deadline := r.Now() + 5*time.Second; target == nil; r.RunFor(50 * time.Microsecond) {
			for _, n := range except(r.nodes, away) {
				if g := n.Raft.Replica(q.Group); g != nil && g.Leading() && !g.Changing() && len(g.Config().Members) == 1 {
					target = n
				}
			}
			if r.Now() > deadline {
				r.Fatal("the queue does not move")
			}
		}
		target.loop.Pause()
		r.stop(away)
		r.RunFor(20 * time.Second)
		target.loop.Resume()
		r.expectMessages(here, "q", "1")
	})
}

func TestADrainGivesUpATemporaryQueueWhoseNodeDiesAtAnyStepOfItsMove(t *testing.T) {
	eachSeed(t, 5, func(r *rig) {
		r.RunFor(10 * time.Second)
		here := r.metadataLeader()
		away := except(r.nodes, here)[0]
		q := r.lodge(away, "q", here)
		r.do(here, meta.Drain{Selection: meta.Selection{Nodes: []string{r.record(away).Name}}, AllowSharedRacks: true})
		changes := uint64(r.Name()[len(r.Name())-1] % 6) // The name ends with the seed.
		for first := away.Raft.Replica(q.Group).Config().Version; ; r.RunFor(50 * time.Microsecond) {
			g := away.Raft.Replica(q.Group)
			if g == nil || len(away.Steward.Record(q.Group).Leaving) > 0 && g.Config().Version >= first+changes {
				break
			}
		}
		r.stop(away)
		r.await("the drain ends", func() bool {
			n, _ := here.Feed.Cluster().Node(away.Mesh.Self())
			return n.State >= meta.Drained
		})
	})
}

func TestAnExchangeGoesWithAQueueThatEndsBeforeItsFirstReport(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		r.RunFor(time.Minute)
		d := r.declarer(r.nodes[0])
		declareExchange := func(passive bool) (refusal *amqp.Error) {
			return call(r, d.node, func(done func(*amqp.Error, error)) {
				d.channel.DeclareExchange(broker.ExchangeDeclare{Name: "x", Type: "fanout", AutoDelete: true, Passive: passive}, func(err *amqp.Error) { done(err, nil) })
			})
		}
		declareExchange(false)
		d.create(broker.QueueDeclare{Name: "q", AutoDelete: true})
		d.must(func(done func(*amqp.Error)) { d.channel.Bind(broker.Binding{Source: "x", Destination: "q"}, done) })
		d.must(func(done func(*amqp.Error)) {
			d.channel.Consume(broker.Consume{Queue: "q", Tag: "c"}, func(_ string, err *amqp.Error) { done(err) })
		})
		declareExchange(false)
		d.must(func(done func(*amqp.Error)) { d.channel.Cancel("c", done) })
		if r.RunFor(10 * time.Second); declareExchange(true) == nil {
			r.Error("the exchange has stayed")
		}
	})
}
