package queuehost

import (
	"errors"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// fence pauses a gateway until the queue has given up on it.
func (w *world) fence(gateway *node) {
	w.t.Helper()
	gateway.loop.Pause()
	w.await("a fence", 10*time.Second, func() bool { return w.stats().Unacked == 0 })
}

func (w *world) sealed() bool {
	w.stats()
	return w.observer.Sealed()
}

func TestAFencedConsumerGetsNothingUntilItsClientAnswers(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	var answer func()
	w.nodes[3].queue.Pinging(func(answered func()) { answer = answered })
	ghost := w.nodes[3].consume(session.ConsumeOptions{}, true)
	w.RunFor(20 * ms)
	w.cut["n3"] = true
	successor := w.nodes[4].consume(session.ConsumeOptions{}, true)
	w.await("the successor", 5*time.Second, func() bool { return successor.began })
	w.cut["n3"] = false
	w.RunFor(3 * time.Second)

	var p publisher
	p.send(w.nodes[5], 4, 0)
	w.RunFor(time.Second)
	want(t, []any{ghost, successor}, "[[] [0 1 2 3]]")

	w.nodes[3].loop.Post(answer)
	w.RunFor(20 * ms)
	p.send(w.nodes[5], 2, 0)
	w.RunFor(time.Second)
	want(t, []any{ghost, successor}, "[[4] [0 1 2 3 5]]")
}

// The client left while its node stood still for too short a time to be fenced. The node reads the probe first.
func TestAGatewayThatThawsReadsItsClientsBeforeItVouchesForThem(t *testing.T) {
	w, old := holding(t, queue.Settings{})
	frozen := w.nodes[3]
	frozen.loop.Pause()
	w.RunFor(550 * ms)
	c := w.nodes[4].consume(session.ConsumeOptions{}, true)
	w.RunFor(10 * ms)
	frozen.loop.Resume()
	frozen.loop.After(20*ms, func() { old.Release(queue.Return) })
	w.RunFor(3 * time.Second)
	want(t, c, "[0* 1* 2]")
}

func TestAQueueThatDeletesItselfOutlastsAPauseOfItsConsumersNode(t *testing.T) {
	for _, settings := range []queue.Settings{{AutoDelete: true}, {Expires: time.Second}} {
		w, c := holding(t, settings)
		w.fence(w.nodes[3])
		w.RunFor(time.Minute)
		w.elect(w.nodes[1])
		w.RunFor(time.Minute)
		w.nodes[3].loop.Resume()
		c.eager = true
		c.got[0].Settle(queue.Ack)
		w.RunFor(2 * awaitSilent)
		want(t, []any{c, w.sealed()}, "[[0 1 0* 1* 2] false]")

		c.Cancel(nil)
		w.await("the queue's end", 2*time.Second, w.sealed)
	}
}

func TestAnAutoDeleteQueueEndsOnceItsConsumerCannotComeBack(t *testing.T) {
	for name, fault := range map[string]struct {
		do    func(*node)
		limit time.Duration
	}{
		"restarted": {func(n *node) { n.kill(); n.restart() }, 3 * time.Second},
		"killed":    {(*node).kill, awaitRefusing + 2*fenceAfter},
		"silent":    {func(n *node) { n.loop.Pause() }, awaitSilent + 2*fenceAfter},
	} {
		t.Run(name, func(t *testing.T) {
			w, _ := holding(t, queue.Settings{AutoDelete: true})
			fault.do(w.nodes[3])
			w.await("the queue's end", fault.limit, w.sealed)
		})
	}
}

// leaveBehind cuts off the third node just as its client asks for messages, and lets another consumer take over.
// The client never answers a ping, unless the test calls what this returns.
func (w *world) leaveBehind(ask func(*node)) (successor *consumer, answer func()) {
	w.t.Helper()
	var answered func()
	w.nodes[3].queue.Pinging(func(f func()) { answered = f })
	var p publisher
	p.send(w.nodes[3], 4, 0)
	w.RunFor(time.Second)
	w.nodes[3].queue.Get(false, func(d *session.Delivery, _ int, _ error) { d.Settle(queue.Ack) })
	w.RunFor(time.Second)

	w.cut["n3"] = true
	ask(w.nodes[3])
	successor = w.nodes[4].consume(session.ConsumeOptions{Prefetch: 1}, false)
	w.RunFor(3 * time.Second)
	w.cut["n3"] = false
	w.RunFor(5 * time.Second)
	successor.eager = true
	successor.got[0].Settle(queue.Ack)
	w.RunFor(time.Second)
	return successor, func() { w.nodes[3].loop.Post(answered) }
}

func TestAConsumerThatBeganInACutGetsNothingUntilItsClientAnswers(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	var ghost *consumer
	successor, answer := w.leaveBehind(func(n *node) {
		ghost = n.consume(session.ConsumeOptions{}, true)
	})
	want(t, []any{ghost.began, ghost, successor}, "[true [] [1 2 3]]")

	successor.Cancel(nil)
	answer()
	new(publisher).send(w.nodes[5], 1, 0)
	w.RunFor(time.Second)
	want(t, len(ghost.got), "1")
}

func TestAGetThatBeganInACutTakesNothingUntilItsClientAnswers(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	successor, _ := w.leaveBehind(func(n *node) {
		n.queue.Get(false, func(*session.Delivery, int, error) {})
	})
	want(t, successor, "[1 2 3]")
}

func TestAGetThatBeganInACutIsServedOnceItsClientAnswers(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	var getter consumer
	successor, answer := w.leaveBehind(func(n *node) {
		n.queue.Get(false, func(d *session.Delivery, _ int, _ error) { getter.Deliver(*d) })
	})
	successor.Cancel(nil)
	new(publisher).send(w.nodes[5], 1, 0)
	w.RunFor(time.Second)
	want(t, &getter, "[]")
	answer()
	w.RunFor(time.Second)
	want(t, &getter, "[0]")
}

func TestAGetOutlastsAQueueThatIsSlowOrHasNoLeader(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"slow": func(w *world) { w.slowness = 4 * time.Second },
		"leaderless": func(w *world) {
			w.elect(nil)
			w.After(20*time.Second, func() { w.elect(w.nodes[1]) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, queue.Settings{})
			new(publisher).send(w.nodes[3], 2, 0)
			w.RunFor(time.Second)
			fault(w)
			var getter consumer
			w.nodes[3].queue.Get(false, func(d *session.Delivery, _ int, _ error) { getter.Deliver(*d) })
			w.RunFor(time.Minute)
			want(t, []any{&getter, w.stats().Unacked}, "[[0] 1]")
		})
	}
}

