package queue

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
)

func withID(id any) Command {
	header := amqp.Properties{Headers: amqp.Table{"a": 1, DedupHeader: id}}.Encode()
	return Command{Verb: Publish, Data: amqp.NewMessage("", "q", header, []byte("body")), N: 4}
}

func newDedupQueue(t *testing.T, s Settings) *orderedQueue {
	q := newOrderedQueue(t, 0, s.Order)
	q.apply(1, Op{Kind: Configure, Revision: 2, Settings: &s})
	return q
}

func (q *orderedQueue) stores(c Command) bool {
	before := q.store.ready.published
	q.do(c)
	return q.store.ready.published > before
}

// The reference is a list. The clock passes 2^32 ms, where the stored times wrap.
func TestAnIDIsRememberedForExactlyItsWindowAndCount(t *testing.T) {
	type remembered struct{ id, at int64 }
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 1))
		d := Dedup{WindowMillis: 1 + random.Uint32N(300), IDsMax: 1 + random.Uint32N(30)}
		q := newDedupQueue(t, Settings{Dedup: d, MaxLength: LimitOf(3), Order: Order{MaxPriority: uint8(seed % 2)}})
		q.now = 1<<32 - 1000
		var list []remembered
		for range 500 {
			q.now += random.Int64N(10)
			id := random.Int64N(40)
			list = slices.DeleteFunc(list, func(r remembered) bool { return q.now >= r.at+int64(d.WindowMillis) })
			isNew := !slices.ContainsFunc(list, func(r remembered) bool { return r.id == id })
			if isNew {
				list = append(list, remembered{id, q.now})
				list = list[max(len(list)-int(d.IDsMax), 0):]
			}
			if q.stores(withID(id)) != isNew || len(q.Session(1).Results) > 0 || q.Stats().Extra.RememberedIDs != uint64(len(list)) {
				t.Fatalf("seed %d: ID %d is new: %v, but the queue has %+v", seed, id, isNew, q.Stats())
			}
		}
	}
}

func TestWhichValuesAreTheSameID(t *testing.T) {
	q := newDedupQueue(t, Settings{Dedup: Dedup{WindowMillis: 1000, IDsMax: 100}})
	for i, step := range []struct {
		id    any
		isNew bool
	}{{"7", true}, {int8(7), false}, {int64(7), false}, {[]byte("7"), false}, {"07", true}, {7.5, true}, {7.5, false}, {"", true}, {"", true}, {nil, true}, {nil, true}} {
		if q.stores(withID(step.id)) != step.isNew {
			t.Errorf("step %d: %#v should be new: %v", i, step.id, step.isNew)
		}
	}
}

func TestTheIDOfARefusedMessageIsNotRemembered(t *testing.T) {
	for _, overflow := range []Overflow{RejectPublish, RejectPublishDLX} {
		q := newDedupQueue(t, Settings{Dedup: Dedup{WindowMillis: 1000, IDsMax: 100}, MaxLength: LimitOf(1), Overflow: overflow, DeadLetter: true})
		var codes []Code
		for _, c := range []Command{withID("a"), withID("b"), withID("a"), {Verb: Purge}} {
			codes = append(codes, q.command(c, 1).Code)
		}
		if !slices.Equal(codes, []Code{OK, Full, OK, OK}) || q.stores(withID("a")) || !q.stores(withID("b")) {
			t.Errorf("overflow %d: the codes are %v, and the queue has %+v", overflow, codes, q.Stats())
		}
	}
}

func TestOnlyAPublishersRepeatIsDropped(t *testing.T) {
	q := newDedupQueue(t, Settings{Dedup: Dedup{WindowMillis: 1000, IDsMax: 100}})
	q.do(withID("a"))
	for i, step := range []struct {
		verb     Verb
		terms    Terms
		isStored bool
	}{{Forward, Terms{}, true}, {Forward, Terms{Options: NeverDied}, false}, {Publish, Terms{RefuseIfFull: true}, true}, {Publish, Terms{Options: IsRestored}, true}} {
		c := withID("a")
		c.Verb, c.Terms, c.Stamp = step.verb, step.terms, &Stamp{Source: 9, Number: uint64(i + 1)}
		if q.stores(c) != step.isStored {
			t.Errorf("step %d: should be stored: %v", i, step.isStored)
		}
	}
	if q.apply(q.now, Op{Kind: GiveUp, Loss: &Loss{Holes: Holes{Entries: []uint64{3}}}}); !q.stores(withID("a")) {
		t.Error("a message that was given up cannot be sent again")
	}
}

