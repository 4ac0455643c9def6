package migrate

import (
	"context"
	"errors"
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

func TestPoliciesAreSeenWithoutStatistics(t *testing.T) {
	queues := `[{"vhost": "/", "name": "named", "type": "quorum", "durable": true, "policy": "a"},
		{"vhost": "/", "name": "new", "type": "quorum", "durable": true},
		{"vhost": "/", "name": "capped", "type": "quorum", "durable": true},
		{"vhost": "/", "name": "never", "type": "quorum", "durable": true, "effective_policy_definition": {}},
		{"vhost": "/", "name": "plain", "type": "quorum", "durable": true}]`
	b := answering(map[string]string{"/api/queues": queues, "/api/definitions": `{"rabbit_version": "3.10.8", "queues": ` + queues + `,
		"policies": [{"vhost": "/", "name": "a", "pattern": "^n", "definition": {"expires": 20000, "delivery-limit": 4}},
			{"vhost": "/", "name": "b", "pattern": "^n", "definition": {"expires": 10000}}],
		"parameters": [{"vhost": "/", "component": "operator_policy", "name": "o", "value": {"pattern": "^c", "definition": {"expires": 30000}}}]}`})
	j, back := &Job{Config: Config{From: b, To: answering(nil)}}, &Job{Config: Config{To: b}}
	if err := errors.Join(j.readDefinitions(t.Context()), j.listQueues(t.Context())); err != nil {
		t.Fatal(err)
	}
	for _, q := range j.queues {
		back.queues = append(back.queues, &queue{Account: q.Account})
	}
	if err := back.readTargetsSettings(t.Context()); err != nil {
		t.Fatal(err)
	}
	for i, q := range j.queues {
		want := map[string]time.Duration{"named": 20 * time.Second, "new": 10 * time.Second, "capped": 30 * time.Second}[q.Name]
		if q.expiry != want || q.needsConsumer != (want > 0) || (q.lossesMax == 2) != (q.Name == "named" || q.Name == "new") {
			t.Errorf("'%s' expires after %v, needs a consumer: %v, and may lose %d", q.Name, q.expiry, q.needsConsumer, q.lossesMax)
		}
		if got := back.queues[i].expiry; got != want {
			t.Errorf("at a target, '%s' expires after %v", q.Name, got)
		}
	}
}
