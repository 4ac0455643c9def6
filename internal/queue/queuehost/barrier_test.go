package queuehost

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// A client gives up on a slow gateway, where it had just asked for another
// consumer, and starts again elsewhere. The queue hears of the last step first,
// so the Release is held behind the Consume before it.
func TestNewConsumerDoesNotOvertakeAReleaseBehindTheBarrier(t *testing.T) {
	w, old := holding(t, queue.Settings{AutoDelete: true})
	slow := w.nodes[3]
	slow.loop.Pause()
	second := slow.consume(session.ConsumeOptions{}, false)
	old.got[0].Settle(queue.Ack)
	second.Release(queue.Requeue)
	old.Release(queue.Requeue)
	w.After(300*ms, slow.loop.Resume)
	c := w.nodes[4].consume(session.ConsumeOptions{}, true)
	w.RunFor(3 * time.Second)
	want(t, c, "[1* 2]")
	want(t, []int{c.got[0].Attempts, w.stats().Consumers, w.stats().Unacked}, "[1 1 0]")
}

// The fence comes after the Get has applied, and before its message has arrived.
func TestGetSurvivesAFence(t *testing.T) {
	for _, autoAck := range []bool{false, true} {
		w := newWorld(t, 1, queue.Settings{})
		new(publisher).send(w.nodes[5], 2, 0)
		w.RunFor(20 * ms)
		var c consumer
		var answers []string
		get := func() {
			w.nodes[3].queue.Get(autoAck, func(d *session.Delivery, ready int, err error) {
				if answers = append(answers, fmt.Sprint(ready, err)); d != nil {
					c.got = append(c.got, *d)
					d.Passed()
					d.Settle(queue.Ack)
				}
			})
		}
		get()
		w.await("a proposal", 10*ms, func() bool { return len(w.proposed) > 0 })
		w.cut["n3"] = true
		w.await("the Get", 10*ms, func() bool { return w.stats().Unacked == 1 })
		w.await("a fence", 10*time.Second, func() bool { return w.stats().Unacked == 0 })
		w.cut["n3"] = false
		w.await("an answer", 3*time.Second, c.has(1))
		get()
		w.RunFor(time.Minute)
		want(t, []any{&c, answers, w.stats().Bytes}, "[[0* 1] [1 <nil> 0 <nil>] 0]")
	}
}

// Chaos seeds 10 to 15 found this. Message 0 was on its way to a consumer that
// closed, so no client saw it; but its competitor has had message 1 meanwhile.
func TestAnUnseenMessageIsFlaggedOnceACompetitorIsPastIt(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	leaving := w.nodes[3].consume(session.ConsumeOptions{}, false)
	w.RunFor(20 * ms)
	staying := w.nodes[4].consume(session.ConsumeOptions{}, true)
	w.RunFor(20 * ms)
	w.nodes[3].loop.Pause()
	leaving.Release(queue.Requeue)
	new(publisher).send(w.nodes[5], 2, 0)
	w.RunFor(20 * ms)
	w.nodes[3].loop.Resume()
	w.RunFor(time.Second)
	want(t, []any{leaving, staying}, "[[] [1 0*]]")
}

// The leader is newer than the gateway's death, and must not take the link that it
// made for it as word from it. The publish waits behind the Consume.
func TestANewLeaderDoesNotHoldTheGateForAGatewayKnownToBeDead(t *testing.T) {
	w, _ := holding(t, queue.Settings{})
	w.nodes[1].mesh.Watch(w.nodes[3].mesh.Self()) // As if they shared another queue.
	w.nodes[3].kill()
	w.await("a verdict", 2*time.Second, func() bool { return !w.nodes[1].mesh.Alive(w.nodes[3].mesh.Self()) })
	w.RunFor(10 * ms)
	w.elect(w.nodes[1])
	c := w.nodes[4].consume(session.ConsumeOptions{}, true)
	var p publisher
	p.send(w.nodes[4], 1, 0)
	w.await("a confirm", 50*ms, p.answered)
	// A verdict is no proof of death, so the repeats wait until the gateway can no longer write them unflagged.
	w.await("delivery", leaseMin+50*ms, c.has(4))
	want(t, c, "[0* 1* 2 0]")
}

