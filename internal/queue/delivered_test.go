package queue

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
)

func TestReturnedMessagesComeOutOldestFirst(t *testing.T) {
	rnd := rand.New(rand.NewPCG(1, 2))
	var r returned
	var want []int64
	pop := func() {
		if first := r.first().place; r.popFrom(0).place != first || first != want[0] {
			t.Fatalf("%d came out, and not %d", first, want[0])
		}
		want = want[1:]
	}
	for _, place := range rnd.Perm(8 * chunkMessages) {
		r.push(Message{place: int64(place)})
		at, _ := slices.BinarySearch(want, int64(place))
		if want = slices.Insert(want, at, int64(place)); rnd.IntN(3) == 0 {
			pop()
		}
	}
	for len(want) > 0 {
		pop()
	}
	if r.len() > 0 || r.ranks[0].heap.Cap() > 8 {
		t.Errorf("%d are left, and room for %d", r.len(), r.ranks[0].heap.Cap())
	}
}

// holding returns a queue whose one session holds many deliveries, of some consumers in turn.
func holding(deliveries, consumers int) (*Queue, *Session) {
	q := new(Queue)
	s := q.open(1, Epoch{})
	for i := range deliveries {
		q.deliver(s, uint64(i%consumers), Message{source: uint64(1 + i/100), Offset: uint32(1 + i%100)})
	}
	return q, s
}

func release(q *Queue, s *Session, consumer uint64) {
	q.cancel(s, &Command{Verb: Release, Consumer: consumer, N: s.lastDelivery, Outcome: Requeue})
}

func TestFrozenDeliveriesStayAsTheyWere(t *testing.T) {
	const deliveries = 6 * chunkMessages
	f, rnd := &freezer{T: t}, rand.New(rand.NewPCG(1, 2))
	q, s := holding(deliveries, 3)
	for step := range 30 {
		switch f.freeze(q); step {
		case 5, 10, 25:
			release(q, s, uint64(step%3))
		case 8, 15:
			q.flagAll()
		case 20:
			q.sessions.reconfigure(&q.env, &Settings{ConsumerTimeout: 1})
		}
		q.nowMillis++
		for range 200 {
			q.settleList(s, AppendDelivery(nil, 0, rnd.Uint64N(s.lastDelivery)), Outcome(rnd.IntN(4)))
		}
		for range min(100, q.store.ready.len()) {
			q.deliver(s, 0, q.store.ready.takeFirst(&q.env))
		}
	}
}

func allocatedBy(f func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// Memory stands in for time here, since it does not depend on the machine.
func TestManyUnsettledMessagesCostTheLoopLittle(t *testing.T) {
	const deliveries = 200_000
	q, s := holding(deliveries, 1)
	for _, step := range []struct {
		what     string
		do       func()
		bytesMax uint64
	}{
		{"freezing them", func() { q.Freeze() }, deliveries / 4},
		{"giving them back", func() { release(q, s, 0) }, deliveries * 60}, // A Message has 56.
		{"freezing them again", func() { q.Freeze() }, deliveries / 4},
	} {
		if bytes := allocatedBy(step.do); bytes > step.bytesMax {
			t.Errorf("%s took %d bytes", step.what, bytes)
		}
	}
}

func BenchmarkAConsumerLeavesMillions(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		q, s := holding(2_800_000, 1)
		b.StartTimer()
		release(q, s, 0)
	}
}

func BenchmarkFreezeMillions(b *testing.B) {
	q, _ := holding(2_800_000, 1)
	for b.Loop() {
		q.Freeze()
	}
}

func crowd(consumers, prefetch uint64) (*Queue, *Session) {
	q := new(Queue)
	s := q.open(1, Epoch{})
	for id := range consumers {
		q.subscribe(s, &Command{Consumer: id, N: prefetch})
	}
	return q, s
}

func BenchmarkATurnAmongConsumers(b *testing.B) {
	for _, consumers := range []uint64{1, 4, 100, 8000} {
		b.Run(fmt.Sprint(consumers), func(b *testing.B) {
			for q, _ := crowd(consumers, 0); b.Loop(); {
				q.sessions.takeTurn(&q.env)
			}
		})
	}
}
