package interop

import (
	"fmt"
	"strings"
	"testing"
)

// Before the import the alternate of "front" keeps each message, and after it that of "inner" does, by one of the file's policies.
// The bindings of "last" keep the import busy between the binding that leads to "inner" and its commit.
func TestAnImportConfirmsNothingThatBothAlternatesWouldHaveKept(t *testing.T) {
	t.Parallel()
	for _, innerExists := range []bool{false, true} {
		at := startLoneDrover(t)
		c := dial(t, at.urls[0])
		c.exchange("spill", "fanout", nil)
		c.bound("kept", "spill", "", nil)
		c.exchange("front", "fanout", table{"alternate-exchange": "spill"})
		if innerExists {
			c.exchange("inner", "direct", nil)
		}
		bindings := []string{`{"source": "front", "destination": "inner", "destination_type": "exchange"}`}
		for i := range 20_000 {
			bindings = append(bindings, fmt.Sprintf(`{"source": "last", "destination": "kept", "destination_type": "queue", "routing_key": "%d"}`, i))
		}
		file := `{"policies": [{"name": "spill", "pattern": "^inner$", "definition": {"alternate-exchange": "spill"}}],
			"exchanges": [{"name": "inner", "type": "direct", "durable": true}, {"name": "last", "type": "direct", "durable": true}],
			"bindings": [` + strings.Join(bindings, ", ") + "]}"
		status := make(chan int, 1)
		go func() { status <- at.api.try(t, "POST /api/definitions/%2F", file, nil) }()
		confirmed := 0
		for len(status) == 0 {
			if c.offer("front", "", text("m")) {
				confirmed++
			}
		}
		wantEqual(t, "the import's status", <-status, 200)
		c.send("front", "", "after")
		state, err := c.inspect("kept")
		must(t, err)
		wantEqual(t, fmt.Sprint("messages kept, if inner existed is ", innerExists), state.Messages, confirmed+1)
	}
}
