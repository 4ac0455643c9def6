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

// oldGateway is a world whose fourth node has a consumer that acks nothing by itself, and tells the truth as v0.3.0 did.
type oldGateway struct {
	*world
	via *node
	c   *consumer
	// acks says that the last of its waiting commands is an ack, and freshAt is when its first delivery came, or its last standstill ended.
	acks    bool
	freshAt time.Duration
}

var dropsAfterThreeSeconds = queue.Settings{ConsumerTimeout: 3 * time.Second, DeliveryLimit: queue.LimitOf(0)}

func newOldGateway(w *world, o session.ConsumeOptions) *oldGateway {
	g := &oldGateway{world: w, via: w.nodes[3]}
	w.ageGateways(func(req *protocol.Request) {
		if g.freshAt == 0 && req.Seen > 0 {
			g.freshAt = req.SentAt
		}
		if req.FreshAt = g.freshAt; g.acks {
			req.Settled = req.Heard + uint64(g.via.client.Stats().Unanswered)
		}
	})
	g.c = g.via.consume(o, false)
	w.RunFor(time.Second)
	return g
}

func playOldGateways(t *testing.T, scenes map[string]func(*oldGateway), check func(*testing.T, *oldGateway)) {
	for name, scene := range scenes {
		t.Run(name, func(t *testing.T) {
			g := newOldGateway(newWorld(t, 1, dropsAfterThreeSeconds), session.ConsumeOptions{})
			scene(g)
			check(t, g)
		})
	}
}

func (g *oldGateway) publish() { new(publisher).send(g.nodes[5], 1, 0) }

func (g *oldGateway) take() {
	g.publish()
	g.await("the delivery", time.Second, g.c.has(1))
}

func (g *oldGateway) outage(length time.Duration) {
	g.elect(nil)
	g.RunFor(length)
	g.elect(g.nodes[1])
}

func (g *oldGateway) standStill(length time.Duration) {
	g.via.loop.Pause()
	g.RunFor(length)
	g.freshAt = g.Now()
	g.via.loop.Resume()
}

func (g *oldGateway) hasTimedOut() bool {
	g.stats()
	return len(g.observer.Session(g.via.mesh.Self()).TimedOut) > 0
}

func TestATimeoutCountsNoAttemptAgainstAnOldGatewayThatIsAway(t *testing.T) {
	playOldGateways(t, map[string]func(*oldGateway){
		"dead before the delivery":        func(g *oldGateway) { g.via.kill(); g.publish() },
		"silent just before the deadline": func(g *oldGateway) { g.take(); g.RunFor(2900 * ms); g.via.loop.Pause() },
		"dead in an outage":               func(g *oldGateway) { g.take(); g.RunFor(100 * ms); g.via.kill(); g.outage(10 * time.Second) },
	}, func(t *testing.T, g *oldGateway) {
		g.RunFor(10 * time.Second)
		want(t, []any{g.stats().Ready, g.stats().Unacked}, "[1 0]")
	})
}

func TestAnOldGatewaysAckThatWasInTimeIsNotTimedOut(t *testing.T) {
	playOldGateways(t, map[string]func(*oldGateway){
		"it waits for company": func(g *oldGateway) {
			g.take()
			g.RunFor(2800 * ms)
			g.c.got[0].Settle(queue.Ack)
		},
		"it waits for a leader": func(g *oldGateway) {
			g.take()
			g.After(time.Second, func() { g.c.got[0].Settle(queue.Ack) })
			g.outage(11 * time.Second)
			g.cut["n3"] = true
			g.RunFor(200 * ms)
			g.cut["n3"] = false
		},
	}, func(t *testing.T, g *oldGateway) {
		g.acks = true
		g.RunFor(10 * time.Second)
		want(t, []any{g.hasTimedOut(), g.stats().Bytes}, "[false 0]")
	})
}

