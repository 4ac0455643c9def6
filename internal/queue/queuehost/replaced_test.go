package queuehost

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/deadletter"
)

// These tests delete and replace targets that are down or full. None says how many letters the other targets get meanwhile.

// many is several times what a queue keeps at hand.
const many = 3000

func narrow(length int64) queue.Settings {
	return queue.Settings{MaxLength: queue.LimitOf(length), Overflow: queue.RejectPublish}
}

// addStalled binds a target that is down, or else full.
func (ts *targets) addStalled(name string, down bool) *target {
	if !down {
		return ts.add(name, narrow(0))
	}
	t := ts.add(name, queue.Settings{})
	t.down = true
	return t
}

func (ts *targets) remove(t *target) {
	t.down, t.deleted = false, true
	ts.bound = slices.DeleteFunc(ts.bound, func(o deadletter.Target) bool { return o == t.Target })
}

// resume gives a target its majority and its room.
func (t *target) resume() {
	t.down = false
	t.apply(queue.Op{Kind: queue.Configure, Revision: 1, Settings: &queue.Settings{}})
}

// wantAllInOrder ignores flags, since a letter is flagged if a deleted target may have had it.
func wantAllInOrder(t *testing.T, to *target, count int) {
	t.Helper()
	to.consume()
	for i, letter := range to.got {
		if strings.TrimSuffix(letter, "*") != fmt.Sprint(i) {
			t.Fatalf("%s got %s in place of %d, and %d letters of %d in all", to.Name, letter, i, len(to.got), count)
		}
	}
	if len(to.got) != count {
		t.Fatalf("%s got %d letters of %d", to.Name, len(to.got), count)
	}
}

func TestASharedLetterReachesTheQueueThatIsBoundInPlaceOfEitherTarget(t *testing.T) {
	scenes := map[string]func(w *world, a, b *target) (spare *target){
		"one is deleted before the other is replaced": func(w *world, a, b *target) *target {
			w.targets.remove(a)
			w.RunFor(20 * time.Second)
			w.targets.remove(b)
			return w.targets.add("spare", queue.Settings{})
		},
		"one is replaced and the other returns": func(w *world, a, b *target) *target {
			w.targets.remove(a)
			spare := w.targets.add("spare", queue.Settings{})
			w.RunFor(20 * time.Second)
			b.resume()
			return spare
		},
	}
	for name, scene := range scenes {
		for variant := range 4 {
			t.Run(fmt.Sprint(name, variant), func(t *testing.T) {
				w, p, down := newDelayQueue(t, 1), new(publisher), variant&1 != 0
				sound, a, b := w.targets.add("sound", queue.Settings{}), w.targets.addStalled("first", down), w.targets.addStalled("second", down)
				if variant&2 != 0 {
					a, b = b, a
				}
				p.send(w.nodes[3], many, 0)
				w.RunFor(30 * time.Second)
				spare := scene(w, a, b)
				w.awaitEmpty(p)
				wantAllInOrder(t, sound, many)
				wantAllInOrder(t, spare, many)
			})
		}
	}
}

// Letters go on dying while the old ones reach the spare.
func TestAQueueThatIsBoundInAStalledTargetsPlaceGetsItsLettersInOrder(t *testing.T) {
	for _, down := range []bool{false, true} {
		w, p := newDelayQueue(t, 1), new(publisher)
		w.targets.add("sound", queue.Settings{})
		stalled := w.targets.addStalled("stalled", down)
		p.send(w.nodes[3], many, 0)
		w.RunFor(30 * time.Second)
		w.targets.remove(stalled)
		spare := w.targets.add("spare", queue.Settings{})
		for range 100 {
			p.send(w.nodes[3], 1, 0)
			w.RunFor(100 * ms)
		}
		w.awaitEmpty(p)
		wantAllInOrder(t, spare, p.sent)
	}
}

func TestOneQueueThatIsBoundInPlaceOfTwoGetsTheirLettersInOrder(t *testing.T) {
	w, p := newDelayQueue(t, 1), new(publisher)
	even, odd := w.targets.addStalled("even", false), w.targets.addStalled("odd", false)
	w.targets.matches = func(t *target, id int) bool { return (t == even) == (id%2 == 0) }
	p.send(w.nodes[3], many, 0)
	w.RunFor(30 * time.Second)
	w.targets.remove(even)
	w.targets.remove(odd)
	w.targets.matches = nil
	spare := w.targets.add("spare", queue.Settings{})
	w.awaitEmpty(p)
	wantAllInOrder(t, spare, many)
}

