package queue

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/invariant"
)

func randomCommand(rnd *rand.Rand, lastDelivery uint64) Command {
	c := Command{Verb: Verb(rnd.IntN(int(Seal))), Consumer: rnd.Uint64N(4), N: rnd.Uint64N(4), Priority: rnd.Int32N(2), Outcome: Outcome(rnd.IntN(4))}
	if rnd.IntN(3) == 0 {
		c.Verb = []Verb{Publish, Publish, Publish, Throttle, Withhold}[rnd.IntN(5)]
	}
	switch c.Verb {
	case Publish:
		c.Data, c.TTLMillis = make([]byte, 4+rnd.IntN(9)), Limit{rnd.IntN(4) == 0, rnd.Int64N(50)}
		if rnd.IntN(2) == 0 {
			c.MessagePriority, c.DelayMillis = Priority{Set: true, Value: uint8(rnd.IntN(5))}, rnd.Int64N(200)
		}
		if rnd.IntN(4) == 0 {
			c.RefuseIfFull, c.DelayMillis, c.Options = true, 0, []Options{0, StartsRun, ContinuesRun}[rnd.IntN(3)]
		}
		if rnd.IntN(4) == 0 {
			c.Verb, c.Stamp = Forward, &Stamp{Source: ident.Group(rnd.IntN(20)), Round: Round{1, rnd.Uint64N(9)}, Number: rnd.Uint64N(3)}
		}
	case Settle:
		c.Data = AppendDelivery(nil, 0, lastDelivery-rnd.Uint64N(6))
	case Cancel, Release, Withhold:
		c.N = lastDelivery - c.N
	}
	return c
}

func randomOp(rnd *rand.Rand, q *Queue, index uint64) Op {
	limit := func() Limit { return Limit{rnd.IntN(4) == 0, rnd.Int64N(30)} }
	op := Op{Kind: Batch, Gateway: ident.Node(rnd.IntN(3)), First: 1, Format: thirdFormat}
	var lastDelivery uint64
	if s := q.Session(op.Gateway); s != nil {
		op.Epoch, op.First, op.Heard, lastDelivery = s.Epoch, s.Applied+1, s.Applied, s.lastDelivery
	}
	switch rnd.IntN(40) {
	case 0:
		op.Kind = Fence
	case 1:
		op.Kind, op.First, op.Revision = []OpKind{Bury, Amend}[q.store.out.dead.outbox.Version%2], q.store.out.dead.buried+rnd.Uint64N(9), q.store.out.dead.outbox.Version+rnd.Uint64N(2)
	case 2:
		op.Epoch.Counter, op.First = op.Epoch.Counter+1, 1
	case 4, 5:
		commit := Transaction{Results: AppendResult(AppendResult(nil, nil, []byte("one"), 3), nil, []byte("two"), 1)}.Command()
		withdraw := Command{Verb: Withdraw, Stamp: vetOf(rnd.Uint64N(3), 0).Stamp}
		op.Commands = withdraw.Append(vetOf(rnd.Uint64N(3), 2).Append(commit.Append(nil)))
	case 6:
		results := q.store.out.of(ResultLine)
		op.Kind, op.Line, op.First, op.Revision = Amend, ResultLine, results.buried+rnd.Uint64N(5), results.outbox.Version
	case 3:
		op.Kind, op.Revision, op.Settings = Configure, index, &Settings{
			MessageTTLMillis: limit(), MaxLength: limit(), MaxBytes: limit(), DeliveryLimit: limit(), Overflow: Overflow(rnd.IntN(2)),
			DeadLetter: rnd.IntN(2) == 0, SingleActiveConsumer: rnd.IntN(4) == 0, ConsumerTimeout: time.Duration(rnd.IntN(3)) * 20 * time.Millisecond,
		}
	}
	for range 1 + rnd.IntN(4) {
		c := randomCommand(rnd, lastDelivery)
		op.Commands = c.Append(op.Commands)
	}
	return op
}

// ordering is a first entry that gives a queue priorities, delays or neither.
func ordering(seed uint64) []Op {
	order := []Order{{}, {MaxPriority: 3, DefaultPriority: 1}, {Delays: true}}[seed%3]
	return []Op{{Kind: Configure, Revision: 1, Settings: &Settings{Order: order, DeadLetter: order.Delays}}}
}

func randomHistory(t testing.TB, seed, entries uint64, each func(q *Queue, entry []byte)) {
	rnd, q := rand.New(rand.NewPCG(seed, 0)), new(Queue)
	for index := uint64(1); index <= entries; index++ {
		entry := EncodeEntry(int64(index), append([]Op{randomOp(rnd, q, index)}, timeOuts(q)...))
		if index == 1 {
			entry = EncodeEntry(1, ordering(seed))
		}
		each(q, entry)
		if err := applyTwice(t, q, index, entry); err != nil {
			t.Fatal(err)
		}
	}
}

