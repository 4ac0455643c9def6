package queue

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/raft/cold"
	"github.com/drover-mq/drover/test/known"
)

// pagedQueue is a queue with a log, and with cold files that are written at once.
type pagedQueue struct {
	Queue
	t      testing.TB
	log    [][]byte
	pages  map[uint64][]byte // by address
	sent   uint64            // commands
	active version.Number    // zero leaves each entry in its oldest format
}

func newPagedQueue(t testing.TB) *pagedQueue {
	q := &pagedQueue{t: t, pages: map[uint64][]byte{}}
	q.Spilled = func(s *cold.Spill) {
		page := slices.Clone(s.Head)
		for _, p := range s.Pieces.All {
			page = append(page, q.read(p)...)
		}
		q.pages[s.Address] = append(page, make([]byte, int(s.Blocks().Len())-len(page))...)
	}
	return q
}

func (q *pagedQueue) read(p cold.Piece) []byte {
	if p.Entry != 0 {
		return q.log[p.Entry-1][p.From:p.To]
	}
	start := p.From / cold.BlockBytes * cold.BlockBytes
	for q.pages[start] == nil {
		start -= cold.BlockBytes
	}
	return q.pages[start][p.From-start : p.To-start]
}

func (q *pagedQueue) apply(nowMillis int64, ops ...Op) {
	q.t.Helper()
	q.log = append(q.log, EncodeEntry(nowMillis, ops))
	PutUnder(q.active, q.log[len(q.log)-1])
	if err := applyTwice(q.t, &q.Queue, uint64(len(q.log)), q.log[len(q.log)-1]); err != nil {
		q.t.Fatal(err)
	}
}

func (q *pagedQueue) command(c Command, times int) Result {
	op := Op{Kind: Batch, Gateway: 1, First: q.sent + 1, Heard: q.sent}
	for range times {
		op.Commands = c.Append(op.Commands)
		q.sent++
	}
	q.apply(0, op)
	if results := q.Session(1).Results; len(results) > 0 {
		return results[len(results)-1]
	}
	return Result{}
}

func (q *pagedQueue) spill(id LineID) {
	q.apply(0, Op{Kind: Spill, Line: id, First: q.Store().Line(id).End})
}

// load loads one page, and reports whether there was one.
func (q *pagedQueue) load(id LineID) bool {
	middle := q.Store().Line(id).Middle
	if middle.Len() == 0 {
		return false
	}
	data := q.pages[middle.From]
	page, _ := PeekPage(data)
	q.apply(0, Op{Kind: Load, Line: id, Commands: data[:page.HeadBytes]})
	return true
}

// cullOnce reports whether a length limit waited for a page.
func (q *pagedQueue) cullOnce() bool {
	address, ok := q.PageToCull()
	if ok {
		q.apply(0, Op{Kind: Cull, Commands: q.pages[address]})
	}
	return ok
}

// loadAll loads one page of each line, and reports whether there was any.
func (q *pagedQueue) loadAll() (any bool) {
	for id := range q.Store().Lines {
		any = q.load(id) || any
	}
	return any
}

// describe says all that a client could learn of each message, paged out or not.
func (q *pagedQueue) describe() string {
	var b bytes.Buffer
	_, _, blocks := q.Freeze().Encode()
	show := func(m Message) {
		if e, spilled := m.Cold(); spilled && len(cold.Set{e}.Minus(blocks)) > 0 {
			q.t.Fatalf("%v is not among the live blocks %v", e, blocks)
		}
		fmt.Fprintln(&b, q.read(m.Piece()), m.expiresMillis, m.bodyBytes, m.Attempts, m.Redelivered, m.Reason)
	}
	state, _, _ := q.Freeze().Encode()
	loaded, _ := Restore(state)
	for id := range loaded.Store().Lines {
		for l := loaded.store.line(id); l.middle.count > 0; {
			l.load(q.pages[l.middle.From])
		}
	}
	for _, m := range loaded.messages() {
		show(m)
	}
	return fmt.Sprint(b.String(), q.Stats(), q.store.ready.bodyBytes)
}

