package queue

import (
	"testing"
	"time"
)

func TestOnlyAUseEndsTheWaitOfAnUnattendedQueue(t *testing.T) {
	batch := func(c Command) Op { return Op{Kind: Batch, Gateway: 2, First: 1, Commands: c.Append(nil)} }
	for name, c := range map[string]struct {
		op    Op
		isUse bool
	}{
		"an outage":       {Op{Kind: Reopen}, false},
		"a dismissal":     {Op{Kind: Dismiss, Gateway: 1}, false},
		"a consumer":      {batch(Command{Verb: Consume, Consumer: 1}), true},
		"a get":           {batch(Command{Verb: Get, Consumer: 1}), true},
		"a declare":       {batch(Command{Verb: Inspect}), true},
		"a longer expiry": {Op{Kind: Configure, Revision: 9, Settings: &Settings{Expires: time.Hour}}, true},
	} {
		q := newFourthQueue(t, Settings{Expires: time.Second}, WorkRules{})
		q.do(subscribe)
		q.apply(1, Op{Kind: Fence, Gateway: 1})
		q.apply(5000, c.op)
		if isUnattended := q.UnattendedFromMillis() <= 5000; isUnattended == c.isUse {
			t.Errorf("after %s it is unattended from %d", name, q.UnattendedFromMillis())
		}
	}
}
