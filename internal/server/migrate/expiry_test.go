package migrate

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// All but every tenth queue lack a majority.
func TestQueuesThatAreSlowToAnswerDoNotLetTheOthersExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const expiry = time.Minute
		var queues []*queue
		var used []time.Time
		for i := range 3000 {
			queues, used = append(queues, &queue{Account: Account{Found: i}, expiry: expiry}), append(used, time.Now())
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*expiry)
		defer cancel()
		keepUsing(ctx, queues, usesAtOnce, func(q *queue) bool {
			if q.Found%10 != 0 {
				time.Sleep(3 * time.Second)
			} else if time.Since(used[q.Found]) < expiry {
				used[q.Found] = time.Now()
			}
			return true
		})
		for i := 0; i < len(used); i += 10 {
			if time.Since(used[i]) >= expiry {
				t.Fatalf("queue %d has expired", i)
			}
		}
	})
}
