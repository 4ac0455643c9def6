package rabbit

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/base/version"
)

func TestALimitIsLeftOutIfABindingOfItsRouteCannotBeRead(t *testing.T) {
	const file = `{
		"queues": [{"vhost": "/", "name": "source", "durable": true}, {"vhost": "/", "name": "target", "durable": true}],
		"exchanges": [{"vhost": "/", "name": "spill", "type": "headers", "durable": true}, {"vhost": "/", "name": "other", "type": "headers", "durable": true}],
		"bindings": [{"vhost": "/", "source": %q, "destination": "target", "destination_type": "queue", "arguments": %s}],
		"policies": [{"vhost": "/", "name": "shed", "pattern": "^source$", "apply-to": "queues", "definition": {"max-length": 0, "dead-letter-exchange": "spill"}}]}`
	for _, c := range []struct {
		source, arguments string
		isLeftOut         bool
	}{
		{"spill", `{"x-match": "all"}`, false},
		{"spill", `{"x-match": "ANY"}`, true},
		{"spill", `{"n": 123456789012345678901234567890}`, true},
		{"other", `{"x-match": "ANY"}`, false},
	} {
		var sections map[string]json.RawMessage
		if err := json.Unmarshal(fmt.Appendf(nil, file, c.source, c.arguments), &sections); err != nil {
			t.Fatal(err)
		}
		skipped, err := Rehearse(map[string]json.RawMessage{"vhosts": []byte(`[{"name": "/"}]`)}, sections, version.Supported.Newest)
		if err != nil || strings.Contains(strings.Join(skipped, "\n"), "policy 'shed'") != c.isLeftOut {
			t.Errorf("with %s on %s, the import skips %q, and ends with %v", c.arguments, c.source, skipped, err)
		}
	}
}