func TestALetterReachesAQueueThatHasSharedOnlyOtherLettersWithItsTarget(t *testing.T) {
	w, p := newDelayQueue(t, 1), new(publisher)
	even, _, audit := w.targets.add("even", queue.Settings{}), w.targets.add("odd", queue.Settings{}), w.targets.addStalled("audit", false)
	w.targets.matches = func(t *target, id int) bool { return t == audit || (t == even) == (id%2 == 0) }
	p.send(w.nodes[3], many, 0)
	w.RunFor(30 * time.Second)
	w.targets.matches = func(t *target, _ int) bool { return t == even }
	w.awaitEmpty(p)
	even.consume()
	slices.Sort(even.got)
	want(t, []int{len(even.got), len(slices.Compact(even.got))}, fmt.Sprint([]int{many, many}))
}

// Each target has a line of successors, which are bound in its place at random. Every letter must reach one of each line.
func TestLettersOutlastTheReplacementOfAnyOfTheirTargets(t *testing.T) {
	for seed := range uint64(4) {
		w, p := newDelayQueue(t, seed), new(publisher)
		w.targets.lostOneIn, w.targets.delayMax = 5000, 5*time.Second
		lines := make([][]*target, 4)
		succeed := func(i int) {
			lines[i] = append(lines[i], w.targets.add(fmt.Sprint(i, "/", len(lines[i])), narrow([]int64{many, many, 300, 50}[i])))
		}
		for i := range lines {
			succeed(i)
		}
		for range 80 {
			p.send(w.nodes[3], w.Rand().IntN(150), 0)
			w.RunFor(time.Duration(w.Rand().IntN(2000)) * ms)
			i := w.Rand().IntN(len(lines))
			switch some := lines[i][len(lines[i])-1]; w.Rand().IntN(8) {
			case 0:
				w.elect(w.nodes[w.Rand().IntN(3)])
			case 1, 2, 3:
				some.down = !some.down
			case 4:
				w.targets.remove(some)
				succeed(i)
			default:
				some.consume()
			}
		}
		for left, isEmpty := 2000, false; left > 0 && !isEmpty; left-- {
			w.RunFor(time.Second)
			isEmpty = p.answered() && w.stats().Bytes == 0
			for _, target := range slices.Concat(lines...) {
				target.down = false
				target.consume()
			}
		}
		w.awaitEmpty(p)
		for i, line := range lines {
			if arrived := countDistinct(t, line); arrived != p.sent {
				t.Errorf("seed %d: line %d got %d of %d letters", seed, i, arrived, p.sent)
			}
		}
	}
}

// countDistinct counts the letters that some targets got between them. None may have got one again without its flag.
func countDistinct(t *testing.T, all []*target) int {
	t.Helper()
	arrived := map[string]bool{}
	for _, target := range all {
		had := map[string]bool{}
		for _, letter := range target.got {
			id, isFlagged := strings.CutSuffix(letter, "*")
			if had[id] && !isFlagged {
				t.Fatalf("%s got letter %s again, unflagged", target.Name, id)
			}
			had[id], arrived[id] = true, true
		}
	}
	return len(arrived)
}

// The sound target has taken its own letters meanwhile, so it gets the older ones after them.
func TestASoundTargetThatTakesOverFromOneThatIsDownGetsThoseLettersLateAndFlagged(t *testing.T) {
	for _, elects := range []bool{false, true} {
		w, p := newDelayQueue(t, 1), new(publisher)
		down, sound := w.targets.addStalled("down", true), w.targets.add("sound", queue.Settings{})
		w.targets.matches = func(t *target, id int) bool { return (t == down) == (id%2 == 0) }
		p.send(w.nodes[3], 1, 0)
		w.RunFor(time.Second)
		p.send(w.nodes[3], many-1, 0)
		w.RunFor(30 * time.Second)
		var all []string
		for id := 1; id < many; id += 2 {
			all = append(all, fmt.Sprint(id))
		}
		sound.consume()
		want(t, sound.got, fmt.Sprint(all))

		if elects {
			w.elect(w.nodes[1])
		}
		w.targets.remove(down)
		w.targets.matches = func(t *target, _ int) bool { return t == sound }
		w.awaitEmpty(p)
		p.send(w.nodes[3], 1, 0)
		w.awaitEmpty(p)
		for id := 0; id < many; id += 2 {
			all = append(all, fmt.Sprint(id, "*"))
		}
		sound.consume()
		want(t, sound.got, fmt.Sprint(append(all, fmt.Sprint(many))))
	}
}