func TestRestoredCopiesAgree(t *testing.T) {
	for seed := range uint64(30) {
		randomHistory(t, seed, 500, func(*Queue, []byte) {})
	}
}

// freezer checks that states do not change once frozen. It encodes each twice: at
// once and concurrently, for the race detector, and at the end of the test.
type freezer struct {
	*testing.T
	encoders sync.WaitGroup
}

func (f *freezer) freeze(q *Queue) {
	want, wantLive, _ := q.Freeze().Encode()
	check := func(frozen *Frozen) {
		if got, live, _ := frozen.Encode(); !bytes.Equal(got, want) || !slices.Equal(live, wantLive) {
			f.Error("a frozen state has changed")
		}
	}
	early, late := q.Freeze(), q.Freeze()
	f.encoders.Go(func() { check(early) })
	f.Cleanup(func() {
		f.encoders.Wait()
		check(late)
	})
}

func TestAFrozenQueueStaysAsItWas(t *testing.T) {
	f := &freezer{T: t}
	for seed := range uint64(10) {
		randomHistory(t, seed, 300, func(q *Queue, _ []byte) { f.freeze(q) })
	}
	// A line that grows over several chunks, is flagged, and empties.
	q := new(Queue)
	for i := range uint64(60) {
		if f.freeze(q); i == 20 {
			q.flagAll()
		}
		if i < 30 {
			q.store.ready.fresh.push(Message{source: i + 1, Offset: 1})
			for j := range uint32(150) {
				q.store.ready.fresh.push(Message{source: i + 1, Offset: j + 1})
			}
		}
		for range min(80, q.store.ready.len()) {
			q.store.ready.takeFirst(&q.env)
		}
	}
}

func FuzzSnapshotAndEntry(f *testing.F) {
	randomHistory(f, 1, 80, func(q *Queue, entry []byte) {
		state, _, _ := q.Freeze().Encode()
		f.Add(state, entry)
	})
	f.Fuzz(func(t *testing.T, state, entry []byte) {
		if q, err := Restore(state); err == nil && q.Apply(1<<40, EncodeEntry(0, nil)) == nil && !q.Sealed() {
			_ = applyTwice(t, q, 1<<40+1, entry) // Malformed entries are expected.
		}
	})
}

func publishes(first uint64, count, size int) []byte {
	op := Op{Kind: Batch, Gateway: 1, First: first}
	c := Command{Verb: Publish, Data: make([]byte, size), N: uint64(size)}
	for range count {
		op.Commands = c.Append(op.Commands)
	}
	return EncodeEntry(1, []Op{op})
}

func queueWith(t testing.TB, entries int) *Queue {
	q := new(Queue)
	for i := range entries {
		if err := q.Apply(uint64(i+1), publishes(uint64(100*i+1), 100, 16)); err != nil {
			t.Fatal(err)
		}
	}
	return q
}

func TestBacklogIsSmallAndInOrder(t *testing.T) {
	if size := unsafe.Sizeof(Message{}); size > 56 {
		t.Errorf("a message takes %d bytes", size)
	}
	q := queueWith(t, 50)
	if state, live, _ := q.Freeze().Encode(); len(state) > 6*5000 || len(live) != 50 {
		t.Errorf("5,000 messages take %d bytes of snapshot and %d entries", len(state), len(live))
	}
	var last Message
	for range 5000 {
		m := q.store.ready.takeFirst(&q.env)
		if m.Index() < last.Index() || m.Index() == last.Index() && m.Offset <= last.Offset {
			t.Fatalf("%+v follows %+v", m, last)
		}
		last = m
	}
	if q.store.ready.fresh.tail.chunks != nil {
		t.Error("an empty queue keeps its chunks")
	}
}

func TestOldDeliveryDoesNotPinLaterOnes(t *testing.T) {
	var l ledger
	for n := uint64(1); n <= 10_000; n++ {
		if l.add(Delivery{Number: n}); n > 1 {
			l.settle(l.find(n))
			l.sweep()
		}
	}
	if l.find(1) == nil || l.items.Cap() > 16 {
		t.Errorf("%d deliveries are live in room for %d", l.live, l.items.Cap())
	}
}

// BenchmarkIdleQueue reports the memory of a copy with a publisher and a consumer.
func BenchmarkIdleQueue(b *testing.B) {
	consume := Command{Verb: Consume, Consumer: 1}
	ack := Command{Verb: Settle, Data: AppendDelivery(nil, 0, 1)}
	entries := [][]byte{publishes(1, 1, 16), EncodeEntry(1, []Op{{Kind: Batch, Gateway: 2, First: 1, Commands: ack.Append(consume.Append(nil))}})}
	b.ReportAllocs()
	var q *Queue
	for b.Loop() {
		q = new(Queue)
		for i, entry := range entries {
			if err := q.Apply(uint64(i+1), entry); err != nil {
				b.Fatal(err)
			}
		}
	}
}

