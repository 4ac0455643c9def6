package queue

import (
	"testing"
)

func TestAMessageOutlivesALoweredTTLAlsoBesideADeadLetterExchange(t *testing.T) {
	q := newWorkQueue(t, Settings{DeadLetter: true, MessageTTLMillis: LimitOf(60_000)}, WorkRules{})
	q.publish("")
	for ttl, want := range map[int64]bool{60_000: false, 3000: true} {
		q.reconfigure(Settings{DeadLetter: true, MessageTTLMillis: LimitOf(ttl)}, WorkRules{})
		for m := range q.Messages(q.read) {
			if q.Outlives(&m) != want {
				t.Errorf("under a TTL of %d ms, its mark is not %t", ttl, want)
			}
		}
	}
}