// Both queues get the same commands. One is spilled at random, and loaded before the next.
func TestPagingChangesNothingThatClientsSee(t *testing.T) {
	for seed := range uint64(20) {
		rnd, plain, paged := rand.New(rand.NewPCG(seed, 0)), newPagedQueue(t), newPagedQueue(t)
		plain.apply(0, ordering(seed)...)
		paged.apply(0, ordering(seed)...)
		for index := uint64(2); index <= 300; index++ {
			op := randomOp(rnd, &plain.Queue, index)
			if rnd.IntN(50) == 0 {
				op = Op{Kind: Rewind}
			}
			for op.Kind != Rewind && paged.loadAll() {
			}
			plain.apply(int64(index), op)
			paged.apply(int64(index), op)
			if op.Kind == Rewind {
				for paged.loadAll() { // Time has passed, so the head may have expired.
				}
			}
			for id := range paged.Store().Lines {
				for line := paged.Store().Line(id); rnd.IntN(3) > 0; line = paged.Store().Line(id) {
					paged.apply(0, Op{Kind: Spill, Line: id, First: line.TailFrom + rnd.Uint64N(4)})
				}
			}
			if got, want := paged.describe(), plain.describe(); got != want {
				t.Fatalf("seed %d, entry %d:\n%s\nshould be\n%s", seed, index, got, want)
			}
		}
	}
}

func deepQueue(t *testing.T, s Settings, messages int) *pagedQueue {
	q := newPagedQueue(t)
	q.apply(1, Op{Kind: Configure, Revision: 1, Settings: &s})
	for range messages / 1000 {
		q.command(Command{Verb: Publish, Data: []byte("0123456789"), N: 6}, 1000)
		q.spill(FreshLine)
	}
	return q
}

func TestABacklogTakesTheSameStateAtAnyDepth(t *testing.T) {
	state, live, blocks := deepQueue(t, Settings{}, 100_000).Freeze().Encode()
	if len(state) > 6000 || len(live) > 0 || len(blocks) != 1 {
		t.Errorf("%d bytes of state refer to %d entries and the blocks %v", len(state), len(live), blocks)
	}
}

func TestAGetWaitsForALoadAndAPurgeDoesNot(t *testing.T) {
	q := deepQueue(t, Settings{}, 3000)
	q.command(Command{Verb: Get}, 1000)
	if r := q.command(Command{Verb: Get}, 1); r.Code != Loading {
		t.Fatalf("a get with nothing at hand gave %+v", r)
	}
	q.load(FreshLine)
	if r := q.command(Command{Verb: Get}, 1); r.Code != OK || r.Messages != 1999 {
		t.Fatalf("a get after a load gave %+v", r)
	}
	late := q.pages[q.Store().Line(FreshLine).Middle.From]
	if r := q.command(Command{Verb: Purge}, 1); r.Messages != 1999 {
		t.Fatalf("a purge gave %+v", r)
	}
	q.apply(0, Op{Kind: Load, Commands: late})
	if s := q.Stats(); s.Ready != 0 || s.Bytes != 1001*10 {
		t.Errorf("a purged queue has %+v", s)
	}
}

func TestADeepBacklogExpiresIntoADeepDeadLine(t *testing.T) {
	q := deepQueue(t, Settings{MessageTTLMillis: LimitOf(100), DeadLetter: true}, 10_000)
	for q.apply(200); q.load(FreshLine); {
		q.spill(DeadLine)
	}
	state, _, blocks := q.Freeze().Encode()
	if s := q.Stats(); s.Ready != 0 || s.Dead != 10_000 || len(state) > 12_000 || blocks[0].From < lineAddresses {
		t.Fatalf("%+v takes %d bytes of state, and the blocks %v", s, len(state), blocks)
	}
	for q.Stats().Dead > 0 {
		var next uint64
		for position, m := range q.deadAtHand {
			if next = position + 1; string(q.read(m.Piece())) != "0123456789" || m.Reason != Expired {
				t.Fatalf("dead message %d is %+v", position, m)
			}
		}
		q.apply(0, Op{Kind: Bury, First: next, Revision: q.store.out.dead.outbox.Version})
		q.load(DeadLine)
	}
	if q.Stats().Bytes != 0 {
		t.Errorf("an empty queue has %+v", q.Stats())
	}
}