// idEntry publishes so many messages, whose IDs and numbers follow first.
func idEntry(nowMillis int64, first, count int) []byte {
	op := Op{Kind: Batch, Gateway: 1, First: uint64(first + 1)}
	for i := range count {
		c := withID(fmt.Sprint("order-", first+i))
		op.Commands = c.Append(op.Commands)
	}
	return EncodeEntry(nowMillis, []Op{op})
}

func TestAQueueWithoutTrafficFreesItsIDsInFewEntries(t *testing.T) {
	q := new(Queue)
	q.configure(1, &Settings{Dedup: Dedup{WindowMillis: 800, IDsMax: 100_000}, MaxLength: LimitOf(0)})
	for i := range 40 {
		_ = q.Apply(1, idEntry(int64(20*i), 1000*i, 1000))
	}
	entries := 0
	for ; q.Deadline() != Never && entries < 100; entries++ {
		_ = q.Apply(1, EncodeEntry(q.Deadline(), nil))
	}
	if entries == 0 || entries > 9 || q.Memory().FurtherBytes > 0 {
		t.Errorf("%d entries left %d bytes", entries, q.Memory().FurtherBytes)
	}
}

// BenchmarkPublishWithAMillionIDs reports the time for one message.
func BenchmarkPublishWithAMillionIDs(b *testing.B) {
	for _, d := range []Dedup{{}, {WindowMillis: 600_000, IDsMax: 1_000_000}} {
		b.Run(fmt.Sprint("ids=", d.IDsMax), func(b *testing.B) {
			const batch, full = 1000, 2_000_000
			q := new(Queue)
			q.configure(1, &Settings{Dedup: d, MaxLength: LimitOf(0)})
			for first := 0; first < full+b.N; first += batch {
				if b.StopTimer(); first == full {
					b.ResetTimer()
				}
				entry := idEntry(1, first, batch)
				b.StartTimer()
				_ = q.Apply(1, entry)
			}
		})
	}
}

func TestSeenIDsAreFoundAsTheirTableGrowsAndShrinksAndSerialsWrap(t *testing.T) {
	s, random := &seenIDs{oldestSerial: 1<<32 - 3000}, rand.New(rand.NewPCG(1, 2))
	var all []digest
	for step := range 40_000 {
		if grows := step/10_000%2 == 0; s.len == 0 || (random.IntN(5) > 0) == grows {
			all = append(all, digest{byte(random.Uint32()), byte(random.Uint32()), 10: byte(step >> 8), byte(step)})
			s.push(seenID{digest: all[len(all)-1]})
		} else {
			s.pop()
		}
		if i := random.IntN(len(all)); s.hasSince(&all[i], -1) != (i >= len(all)-s.len) || len(s.table) > 16*s.len+8 {
			t.Fatalf("step %d: ID %d of %d, with the last %d in %d slots", step, i, len(all), s.len, len(s.table))
		}
	}
}

func TestAnIdleQueueForgetsEvenOneID(t *testing.T) {
	q := newDedupQueue(t, Settings{Dedup: Dedup{WindowMillis: 800, IDsMax: 1000}})
	q.do(withID(1))
	if q.Deadline() > q.nowMillis+900 {
		t.Fatalf("at %d ms, the deadline is %d", q.nowMillis, q.Deadline())
	}
	if q.apply(q.Deadline()); q.Stats().Extra.RememberedIDs != 0 || q.Deadline() != Never {
		t.Errorf("the queue then has %+v", q.Stats())
	}
}