func BenchmarkSnapshot(b *testing.B) {
	const messages = 1_000_000
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	q := queueWith(b, messages/100)
	runtime.GC()
	runtime.ReadMemStats(&after)
	var state []byte
	for b.Loop() {
		state, _, _ = q.Freeze().Encode()
	}
	start := time.Now()
	q.Freeze()
	b.ReportMetric(float64(time.Since(start).Microseconds()), "freeze-µs")
	b.ReportMetric(float64(len(state))/messages, "snapshot-B/msg")
	b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/messages, "heap-B/msg")
}

func TestTheAgeOfTheOldestMessage(t *testing.T) {
	q := new(Queue)
	const seconds = 10_000
	for i := range uint64(seconds) {
		c := Command{Verb: Publish}
		entry := EncodeEntry(int64(1000*(i+1)), []Op{{Kind: Batch, Gateway: 1, First: i + 1, Commands: c.Append(nil)}})
		if err := q.Apply(i+1, entry); err != nil {
			t.Fatal(err)
		}
	}
	for second := int64(1); second <= seconds; second++ {
		if got := q.OldestUnixMillis() / 1000; got > second || got < second-seconds/25 {
			t.Fatalf("the message of second %d is said to be of second %d", second, got)
		}
		q.store.ready.takeFirst(&q.env)
	}
	if len(q.store.ready.arrivals) > marksMax || q.OldestUnixMillis() != 0 {
		t.Errorf("%d marks, and an empty queue has an age", len(q.store.ready.arrivals))
	}
}

func TestOnlyPublishesAndDeadLettersAddMessages(t *testing.T) {
	for verb := range Resume + 1 {
		commands := (&Command{Verb: Settle, Data: []byte{2, 2}}).Append(nil)
		commands = (&Command{Verb: verb, Stamp: &Stamp{}}).Append(commands)
		entry := EncodeEntry(1, []Op{{Kind: Load, Commands: []byte{byte(Publish), 0, 0, 0}}, {Kind: Batch, Commands: commands}})
		if got := AddsMessages(entry); got != (verb == Publish || verb == Forward) {
			t.Errorf("verb %d: %t", verb, got)
		}
	}
}

// BenchmarkAMessagesLife publishes, delivers and acknowledges, a hundred to an entry.
func BenchmarkAMessagesLife(b *testing.B) {
	invariant.Audits = false
	defer func() { invariant.Audits = true }()
	const batch = 100
	q, publish := new(Queue), Command{Verb: Publish, Data: make([]byte, 16), N: 16}
	op := Op{Kind: Batch, Gateway: 1, First: 1, Format: fifthFormat, Commands: (&Command{Verb: Consume, Consumer: 1}).Append(nil)}
	b.ReportAllocs()
	for sent, acked, index := uint64(1), uint64(0), uint64(1); b.Loop(); index++ {
		var acks []byte
		for last := uint64(0); acked < (index-1)*batch; last = acked {
			acked++
			acks = AppendDelivery(acks, last, acked)
		}
		for range batch {
			op.Commands = publish.Append(op.Commands)
		}
		op.Commands = (&Command{Verb: Credit, Consumer: 1, N: WindowBytes}).Append((&Command{Verb: Settle, Data: acks}).Append(op.Commands))
		if err := q.Apply(index, EncodeEntry(int64(index), []Op{op})); err != nil || q.Stats().Unacked != batch {
			b.Fatal(err, q.Stats())
		}
		sent += batch + 2
		op.First, op.Commands = sent+1, op.Commands[:0]
	}
}

func TestEachCreditSaysHowWideTheWindowIs(t *testing.T) {
	const messageBytes = 1 << 20
	q, index, number := new(Queue), uint64(0), uint64(1)
	do := func(commands ...Command) (unacked int) {
		op := Op{Kind: Batch, Gateway: 1, First: number}
		for _, c := range commands {
			op.Commands, op.Format, number = c.Append(op.Commands), max(op.Format, fifthFormat, c.Format()), number+1
		}
		index++
		if err := applyTwice(t, q, index, EncodeEntry(1, []Op{op})); err != nil {
			t.Fatal(err)
		}
		return q.Stats().Unacked
	}
	format := func() byte { state, _, _ := q.Freeze().Encode(); return state[0] }
	do(slices.Repeat([]Command{{Verb: Publish, Data: make([]byte, messageBytes), N: messageBytes}}, 20)...)
	if held := do(Command{Verb: Consume, Consumer: 1}); held != 2 || format() != fifthFormat {
		t.Fatalf("a new consumer holds %d, in format %d", held, format())
	}
	if held := do(Command{Verb: Credit, Consumer: 1, Terms: Terms{Options: Widens}}, Command{Verb: Consume, Consumer: 2}); held != 8+2 || format() != sixthFormat {
		t.Fatalf("a wide and a narrow consumer hold %d, in format %d", held, format())
	}
	if held := do(Command{Verb: Credit, Consumer: 1, N: 7 * Cost(messageBytes)}); held != 8+2+1 || format() != fifthFormat {
		t.Fatalf("two narrow consumers hold %d, in format %d", held, format())
	}
}
