package queuehost

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue"
)

// The letters that wait would fill a round several times over.
func TestLargeLettersThatWaitHoldUpNoOtherTarget(t *testing.T) {
	for name, c := range map[string]struct {
		count, bytes int
		isUnroutable bool
	}{
		"many for a full target": {100, 100 << 10, false},
		"one for a full target":  {1, 5 << 20, false},
		"many without a route":   {100, 100 << 10, true},
		"one without a route":    {1, 5 << 20, true},
	} {
		t.Run(name, func(t *testing.T) {
			w, p := newDelayQueue(t, 1), new(publisher)
			full, other := w.targets.addStalled("full", false), w.targets.add("other", queue.Settings{})
			w.targets.matches = func(t *target, id int) bool {
				return t == other && id >= c.count || t == full && id < c.count && !c.isUnroutable
			}
			p.send(w.nodes[3], c.count, c.bytes)
			for i := range 2 {
				p.send(w.nodes[3], 100, 0)
				w.await("the later letters", 5*time.Second, func() bool { return other.state.Stats().Ready == 100*(i+1) })
				w.elect(w.nodes[i+1])
			}

			// A queue that is bound to all of them now gets those that waited, whole, and before any newer one.
			w.RunFor(10 * time.Second)
			spare := w.targets.add("spare", queue.Settings{})
			w.targets.matches = func(t *target, _ int) bool { return t == spare }
			p.send(w.nodes[3], 1, 0)
			w.awaitEmpty(p)
			if bytes := spare.state.Stats().Bytes; bytes != int64(c.count*(c.bytes+8)+8) {
				t.Errorf("the spare has %d bytes", bytes)
			}
			spare.consume()
			want(t, spare.got[:c.count], numbers(c.count))
			if held := w.leader.host.letters.Held(); held != 0 {
				t.Errorf("letters still take %d bytes", held)
			}
		})
	}
}

// Each of the full targets refuses more in every round than a round may read.
func TestATargetGetsItsLargeLettersThoughEarlierOnesAreStillRefused(t *testing.T) {
	const count = 4
	w, p := newDelayQueue(t, 1), new(publisher)
	var all []*target
	for _, name := range []string{"a", "b", "c", "d"} {
		all = append(all, w.targets.addStalled(name, false))
	}
	w.targets.matches = func(t *target, id int) bool { return t == all[id%count] }
	p.send(w.nodes[3], 2*count, 3<<20)
	w.RunFor(10 * time.Second)
	last := all[count-1]
	last.resume()
	w.await("its letters", 30*time.Second, func() bool { return last.state.Stats().Ready == 2 })
	last.consume()
	want(t, last.got, "[3 7]")
}

func TestLargeLettersArriveOnceAndInOrder(t *testing.T) {
	const count = 80
	for seed := range uint64(3) {
		w, p := newDelayQueue(t, seed), new(publisher)
		w.targets.lostOneIn, w.targets.delayMax = 50, time.Second
		all := []*target{w.targets.add("wide", queue.Settings{}), w.targets.add("narrow", narrow(3)), w.targets.add("narrower", narrow(1))}
		for i := 0; i < count || !p.answered() || w.stats().Bytes > 0; i++ {
			if i < count {
				p.send(w.nodes[3], 1, w.Rand().IntN(2)*w.Rand().IntN(600<<10))
			} else if i > 10_000 {
				t.Fatalf("seed %d: the queue still has %+v", seed, w.stats())
			}
			w.targets.fickle = w.Rand().IntN(4) == 0
			switch w.RunFor(100 * ms); w.Rand().IntN(20) {
			case 0:
				w.elect(w.nodes[w.Rand().IntN(3)])
			case 1, 2, 3:
				all[w.Rand().IntN(len(all))].consume()
			}
		}
		for _, to := range all {
			to.consume()
			want(t, to.got, numbers(count))
		}
	}
}

func TestALetterThatExceedsItsTargetsLimitIsTakenOnceThatIsEmpty(t *testing.T) {
	w, p := newDelayQueue(t, 1), new(publisher)
	to := w.targets.add("target", queue.Settings{MaxBytes: queue.LimitOf(1000), Overflow: queue.RejectPublish})
	closed := w.targets.add("closed", queue.Settings{MaxBytes: queue.LimitOf(0), Overflow: queue.RejectPublish})
	for _, bytes := range []int{10, 2000, 10} {
		p.send(w.nodes[3], 1, bytes)
	}
	for i := range 3 {
		w.RunFor(10 * time.Second)
		to.consume()
		want(t, to.got, numbers(i+1))
	}
	closed.consume()
	want(t, closed.got, "[]")
}
