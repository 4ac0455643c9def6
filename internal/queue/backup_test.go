package queue

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/raft/cold"
)

// exported describes a part as a restore would find it: after a snapshot, with each message as "number, state".
func (q *orderedQueue) exported(t *testing.T, p Part) (messages []Exported, described []string) {
	t.Helper()
	state, _, _ := q.Freeze().Encode()
	saved, err := Restore(state)
	if err != nil {
		t.Fatal(err)
	}
	for e := range saved.Export(p, q.now, q.read) {
		text := fmt.Sprint(binary.BigEndian.Uint32(e.Payload))
		switch {
		case e.Died != nil:
			text += " " + e.Died.String()
		case e.TTLMillis != nil:
			text += fmt.Sprint(" ttl ", *e.TTLMillis)
		case e.DelayMillis > 0:
			text += fmt.Sprint(" in ", e.DelayMillis)
		}
		messages, described = append(messages, e), append(described, text)
	}
	if s := q.Stats(); len(messages) != saved.Count(p) || saved.Count(Queued)+saved.Count(Leaving) != s.Ready+s.Unacked+s.Dead {
		t.Fatalf("part %d has %d messages, and counts %d, in a queue of %+v", p, len(messages), saved.Count(p), s)
	}
	return messages, described
}

// requireExportsAll fails unless a restore would bring back every byte that the queue accounts for. Call it in each new state of a message.
func (q *orderedQueue) requireExportsAll(t *testing.T) {
	t.Helper()
	left := q.store.bytes
	for _, p := range []Part{Queued, Leaving} {
		messages, _ := q.exported(t, p)
		for _, e := range messages {
			left -= int64(len(e.Payload))
		}
	}
	if left != 0 {
		t.Fatalf("a restore would lack %d of %d bytes", left, q.store.bytes)
	}
}

func (q *orderedQueue) restore(p Part, messages []Exported) {
	for i, e := range messages {
		stamp := &Stamp{Source: 77, Round: Round{Term: 1 + uint64(p)}, Number: uint64(i + 1), Redelivered: true, WaitedMillis: e.WaitedMillis}
		q.do(Command{Verb: Forward, Data: e.Payload, N: 4, Terms: e.Terms(Priority{}), Stamp: stamp})
	}
}

func TestARestoreBringsBackEachStateOnceAndFlagged(t *testing.T) {
	for seed := range uint64(10) {
		from, to := newOrderedQueue(t, seed, Order{}), newOrderedQueue(t, seed, Order{})
		for _, q := range []*orderedQueue{from, to} {
			q.apply(1, Op{Kind: Configure, Revision: 2, Settings: &Settings{DeadLetter: true}})
		}
		for n := range 3 {
			from.do(Command{Verb: Publish, Data: binary.BigEndian.AppendUint32(nil, uint32(n)), N: 4})
			from.do(Command{Verb: Get, Consumer: 1})
		}
		from.publish(3, Terms{})
		from.publish(4, Terms{TTLMillis: LimitOf(1000)})
		from.now += 400
		from.do(Command{Verb: Settle, Outcome: Reject, Data: AppendDelivery(nil, 0, 1)})
		from.do(Command{Verb: Settle, Outcome: Requeue, Data: AppendDelivery(nil, 0, 3)})
		from.requireExportsAll(t)

		for p, want := range []string{Queued: "[1 2 3 4 ttl 600]", Leaving: "[0 rejected]"} {
			messages, before := from.exported(t, Part(p))
			to.restore(Part(p), messages[:1])
			to.restore(Part(p), messages)
			to.restore(Part(p), messages)
			if _, after := to.exported(t, Part(p)); fmt.Sprint(before) != want || fmt.Sprint(after) != want || int(to.Inbox().Receipt(77).Taken) != len(messages) {
				t.Fatalf("part %d was %v, and is restored as %v; want %s", p, before, after, want)
			}
		}
		for m := range to.Messages(to.read, nil) {
			if !m.Redelivered || to.Store().RewoundTerm() == 0 {
				t.Fatal("a restored message is not flagged, or would lose its flag as a dead letter")
			}
		}
		to.requireExportsAll(t)
	}
}