func TestALengthLimitReachesIntoTheMiddle(t *testing.T) {
	q := deepQueue(t, Settings{}, 5000)
	q.apply(0, Op{Kind: Configure, Revision: 2, Settings: &Settings{MaxBytes: LimitOf(6 * 1500)}})
	for q.store.ready.first(&q.env) == nil {
		q.load(FreshLine)
	}
	if ready := q.Stats().Ready; ready != 1500 {
		t.Errorf("%d messages are left", ready)
	}
}

func TestSalvageLosesOnlyThePageThatIsDamaged(t *testing.T) {
	q := deepQueue(t, Settings{}, 4000)
	q.command(Command{Verb: Get}, 10)
	q.command(Command{Verb: Publish, Data: []byte("0123456789")}, 5)
	lost, count := q.Store().Line(FreshLine).Middle.From, 0
	for _, payload := range q.Messages(func(p cold.Piece) []byte {
		if p.Entry == 0 && p.From == lost {
			return nil
		}
		return q.read(p)
	}, nil) {
		if count++; string(payload) != "0123456789" {
			t.Fatalf("message %d is %q", count, payload)
		}
	}
	if count != 3005 {
		t.Errorf("%d messages were salvaged", count)
	}
}

func FuzzPage(f *testing.F) {
	q := newPagedQueue(f)
	q.command(Command{Verb: Publish, Data: []byte("body"), N: 3, Terms: Terms{TTLMillis: LimitOf(9)}}, 3)
	q.spill(FreshLine)
	f.Add(q.pages[0])
	f.Fuzz(func(t *testing.T, head []byte) {
		page, messages := ReadPage(head)
		for _, m := range messages {
			if e, _ := m.Cold(); !page.Covers(e) {
				t.Errorf("%v lies outside %v", e, page)
			}
		}
	})
}

func TestAQueueDoesNotEndWhileItsExcessWaitsToBeLoaded(t *testing.T) {
	for name, s := range map[string]Settings{"expiry": {Expires: time.Second}, "auto-delete": {AutoDelete: true}} {
		q := newPagedQueue(t)
		q.command(Command{Verb: Publish, Data: []byte("m"), N: 1}, 3*pageMessages)
		q.spill(FreshLine)
		s.DeadLetter, s.MaxLength = true, Limit{Set: true}
		q.apply(0, Op{Kind: Configure, Revision: 1, Settings: &s})
		q.command(Command{Verb: Consume, Consumer: 1, N: Paused}, 1)
		q.command(Command{Verb: Cancel, Consumer: 1}, 1)
		for more := true; more; more = q.load(FreshLine) {
			q.store.replan(&Op{Kind: Bury, Revision: q.store.out.dead.outbox.Version, First: q.store.out.dead.buried + uint64(q.store.out.dead.len())})
			q.apply(5000)
		}
		if !q.Sealed() || q.store.out.dead.buried != 3*pageMessages {
			t.Errorf("%s: sealed is %v after %d letters", name, q.Sealed(), q.store.out.dead.buried)
		}
	}
}

func TestAFullQueueTakesAMessageThatIsDueUnlessItCanDeadLetterIt(t *testing.T) {
	q := newPagedQueue(t)
	q.apply(0, Op{Kind: Configure, Revision: 1, Settings: &Settings{MaxLength: Limit{Set: true}, Overflow: RejectPublishDLX}})
	var due Command
	due.Verb, due.Data, due.WasDelayed = Publish, []byte("m"), true
	if r := q.command(due, 1); r.Code != OK || q.Length() != 1 {
		t.Errorf("the answer is %+v, and it has %d messages", r, q.Length())
	}
}

