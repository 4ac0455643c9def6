package sim

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/server/core"
	"github.com/drover-mq/drover/test/known"
)

// The backlog grows after the drain is accepted, and before its copy has moved. The five minutes begin when the pause ends.
func TestAnAcceptedDrainEndsThoughItsQueueGrowsMeanwhile(t *testing.T) {
	known.Bug(t, "drain-runs-out-of-room", "not within 5m0s: n[0-9] is drained")
	stageCrowded(t, 4, core.Config{}, func(s scene) {
		undo := s.occupy(s.bystander(), 8<<20)
		s.hoard(s.queue, 256<<10)
		s.pass(3 * time.Second)
		leaving, _ := s.copies()
		s.order(meta.SetMoves{Paused: new(true)})
		s.must(s.tryDrain(meta.Drain{Selection: named(leaving)}))
		s.flood(s.nodes[0], 8<<20, "", s.queue)
		s.pass(5 * time.Second)

		s.order(meta.SetMoves{Paused: new(false)})
		s.awaitDrained(leaving, 5*time.Minute)
		undo()
		s.consume(s.queue, s.nodes[0])
	})
}

// connectTo opens a connection to a vhost other than the usual one.
func (s scene) connectTo(vhost string, n *node) *connection {
	k := &connection{c: s.cluster, node: n, process: n.process, onPublished: func(uint64, bool) {}}
	n.loop.Post(func() {
		k.conn = k.process.Broker.ConnectTrusted(vhost)
		k.channel = k.conn.OpenChannel(k)
	})
	return k
}

func TestAVHostThatFillsTheDisksDoesNotStopAnother(t *testing.T) {
	known.Bug(t, "one-vhost-fills-the-disks", "not within 1m0s: a confirm in the other vhost")
	stageOnSmallDisks(t, 3, func(s scene) {
		s.order(meta.PutVHost{Name: "hoarder"})
		s.pass(time.Second)
		hoarder := s.connectTo("hoarder", s.nodes[1])
		hoarder.send(func(ch *broker.Channel) {
			ch.DeclareQueue(broker.QueueDeclare{Name: "pile", Durable: true}, func(_ broker.QueueInfo, err *amqp.Error) { hoarder.ok(err) })
		})
		s.pass(time.Second)
		for range smallDisk / 2 / heavyBytes {
			hoarder.send(func(ch *broker.Channel) {
				ch.Publish(amqp.NewMessage("", "pile", nil, make([]byte, heavyBytes)), false, 0)
			})
			s.pass(10 * time.Millisecond)
		}

		confirmed := s.send(s.queue, s.nodes[0], 1)
		s.await("a confirm in the other vhost", time.Minute, func() bool { return confirmed() == 1 })
		hoarder.abandon()
		s.order(meta.DeleteVHost{Name: "hoarder"})
	})
}
