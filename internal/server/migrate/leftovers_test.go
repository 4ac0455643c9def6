package migrate

import (
	"encoding/json"
	"testing"
)

func TestABindingWithoutAValueIsNotOnlyAtTheTarget(t *testing.T) {
	bound := func(value string) definitions {
		return definitions{
			"vhosts":   json.RawMessage(`[{"name": "/"}]`),
			"queues":   json.RawMessage(`[{"vhost": "/", "name": "q", "durable": true}]`),
			"bindings": json.RawMessage(`[{"vhost": "/", "source": "amq.headers", "destination": "q", "destination_type": "queue", "routing_key": "", "arguments": {"kind": ` + value + `}}]`),
		}
	}
	for value, want := range map[string]int{`null`: 0, `"undefined"`: 0, `"other"`: 1} {
		j := &Job{source: bound(`"undefined"`), existing: bound(value)}
		if names := j.onlyAtTarget(); len(names) != want {
			t.Errorf("with %s it lists %q", value, names)
		}
	}
}
