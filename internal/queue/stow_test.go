package queue

import (
	"testing"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/raft/cold"
)

func TestOneStowRewritesFewLargeBodies(t *testing.T) {
	q := &Queue{isFourth: true}
	for i := range 300 {
		q.putBack(Message{source: uint64(i + 1), Offset: 1, Length: 1 << 20, place: int64(i + 1)})
	}
	for stows := 1; q.IsStowable(256); stows++ {
		if q.stow(256); q.stowed.len() != 4*stows || len(q.stowed.lines) != 1 {
			t.Fatalf("%d stows have moved %d messages into %d lines", stows, q.stowed.len(), len(q.stowed.lines))
		}
	}
	if q.returned.len() != 256 {
		t.Errorf("%d messages are left in memory", q.returned.len())
	}
}

func TestAHeadKeepsNoRoomForTheMessagesOfEarlierPages(t *testing.T) {
	q := newWorkQueue(t, Settings{}, WorkRules{})
	q.publish(make([]string, 3*pageMessages)...)
	q.spill(FreshLine)
	q.do(Command{Verb: Consume, Consumer: 1, N: pageMessages - 10})
	q.load(FreshLine)
	room := 0
	for _, c := range q.fresh.head.chunks {
		room += cap(c.messages)
	}
	if q.fresh.head.len != pageMessages+10 || room > pageMessages+100 {
		t.Errorf("the head has %d messages, and room for %d", q.fresh.head.len, room)
	}
}

func TestReturnsThatAreEachAheadOfTheLastLeaveMemory(t *testing.T) { nestReturns(t, 1) }

func TestNestedReturnsOfEveryPriorityLeaveMemory(t *testing.T) {
	nestReturns(t, 256)
}

func nestReturns(t *testing.T, priorities int) {
	const returns, each = 2 * returnLinesMax, 300
	heads := map[uint64][]byte{}
	q := &Queue{isFourth: true, Spilled: func(s *cold.Spill) { heads[s.Address] = s.Head }}
	load := func() {
		for _, l := range q.stowed.all() {
			if l.awaitsLoad() {
				q.load(l.id, heads[l.middle.From])
			}
		}
	}
	for n := returns * each; n > 0; n-- {
		q.putBack(Message{source: uint64(n), Offset: 1, Length: 1, place: int64((n-1)/each%priorities)<<rankShift + int64(n)})
		for ; n%each == 1 && q.IsStowable(256); load() {
			q.stow(256)
		}
	}
	if q.returned.len() > max(each, 256*priorities) || q.ready() != returns*each {
		t.Errorf("%d returned messages are in memory, of %d", q.returned.len(), q.ready())
	}
}

// Each consumer reads less of the backlog than the one before, and gives it all back.
func TestMergedReturnsKeepTheirOrderAndTheirBodies(t *testing.T) {
	const returns, each = 80, 80
	q := newWorkQueue(t, Settings{}, WorkRules{})
	q.active = version.Fourth
	q.publish(make([]string, returns*each)...)
	take := func(consumer uint64, count int) {
		for q.do(Command{Verb: Consume, Consumer: consumer, N: uint64(count)}); q.unacked < count; {
			if !q.loadAll() {
				t.Fatalf("%d of %d messages came", q.unacked, count)
			}
		}
		want := uint32(1)
		for d := range q.Session(1).Deliveries(0) {
			if _, number := q.identify(&d.Message); number != want {
				t.Fatalf("message %d came in place %d", number, want)
			}
			want++
		}
	}
	for n := uint64(returns); n > 0; n-- {
		take(n, int(n)*each)
		for q.do(Command{Verb: Release, Consumer: n, Outcome: Return}); q.IsStowable(1); {
			q.apply(q.now, Op{Kind: Stow, First: 1})
		}
		if q.returned.len() > each {
			t.Fatalf("%d returned messages are in memory", q.returned.len())
		}
	}
	if len(q.stowed.lines) > mergeAbove+2 {
		t.Errorf("the returns took %d lines", len(q.stowed.lines))
	}
	take(returns+1, returns*each)
}
