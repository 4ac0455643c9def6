package queuehost

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/raft/cold"
)

func (t *target) has(count int) func() bool {
	return func() bool { return t.state.Stats().Ready >= count }
}

// sendSlowly gives the queue time to page its letters out.
func (w *world) sendSlowly(p *publisher, count int) {
	for range count / 500 {
		p.send(w.nodes[3], 500, 0)
		w.RunFor(100 * ms)
	}
}

// One target stays down. Another returns, and reads pages in the middle of the line while leaders change.
func TestEachTargetGoesThroughADeepBacklogAtItsOwnPace(t *testing.T) {
	const count = 30_000
	for seed := range uint64(2) {
		w, p := newDelayQueue(t, seed), new(publisher)
		down, sound, late := w.targets.addStalled("down", true), w.targets.add("sound", queue.Settings{}), w.targets.add("late", queue.Settings{})
		w.sendSlowly(p, count/3)
		late.down = true
		w.sendSlowly(p, 2*count/3)
		w.await("the sound target's letters", time.Second, sound.has(count))
		w.RunFor(10 * time.Second)
		if state, _, _ := w.leader.machine.state().Freeze().Encode(); len(state) > 32<<10 || w.leader.host.letters.Held() > 4<<10 {
			t.Errorf("the state takes %d bytes, and letters %d", len(state), w.leader.host.letters.Held())
		}

		late.resume()
		for i := range 4 {
			w.await("the late target's letters", 10*time.Second, late.has(count*(i+3)/6))
			w.elect(w.nodes[(i+1)%3])
		}
		down.resume()
		w.awaitEmpty(p)
		for _, to := range []*target{down, sound, late} {
			to.consume()
			want(t, to.got, numbers(count))
		}
	}
}

func TestAQueueThatIsBoundBesideAStalledTargetGetsNoneOfItsOldLetters(t *testing.T) {
	for _, down := range []bool{false, true} {
		w, p := newDelayQueue(t, 1), new(publisher)
		stalled := w.targets.addStalled("stalled", down)
		w.sendSlowly(p, many)
		w.RunFor(time.Second)
		newcomer := w.targets.add("newcomer", queue.Settings{})
		p.send(w.nodes[3], 1, 0)
		w.await("the new letter", time.Second, newcomer.has(1))
		stalled.resume()
		w.awaitEmpty(p)
		newcomer.consume()
		want(t, newcomer.got, fmt.Sprint([]int{many}))
		wantAllInOrder(t, stalled, many+1)
	}
}

// The old queue gives no verdict for a minute, as when the metadata is down.
func TestARedeclaredTargetGetsItsLettersInOrderHoweverLateTheOldOnesVerdict(t *testing.T) {
	w, p := newDelayQueue(t, 1), new(publisher)
	old := w.targets.addStalled("q", true)
	p.send(w.nodes[3], 1, 0)
	w.RunFor(time.Second)
	w.targets.bound = nil
	redeclared := w.targets.add("q", queue.Settings{})
	p.send(w.nodes[3], 2, 0)
	w.RunFor(time.Minute)
	if count := redeclared.state.Stats().Ready; count > 0 {
		t.Errorf("%d letters have passed the first", count)
	}
	old.resume()
	w.awaitEmpty(p)
	old.consume()
	redeclared.consume()
	want(t, append(old.got, redeclared.got...), numbers(3))
}

// The first letter may have reached the target, so it must go nowhere else.
func TestASpareNeedNotWaitForATargetThatIsUnboundWhileItIsDown(t *testing.T) {
	w, p := newDelayQueue(t, 1), new(publisher)
	down := w.targets.addStalled("down", true)
	p.send(w.nodes[3], 1, 0)
	w.RunFor(time.Second)
	p.send(w.nodes[3], many, 0)
	w.RunFor(time.Minute)
	w.targets.bound = nil
	spare := w.targets.add("spare", queue.Settings{})
	w.await("the spare's letters", 15*time.Second, spare.has(many))
	down.resume()
	w.awaitEmpty(p)
	down.consume()
	spare.consume()
	want(t, append(down.got, spare.got...), numbers(many+1))
}

func TestLettersWithoutARouteHoldUpNoOthersAndKeepTheirOrder(t *testing.T) {
	const count = 20_000
	w, p := newDelayQueue(t, 1), new(publisher)
	sound, deep, early := w.targets.add("sound", queue.Settings{}), w.targets.add("deep", queue.Settings{}), w.targets.add("early", queue.Settings{})
	w.targets.matches = func(t *target, id int) bool { return t == sound && id == count }
	w.sendSlowly(p, count)
	p.send(w.nodes[3], 1, 0)
	w.await("the letter with a route", time.Second, sound.has(1))

	w.targets.matches = func(t *target, id int) bool { return t == deep && id == count-1 }
	w.await("the last of those that were kept", time.Minute, deep.has(1))

	w.targets.matches = func(t *target, _ int) bool { return t == early }
	p.send(w.nodes[3], 1, 0)
	w.awaitEmpty(p)
	early.consume()
	want(t, early.got[:count-1], numbers(count-1))
	want(t, early.got[count-1:], fmt.Sprint([]int{count + 1}))
}

// The letter is in a page that one cursor has passed, and that two have yet to reach.
func TestASalvageInTheMiddleOfABacklogLosesNoOtherLetter(t *testing.T) {
	const count = 8000
	w, p := newDelayQueue(t, 1), new(publisher)
	even, odd, sound := w.targets.addStalled("even", true), w.targets.addStalled("odd", false), w.targets.add("sound", queue.Settings{})
	w.targets.matches = func(t *target, id int) bool { return t == sound || (t == even) == (id%2 == 0) }
	w.sendSlowly(p, count)
	w.RunFor(10 * time.Second)
	middle := w.leader.machine.state().Store().Line(queue.DeadLine).Middle
	_, paged := queue.ReadPage(w.leader.coldBytes(middle))
	loss := queue.Loss{Holes: queue.Holes{Bytes: cold.SetOf(paged[1].Piece().Extent)}}
	w.leader.loop.Post(func() { w.leader.host.GiveUp(group, 0, &loss, func(bool) {}) })
	w.sendSlowly(p, 1000)
	odd.resume()
	w.RunFor(10 * time.Second)
	even.resume()
	w.awaitEmpty(p)
	for _, to := range []*target{even, odd, sound} {
		to.consume()
	}
	want(t, []int{countDistinct(t, []*target{even, odd}), countDistinct(t, []*target{sound})}, fmt.Sprint([]int{p.sent - 1, p.sent}))
}

// The first targets are down, and must not keep the others from their turn.
func TestALetterForThousandsOfTargetsGoesToAFewAtATime(t *testing.T) {
	const targets, down, window = 5000, 1500, 1024
	w, p := newDelayQueue(t, 1), new(publisher)
	var all []*target
	for i := range targets {
		all = append(all, w.targets.addStalled(fmt.Sprint(i), true))
		all[i].down = i < down
	}
	p.send(w.nodes[3], 1, 0)
	for began := w.Now(); slices.ContainsFunc(all[down:], func(to *target) bool { return !to.has(1)() }); {
		before := w.targets.sendings
		if w.RunFor(ms); w.targets.sendings-before > window || w.Now()-began > 5*time.Second {
			t.Fatalf("%d letters left at once, after %v", w.targets.sendings-before, w.Now()-began)
		}
	}
	for _, to := range all[:down] {
		to.down = false
	}
	w.awaitEmpty(p)
	for _, to := range all {
		to.consume()
		want(t, to.got, "[0]")
	}
}
