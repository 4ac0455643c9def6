package queuehost

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
)

// ageGateways makes every gateway leave its timeouts to the leader, as in v0.3.0. edit may add what such a gateway would say.
func (w *world) ageGateways(edit func(*protocol.Request)) {
	for _, n := range w.nodes[:3] {
		n.mesh.Handle(peer.ToQueue, func(from ident.Node, msg []byte) {
			r := wire.NewReader(msg)
			if head := protocol.ReadHeader(r); head.Kind == protocol.KindRequest {
				req := protocol.ReadRequest(r)
				req.Settled = 0
				edit(&req)
				msg = append(req.Append(head.Append(nil)), msg[len(msg)-r.Len():]...)
			}
			n.host.receive(from, msg)
		})
	}
}

// impatient gives the fourth node a delivery from a queue that drops a message at its first counted attempt.
func impatient(t *testing.T, prepare func(*world)) *world {
	w := newWorld(t, 1, queue.Settings{ConsumerTimeout: 3 * time.Second, DeliveryLimit: queue.LimitOf(0)})
	prepare(w)
	c := w.nodes[3].consume(session.ConsumeOptions{}, false)
	w.RunFor(time.Second)
	new(publisher).send(w.nodes[5], 1, 0)
	w.await("the delivery", time.Second, c.has(1))
	return w
}

func TestALeaderLeavesTimeoutsToAGatewayThatOwnsThem(t *testing.T) {
	w := impatient(t, func(*world) {})
	w.RunFor(20 * time.Second)
	want(t, []any{w.stats().Unacked, w.leader.machine.leader.timer.Pending()}, "[1 false]")
}

func TestALeaderTimesOutAnOldGatewaysDeliveryOnceThatHasNoExcuse(t *testing.T) {
	for name, excuse := range map[string]func(*protocol.Request){
		"an ack is on its way": func(req *protocol.Request) { req.Settled = 99 },
		"its client lags":      func(req *protocol.Request) { req.Spared = string(queue.Spared{1: 1}.Encode()) },
		"it has stood still":   func(req *protocol.Request) { req.FreshAt = req.SentAt },
	} {
		t.Run(name, func(t *testing.T) {
			w := impatient(t, func(w *world) { w.ageGateways(excuse) })
			w.RunFor(10 * time.Second)
			want(t, w.stats().Unacked, "1")
			w.ageGateways(func(*protocol.Request) {})
			w.await("the timeout", 3100*ms, func() bool { return w.stats().Bytes == 0 })
		})
	}
}

func TestATimeoutCountsNoAttemptAgainstAnOldGatewayThatIsAway(t *testing.T) {
	w := impatient(t, func(w *world) { w.ageGateways(func(*protocol.Request) {}) })
	w.RunFor(2900 * ms)
	w.nodes[3].loop.Pause()
	w.RunFor(10 * time.Second)
	want(t, []any{w.stats().Ready, w.stats().Unacked}, "[1 0]")
}