// Neither gateway counts as alive, but both talk. A new leader may fence one before it has spoken.
func TestGatewaysWithStalledDisksDoNotFenceEachOtherForEver(t *testing.T) {
	w, _ := holding(t, queue.Settings{})
	for _, gateway := range w.nodes[3:5] {
		w.nodes[1].mesh.Watch(gateway.mesh.Self())
		gateway.store.Stall = time.Minute
	}
	w.RunFor(time.Second)
	w.elect(w.nodes[1])
	w.nodes[4].consume(session.ConsumeOptions{}, false)
	w.RunFor(time.Second)
	want(t, w.stats().Consumers, "2")
	delivered := w.stats().Delivered
	w.RunFor(time.Second)
	want(t, w.stats().Delivered-delivered, "0")
}

// throttled gives a gateway as little room for sending as an overloaded one has.
func (n *node) throttled() *node {
	n.client = session.NewClient(n.loop, n.mesh, n, session.Limits{SendingBytes: 64 << 10})
	n.queue = n.client.Queue(group, n.w.members())
	return n
}

// flood publishes another message for each answer, and so always has some waiting for their turn.
type flood struct {
	publisher
	via   *node
	bytes int
}

func (f *flood) Confirm(tag uint64, err error) {
	f.publisher.Confirm(tag, err)
	f.publish()
}

func (f *flood) publish() { f.via.queue.Publish(make([]byte, f.bytes), f.bytes, queue.Terms{}, f, 0) }

// The busy gateway's own consumer keeps giving a message back.
func TestAGatewayWithWaitingPublishesDoesNotKeepNewConsumersOut(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	w.slowness = 50 * ms
	f := &flood{via: w.nodes[3].throttled(), bytes: 4 << 10}
	old := f.via.consume(session.ConsumeOptions{Prefetch: 1}, false)
	for range 100 {
		f.publish()
	}
	w.await("a delivery", time.Second, old.has(1))
	loop.Every(f.via.loop, 100*ms, func() { old.got[len(old.got)-1].Settle(queue.Requeue) })
	c := w.nodes[4].consume(session.ConsumeOptions{}, true)
	w.await("a delivery to the new consumer", 2*time.Second, c.has(1))
}

// The first publishes wait behind the Consume, and take all the room that the others wait for.
func TestAConsumerIsNotKeptOutByThePublishesBehindIt(t *testing.T) {
	for _, cancels := range []bool{false, true} {
		w, _ := holding(t, queue.Settings{})
		n := w.nodes[4].throttled()
		leaving := n.consume(session.ConsumeOptions{}, false)
		w.RunFor(20 * ms)
		c := n.consume(session.ConsumeOptions{}, true)
		var p publisher
		p.send(n, 100, 4<<10)
		if cancels {
			leaving.Cancel(nil)
		}
		w.await("the confirms", 3*time.Second, p.answered)
		want(t, []any{c.began, c.ended, errors.Join(p.answers...)}, "[true <nil> <nil>]")
	}
}

// A Release waits for its turn behind publishes, and its client starts again elsewhere.
func TestNewConsumerDoesNotOvertakeAReleaseBehindWaitingPublishes(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	w.slowness = 50 * ms
	n := w.nodes[3].throttled()
	old := n.consume(session.ConsumeOptions{Prefetch: 1}, false)
	var p publisher
	p.send(n, 1, 0)
	w.await("a delivery", time.Second, old.has(1))
	p.send(n, 100, 4<<10)
	old.Release(queue.Requeue)
	c := w.nodes[4].consume(session.ConsumeOptions{Prefetch: 1}, false)
	w.await("a delivery", 5*time.Second, c.has(1))
	want(t, c, "[0*]")
}

// The same, but the publishes fill the session's window.
func TestNewConsumerDoesNotOvertakeAReleaseBehindAFullWindow(t *testing.T) {
	w, old := holding(t, queue.Settings{})
	w.slowness = 50 * ms
	new(publisher).send(w.nodes[3], 300, 64<<10)
	old.Release(queue.Requeue)
	c := w.nodes[4].consume(session.ConsumeOptions{Prefetch: 3}, false)
	w.await("delivery", 5*time.Second, c.has(3))
	want(t, c, "[0* 1* 2]")
}

// That window cannot empty before the barrier opens, and the barrier waits for the Cancel.
func TestAConsumerIsNotKeptOutByAFullWindowBehindIt(t *testing.T) {
	w, old := holding(t, queue.Settings{})
	w.nodes[4].consume(session.ConsumeOptions{Prefetch: 1}, false)
	w.RunFor(20 * ms)
	c := w.nodes[3].consume(session.ConsumeOptions{}, true)
	var p publisher
	p.send(w.nodes[3], 300, 64<<10)
	old.Cancel(nil)
	w.await("the confirms", 3*time.Second, p.answered)
	want(t, []any{c.began, c.ended, errors.Join(p.answers...)}, "[true <nil> <nil>]")
}