func TestAnOldGatewaysDeliveryGetsItsWholeTimeout(t *testing.T) {
	cutFor := func(fault func(*oldGateway)) func(*oldGateway) {
		return func(g *oldGateway) {
			g.cut["n3"] = true
			g.publish()
			g.RunFor(100 * ms)
			fault(g)
			g.cut["n3"] = false
		}
	}
	unread := func(electionAfter time.Duration) func(*oldGateway) {
		return func(g *oldGateway) {
			g.publish()
			g.After(electionAfter, func() { g.elect(g.nodes[1]) })
			g.standStill(4 * time.Second)
		}
	}
	playOldGateways(t, map[string]func(*oldGateway){
		"at once":                          (*oldGateway).publish,
		"after a cut":                      cutFor(func(g *oldGateway) { g.RunFor(2500 * ms) }),
		"after a time without a leader":    cutFor(func(g *oldGateway) { g.outage(10 * time.Second) }),
		"unread through an early election": unread(100 * ms),
		"unread through a late election":   unread(3800 * ms),
		"before its gateway stood still":   func(g *oldGateway) { g.take(); g.standStill(4 * time.Second) },
	}, func(t *testing.T, g *oldGateway) {
		g.await("the delivery", 3*time.Second, g.c.has(1))
		g.RunFor(2900 * ms)
		want(t, g.hasTimedOut(), "false")
		g.await("the timeout", 1500*ms, g.hasTimedOut)
	})
}

func TestAnOldGatewaysTimeoutIsNotPutOffByLaterDeliveriesOrByANewLeader(t *testing.T) {
	g := newOldGateway(newWorld(t, 1, dropsAfterThreeSeconds), session.ConsumeOptions{})
	for i := range 13 {
		if g.publish(); i == 10 {
			g.elect(g.nodes[1])
		}
		g.RunFor(250 * ms)
	}
	want(t, g.hasTimedOut(), "true")
}

func TestAnOldGatewaysTimeoutThatAPolicyBringsInNeedsNoOtherTraffic(t *testing.T) {
	g := newOldGateway(newWorld(t, 1, queue.Settings{}), session.ConsumeOptions{})
	g.take()
	g.RunFor(10 * time.Second)
	for _, n := range g.nodes[:3] {
		timed := queue.Settings{ConsumerTimeout: time.Second}
		n.host.Configure(group, 2, queue.Since{}.After(2, queue.Settings{}, timed), timed)
	}
	g.await("the timeout", 1200*ms, g.hasTimedOut)
}

// The publishes fill the session's window, so the answer to a probe is sent long before the ack.
func TestAnOldGatewaysAckBehindPublishesThatAnOutageHeldUpIsNotTimedOut(t *testing.T) {
	g := newOldGateway(newWorld(t, 1, dropsAfterThreeSeconds), session.ConsumeOptions{Prefetch: 1})
	var p publisher
	p.send(g.via, 1, 0)
	g.await("the delivery", time.Second, g.c.has(1))
	g.elect(nil)
	g.RunFor(100 * ms)
	p.send(g.via, 600, 64<<10)
	g.c.got[0].Settle(queue.Ack)
	g.RunFor(6 * time.Second)
	g.acks, g.slowness = true, 100*ms
	g.elect(g.nodes[1])
	g.await("the next delivery", 5*time.Second, g.c.has(2))
	want(t, []any{g.hasTimedOut(), idOf(g.c.got[1].Payload)}, "[false 1]")
}

func TestAnOldGatewaysAcksThatAlwaysWaitDoNotPutOffATimeout(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{ConsumerTimeout: 3 * time.Second})
	f := &flood{via: w.nodes[3].throttled(), bytes: 4 << 10}
	g := newOldGateway(w, session.ConsumeOptions{Prefetch: 1})
	g.acks, g.slowness = true, 50*ms
	f.via.consume(session.ConsumeOptions{}, true)
	for range 100 {
		f.publish()
	}
	g.await("the timeout", 5*time.Second, g.hasTimedOut)
}

func TestAnOldGatewaysConsumerLosesAllThatItHoldsAndTheLeaderRests(t *testing.T) {
	g := newOldGateway(newWorld(t, 1, queue.Settings{ConsumerTimeout: time.Minute}), session.ConsumeOptions{Prefetch: 2})
	new(publisher).send(g.nodes[5], 3, 0)
	g.await("the timeout", 61*time.Second, g.hasTimedOut)
	g.c.Release(queue.Return) // Such a gateway cancels the consumer when it hears.
	g.RunFor(3 * time.Second)
	want(t, []any{g.stats().Ready, g.leader.machine.leader.timer.Pending()}, "[3 false]")
}
