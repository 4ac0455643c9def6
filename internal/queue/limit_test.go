package queue

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/raft/cold"
)

func newFourthQueue(t testing.TB, s Settings, rules WorkRules) *workQueue {
	q := newWorkQueue(t, s, rules)
	q.active = version.Fourth
	return q
}

// catchUp does what a leader would, and loads no more than that.
func (q *workQueue) catchUp() {
	for q.store.ready.awaitsLoad() || q.cullOnce() {
		for id := range q.Store().Lines {
			if q.store.line(id).awaitsLoad() {
				q.load(id)
			}
		}
	}
}

func (q *workQueue) expectDeadThrough(last uint32) {
	q.t.Helper()
	var count uint32
	for _, m := range q.deadAtHand {
		if count++; numberOf(q.read(m.Piece())) != count {
			q.t.Fatalf("letter %d is %s", count, q.name(m))
		}
	}
	if count != last {
		q.t.Fatalf("%d messages are dead, and not %d", count, last)
	}
}

func TestDropHeadTakesTheOldestOfAllKeys(t *testing.T) {
	q := newFourthQueue(t, Settings{}, keyAndRetry)
	q.do(subscribe)
	q.publish("a", "b", "c")
	q.published = 0
	q.publish(slices.Repeat([]string{"a", "b", "b", "a", "c", "a"}, 200)...) // Two keys get lines, and one keeps its list.
	for range 10 {
		q.apply(0, Op{Kind: Spill, Line: firstKeyLine, First: q.Store().Line(firstKeyLine).TailFrom + 50})
	}
	q.reconfigure(Settings{MaxLength: LimitOf(100), DeadLetter: true}, keyAndRetry)
	q.catchUp()
	q.expectDeadThrough(1100)
}

// Nothing that version 3 has stored tells the order of these three.
func TestDropHeadKeepsTheRetriesFromBeforeAnUpgradeUntilAllMustGo(t *testing.T) {
	q := newWorkQueue(t, Settings{MaxLength: LimitOf(3), DeadLetter: true}, WorkRules{Retry: oneSecond})
	q.do(subscribe)
	q.publish("", "", "")
	for _, name := range []string{"3", "2", "1"} {
		q.settle(Fail, name)
		q.spill(pauseLine(1000))
	}
	q.active = version.Fourth
	for i, want := range []Stats{{Ready: 4}, {Ready: 5}, {Ready: 3, Dead: 3}, {Ready: 3, Dead: 4}} {
		q.publish("")
		q.settle(Fail, strconv.Itoa(4+i))
		if q.catchUp(); q.Length() != want.Ready || q.Stats().Dead != want.Dead {
			t.Fatalf("after message %d the queue has %+v", 4+i, q.Stats())
		}
	}
	q.pass(2000)
	q.catchUp()
	for _, name := range []string{"5", "6", "7"} {
		q.settle(Ack, name)
	}
	if q.store.ready.len()+q.store.ready.held != 0 {
		t.Errorf("without the newest three the queue has %+v", q.Stats())
	}
}

// pausedAtRandom returns a queue whose messages have failed in a random order, and wait in pages of 50.
func pausedAtRandom(t *testing.T, messages int) *workQueue {
	q := newFourthQueue(t, Settings{}, WorkRules{Retry: oneSecond})
	q.do(subscribe)
	q.publish(make([]string, messages)...)
	var failures []Command
	for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(messages) {
		failures = append(failures, Command{Verb: Settle, Outcome: Fail, Data: AppendDelivery(nil, 0, uint64(i+1))})
	}
	for page := range slices.Chunk(failures, 50) {
		q.do(page...)
		q.spill(pauseLine(1000))
	}
	return q
}

func TestDropHeadFindsTheOldestPausedMessagesOnDiskAndLeavesTheRestThere(t *testing.T) {
	q := pausedAtRandom(t, 500)
	q.reconfigure(Settings{MaxLength: LimitOf(300), DeadLetter: true}, WorkRules{Retry: oneSecond})
	q.catchUp()
	if q.expectDeadThrough(200); q.store.ready.work.pauses.atHand > 50 {
		t.Errorf("%d paused messages are in memory", q.store.ready.work.pauses.atHand)
	}
	q.pass(2000)
	if q.catchUp(); q.store.ready.held != 300 || q.store.ready.len() != 0 {
		t.Errorf("after the pause the queue has %+v", q.Stats())
	}
}

// A purge waits while there is any excess, so a steady publisher must not keep some there.
func TestDropHeadReadsAPageOnceForARunOfItsMessages(t *testing.T) {
	q := newFourthQueue(t, Settings{MaxLength: LimitOf(100), DeadLetter: true}, WorkRules{Retry: oneSecond})
	q.publish(make([]string, 100)...)
	q.do(Command{Verb: Consume, Consumer: 1, N: 50}, Command{Verb: Consume, Consumer: 2, N: 50})
	for _, consumer := range []uint64{2, 1} {
		q.do(Command{Verb: Release, Consumer: consumer, N: 100, Outcome: Crash})
		q.spill(pauseLine(1000))
	}
	q.publish("")
	q.cullOnce()
	for range 60 {
		q.publish("")
	}
	if q.expectDeadThrough(61); q.store.ready.culling != nil {
		t.Error("the page is still in memory")
	}
}

