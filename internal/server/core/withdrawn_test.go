package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/test/known"
)

func TestADeclareIsNotSentOnceItsClientHasGone(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		via := r.metadataLeader()
		apart, ghost := r.declarer(except(r.nodes, via)[0]), broker.QueueDeclare{Name: "ghost", Durable: true}
		r.partition(apart.node)
		apart.node.loop.Post(func() { apart.channel.DeclareQueue(ghost, func(broker.QueueInfo, *amqp.Error) {}) })
		r.RunFor(2 * time.Second)
		apart.node.loop.Post(func() { apart.conn.Close(nil) })
		r.RunFor(time.Second)
		d := r.declarer(via)
		d.create(ghost)
		d.must(func(done func(*amqp.Error)) {
			d.channel.DeleteQueue(ghost.Name, false, false, func(_ int, err *amqp.Error) { done(err) })
		})
		r.partition()
		r.RunFor(10 * time.Second)
		if info, err := d.declare(ghost); err != nil || !info.Created {
			r.Errorf("the deleted queue is back: %+v, %v", info, err)
		}
	})
}

func TestADeclareOrBindAppliesAlthoughItsClientHangsUpAtOnce(t *testing.T) {
	q, x := broker.QueueDeclare{Name: "new", Durable: true}, broker.ExchangeDeclare{Name: "x", Type: "fanout"}
	eachSeed(t, 3, func(r *rig) {
		via := r.metadataLeader()
		d := r.declarer(via)
		sendAndExit := func(send func(*broker.Channel)) {
			script := r.declarer(except(r.nodes, via)[0])
			script.node.loop.Post(func() {
				send(script.channel)
				script.conn.Close(nil)
			})
			r.RunFor(5 * time.Second)
		}
		sendAndExit(func(ch *broker.Channel) { ch.DeclareExchange(x, func(*amqp.Error) {}) })
		d.create(q)
		d.must(func(done func(*amqp.Error)) {
			d.channel.DeleteQueue(q.Name, false, false, func(_ int, err *amqp.Error) { done(err) })
		})
		sendAndExit(func(ch *broker.Channel) { ch.DeclareQueue(q, func(broker.QueueInfo, *amqp.Error) {}) })
		sendAndExit(func(ch *broker.Channel) {
			ch.Bind(broker.Binding{Source: x.Name, Destination: q.Name}, func(*amqp.Error) {})
		})
		refusal := call(r, via, func(done func(*amqp.Error, error)) {
			d.channel.DeleteExchange(x.Name, true, func(err *amqp.Error) { done(err, nil) })
		})
		if refusal == nil || refusal.Code != amqp.PreconditionFailed {
			r.Errorf("the exchange is missing or has no binding: a delete with if-unused got %v", refusal)
		}
	})
}

func TestADeclareThatIsAbandonedInAShortCutDoesNotUndoADelete(t *testing.T) {
	known.Bug(t, "abandoned-bind-undoes-an-unbind", "the deleted queue is back")
	r := newRig(t, 1, 3)
	via := r.metadataLeader()
	apart, d, ghost := r.declarer(except(r.nodes, via)[0]), r.declarer(via), broker.QueueDeclare{Name: "ghost", Durable: true}
	r.partition(apart.node)
	apart.node.loop.Post(func() {
		apart.channel.DeclareQueue(ghost, func(broker.QueueInfo, *amqp.Error) {})
		apart.conn.Close(nil)
	})
	r.RunFor(100 * time.Millisecond)
	d.must(func(done func(*amqp.Error)) {
		d.channel.DeleteQueue(ghost.Name, false, false, func(_ int, err *amqp.Error) { done(err) })
	})
	r.partition()
	r.RunFor(10 * time.Second)
	if info, err := d.declare(ghost); err == nil && !info.Created {
		t.Error("the deleted queue is back")
	}
}
