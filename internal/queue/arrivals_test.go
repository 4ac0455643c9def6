package queue

import (
	"testing"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/test/known"
)

func newAgingQueue(t *testing.T, active version.Number, s Settings, rules WorkRules) *workQueue {
	q := newWorkQueue(t, s, rules)
	q.active = active
	q.pass(999)
	return q
}

func (q *workQueue) expectOldest(second int64) {
	q.t.Helper()
	if got := q.OldestUnixMillis(); got != 1000*second {
		q.t.Fatalf("at %d ms the oldest message is said to be from %d ms, and not from second %d", q.now, got, second)
	}
}

// flow lets a message pass through the queue each second, for longer than there are marks.
func (q *workQueue) flow(terms Terms) {
	for range 3 * marksMax {
		q.pass(1000)
		q.do(q.message("flowing", terms), Command{Verb: Get, Consumer: 9})
		q.do(Command{Verb: Settle, Data: AppendDelivery(nil, 0, q.Session(1).lastDelivery)})
	}
}

func TestAMessageThatOthersPassKeepsItsAge(t *testing.T) {
	get := Command{Verb: Get, Consumer: 9}
	t.Run("behind a key, on disk", func(t *testing.T) {
		q := newAgingQueue(t, version.Fifth, Settings{}, WorkRules{KeyIsRoutingKey: true})
		q.publish("a")
		q.do(get)
		q.pass(1000)
		for range 2 * lineAfter {
			q.publish("a")
		}
		q.spill(firstKeyLine)
		q.flow(Terms{})
		q.expectOldest(2)
	})
	t.Run("in a pause", func(t *testing.T) {
		q := newAgingQueue(t, version.Fifth, Settings{}, WorkRules{Retry: Retry{Type: RetryAll, MinMillis: 1e6, MaxMillis: 1e6}})
		q.publish("a")
		q.do(get)
		q.settle(Requeue, "a1")
		q.flow(Terms{})
		q.expectOldest(1)
	})
	t.Run("of a low priority", func(t *testing.T) {
		q := &workQueue{pagedQueue: newPagedQueue(t), now: 1000}
		q.active = version.Fifth
		q.reconfigure(Settings{Order: Order{MaxPriority: 5}}, WorkRules{})
		q.publish("a")
		q.spill(FreshLine)
		q.flow(Terms{MessagePriority: Priority{Set: true, Value: 5}})
		q.expectOldest(1)
	})
	t.Run("held, and given back after a purge", func(t *testing.T) {
		q := newAgingQueue(t, version.Fifth, Settings{}, WorkRules{})
		q.publish("a")
		q.do(get)
		q.flow(Terms{})
		q.publish("b")
		q.do(Command{Verb: Purge})
		q.expectOldest(0)
		q.settle(Requeue, "a1")
		q.expectOldest(1)
	})
	t.Run("with a long delay", func(t *testing.T) {
		q := newAgingQueue(t, version.Fifth, Settings{Order: Order{Delays: true}}, WorkRules{})
		q.do(q.message("a", Terms{DelayMillis: 1e6}))
		for range 3 * marksMax {
			q.pass(1000)
			q.do(q.message("b", Terms{DelayMillis: 10}))
		}
		q.expectOldest(1)
	})
}

func TestTheAgeOfADeepBacklogIsRightAcrossAnUpgrade(t *testing.T) {
	const seconds = 600
	q := newAgingQueue(t, version.Fourth, Settings{}, WorkRules{})
	for i := range seconds {
		if i == seconds/2 {
			q.active = version.Fifth
		}
		q.publish("a")
		q.pass(1000)
	}
	q.spill(FreshLine)
	for second := int64(1); second <= seconds; second++ {
		if got := q.OldestUnixMillis() / 1000; got > second || got < second-seconds/25 {
			t.Fatalf("the message of second %d is said to be of second %d", second, got)
		}
		q.catchUp()
		q.do(Command{Verb: Get, Consumer: 9})
	}
	q.expectOldest(0)
}

func TestTheOldestMessageKeepsItsAgeWhenALaterPageIsGivenUp(t *testing.T) {
	known.Bug(t, "reports-that-mislead", "the oldest message is said to be from")
	a := arrivals{}
	a.add(0, 1000)
	a.add(1, 9000)
	a.fit(1, 0) // The later one has gone with its page, which alone said when it came.
	if got := a.oldestUnixMillis(); got != 1000 {
		t.Errorf("the oldest message is said to be from %d ms", got)
	}
}