func TestDropHeadWaitsForNoPageThatWasGivenUp(t *testing.T) {
	q, id := pausedAtRandom(t, 200), pauseLine(1000)
	q.reconfigure(Settings{MaxLength: LimitOf(150)}, WorkRules{Retry: oneSecond})
	q.catchUp()
	page, messages := ReadPage(q.pages[q.store.line(id).middle.ages[1].From])
	left := q.Exposure(Holes{}).Culled.Left(page.From, messages)
	loss := Loss{Holes: Holes{Bytes: cold.SetOf(page.Extent)}}
	*loss.PagesOf(id) = Pages{page.From, len(left), int64(len(left)) * int64(left[0].Length), 4 * int64(len(left))}
	q.apply(0, Op{Kind: GiveUp, Loss: &loss})
	q.reconfigure(Settings{MaxLength: LimitOf(10)}, WorkRules{Retry: oneSecond})
	if q.catchUp(); len(left) == 50 || len(q.pieces()) != 10 {
		t.Errorf("%d messages were given up, and %d are left", len(left), len(q.pieces()))
	}
}

func TestDropHeadWithRetriesGoesByAgeWhateverThePriority(t *testing.T) {
	q := newFourthQueue(t, Settings{Order: Order{MaxPriority: 9}, MaxLength: LimitOf(2), DeadLetter: true}, WorkRules{Retry: oneSecond})
	ranked := func(p uint8) Command { return q.message("", Terms{MessagePriority: Priority{Set: true, Value: p}}) }
	q.do(ranked(1), ranked(9), Command{Verb: Get})
	q.settle(Fail, "2")
	q.do(ranked(5), ranked(9), ranked(9))
	q.expectDeadThrough(3)
}

func TestALetterThatAloneExceedsTheLimitEntersAnEmptyQueueThatWouldRefuseIt(t *testing.T) {
	for _, overflow := range []Overflow{RejectPublish, RejectPublishDLX} {
		q := newFourthQueue(t, Settings{MaxBytes: LimitOf(2), Overflow: overflow}, WorkRules{})
		for number, want := range []Code{OK, Full} {
			letter := q.message("", Terms{})
			letter.Verb, letter.Stamp = Forward, &Stamp{Source: 5, Round: Round{1, 1}, Number: uint64(number + 1)}
			if got := q.command(letter, 1).Code; got != want || q.store.ready.len() != 1 {
				t.Errorf("overflow %d: letter %d got code %d, and %d are ready", overflow, number+1, got, q.store.ready.len())
			}
		}
	}
}

func TestALargeDeliveryLimitIsReached(t *testing.T) {
	q := newFourthQueue(t, Settings{DeliveryLimit: LimitOf(math.MaxUint16 + 1), DeadLetter: true}, WorkRules{})
	q.publish("")
	q.store.ready.fresh.first().Attempts = math.MaxUint16 - 1
	q.do(subscribe)
	for range 3 {
		q.expectDead()
		q.settle(Requeue, "1")
	}
	q.expectDead("1 delivery_limit")
}

func TestRetriesThatAreDueGoAheadOfEveryKeysBacklog(t *testing.T) {
	const keys = resumedMax + 1500
	q := newFourthQueue(t, Settings{}, keyAndRetry)
	var names []string
	for i := range 2 * keys {
		names = append(names, fmt.Sprint(i%keys, "-"))
	}
	q.publish(names...)
	q.do(subscribe, Command{Verb: Release, Consumer: 1, N: keys, Outcome: Crash})
	q.spill(pauseLine(1000))
	q.pass(2000)
	q.do(Command{Verb: Consume, Consumer: 1, N: 500})
	for retried := 0; retried < keys; q.catchUp() {
		ack := Command{Verb: Settle}
		var last uint64
		for d := range q.Session(1).Deliveries(0) {
			if retried++; retried <= keys && d.Attempts == 0 {
				t.Fatalf("delivery %d is a first one", retried)
			}
			ack.Data, last = AppendDelivery(ack.Data, last, d.Number), d.Number
		}
		q.do(ack)
	}
}

// The reference is a slice.
func TestAFifoFindsAndRemovesItsEldest(t *testing.T) {
	rnd := rand.New(rand.NewPCG(1, 2))
	var f, frozen fifo
	var want, wantFrozen []Message
	fill := func(f *fifo, count int) (added []Message) {
		for range count {
			added = append(added, Message{source: rnd.Uint64(), ordinalLow: rnd.Uint32N(2000)})
			f.push(added[len(added)-1])
		}
		return added
	}
	for step := range 12_000 {
		switch n := rnd.IntN(100); {
		case f.len == 0 || n < 10:
			want = append(want, fill(&f, 1+rnd.IntN(3)+2500*(1-min(step%6000, 1)))...)
		case n < 14:
			var front fifo
			want = append(fill(&front, 1+rnd.IntN(5)), want...)
			f.prepend(front)
		case n < 18:
			if !slices.Equal(slices.Collect(frozen.all), wantFrozen) || !slices.Equal(slices.Collect(f.all), want) {
				t.Fatalf("step %d: the fifo or its frozen copy has other messages", step)
			}
			frozen, wantFrozen = f.freeze(), slices.Clone(want)
		case n < 40:
			f.pop()
			want = want[1:]
		default:
			_, at := f.eldest()
			eldest := slices.MinFunc(want, func(a, b Message) int { return int(a.ordinalLow) - int(b.ordinalLow) })
			if got := f.remove(at); got != eldest {
				t.Fatalf("step %d: it gave %+v, and not %+v", step, got, eldest)
			}
			want = slices.DeleteFunc(want, func(m Message) bool { return m == eldest })
		}
	}
}
