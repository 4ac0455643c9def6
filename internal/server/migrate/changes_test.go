package migrate

import (
	"encoding/json"
	"regexp"
	"strings"
	"testing"
)

func TestWhatCountsAsAChangeOfDefinitions(t *testing.T) {
	const (
		queue  = `"queues": [{"name": "q", "durable": true}]`
		bound  = `{"source": "x", "destination": "q", "destination_type": "queue"}`
		binds  = `, "bindings": [` + bound + `]`
		relay  = queue + `, "exchanges": [{"name": "x", "auto_delete": true}]`
		policy = `"policies": [{"name": "p", "definition": {"expires": 1, "max-length": 2}}]`
	)
	for _, c := range []struct{ before, after, want string }{
		{``, queue, `queue "q" in vhost "" is new`},
		{queue, ``, `queue "q" in vhost "" was deleted`},
		{queue, queue + binds, `the binding from "x"`},
		{relay + binds, relay + `, "bindings": [` + bound + `, {"source": "y", "destination": "x", "destination_type": "exchange"}]`, `the binding from "y"`},
		{`"queues": [{"name": "q", "durable": false}]`, `"queues": [{"name": "q", "durable": false}]` + binds, `the binding from "x"`},
		{policy, ``, `policy "p" in vhost "" was deleted`},
		{policy, strings.Replace(policy, "2", "3", 1), `policy "p" in vhost "" has changed`},
		{``, `"parameters": [{"component": "operator_policy", "name": "cap"}]`, `operator policy "cap"`},
		{``, `"parameters": [{"component": "operator_policy", "name": "drover-migrate"}]`, ``},
		{policy, `"policies": [{"definition": {"max-length": 2, "expires": 1}, "name": "p"}]`, ``},
		{`"queues": [{"name": "q", "durable": true, "type": "classic"}]`, queue, ``},
		{``, `"queues": [{"name": "q", "durable": false}]` + binds, ``},
		{``, `"queues": [{"name": "q", "durable": true, "auto_delete": true}]` + binds, ``},
		{`"queues": [{"name": "session-1", "durable": true}]`, `"queues": [{"name": "session-2", "durable": true}]`, ``},
	} {
		parse := func(sections string) (d definitions) {
			if err := json.Unmarshal([]byte("{"+sections+"}"), &d); err != nil {
				t.Fatal(err)
			}
			return d
		}
		got := changesBetween(parse(c.before), parse(c.after), regexp.MustCompile("^/session-"))
		if len(got) != min(len(c.want), 1) || !strings.HasPrefix(strings.Join(got, ""), c.want) {
			t.Errorf("from {%s} to {%s}: %q, want %q", c.before, c.after, got, c.want)
		}
	}
}
