package queue

import (
	"testing"

	"github.com/drover-mq/drover/test/known"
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

func TestReturnsThatAreEachAheadOfTheLastLeaveMemory(t *testing.T) {
	known.Bug(t, "nested-returns-stay-in-memory", "returned messages are in memory")
	const returns, each = 2 * returnLinesMax, 300
	q := &Queue{isFourth: true}
	for n := returns * each; n > 0; n-- {
		if q.putBack(Message{source: uint64(n), Offset: 1, Length: 1, place: int64(n)}); n%each == 1 {
			q.stow(256)
		}
	}
	if q.returned.len() > each {
		t.Errorf("%d returned messages are in memory", q.returned.len())
	}
}
