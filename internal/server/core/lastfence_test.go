package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/queue/session"
)

// No copy is left to ask, so the word must come from the metadata.
func TestAPausedNodeLearnsThatADeletedQueueHadTakenItsDeliveryBack(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		via := r.metadataLeader()
		q := r.declare(via, "q")
		first, second := r.client(except(r.nodes, via)[0], q), r.client(via, q)
		second.publish("job")
		first.consume()
		first.expect("job")
		first.node.loop.Pause()
		first.node.cut = true
		second.consume()
		second.expect("job*")
		d := r.declarer(via)
		d.must(func(done func(*amqp.Error)) {
			d.channel.DeleteQueue(q.Name, false, false, func(_ int, err *amqp.Error) { done(err) })
		})
		r.RunFor(10 * time.Second)
		first.node.cut = false
		first.node.loop.Resume()
		r.RunFor(time.Minute)
		if err := first.got[0].Lost(); err != session.ErrStale {
			r.Errorf("its delivery has ended with %v", err)
		}
	})
}
