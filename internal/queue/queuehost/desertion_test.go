package queuehost

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// wantToEndWithItsNextConsumer checks that an auto-delete queue is there, and is still that.
func (w *world) wantToEndWithItsNextConsumer(t *testing.T) {
	t.Helper()
	if w.RunFor(2 * awaitSilent); w.sealed() {
		t.Fatal("the queue has ended")
	}
	next := w.nodes[5].consume(session.ConsumeOptions{}, true)
	w.RunFor(time.Second)
	next.Release(queue.Return)
	w.RunFor(time.Second)
	want(t, []any{w.sealed(), w.observer.EndedLate()}, "[true false]")
}

func TestAnAutoDeleteQueueOutlastsAConsumerThatFailedBeforeItWasDeclared(t *testing.T) {
	pause := func(n *node) { n.loop.Pause() }
	leaveAfter := func(d time.Duration) func(*node, *consumer) {
		return func(n *node, c *consumer) {
			n.loop.Resume()
			n.loop.After(d, func() { c.Release(queue.Crash) })
		}
	}
	for name, fault := range map[string]struct {
		begin func(*node)
		end   func(*node, *consumer)
	}{
		"stays dead":         {(*node).kill, func(*node, *consumer) {}},
		"restarts":           {(*node).kill, func(n *node, _ *consumer) { n.restart() }},
		"resumes":            {pause, leaveAfter(0)},
		"resubscribes first": {pause, leaveAfter(10 * time.Second)},
	} {
		for _, wait := range []time.Duration{fenceAfter / 2, 2 * fenceAfter} {
			t.Run(fmt.Sprint(name, wait), func(t *testing.T) {
				w := foundedWorld(t, queue.Settings{AutoDelete: true})
				away := w.nodes[3]
				away.queue.Pinging(func(func()) {})
				c := away.consume(session.ConsumeOptions{}, true)
				w.RunFor(time.Second)
				fault.begin(away)
				w.RunFor(wait)
				consumers := -1
				w.nodes[4].queue.Redeclare(func(s queue.Stats, _ error) { consumers = s.Consumers })
				w.RunFor(time.Second)
				want(t, consumers, "0")
				fault.end(away, c)
				w.wantToEndWithItsNextConsumer(t)
			})
		}
	}
}

func TestAConsumerThatHasComeBackEndsARedeclaredQueue(t *testing.T) {
	w := foundedWorld(t, queue.Settings{AutoDelete: true})
	c := w.nodes[3].consume(session.ConsumeOptions{}, true)
	w.RunFor(time.Second)
	w.nodes[3].loop.Pause()
	w.RunFor(2 * fenceAfter)
	w.nodes[4].queue.Redeclare(func(queue.Stats, error) {})
	w.RunFor(time.Second)
	w.nodes[3].loop.Resume()
	w.RunFor(5 * time.Second)
	c.Release(queue.Return)
	w.RunFor(time.Second)
	want(t, w.sealed(), "true")
}

func TestAConsumeThatWasGivenUpInAPauseDoesNotEndAnAutoDeleteQueue(t *testing.T) {
	w := foundedWorld(t, queue.Settings{AutoDelete: true})
	away := w.nodes[3]
	away.queue.Pinging(func(func()) {})
	c := away.consume(session.ConsumeOptions{EndsQueue: true}, true)
	away.loop.Pause()
	w.RunFor(3 * time.Second)
	away.loop.Resume()
	w.RunFor(5 * time.Second)
	want(t, []any{c.began, w.stats().Consumers}, "[false 1]")
	c.Release(queue.Crash)
	w.wantToEndWithItsNextConsumer(t)
	want(t, c.began, "true")
}

func TestAFarewellThatLayLongInASocketIsLate(t *testing.T) {
	for wait, isLate := range map[time.Duration]bool{retryAfter / 2: false, 3 * retryAfter: true} {
		w := foundedWorld(t, queue.Settings{AutoDelete: true})
		c := w.nodes[3].consume(session.ConsumeOptions{}, true)
		w.RunFor(time.Second)
		w.nodes[0].loop.Pause()
		c.Release(queue.Return)
		w.RunFor(wait)
		w.nodes[0].loop.Resume()
		w.RunFor(time.Second)
		want(t, []any{w.sealed(), w.observer.EndedLate()}, fmt.Sprint([]any{true, isLate}))
	}
}

func TestNeitherAPurgeNorADeleteTakesBackWhatAPausedWorkerHolds(t *testing.T) {
	for name, remove := range map[string]func(*session.Queue, func(int, error)){
		"purge": func(q *session.Queue, done func(int, error)) { q.Purge(always, done) },
		"delete if unused": func(q *session.Queue, done func(int, error)) {
			q.Seal(session.SealOptions{IfUnused: true}, always, done)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := foundedWorld(t, queue.Settings{})
			new(publisher).send(w.nodes[4], 3, 0)
			c := w.nodes[3].consume(session.ConsumeOptions{}, false)
			w.RunFor(time.Second)
			c.Cancel(nil)
			w.RunFor(time.Second)
			w.nodes[3].loop.Pause()
			var answer []any
			remove(w.nodes[4].queue, func(dropped int, err error) { answer = []any{dropped, err} })
			w.RunFor(fenceAfter - time.Second)
			w.nodes[3].loop.Resume()
			w.RunFor(fenceAfter)
			want(t, []any{answer, w.stats().Unacked}, "[[0 <nil>] 3]")
		})
	}
}

func TestOnlyADeleteOnFullDisksDropsLettersThatHaveNoRoute(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		w, p := newDelayQueue(t, 1), new(publisher)
		p.send(w.nodes[3], 40, 100<<10)
		w.RunFor(10 * time.Second)
		w.noRoom, w.lags = isFull, !isFull
		w.nodes[3].queue.Seal(session.SealOptions{}, always, func(int, error) {})
		w.RunFor(routeWait / 2)
		if left := w.stats().Dead; (left < 40) != isFull {
			t.Errorf("with full disks: %t, %d of 40 letters are left", isFull, left)
		}
	}
}

func TestADeleteKeepsLettersThatTheLastRoomOfFullDisksCouldTake(t *testing.T) {
	w, p := newDelayQueue(t, 1), new(publisher)
	p.send(w.nodes[3], 40, 100<<10)
	w.RunFor(10 * time.Second)
	w.onlyFloors = true
	w.nodes[3].queue.Seal(session.SealOptions{}, always, func(int, error) {})
	w.RunFor(routeWait / 2)
	if left := w.stats().Dead; left != 40 {
		t.Errorf("%d of 40 letters are left", left)
	}
}
