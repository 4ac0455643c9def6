package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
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
