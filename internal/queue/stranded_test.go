package queue

import "testing"

// strandingQueue has lost its consumer with 300 messages, in pages and set aside in every way. Those with an even number are to be kept.
func strandingQueue(t *testing.T, rules WorkRules) *workQueue {
	q := newFourthQueue(t, Settings{AutoDelete: true}, rules)
	q.do(Command{Verb: Consume, Consumer: 1, N: 10})
	for i := range 300 {
		q.do(q.message([]string{"a", "b", ""}[i%3], Terms{Options: KeepIfStranded * Options(i%2)}))
		if i%50 == 0 {
			q.spill(FreshLine)
		}
	}
	q.settle(Fail, "a1")
	q.settle(Fail, "b2")
	q.apply(0, Op{Kind: Fence, Gateway: 1})
	for id := range q.Store().Lines {
		q.spill(id)
	}
	q.apply(0, Op{Kind: Dismiss, Gateway: 1})
	return q
}

func TestOnlyMarkedMessagesAreStrandedWhereverTheyWait(t *testing.T) {
	for _, rules := range []WorkRules{{}, {Retry: oneSecond}, keyAndRetry} {
		q := strandingQueue(t, rules)
		q.do(q.message("", Terms{}), q.message("", Terms{Options: KeepIfStranded}))
		if results := q.Session(1).Results; len(results) != 1 || results[0].Code != Abandoned {
			t.Errorf("two late messages had the results %+v", results)
		}
		q.catchUp()
		count := 0
		for _, m := range q.deadAtHand {
			if count++; m.Death() != Stranded || numberOf(q.read(m.Piece()))%2 != 0 {
				t.Errorf("%s has died of %v", q.name(m), m.Death())
			}
		}
		if count != 150 || q.Sealed() {
			t.Fatalf("%d are stranded, and the queue has %+v", count, q.Stats())
		}
		if q.apply(0, Op{Kind: Amend, First: 150}); !q.EndedLate() {
			t.Error("the queue outlasts its letters")
		}
	}
}

func TestADeclareOrAConsumerStopsTheStranding(t *testing.T) {
	for _, use := range []Command{{Verb: Inspect, Declares: true}, {Verb: Consume, Consumer: 2, N: Paused}} {
		q := strandingQueue(t, WorkRules{})
		ready := q.store.ready.len()
		q.do(use, q.message("", Terms{Options: KeepIfStranded}))
		q.catchUp()
		if q.apply(0, Op{Kind: Amend, First: q.Store().Died()}); ready == 0 || q.Sealed() || q.store.ready.len() != ready+1 {
			t.Errorf("after verb %d, a queue that had %d messages has %+v", use.Verb, ready, q.Stats())
		}
	}
}