func TestAGetThatWasWithdrawnFailsAtItsOldTime(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	w.cut["n3"] = true
	var answers []error
	w.nodes[3].queue.Get(false, func(_ *session.Delivery, _ int, err error) { answers = append(answers, err) })
	w.RunFor(29 * time.Second)
	want(t, answers, "[]")
	w.RunFor(2 * time.Second)
	want(t, answers, "[queue did not answer]")
}

// deleteIfUnused tries that while the consumer's node stands still.
func deleteIfUnused(t *testing.T, settings queue.Settings) {
	w, _ := holding(t, settings)
	w.fence(w.nodes[3])
	var refusal error
	w.nodes[4].queue.Seal(session.SealOptions{IfUnused: true}, always, func(_ int, err error) { refusal = err })
	w.RunFor(10 * time.Second)
	if w.sealed() || !errors.Is(refusal, session.ErrInUse) {
		t.Errorf("a queue with a consumer was taken for unused: %v", refusal)
	}
}

func TestAQueueThatAwaitsAConsumerIsNotUnused(t *testing.T) {
	deleteIfUnused(t, queue.Settings{AutoDelete: true})
}

func TestAPlainQueueWhoseConsumerWasFencedIsNotUnused(t *testing.T) {
	deleteIfUnused(t, queue.Settings{})
}

// sealIfUnused asks from the fifth node, and returns the answer.
func (w *world) sealIfUnused() (refusal error) {
	w.t.Helper()
	answered := false
	w.nodes[4].queue.Seal(session.SealOptions{IfUnused: true}, always, func(_ int, err error) { answered, refusal = true, err })
	w.await("an answer", 2*time.Second, func() bool { return answered })
	return refusal
}

