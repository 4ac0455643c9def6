package queue

import (
	"testing"
	"time"
)

func vetOf(delivery, bodyBytes uint64) *Command {
	return &Command{Verb: Vet, Messages: 1, N: bodyBytes, Stamp: &Stamp{Commit: CommitID{Source: 7, Delivery: delivery}}}
}

func resultOf(vet *Command) *Command {
	return &Command{Verb: Forward, N: vet.N, Terms: Terms{Options: IsResult}, Stamp: vet.Stamp}
}

func TestAResultIsExpectedAmidOthersUntilItIsWithdrawn(t *testing.T) {
	q, slow := new(Queue), vetOf(0, 5)
	q.vet(slow)
	for n := uint64(1); n < 100; n++ {
		q.nowMillis += time.Hour.Milliseconds()
		q.vet(vetOf(n, 5))
		q.inbox.noteResult(&q.env, resultOf(vetOf(n, 5)), 0)
		q.inbox.noteResult(&q.env, resultOf(vetOf(n, 5)), 0)
		snapshot, _, _ := q.Freeze().Encode()
		var err error
		if q, err = Restore(snapshot); err != nil || q.inbox.expected.total != (amount{1, 5}) {
			t.Fatalf("snapshot %d gives %v", n, err)
		}
	}
	if q.inbox.withdraw(&q.env, slow.Stamp.Commit); q.inbox.expected != nil {
		t.Errorf("%+v is left", q.inbox.expected)
	}
}

func TestSteadyCommitsDoNotKeepAQueueFromExpiring(t *testing.T) {
	q := new(Queue)
	q.settings.Expires, q.settings.DeadLetter = 10*time.Second, true
	for n := uint64(1); q.UnusedDeadline() > q.nowMillis && n < 100; n++ {
		q.nowMillis += 1000
		q.vet(vetOf(n, 5))
		q.inbox.noteResult(&q.env, resultOf(vetOf(n-1, 5)), q.end.expiresMillis(&q.env))
	}
	if q.nowMillis != 11_000 {
		t.Errorf("with commits that take a second, it expires after %d ms", q.nowMillis)
	}
}

func TestASmallMoveDoesNotTakeTheRoomThatALargeOneWasPromised(t *testing.T) {
	q := new(Queue)
	q.settings.MaxBytes = Limit{Set: true, N: 100}
	move := func(bytes uint64) Code {
		c := vetOf(bytes, bytes)
		c.RefuseIfFull = true
		return q.vet(c)
	}
	if large, tooLarge, small := move(90), move(11), move(10); large != Limited || tooLarge != Full || small != Limited {
		t.Errorf("of 100 bytes, moves of 90, 11 and 10 got %v, %v and %v", large, tooLarge, small)
	}
}

func TestADeadLetterDoesNotTakeAResultsRoomInAnEmptyQueue(t *testing.T) {
	q := new(Queue)
	q.settings.MaxLength, q.settings.Overflow = LimitOf(1), RejectPublish
	q.vet(vetOf(1, 5))
	if code := q.add(&Command{Verb: Forward, Stamp: &Stamp{Source: 7}}, &origin{index: 1}); code != Full {
		t.Errorf("the letter got %v", code)
	}
}
