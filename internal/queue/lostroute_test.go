package queue

import "testing"

func TestAMessageThatExpiresAfterItsQueueHasLostItsRouteIsKept(t *testing.T) {
	for name, c := range map[string]struct {
		next    Settings
		letters int
	}{
		"the TTL goes too": {Settings{}, 300},
		"the TTL changes":  {Settings{MessageTTLMillis: LimitOf(2000)}, 300},
		"the TTL stays":    {Settings{MessageTTLMillis: LimitOf(1000)}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			q := queueUnderFifth(t, Settings{MessageTTLMillis: LimitOf(1000), DeadLetter: true}, WorkRules{})
			for range 300 {
				q.do(q.message("", Terms{}))
			}
			q.spill(FreshLine)
			q.apply(q.now, Op{Kind: Configure, Revision: q.revision + 1, Settings: &c.next})
			q.do(q.message("", Terms{TTLMillis: LimitOf(500)})) // It never had a route.
			q.now += 5000
			for q.apply(q.now); q.loadAll(); {
			}
			if s := q.Stats(); s.Ready != 0 || s.Dead != c.letters {
				t.Errorf("the queue has %+v", s)
			}
			for _, m := range q.deadAtHand {
				if !m.IsBrought() {
					t.Fatal("a letter would be dropped for want of a route")
				}
			}
		})
	}
}
