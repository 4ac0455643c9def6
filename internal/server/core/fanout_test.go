package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// broadcaster publishes to amq.fanout.
type broadcaster struct {
	*declarer
	answered, saved, returned bool
}

func (r *rig) broadcaster(n *machine) *broadcaster {
	b := &broadcaster{declarer: r.declarer(n)}
	b.Sink = broadcastSink{b: b}
	return b
}

type broadcastSink struct {
	waryBase
	b *broadcaster
}

func (s broadcastSink) Published(_ uint64, _ int, saved bool) { s.b.answered, s.b.saved = true, saved }
func (s broadcastSink) Returned(amqp.Message)                 { s.b.returned = true }

func (b *broadcaster) broadcast(mandatory bool) {
	b.answered = false
	b.node.loop.Post(func() { b.channel.Publish(amqp.NewMessage("amq.fanout", "", nil, []byte("m")), mandatory, 1) })
	b.r.await("a confirm or a nack", func() bool { return b.answered })
}

func (d *declarer) subscribe(what broker.QueueDeclare) {
	d.create(what)
	d.must(func(done func(*amqp.Error)) {
		d.channel.Bind(broker.Binding{Source: "amq.fanout", Destination: what.Name}, done)
	})
}

func TestAPublishIsNotNackedForABoundQueueThatEndedWithoutAnswering(t *testing.T) {
	for name, c := range map[string]struct{ mandatory, hasOther, confirmed bool }{
		"alone":                     {false, false, true},
		"beside another":            {false, true, true},
		"mandatory, beside another": {true, true, true},
		"mandatory, alone":          {true, false, false}, // Nobody knows whether it should be returned.
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 3, func(r *rig) {
				others := except(r.nodes, r.metadataLeader())
				away, b := others[0], r.broadcaster(others[1])
				r.declarer(away).subscribe(broker.QueueDeclare{Name: "mine", Exclusive: true})
				if c.hasOther {
					b.subscribe(broker.QueueDeclare{Name: "orders", Durable: true})
				}
				b.broadcast(c.mandatory)
				away.loop.Pause()
				r.After(500*time.Millisecond, func() { r.stop(away) })
				if b.broadcast(c.mandatory); b.saved != c.confirmed || b.returned {
					r.Errorf("confirmed: %v, returned: %v", b.saved, b.returned)
				}
			})
		})
	}
}

func TestAStopHoldsUpNoPublisherWhenATemporaryQueueCannotMove(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		others := except(r.nodes, r.metadataLeader())
		away, b := others[0], r.broadcaster(others[1])
		r.lodge(away, "q", b.node)
		r.do(b.node, meta.Bind{Binding: meta.Binding{VHost: "/", Source: "amq.fanout", Destination: "q"}})
		r.do(b.node, meta.SetMoves{Paused: new(true)})
		b.broadcast(false)
		away.loop.Post(away.StepDown)
		r.RunFor(10 * time.Second)
		r.stop(away)
		began := r.Now()
		if b.broadcast(false); !b.saved || r.Now()-began > 3*time.Second {
			r.Errorf("the publisher waited for %v; confirmed: %v", r.Now()-began, b.saved)
		}
	})
}
