package core

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

func TestANonDurableQueueLosesNothingAndHoldsUpNobodyWhenItsNodeFails(t *testing.T) {
	for name, fail := range map[string]func(*rig, *machine){
		"a pause":     func(_ *rig, n *machine) { n.loop.Pause() },
		"a cut":       func(_ *rig, n *machine) { n.cut = true },
		"a power cut": func(r *rig, n *machine) { r.crash(n) },
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 3, func(r *rig) {
				away := r.nodes[r.Rand().IntN(3)]
				b := r.leasedQueue(away)
				fail(r, away)
				began := r.Now()
				if b.broadcast(false); !b.saved || r.Now()-began > 5*time.Second {
					r.Errorf("after %v, confirmed is %v", r.Now()-began, b.saved)
				}
				r.RunFor(90 * time.Second)
				if info, err := r.declarer(b.node).declare(broker.QueueDeclare{Name: "q", AutoDelete: true}); err != nil || info.Messages != 2 {
					r.Errorf("the declare got %+v, %v", info, err)
				}
			})
		})
	}
}

func TestADeadSubscribersReplicatedQueueEndsWithoutStoppingABroadcast(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		away := r.nodes[r.Rand().IntN(3)]
		b := r.leasedQueue(away)
		r.listen(away)
		r.crash(away)
		for range 60 {
			began := r.Now()
			if b.broadcast(false); !b.saved || r.Now()-began > 5*time.Second {
				r.Fatalf("after %v, confirmed is %v", r.Now()-began, b.saved)
			}
			r.RunFor(time.Second)
		}
		if left := call(r, b.node, b.node.Feed.Status).Queues; left != 0 {
			r.Errorf("%d queues are left", left)
		}
	})
}

func TestNoDurableQueueGetsTheNameOfAnExclusiveOneThatStillConfirms(t *testing.T) {
	for name, lose := range map[string]func(r *rig, here *machine){
		"it is displaced": func(r *rig, _ *machine) { r.RunFor(3 * time.Second) },
		"it is forfeit":   func(r *rig, _ *machine) { r.RunFor(13 * time.Second) },
		"its vhost is made anew": func(r *rig, here *machine) {
			r.do(here, meta.DeleteVHost{Name: "/", QueuesFirst: true})
			r.do(here, meta.PutVHost{Name: "/"})
		},
		"the metadata gets a new leader": func(r *rig, _ *machine) {
			r.RunFor(13 * time.Second)
			r.crash(r.metadataLeader())
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 5, func(r *rig) {
				others := except(r.nodes, r.metadataLeader())
				here, away := others[0], others[1]
				old := r.declarer(away).create(broker.QueueDeclare{Name: "orders", Exclusive: true})
				r.client(away, old).publish("1")
				away.cut = true
				lose(r, here)
				successor := meta.DeclareQueue{VHost: "/", Name: "orders", Durable: true}
				if _, err := attempt(r, here, func(done func(meta.Result, error)) { here.Feed.Do(successor, done) }); meta.KindOf(err) != meta.Unavailable {
					r.Fatalf("during the cut the declare got %v", err)
				}
				away.cut = false
				r.do(here, successor)
				if holders, _ := r.holders(old.Group); slices.Contains(holders, away) {
					r.Error("the declare was answered before the old queue had ended")
				}
			})
		})
	}
}

func TestAnIslandConfirmsNothingForADurableNamesake(t *testing.T) {
	r := newRig(t, 0, 9)
	voters, _ := r.keepQueuesOff()
	other := r.declare(voters[0], "other")
	r.converge(voters[0])
	island, _ := r.holders(other.Group)
	r.declarer(island[0]).create(broker.QueueDeclare{Name: "orders", Exclusive: true})
	r.converge(voters[0])
	r.partition(island[:2]...)
	r.RunFor(30 * time.Second)
	r.do(voters[0], meta.Drain{Selection: meta.Selection{Nodes: []string{island[0].name}}, AllowSharedRacks: true})
	for began := r.Now(); !r.declaresDurable(voters[0], "orders"); r.RunFor(time.Second) {
		if r.Now()-began > 3*time.Minute {
			t.Fatal("the name never becomes free")
		}
	}
	b := r.broadcaster(island[0])
	b.node.loop.Post(func() { b.channel.Publish(amqp.NewMessage("", "orders", nil, []byte("m")), true, 1) })
	if r.RunFor(5 * time.Second); b.saved {
		t.Error("the deleted queue has confirmed a message for its successor")
	}
}

func (r *rig) declaresDurable(via *machine, name string) bool {
	_, err := attempt(r, via, func(done func(meta.Result, error)) {
		via.Feed.Do(meta.DeclareQueue{VHost: "/", Name: name, Durable: true}, done)
	})
	return err == nil
}

func TestTheLeaseOnAnExclusiveQueuesNameIsRenewed(t *testing.T) {
	r := newRig(t, 0, 7)
	voters, others := r.keepQueuesOff()
	c := r.client(others[0], r.declarer(others[0]).create(broker.QueueDeclare{Name: "replies", Exclusive: true}))
	r.RunFor(5 * time.Minute)
	r.stop(voters...)
	r.RunFor(time.Minute)
	c.publish("early in the outage")
	r.RunFor(2 * time.Minute)
	r.start(voters...)
	c.publish("after it")
}