func TestAQueueDoesNotEndWhileExpiredMessagesWaitToBeLoaded(t *testing.T) {
	q := newPagedQueue(t)
	q.apply(0, Op{Kind: Configure, Revision: 1, Settings: &Settings{DeadLetter: true, AutoDelete: true, MessageTTLMillis: Limit{Set: true, N: 1000}}})
	q.command(Command{Verb: Publish, Data: []byte("m"), N: 1}, 3*pageMessages)
	q.spill(FreshLine)
	q.command(Command{Verb: Consume, Consumer: 1, N: Paused}, 1)
	q.apply(5000)
	if r := q.command(Command{Verb: Claim}, 1); r.Code != Shedding {
		t.Errorf("a claim is answered with %+v", r)
	}
	q.command(Command{Verb: Cancel, Consumer: 1}, 1)
	for more := true; more; more = q.load(FreshLine) {
		q.store.replan(&Op{Kind: Bury, Revision: q.store.out.dead.outbox.Version, First: q.Store().Died()})
		q.apply(5000)
	}
	if !q.Sealed() || q.store.out.dead.buried != 3*pageMessages {
		t.Errorf("sealed is %v after %d letters", q.Sealed(), q.store.out.dead.buried)
	}
}

func TestASealCountsTheLettersThatItDrops(t *testing.T) {
	q := newPagedQueue(t)
	q.apply(0, Op{Kind: Configure, Revision: 1, Settings: &Settings{DeadLetter: true, MaxLength: Limit{Set: true, N: 1}}})
	q.command(Command{Verb: Publish, Data: []byte("m"), N: 1}, 3)
	if r := q.command(Command{Verb: Seal}, 1); r.Messages != 3 {
		t.Errorf("it says %+v", r)
	}
}

func TestAClaimSaysWhichLettersWaitEvenWhileMoreAreDying(t *testing.T) {
	q := newPagedQueue(t)
	q.command(Command{Verb: Publish, Data: []byte("m"), N: 1}, 3*pageMessages)
	q.spill(FreshLine)
	q.apply(0, Op{Kind: Configure, Revision: 1, Settings: &Settings{DeadLetter: true, MaxLength: Limit{Set: true}}})
	q.store.replan(&Op{Kind: Bury, Revision: q.store.out.dead.outbox.Version, First: 24})
	if r := q.command(Command{Verb: Claim}, 1); r.Code != Shedding || r.Buried != 24 || r.Messages != pageMessages-24 || r.Consumers != 2*pageMessages {
		t.Errorf("it says %+v", r)
	}
}

func TestTheRestOfASpilledTailTakesLittleMemory(t *testing.T) {
	const rest = 100
	for _, count := range []int{chunkMessages, chunkMessages + rest/2, chunkMessages + 2*rest} {
		q := newPagedQueue(t)
		q.command(Command{Verb: Publish, Data: []byte("m")}, count)
		before := q.describe()
		q.apply(0, Op{Kind: Spill, Line: FreshLine, First: uint64(count - rest)})
		places := 0
		for _, c := range q.store.ready.fresh.tail.chunks {
			places += cap(c.messages)
		}
		if q.store.ready.fresh.tail.len != rest || places > 2*rest || q.describe() != before {
			t.Errorf("of %d messages, %d are left in %d places", count, q.store.ready.fresh.tail.len, places)
		}
	}
}

func TestACopyCountsItsRecordsOfDeliveries(t *testing.T) {
	known.Bug(t, "copies-records-of-deliveries-have-no-account", "deliveries count for nothing")
	const count = 2000
	q := newPagedQueue(t)
	q.command(Command{Verb: Publish, Data: []byte("m")}, count)
	q.command(Command{Verb: Get}, count)
	if q.Stats().Unacked != count {
		t.Fatalf("the queue has %+v", q.Stats())
	}
	if q.Memory().WaitingBytes+q.Memory().FurtherBytes == 0 {
		t.Errorf("%d deliveries count for nothing", count)
	}
}
