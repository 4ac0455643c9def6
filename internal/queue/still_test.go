package queue

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"
)

func (q *orderedQueue) set(s Settings) {
	_, revision, _ := q.Settings()
	q.apply(q.now, Op{Kind: Configure, Revision: revision + 1, Settings: &s})
}

func (q *orderedQueue) pass(millis int64) {
	q.now += millis
	for q.apply(q.now); q.loadAll(); {
	}
}

func TestNothingExpiresInAStillQueueAndItsTTLsThenGoOn(t *testing.T) {
	s := Settings{DeadLetter: true, Expires: 2 * time.Second, MessageTTLMillis: LimitOf(10), Still: true}
	q := newOrderedQueue(t, 0, Order{})
	q.set(s)
	q.restore(Queued, []Exported{{Payload: make([]byte, 4), TTLMillis: new(int64(0))}, {Payload: make([]byte, 4), TTLMillis: new(int64(1000))}, {Payload: make([]byte, 4)}})
	if q.pass(60_000); q.Sealed() || q.Store().Died() > 0 || q.Deadline() != Never {
		t.Fatalf("under the hold it is sealed: %v, %d messages died, and its deadline is %d", q.Sealed(), q.Store().Died(), q.Deadline())
	}
	if _, got := q.exported(t, Queued); !slices.Equal(got, []string{"0 ttl 0", "0 ttl 1000", "0"}) {
		t.Errorf("a backup of it has %v", got)
	}
	s.Still = false
	if q.set(s); q.Deadline() != q.now+1000 {
		t.Errorf("its deadline is in %d ms", q.Deadline()-q.now)
	}
	for _, step := range [][2]int64{{999, 1}, {1, 2}, {900, 2}} {
		if q.pass(step[0]); q.Sealed() || q.Store().Died() != uint64(step[1]) {
			t.Fatalf("at %d it is sealed: %v, and %d messages died", q.now, q.Sealed(), q.Store().Died())
		}
	}
}

// The restore takes a while, and many delays end before it does.
func TestRestoredDelaysEndOnTimeAndInOrder(t *testing.T) {
	const count, delay, backupAt = 400, 45_670, 42_000
	for seed := range uint64(3) {
		from, to := newOrderedQueue(t, seed, Order{Delays: true}), newOrderedQueue(t, seed, Order{Delays: true})
		var due []int64
		for n := range count {
			from.pass(from.rnd.Int64N(2) * from.rnd.Int64N(80))
			from.publish(n, Terms{DelayMillis: delay})
			due = append(due, from.now+delay)
		}
		from.pass(backupAt - from.now)
		from.now += from.rnd.Int64N(10_000)
		behind := from.now - to.now
		to.set(Settings{DeadLetter: true, Still: true})
		messages, _ := from.exported(t, Leaving)
		for i, m := range messages {
			to.now += 20
			to.do(Command{Verb: Forward, Data: m.Payload, N: 4, Terms: m.Terms(Priority{}), Stamp: &Stamp{Source: 77, Number: uint64(i + 1), WaitedMillis: m.WaitedMillis}})
			for id := range to.Store().Lines {
				to.spill(id)
			}
		}
		for to.set(Settings{DeadLetter: true}); to.Store().Died() < count; {
			to.pass(100)
			early, _ := slices.BinarySearch(due, to.now+behind+1)
			late, _ := slices.BinarySearch(due, to.now+behind-delayGrainMillis)
			if died := int(to.Store().Died()); died > early || died < late {
				t.Fatalf("seed %d: %d messages are due, and not %d to %d", seed, died, late, early)
			}
		}
		messages, _ = to.exported(t, Leaving)
		for n, m := range messages {
			if got := binary.BigEndian.Uint32(m.Payload); int(got) != n {
				t.Fatalf("seed %d: message %d came in place of %d", seed, got, n)
			}
		}
	}
}

func TestARestoredDelayDoesNotWaitForANewerOne(t *testing.T) {
	q := newOrderedQueue(t, 0, Order{Delays: true})
	q.publish(1, Terms{DelayMillis: 90_000})
	q.set(Settings{DeadLetter: true, Still: true})
	q.restore(Leaving, []Exported{{Payload: make([]byte, 4), DelayMillis: 1000, WaitedMillis: 89_000}})
	q.set(Settings{DeadLetter: true})
	if q.pass(1000); q.Store().Died() != 1 {
		t.Errorf("%d messages are due", q.Store().Died())
	}
}
