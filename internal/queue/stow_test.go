package queue

import (
	"testing"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/raft/cold"
)

func TestOneStowRewritesFewLargeBodies(t *testing.T) {
	var r returns
	for i := range 300 {
		r.atHand.push(Message{source: uint64(i + 1), Offset: 1, Length: 1 << 20, place: int64(i + 1)})
	}
	for stows := 1; r.isStowable(256); stows++ {
		if r.stow(&env{isFourth: true}, 256); r.stowed.len() != 4*stows || len(r.stowed.lines) != 1 {
			t.Fatalf("%d stows have moved %d messages into %d lines", stows, r.stowed.len(), len(r.stowed.lines))
		}
	}
	if r.atHand.len() != 256 {
		t.Errorf("%d messages are left in memory", r.atHand.len())
	}
}

func TestAHeadKeepsNoRoomForTheMessagesOfEarlierPages(t *testing.T) {
	q := newWorkQueue(t, Settings{}, WorkRules{})
	q.publish(make([]string, 3*pageMessages)...)
	q.spill(FreshLine)
	q.do(Command{Verb: Consume, Consumer: 1, N: pageMessages - 10})
	q.load(FreshLine)
	room := 0
	for _, c := range q.store.ready.fresh.head.chunks {
		room += cap(c.messages)
	}
	if q.store.ready.fresh.head.len != pageMessages+10 || room > pageMessages+100 {
		t.Errorf("the head has %d messages, and room for %d", q.store.ready.fresh.head.len, room)
	}
}

func TestReturnsThatAreEachAheadOfTheLastLeaveMemory(t *testing.T) { nestReturns(t, 1) }

func TestNestedReturnsOfEveryPriorityLeaveMemory(t *testing.T) {
	nestReturns(t, 256)
}

func nestReturns(t *testing.T, priorities int) {
	const returns, each = 2 * returnLinesMax, 300
	heads := map[uint64][]byte{}
	s, e := new(Store), &env{isFourth: true, Spilled: func(s *cold.Spill) { heads[s.Address] = s.Head }}
	load := func() {
		for _, l := range s.ready.returns.stowed.all() {
			if l.awaitsLoad() {
				s.load(e, l.id, heads[l.middle.From], nil)
			}
		}
	}
	for n := returns * each; n > 0; n-- {
		s.ready.putBack(e, Message{source: uint64(n), Offset: 1, Length: 1, place: int64((n-1)/each%priorities)<<rankShift + int64(n)})
		for ; n%each == 1 && s.isStowable(e, 256); load() {
			s.stow(e, 256)
		}
	}
	if atHand := s.ready.returns.atHand.len(); atHand > max(each, 256*priorities) || s.ready.len() != returns*each {
		t.Errorf("%d returned messages are in memory, of %d", atHand, s.ready.len())
	}
}

// Each consumer reads less of the backlog than the one before, and gives it all back.
func TestMergedReturnsKeepTheirOrderAndTheirBodies(t *testing.T) {
	const returns, each = 80, 80
	q := newWorkQueue(t, Settings{}, WorkRules{})
	q.active = version.Fourth
	q.publish(make([]string, returns*each)...)
	take := func(consumer uint64, count int) {
		for q.do(Command{Verb: Consume, Consumer: consumer, N: uint64(count)}); q.store.ready.held < count; {
			if !q.loadAll() {
				t.Fatalf("%d of %d messages came", q.store.ready.held, count)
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
		if q.store.ready.returns.atHand.len() > each {
			t.Fatalf("%d returned messages are in memory", q.store.ready.returns.atHand.len())
		}
	}
	if len(q.store.ready.returns.stowed.lines) > mergeAbove+2 {
		t.Errorf("the returns took %d lines", len(q.store.ready.returns.stowed.lines))
	}
	take(returns+1, returns*each)
}