// The leader has so much waiting that it drops the Release.
func TestNewConsumerDoesNotOvertakeAReleaseThatTheLeaderHadNoRoomFor(t *testing.T) {
	w, old := holding(t, queue.Settings{})
	w.slowness = 2 * time.Second
	w.nodes[3].loop.Pause()
	old.Release(queue.Requeue)
	c := w.nodes[4].consume(session.ConsumeOptions{Prefetch: 3}, false)
	w.RunFor(20 * ms)
	for _, i := range []int{0, 1, 2, 5} {
		new(publisher).send(w.nodes[i], 1, waitingBytesMax/3+1)
	}
	w.await("a full leader", 300*ms, func() bool { return w.leader.machine.leader.log.waitingBytes >= waitingBytesMax })
	w.nodes[3].loop.Resume()
	w.await("delivery", 25*time.Second, c.has(3))
	want(t, c, "[0* 1* 2]")
}

// The busy gateway's window is full, though each update opens it a little, and its consumer keeps giving messages back.
func TestAGatewayWithAFullWindowDoesNotKeepNewConsumersOut(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	f := &flood{via: w.nodes[3], bytes: 64 << 10}
	old := f.via.consume(session.ConsumeOptions{Prefetch: 100}, false)
	new(publisher).send(f.via, 100, 0)
	w.await("the deliveries", time.Second, old.has(100))
	w.slowness = 200 * ms
	for range 400 {
		f.publish()
	}
	settled := 0
	loop.Every(f.via.loop, 100*ms, func() {
		old.got[settled].Settle(queue.Requeue)
		settled++
	})
	w.RunFor(200 * ms)
	c := w.nodes[4].consume(session.ConsumeOptions{Prefetch: 1}, false)
	w.await("a delivery to the new consumer", 5*time.Second, c.has(1))
}

// A closing channel gives back what its limiter held, while its gateway is second at the barrier.
func TestAWithheldMessageIsNotChargedByAReleaseBehindTheBarrier(t *testing.T) {
	w, _ := holding(t, queue.Settings{DeliveryLimit: queue.LimitOf(0)})
	closing := w.nodes[4].consume(session.ConsumeOptions{}, false)
	w.await("a delivery", time.Second, closing.has(1))
	w.nodes[3].loop.Pause()
	first := w.nodes[5].consume(session.ConsumeOptions{}, true)
	w.RunFor(20 * ms)
	w.nodes[4].consume(session.ConsumeOptions{Prefetch: queue.Paused}, false)
	closing.Withhold(closing.got[0])
	closing.Release(queue.Requeue)
	w.RunFor(200 * ms)
	w.nodes[3].loop.Resume()
	w.RunFor(time.Second)
	want(t, first, "[2]")
}

// A leader that lost its majority for a moment takes a second sending of commands that it had already proposed.
func TestAGiveBackLeavesOutCommandsThatHaveApplied(t *testing.T) {
	w, c := holding(t, queue.Settings{})
	s := w.nodes[0].machine.state().Session(w.nodes[3].mesh.Self())
	withhold := queue.Command{Verb: queue.Withhold, Consumer: 1}
	w.nodes[0].machine.leader.log.add(queue.Op{Kind: queue.GiveBack, Gateway: s.Gateway, Epoch: s.Epoch, First: s.Applied, Commands: withhold.Append(nil)}, true)
	w.RunFor(time.Second)
	want(t, []any{c, w.stats().Unacked}, "[[0 1] 2]")
}

func TestAHandoverOutlastsAFaultOfTheCancelledConsumersGateway(t *testing.T) {
	for name, fault := range map[string]func(*world, *consumer){
		"it dies": func(w *world, _ *consumer) { w.nodes[3].kill() },
		"it stands still, with the close unread": func(w *world, old *consumer) {
			w.nodes[3].loop.Pause()
			w.RunFor(2 * time.Second)
			w.nodes[3].loop.Resume()
			w.RunFor(100 * ms)
			old.Release(queue.Requeue)
		},
	} {
		w, old := holding(t, queue.Settings{SingleActiveConsumer: true})
		next := w.nodes[4].consume(session.ConsumeOptions{}, true)
		w.RunFor(20 * ms)
		old.Cancel(nil)
		w.RunFor(20 * ms)
		fault(w, old)
		w.RunFor(10 * time.Second)
		want(t, []any{name, next}, "["+name+" [0* 1* 2]]")
	}
}
