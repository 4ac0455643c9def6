package migrate

import (
	"encoding/json"
	"testing"
)

func TestAQueueIsCaughtOnlyIfEveryLetterReachesAnother(t *testing.T) {
	var source definitions
	err := json.Unmarshal([]byte(`{
		"queues": [{"name": "q", "durable": true}, {"name": "dead", "durable": true}, {"name": "brief", "durable": true, "auto_delete": true}],
		"exchanges": [{"name": "all", "type": "fanout"}, {"name": "back", "type": "fanout"}, {"name": "headers", "type": "headers"}],
		"bindings": [
			{"source": "all", "destination": "dead", "destination_type": "queue", "routing_key": "any"},
			{"source": "back", "destination": "q", "destination_type": "queue"},
			{"source": "back", "destination": "brief", "destination_type": "queue"},
			{"source": "headers", "destination": "dead", "destination_type": "queue", "routing_key": "k"},
			{"source": "amq.direct", "destination": "dead", "destination_type": "queue", "routing_key": "k"},
			{"source": "amq.topic", "destination": "dead", "destination_type": "queue", "routing_key": "#"}
		]}`), &source)
	if err != nil {
		t.Fatal(err)
	}
	const exchange, key = "dead-letter-exchange", "dead-letter-routing-key"
	type policies = []map[string]any
	for _, c := range []struct {
		argument any
		inferred policies
		isCaught bool
	}{
		{nil, nil, false},
		{"all", nil, true},
		{"back", nil, false},
		{"amq.topic", nil, true},
		{"amq.direct", nil, false},
		{"amq.direct", policies{{key: "k"}}, true},
		{"headers", policies{{key: "k"}}, false},
		{"missing", policies{{exchange: "all"}}, false},
		{nil, policies{{exchange: "", key: "dead"}}, true},
		{nil, policies{{exchange: "", key: "q"}}, false},
		{nil, policies{{exchange: "", key: "missing"}}, false},
		{nil, policies{{exchange: ""}}, false},
		{nil, policies{{exchange: "all"}, {exchange: "back"}}, false},
		{nil, policies{{exchange: "all"}, {"max-length": 1}}, false},
	} {
		l := listed{Name: "q", Arguments: map[string]any{"x-" + exchange: c.argument}, inferred: c.inferred}
		if catchersOf(source).catch(l) != c.isCaught {
			t.Errorf("%+v", c)
		}
	}
}
