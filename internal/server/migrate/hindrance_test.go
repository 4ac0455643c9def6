package migrate

import (
	"strings"
	"testing"
)

func TestTheMoverDoesNotAdviseTakingTheTTLOffARetryQueue(t *testing.T) {
	for _, route := range []any{nil, "work"} {
		q := &queue{declaredTTL: unlimited, deliveryLimit: unlimited}
		j := &Job{queues: []*queue{q}}
		j.judgeTarget(nil, map[[2]string]listed{q.key(): {Policy: map[string]any{"message-ttl": 1000.0, "dead-letter-exchange": route}}})
		if err := j.hindranceOf(q); err == nil || strings.Contains(err.Error(), "Take the TTL out") != (route == nil) {
			t.Errorf("with the route %v it says: %v", route, err)
		}
	}
}
