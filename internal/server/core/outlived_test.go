package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

func (d *declarer) subscribeToX(q broker.QueueDeclare, declaresAgain bool) {
	declare := func(done func(*amqp.Error)) {
		d.channel.DeclareExchange(broker.ExchangeDeclare{Name: "x", Type: "fanout", AutoDelete: true}, done)
	}
	d.must(declare)
	d.create(q)
	d.must(func(done func(*amqp.Error)) { d.channel.Bind(broker.Binding{Source: "x", Destination: q.Name}, done) })
	d.must(func(done func(*amqp.Error)) {
		d.channel.Consume(broker.Consume{Queue: q.Name, Tag: "c"}, func(_ string, err *amqp.Error) { done(err) })
	})
	if declaresAgain {
		d.must(declare)
	}
}

// A node cannot always tell whether an exchange was declared again before its last subscriber left, or after that. It then keeps the exchange.
func TestAnAutoDeleteExchangeOutlivesItsQueueOnlyAfterAFaultAndAnotherDeclare(t *testing.T) {
	ends := map[string]func(*declarer){
		"cancel":  func(d *declarer) { d.channel.Cancel("c", func(*amqp.Error) {}) },
		"close":   func(d *declarer) { d.conn.Close(func() {}) },
		"hang-up": func(d *declarer) { d.conn.Close(nil) },
		"delete":  func(d *declarer) { d.channel.DeleteQueue("q", false, false, func(int, *amqp.Error) {}) },
	}
	stayed := 0
	for name, end := range ends {
		for scene := range 8 {
			q := broker.QueueDeclare{Name: "q", AutoDelete: true, Exclusive: scene&1 != 0}
			declaresAgain, pauses := scene&2 != 0, scene&4 != 0
			what := fmt.Sprintf("a %s of %+v, with another declare: %v, in a pause: %v", name, q, declaresAgain, pauses)
			r := newRig(t, uint64(scene), 3)
			r.RunFor(time.Minute)
			leader := r.metadataLeader()
			d := r.declarer(except(r.nodes, leader)[0])
			d.Sink = &listener{}
			d.subscribeToX(q, declaresAgain)
			if pauses {
				leader.loop.Pause()
			}
			d.node.loop.Post(func() { end(d) })
			if r.RunFor(4 * time.Second); pauses {
				leader.loop.Resume()
			}
			if r.RunFor(30 * time.Second); !r.hasExchange(d.node, "x") {
				continue
			}
			if stayed++; !declaresAgain || !pauses {
				t.Errorf("the exchange has stayed after %s", what)
			}
			next := r.declarer(d.node)
			next.subscribeToX(broker.QueueDeclare{Name: "next", AutoDelete: true}, false)
			next.must(func(done func(*amqp.Error)) { next.channel.Cancel("c", done) })
			if r.hasExchange(d.node, "x") {
				t.Errorf("after %s, the exchange outlives its next subscriber too", what)
			}
		}
	}
	t.Logf("%d exchanges stayed", stayed)
}

func TestAnAutoDeleteExchangeGoesWithItsLastQueueEvenAfterAPause(t *testing.T) {
	r := newRig(t, 1, 3)
	r.RunFor(time.Minute)
	leader := r.metadataLeader()
	d := r.declarer(except(r.nodes, leader)[0])
	d.Sink = &listener{}
	d.subscribeToX(broker.QueueDeclare{Name: "q", AutoDelete: true}, true)
	leader.loop.Pause()
	d.node.loop.Post(func() { d.channel.Cancel("c", func(*amqp.Error) {}) })
	r.RunFor(4 * time.Second)
	leader.loop.Resume()
	r.RunFor(10 * time.Minute)
	if r.hasExchange(d.node, "x") {
		t.Error("the exchange has stayed")
	}
}

func TestASparedExchangeWaitsForADeclareOrABind(t *testing.T) {
	for name, scene := range map[string]struct {
		meanwhile func(*rig, *declarer)
		stays     bool
	}{
		"a restart of every node": {func(r *rig, _ *declarer) {
			r.stop(r.nodes...)
			r.start(r.nodes...)
		}, false},
		"a declare": {func(_ *rig, d *declarer) {
			d.must(func(done func(*amqp.Error)) {
				d.channel.DeclareExchange(broker.ExchangeDeclare{Name: "x", Type: "fanout", AutoDelete: true}, done)
			})
		}, true},
		"a bind": {func(_ *rig, d *declarer) {
			d.create(broker.QueueDeclare{Name: "next", Durable: true})
			d.must(func(done func(*amqp.Error)) { d.channel.Bind(broker.Binding{Source: "x", Destination: "next"}, done) })
		}, true},
	} {
		r := newRig(t, 1, 3)
		r.RunFor(time.Minute)
		leader := r.metadataLeader()
		d := r.declarer(except(r.nodes, leader)[0])
		d.Sink = &listener{}
		d.subscribeToX(broker.QueueDeclare{Name: "q", AutoDelete: true}, true)
		leader.loop.Pause()
		d.node.loop.Post(func() { d.channel.Cancel("c", func(*amqp.Error) {}) })
		r.RunFor(4 * time.Second)
		leader.loop.Resume()
		if r.RunFor(meta.SparedFor - time.Minute); !r.hasExchange(d.node, "x") {
			t.Fatal("the exchange has had no grace")
		}
		scene.meanwhile(r, d)
		if r.RunFor(meta.SparedFor + time.Minute); r.hasExchange(d.node, "x") != scene.stays {
			t.Errorf("after %s, the exchange has stayed: %v", name, !scene.stays)
		}
	}
}
