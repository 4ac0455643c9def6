package queue

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

// orderedQueue publishes numbered messages, and is spilled at random.
type orderedQueue struct {
	*pagedQueue
	rnd *rand.Rand
	now int64
}

func newOrderedQueue(t *testing.T, seed uint64, order Order) *orderedQueue {
	q := &orderedQueue{pagedQueue: newPagedQueue(t), rnd: rand.New(rand.NewPCG(seed, 0)), now: 1}
	q.apply(1, Op{Kind: Configure, Revision: 1, Settings: &Settings{Order: order, DeadLetter: order.Delays}})
	return q
}

func (q *orderedQueue) do(c Command) {
	q.sent++
	q.apply(q.now, Op{Kind: Batch, Gateway: 1, First: q.sent, Heard: q.sent - 1, Commands: c.Append(nil), Format: c.Format()})
}

func (q *orderedQueue) publish(number int, terms Terms) {
	q.do(Command{Verb: Publish, Data: binary.BigEndian.AppendUint32(nil, uint32(number)), N: 4, Terms: terms})
	for id := range q.Store().Lines {
		if q.rnd.IntN(8) == 0 {
			q.spill(id)
		}
	}
}

func (q *orderedQueue) numberOf(m *Message) int {
	return int(binary.BigEndian.Uint32(q.read(m.Piece())))
}

// The reference is a sorted list. A message that is given back returns to its place in it.
func TestTheHighestPriorityComesFirstAndThenTheOldest(t *testing.T) {
	for seed := range uint64(20) {
		q := newOrderedQueue(t, seed, Order{MaxPriority: 5, DefaultPriority: uint8(seed % 6)})
		var priorities []uint8
		var ready []int
		held := map[uint64]int{} // by delivery
		for range 400 {
			switch q.rnd.IntN(5) {
			case 0, 1:
				p, counts := Priority{Set: q.rnd.IntN(4) > 0, Value: uint8(q.rnd.IntN(8))}, uint8(seed%6)
				if p.Set {
					counts = min(p.Value, 5)
				}
				q.publish(len(priorities), Terms{MessagePriority: p})
				priorities, ready = append(priorities, counts), append(ready, len(priorities))
			case 2, 3:
				if len(ready) == 0 {
					continue
				}
				for q.loadAll() {
				}
				q.do(Command{Verb: Get})
				slices.SortFunc(ready, func(a, b int) int { return cmp.Or(cmp.Compare(priorities[b], priorities[a]), a-b) })
				last := q.Session(1).lastDelivery
				for d := range q.Session(1).Deliveries(0) {
					if d.Number == last && q.numberOf(&d.Message) != ready[0] {
						t.Fatalf("seed %d: message %d came, and not %d", seed, q.numberOf(&d.Message), ready[0])
					}
				}
				held[last], ready = ready[0], ready[1:]
			case 4:
				delivery := q.rnd.Uint64N(q.sent + 1)
				if number, ok := held[delivery]; ok {
					q.do(Command{Verb: Settle, Outcome: Requeue, Data: AppendDelivery(nil, 0, delivery)})
					ready = append(ready, number)
					delete(held, delivery)
				}
			}
			if got := q.Stats().Ready; got != len(ready) {
				t.Fatalf("seed %d: %d messages are ready, and not %d", seed, got, len(ready))
			}
		}
	}
}

// Time jumps to each deadline, as under a leader's timer. In some seeds it also jumps further, as in an outage.
func TestADelayedMessageLeavesOnTime(t *testing.T) {
	for seed := range uint64(20) {
		q, outages := newOrderedQueue(t, seed, Order{Delays: true}), seed%2 == 1
		var due []int64
		left, resumedAt := 0, int64(0)
		for len(due) < 150 || left < len(due) {
			switch {
			case len(due) < 150 && q.rnd.IntN(3) > 0:
				delay := 1 + q.rnd.Int64N([]int64{30, 5000, 100_000_000}[q.rnd.IntN(3)])
				q.publish(len(due), Terms{DelayMillis: delay})
				due = append(due, q.now+delay)
			case outages && q.rnd.IntN(30) == 0:
				q.now += q.rnd.Int64N(20_000)
				resumedAt = q.now
			case len(due) < 150:
				q.now = max(q.now, min(q.Deadline(), q.now+q.rnd.Int64N(300)))
			case q.Deadline() != Never:
				q.now = max(q.now, q.Deadline())
			}
			for q.apply(q.now); q.loadAll(); {
			}
			for _, m := range q.deadAtHand {
				if at := due[q.numberOf(m)]; q.now < at || q.now > max(at, resumedAt)+2*delayGrainMillis {
					t.Fatalf("seed %d: a message that was due at %d left at %d", seed, at, q.now)
				}
				left++
			}
			q.apply(q.now, Op{Kind: Bury, First: uint64(left), Revision: q.store.out.dead.outbox.Version})
		}
	}
}

// Celery's ladder of queues with TTLs met this: its retries have another priority than its new tasks.
func TestAHighPriorityDoesNotKeepALowOneFromExpiring(t *testing.T) {
	q := newOrderedQueue(t, 1, Order{MaxPriority: 31, DefaultPriority: 4})
	q.publish(0, Terms{MessagePriority: Priority{Set: true, Value: 9}})
	q.publish(1, Terms{MessagePriority: Priority{Set: true, Value: 0}, TTLMillis: LimitOf(100)})
	q.publish(2, Terms{TTLMillis: LimitOf(200)})
	for ready := 2; ready > 0; ready-- {
		for q.loadAll() {
		}
		if q.now = q.Deadline(); q.now == Never {
			t.Fatal("nothing is to expire")
		}
		if q.apply(q.now); q.Stats().Ready != ready {
			t.Fatalf("at %d ms, %d messages are ready, and not %d", q.now, q.Stats().Ready, ready)
		}
	}
}

func TestAReturnedMessageExpiresBehindAReturnedOneOfAHigherPriority(t *testing.T) {
	for defaultPriority := range uint8(6) {
		q := newOrderedQueue(t, 1, Order{MaxPriority: 5, DefaultPriority: defaultPriority})
		for number, terms := range []Terms{
			{MessagePriority: Priority{Set: true, Value: 5}},
			{MessagePriority: Priority{Set: true, Value: 3}, TTLMillis: LimitOf(300)},
			{MessagePriority: Priority{Set: true, Value: 1}, TTLMillis: LimitOf(200)},
			{MessagePriority: Priority{Set: true, Value: 1}, TTLMillis: LimitOf(100)}, // It is never delivered, and must wait for the one before.
		} {
			q.publish(number, terms)
		}
		for q.loadAll() {
		}
		for range 3 {
			q.do(Command{Verb: Get})
		}
		for _, delivery := range []uint64{3, 1, 2} {
			q.do(Command{Verb: Settle, Outcome: Requeue, Data: AppendDelivery(nil, 0, delivery)})
		}
		for _, want := range []struct {
			atMillis int64
			ready    int
		}{{201, 2}, {301, 1}} {
			if q.now = q.Deadline(); q.now != want.atMillis {
				t.Fatalf("the deadline is %d, and not %d", q.now, want.atMillis)
			}
			if q.apply(q.now); q.Stats().Ready != want.ready {
				t.Fatalf("at %d ms, %d messages are ready, and not %d", q.now, q.Stats().Ready, want.ready)
			}
		}
		if q.Deadline() != Never || q.numberOf(q.store.ready.first(&q.env)) != 0 {
			t.Fatal("the message without a TTL is not the one that is left")
		}
	}
}
