package migrate

import (
	"encoding/json"
	"testing"
)

func TestAPolicysTTLHindersAMoveOnlyIfItWouldDropMessages(t *testing.T) {
	for route, want := range map[string]error{"work": nil, "misspelt": errMayGainTTL} {
		var target definitions
		if err := json.Unmarshal([]byte(`{"vhosts": [{"name": "/"}],
			"queues": [{"vhost": "/", "name": "retry", "durable": true}, {"vhost": "/", "name": "work", "durable": true}],
			"policies": [{"vhost": "/", "name": "p", "pattern": "^retry$",
				"definition": {"message-ttl": 1000, "dead-letter-exchange": "", "dead-letter-routing-key": "`+route+`"}}]}`), &target); err != nil {
			t.Fatal(err)
		}
		q := &queue{Account: Account{VHost: "/", Name: "retry"}, declaredTTL: unlimited, deliveryLimit: unlimited}
		j := &Job{queues: []*queue{q}}
		j.judgeTarget(target, map[[2]string]listed{q.key(): {Policy: map[string]any{"message-ttl": 1000.0}}})
		if err := j.hindranceOf(q); err != want {
			t.Errorf("with the route %s it says: %v", route, err)
		}
	}
}