func TestARestoreDropsNothing(t *testing.T) {
	// Older releases gave no mark, and their entries are replayed. A letter is then ready again, and takes room.
	for unset, want := range map[Options]string{0: "[2 3] [1 expired]", IsBrought: "[1 2] []"} {
		q := newOrderedQueue(t, 0, Order{})
		q.apply(1, Op{Kind: Configure, Revision: 2, Settings: &Settings{MaxLength: LimitOf(2)}})
		for i, died := range []*Reason{new(Expired), nil, nil, nil} {
			e := Exported{Payload: []byte{0, 0, 0, byte(i + 1)}, Died: died}
			terms, stamp := e.Terms(Priority{}), &Stamp{Source: 77, Round: Round{Term: 1}, Number: uint64(i + 1), Redelivered: true}
			terms.Options &^= unset
			q.do(Command{Verb: Forward, Data: e.Payload, N: 4, Terms: terms, Stamp: stamp})
		}
		_, ready := q.exported(t, Queued)
		_, dead := q.exported(t, Leaving)
		if r := q.Inbox().Receipt(77); fmt.Sprint(ready, dead) != want || !r.Refused || int(r.Taken) != len(ready)+len(dead) {
			t.Errorf("a queue of two, without a dead-letter exchange, has %v, the letters %v and the receipt %+v", ready, dead, r)
		}
	}
}

func TestEqualDelaysAreExportedInOrderWithWhatIsLeft(t *testing.T) {
	q := newOrderedQueue(t, 1, Order{Delays: true})
	for n := range 4 {
		q.now = int64(1 + 900*n)
		q.do(Command{Verb: Publish, Data: binary.BigEndian.AppendUint32(nil, uint32(n)), N: 4, Terms: Terms{DelayMillis: 1900}})
	}
	if _, got := q.exported(t, Leaving); !slices.Equal(got, []string{"0", "1 in 101", "2 in 1001", "3 in 1901"}) {
		t.Error(got)
	}
	q.requireExportsAll(t)
}

func TestEveryPriorityIsExported(t *testing.T) {
	q := newOrderedQueue(t, 1, Order{MaxPriority: 5, DefaultPriority: 2})
	for n := range 200 {
		q.publish(n, Terms{MessagePriority: Priority{Set: true, Value: uint8(n % 7)}})
	}
	q.requireExportsAll(t)
}

func TestPausedMessagesAreExportedAsPublishedAndReadAsStored(t *testing.T) {
	q := pausedAtRandom(t, 500)
	var numbers []uint32
	var last uint64
	rewinds := 0
	for e := range q.Export(Queued, q.now, func(p cold.Piece) []byte {
		if p.From < last {
			rewinds++
		}
		last = p.From
		return q.read(p)
	}) {
		numbers = append(numbers, numberOf(e.Payload))
	}
	if len(numbers) != 500 || !slices.IsSorted(numbers) || rewinds > 1 {
		t.Errorf("it went back %d times to export %v", rewinds, numbers)
	}
}

func TestRetriesFromBeforeAnUpgradeAreExportedAsPublished(t *testing.T) {
	q := newWorkQueue(t, Settings{}, WorkRules{Retry: oneSecond})
	q.do(subscribe)
	q.publish("", "", "", "")
	for _, name := range []string{"3", "2", "1"} {
		q.settle(Fail, name)
	}
	var numbers []uint32
	for e := range q.Export(Queued, q.now, q.read) {
		numbers = append(numbers, numberOf(e.Payload))
	}
	if len(numbers) != 4 || !slices.IsSorted(numbers) {
		t.Errorf("it exports %v", numbers)
	}
}

func TestAQueueThatTakesAFlaggedLetterPassesItsFlagsOn(t *testing.T) {
	for _, isFlagged := range []bool{false, true} {
		q := newFourthQueue(t, Settings{DeadLetter: true}, WorkRules{})
		letter := q.message("", Terms{})
		letter.Verb, letter.Stamp = Forward, &Stamp{Source: 9, Round: Round{Term: 1}, Number: 1, Redelivered: isFlagged}
		if q.do(letter); q.Length() != 1 || (q.Store().RewoundTerm() != 0) != isFlagged {
			t.Errorf("flagged %v: it has %d messages, and passes flags on from term %d", isFlagged, q.Length(), q.Store().RewoundTerm())
		}
	}
}

func TestARestoredMessageHasThePriorityUnderWhichItWaited(t *testing.T) {
	q := newFourthQueue(t, Settings{Order: Order{MaxPriority: 9, DefaultPriority: 4}}, WorkRules{Retry: oneSecond})
	want := []uint8{9, 8, 4, 1, 7} // They are exported line by line.
	for _, p := range want {
		q.do(q.message("", Terms{MessagePriority: Priority{Set: true, Value: p}}))
	}
	q.do(Command{Verb: Get, Consumer: 1}, Command{Verb: Get, Consumer: 1}, Command{Verb: Settle, Outcome: Fail, Data: AppendDelivery(nil, 0, 1)})
	var got []uint8
	for e := range q.Export(Queued, q.now, q.read) {
		got = append(got, e.Terms(Priority{Set: true, Value: 2}).MessagePriority.Value)
	}
	if !slices.Equal(got, want) || q.store.ready.held != 1 || q.store.ready.work.len() != 1 {
		t.Errorf("they are restored with the priorities %v, from %+v", got, q.Stats())
	}
}
