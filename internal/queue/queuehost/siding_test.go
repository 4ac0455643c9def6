package queuehost

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/deadletter"
)

// many is several times what a queue keeps at hand.
const many = 3000

func narrow(length int64) queue.Settings {
	return queue.Settings{MaxLength: queue.LimitOf(length), Overflow: queue.RejectPublish}
}

func (w *world) awaitReady(t *target, count int) {
	w.t.Helper()
	w.await(fmt.Sprintf("%d letters for %s", count, t.Name), time.Minute, func() bool { return t.state.Stats().Ready == count })
}

func (w *world) sidingsInUse() (count int) {
	w.stats()
	for id := range w.observer.LetterLines {
		if id != queue.DeadLine {
			count++
		}
	}
	return count
}

func (ts *targets) unbind(t *target) {
	ts.bound = slices.DeleteFunc(ts.bound, func(o deadletter.Target) bool { return o == t.Target })
}

func TestTargetsThatAreDownOrFullHoldUpNeitherOthersNorEachOther(t *testing.T) {
	for seed := range uint64(2) {
		w, p := newDelayQueue(t, seed), new(publisher)
		sound, full := w.targets.add("sound", queue.Settings{}), w.targets.add("full", narrow(many/2))
		first, second := w.targets.add("first", queue.Settings{}), w.targets.add("second", queue.Settings{})
		first.down, second.down = true, true
		p.send(w.nodes[3], 2*many, 0)
		w.awaitReady(sound, 2*many)
		second.down = false
		w.awaitReady(second, 2*many)
		first.down = false
		w.awaitReady(first, 2*many)
		for range 4 {
			w.awaitReady(full, many/2)
			full.consume()
		}
		w.awaitEmpty(p)
		for _, target := range []*target{sound, full, first, second} {
			target.consume()
			want(t, target.got, numbers(2*many))
		}
	}
}

func TestLettersInASidingGoOnceToTheQueueThatIsBoundInPlaceOfTheirTargets(t *testing.T) {
	w, p := newDelayQueue(t, 1), new(publisher)
	sound := w.targets.add("sound", queue.Settings{})
	first, second := w.targets.add("first", narrow(0)), w.targets.add("second", narrow(0))
	p.send(w.nodes[3], many, 0)
	w.awaitReady(sound, many)
	w.RunFor(10 * time.Second)
	w.targets.unbind(first)
	w.targets.unbind(second)
	spare := w.targets.add("spare", queue.Settings{})
	w.awaitEmpty(p)
	sound.consume()
	want(t, sound.got, numbers(many))
	spare.consume()
	slices.SortFunc(spare.got, func(a, b string) int { return idOf(fmt.Appendf(nil, "%08s", a)) - idOf(fmt.Appendf(nil, "%08s", b)) })
	want(t, spare.got, numbers(many))
}

func TestASidingRunsEmptyUnderSteadyTraffic(t *testing.T) {
	w, p := newDelayQueue(t, 1), new(publisher)
	w.targets.add("sound", queue.Settings{})
	late := w.targets.add("late", queue.Settings{})
	flow := func(d time.Duration) {
		for range d / (2 * ms) {
			p.send(w.nodes[3], 1, 0)
			w.RunFor(2 * ms)
		}
	}
	late.down = true
	flow(5 * time.Second)
	want(t, w.sidingsInUse(), "1")
	late.down = false
	flow(2 * time.Second)
	want(t, w.sidingsInUse(), "0")
}

// Targets go down, fill up and return at random, while answers are lost and leaders change.
func TestLettersThatAreShuntedArriveOnceAndInOrder(t *testing.T) {
	for seed := range uint64(8) {
		w, p := newDelayQueue(t, seed), new(publisher)
		w.targets.lostOneIn, w.targets.delayMax = 5000, 5*time.Second
		all := []*target{w.targets.add("a", queue.Settings{}), w.targets.add("b", queue.Settings{}), w.targets.add("c", narrow(300)), w.targets.add("d", narrow(50))}
		w.targets.matches = func(t *target, id int) bool { return (id%15+1)>>(t.Name[0]-'a')&1 == 1 }
		sidingsMax := 0
		for range 80 {
			p.send(w.nodes[3], w.Rand().IntN(150), 0)
			w.RunFor(time.Duration(w.Rand().IntN(2000)) * ms)
			switch some := all[w.Rand().IntN(len(all))]; w.Rand().IntN(6) {
			case 0:
				w.elect(w.nodes[w.Rand().IntN(3)])
			case 1, 2:
				some.down = !some.down
			default:
				some.consume()
			}
			sidingsMax = max(sidingsMax, w.sidingsInUse())
		}
		for left, isEmpty := 2000, false; left > 0 && !isEmpty; left-- {
			w.RunFor(time.Second)
			isEmpty = p.answered() && w.stats().Bytes == 0
			for _, target := range all {
				target.down = false
				target.consume()
			}
		}
		for _, target := range all {
			var ids []int
			for id := range p.sent {
				if w.targets.matches(target, id) {
					ids = append(ids, id)
				}
			}
			want(t, target.got, fmt.Sprint(ids))
		}
		if w.awaitEmpty(p); sidingsMax < 2 {
			t.Errorf("seed %d used only %d sidings", seed, sidingsMax)
		}
	}
}
