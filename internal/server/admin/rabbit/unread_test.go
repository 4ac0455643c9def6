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
		skipped, err := Rehearse(partOfTheRoute(t, "headers"), sections, version.Supported.Newest)
		if err != nil || strings.Contains(strings.Join(skipped, "\n"), "policy 'shed'") != c.isLeftOut {
			t.Errorf("with %s on %s, the import skips %q, and ends with %v", c.arguments, c.source, skipped, err)
		}
	}
}

func TestALimitIsLeftOutIfAnyPartOfItsRouteMayBeUnread(t *testing.T) {
	const byExchange, byName = `"spill"`, `"", "dead-letter-routing-key": "target"`
	const toTarget = `"destination": "target", "destination_type": "queue"`
	for _, c := range []struct {
		route, section, text string
		isLeftOut            bool
	}{
		{byExchange, "bindings", `{"vhost": "/", "source": "spill", ` + toTarget + `}`, true},
		{byExchange, "bindings", `[{"source": "spill", ` + toTarget + `}]`, true},
		{byExchange, "bindings", `[{"vhost": "/", ` + toTarget + `}]`, true},
		{byExchange, "bindings", `[{"vhost": "/", "source": ["spill"], ` + toTarget + `}]`, true},
		{byExchange, "bindings", `[{"vhost": "another", ` + toTarget + `}]`, false},
		{byExchange, "bindings", `[{"vhost": "/", "source": "", ` + toTarget + `}]`, false},
		{`"front"`, "exchanges", `[{"vhost": "/", "name": "front", "type": "direct", "durable": "yes", "arguments": {"alternate-exchange": "amq.fanout"}}]`, true},
		{byName, "queues", `[{"vhost": "/", "name": "target", "durable": "yes"}]`, true},
		{byName, "queues", `[{"name": "target", "durable": true}]`, true},
		{byName, "queues", `{"vhost": "/", "name": "target", "durable": true}`, true},
		{`""`, "queues", `[{"vhost": "/", "name": "target", "durable": "yes"}]`, true},
		{byName, "queues", `[{"vhost": "/", "name": "target", "durable": true}, {"vhost": "/", "name": "other", "durable": "yes"}]`, false},
		{byName, "bindings", `7`, false},
	} {
		sections := map[string]json.RawMessage{
			"queues":    []byte(`[{"vhost": "/", "name": "target", "durable": true}]`),
			"exchanges": []byte(`[{"vhost": "/", "name": "spill", "type": "fanout", "durable": true}]`),
			"policies":  []byte(`[{"vhost": "/", "name": "shed", "pattern": "^source$", "definition": {"max-length": 0, "dead-letter-exchange": ` + c.route + `}}]`),
		}
		sections[c.section] = []byte(c.text)
		skipped, err := Rehearse(partOfTheRoute(t, "fanout"), sections, version.Supported.Newest)
		if err != nil || strings.Contains(strings.Join(skipped, "\n"), "policy 'shed'") != c.isLeftOut {
			t.Errorf("with the %s %s, the import skips %q, and ends with %v", c.section, c.text, skipped, err)
		}
	}
}

// partOfTheRoute is a cluster in which the exchange leads to one queue already. So only what is unread can leave the limit out.
func partOfTheRoute(t *testing.T, kind string) map[string]json.RawMessage {
	return sectionsOf(t, `'queues': [{'name': 'source'}, {'name': 'audit'}], 'exchanges': [{'name': 'spill', 'type': '`+kind+`'}],
		'bindings': [{'source': 'spill', 'destination': 'audit', 'destination_type': 'queue'}]`)
}
