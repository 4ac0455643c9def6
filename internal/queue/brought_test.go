package queue

import (
	"testing"

	"github.com/drover-mq/drover/internal/base/version"
)

func queueUnderFifth(t *testing.T, s Settings, rules WorkRules) *workQueue {
	q := newWorkQueue(t, s, rules)
	q.active = version.Fifth
	return q
}

// bringEveryOther publishes 300 messages, and spills them. Those with an even number are brought.
func (q *workQueue) bringEveryOther() {
	for i := range 300 {
		q.do(q.message([]string{"a", "b", ""}[i%3], Terms{Options: IsBrought * Options(i%2)}))
		if i%50 == 0 {
			q.spill(FreshLine)
		}
	}
}

func (q *workQueue) expectOnlyBroughtDead(count int) {
	q.t.Helper()
	got := 0
	for _, m := range q.deadAtHand {
		if got++; !m.IsBrought() || numberOf(q.read(m.Piece()))%2 != 0 {
			q.t.Errorf("%s is a letter, with the mark: %t", q.name(m), m.IsBrought())
		}
	}
	if got != count || q.store.ready.len() > 0 || q.end.mayHaveBrought {
		q.t.Errorf("%d are letters, and not %d. The queue has %+v", got, count, q.Stats())
	}
}

func TestALengthLimitDropsNoBroughtMessage(t *testing.T) {
	for _, rules := range []WorkRules{{}, keyAndRetry} {
		q := queueUnderFifth(t, Settings{}, rules)
		q.bringEveryOther()
		q.reconfigure(Settings{MaxLength: LimitOf(0)}, rules)
		q.catchUp()
		q.expectOnlyBroughtDead(150)
	}
}

func TestATTLDropsNoBroughtMessage(t *testing.T) {
	q := queueUnderFifth(t, Settings{MessageTTLMillis: LimitOf(10)}, WorkRules{})
	q.bringEveryOther()
	q.pass(20)
	q.catchUp()
	q.expectOnlyBroughtDead(150)
}

func TestOnlyAnAckEndsABroughtDelivery(t *testing.T) {
	q := queueUnderFifth(t, Settings{}, WorkRules{})
	q.do(subscribe, q.message("a", Terms{Options: IsBrought}), q.message("b", Terms{Options: IsBrought}), q.message("c", Terms{}))
	q.settle(Ack, "a1")
	q.settle(Reject, "b2")
	q.settle(Reject, "c3")
	q.expectDead("b2 rejected")
}

func TestARefusedBroughtMessageStaysOnlyWithItsSender(t *testing.T) {
	q := queueUnderFifth(t, Settings{MaxLength: LimitOf(1), Overflow: RejectPublishDLX}, WorkRules{})
	q.do(q.message("a", Terms{}), q.message("b", Terms{Options: IsBrought}))
	if results := q.Session(1).Results; len(results) != 1 || results[0].Code != Full {
		t.Errorf("the results are %+v", results)
	}
	q.expectDead()
}
