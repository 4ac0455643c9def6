package queue

import (
	"testing"

	"github.com/drover-mq/drover/internal/base/version"
)

func TestAFullQueueRefusesTheRestOfARunAndDropsNothing(t *testing.T) {
	for _, overflow := range []Overflow{DropHead, RejectPublish, RejectPublishDLX} {
		q := newOrderedQueue(t, 0, Order{})
		q.apply(1, Op{Kind: Configure, Revision: 2, Settings: &Settings{MaxBytes: LimitOf(10), Overflow: overflow, DeadLetter: true}})
		for i, step := range []struct {
			bytes     uint64
			options   Options
			wantReady int
		}{{6, StartsRun, 1}, {5, ContinuesRun, 1}, {1, ContinuesRun, 1}, {1, 0, 2}, {1, ContinuesRun, 2}, {1, StartsRun, 3}, {1, ContinuesRun, 4}, {2, 0, 4}} {
			q.do(Command{Verb: Publish, Data: make([]byte, step.bytes), N: step.bytes, Terms: Terms{RefuseIfFull: true, Options: step.options}})
			state, _, _ := q.Freeze().Encode()
			restored, err := Restore(state)
			if err != nil || restored.store.ready.runRefused != q.store.ready.runRefused || q.store.ready.len() != step.wantReady || q.store.out.dead.len() > 0 {
				t.Fatalf("overflow %v, step %d: %d are ready and %d dead; restoring: %v", overflow, i, q.store.ready.len(), q.store.out.dead.len(), err)
			}
		}
	}
}

// The first release reads the delay -2 as RefuseIfFull, and knows no runs.
func TestOnlyARunNeedsTheThirdVersion(t *testing.T) {
	for options, want := range map[Options]version.Number{0: version.Second, StartsRun: version.Third} {
		c := Command{Verb: Publish, Terms: Terms{RefuseIfFull: true, Options: options}}
		if got := VersionOf(EncodeEntry(0, []Op{{Kind: Batch, Commands: c.Append(nil), Format: c.Format()}})); got != want {
			t.Errorf("options %d need version %d", options, got)
		}
	}
	now, released := Command{Verb: Publish, Terms: Terms{RefuseIfFull: true}}, Command{Verb: Publish, Terms: Terms{DelayMillis: -2}}
	if string(now.Append(nil)) != string(released.Append(nil)) {
		t.Error("RefuseIfFull has changed its encoding")
	}
}

// A gateway can hear of the finalization before a queue's leader does.
func TestAMovedMessageOutlivesTheTTLOfAQueueThatIsStillAtTheThirdVersion(t *testing.T) {
	q := newOrderedQueue(t, 1, Order{})
	q.apply(1, Op{Kind: Configure, Revision: 2, Settings: &Settings{MessageTTLMillis: LimitOf(10)}})
	q.do(Command{Verb: Publish, Data: []byte("old"), N: 3, Terms: Terms{RefuseIfFull: true, Options: StartsRun | OutlivesTTL}})
	q.now += 1000
	if q.do(Command{Verb: Get, Consumer: 1}); q.store.ready.held != 1 {
		t.Error("the message has taken the queue's TTL")
	}
}