// A firewall can make a node refuse its peers while its clients are still connected, so that too takes a wait.
func TestAQueueIsUnusedOnceItsConsumerCannotComeBack(t *testing.T) {
	for name, fault := range map[string]struct {
		do   func(*node)
		wait time.Duration
	}{
		"refusing": {(*node).kill, awaitRefusing},
		"silent":   {func(n *node) { n.loop.Pause() }, awaitSilent},
	} {
		t.Run(name, func(t *testing.T) {
			w, _ := holding(t, queue.Settings{})
			fault.do(w.nodes[3])
			want(t, w.sealIfUnused() == session.ErrAwaited, "true")
			w.RunFor(fault.wait - time.Second)
			want(t, w.sealIfUnused() == session.ErrAwaited, "true")
			w.RunFor(2 * time.Second)
			want(t, []any{w.sealIfUnused(), w.sealed()}, "[<nil> true]")
		})
	}
}

func TestAQueueIsUnusedOnceItsFencedConsumerHasLeft(t *testing.T) {
	w, c := holding(t, queue.Settings{})
	w.fence(w.nodes[3])
	c.Release(queue.Requeue)
	w.nodes[3].loop.Resume()
	w.RunFor(time.Second)
	want(t, w.sealIfUnused(), "<nil>")
}

func TestAwaitingADeadGatewayCostsOneEntryAndNoProbe(t *testing.T) {
	w, _ := holding(t, queue.Settings{})
	w.fence(w.nodes[3])
	w.RunFor(time.Second)
	entries, probes := len(w.log), w.leader.host.probes
	w.RunFor(2 * awaitSilent)
	want(t, []any{len(w.log) - entries, w.leader.host.probes - probes, w.leader.machine.leader.timer.Pending()}, "[1 0 false]")
}

// The consume was sent before the cut, so the leader has it as it was first written.
func TestAConsumeThatItsGatewayHasSincePausedPassesTheBarrierPaused(t *testing.T) {
	consume := queue.Command{Verb: queue.Consume, Consumer: 1, N: 5}
	pause := queue.Command{Verb: queue.Throttle, Consumer: 1, N: queue.Paused}
	ops := skipAbandoned([]queue.Op{{Commands: consume.Append(nil)}, {Commands: pause.Append(nil)}})
	consume.Read(wire.NewReader(ops[0].Commands))
	want(t, []any{consume.Verb == queue.Consume, consume.N == queue.Paused}, "[true true]")
}

func TestAGatewayThatHearsButCannotAnswerWritesNothingUnflaggedAfterARepeat(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	mute := w.nodes[3].consume(session.ConsumeOptions{}, false)
	w.RunFor(2 * time.Second)
	w.net.Lose = func(from, _ string) bool { return from == "n3" }
	new(publisher).send(w.nodes[5], 2, 0)
	w.RunFor(time.Second)
	successor := w.nodes[4].consume(session.ConsumeOptions{}, true)
	w.await("a repeat", 5*time.Second, successor.has(1))
	want(t, []any{mute, successor}, "[[0 1] [0* 1*]]")
	for _, d := range mute.got {
		want(t, d.Lease().End() <= w.nodes[3].loop.Now(), "true")
	}
}

// socket is a client's, as its kernel sees it.
type socket struct {
	hasHungUp bool
	// uncover, unless it is nil, sends a probe.
	uncover func(done func())
}

func (s *socket) HasGone() bool { return s.hasHungUp }
func (s *socket) HasLeft() bool { return s.hasHungUp }

func (s *socket) Uncover(done func()) bool {
	if s.uncover != nil {
		s.uncover(done)
	}
	return s.uncover != nil
}

// The old node is so busy that it reads the hang-up seconds after its kernel had it.
func TestAGatewayDoesNotVouchForAClientWhoseSocketShowsAHangUp(t *testing.T) {
	for name, next := range map[string]int{"it reconnects to another node": 4, "it reconnects to the same": 3} {
		t.Run(name, func(t *testing.T) {
			w, old := newWorld(t, 1, queue.Settings{}), new(socket)
			busy := w.nodes[3]
			busy.queue.For(&session.Worker{Client: old})
			left := busy.consume(session.ConsumeOptions{Prefetch: 2}, false)
			busy.queue.For(nil)
			new(publisher).send(w.nodes[5], 3, 0)
			w.await("two deliveries", time.Second, left.has(2))

			old.hasHungUp = true
			var c *consumer
			w.nodes[next].loop.Post(func() {
				w.nodes[next].client.AfterDecisions(group, nil, func() { c = w.nodes[next].consume(session.ConsumeOptions{}, true) })
			})
			busy.loop.After(3*time.Second, func() { left.Release(queue.Return) })
			w.RunFor(6 * time.Second)
			want(t, c, "[0* 1* 2]")
		})
	}
}
