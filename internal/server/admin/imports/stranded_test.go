package imports_test

import (
	"fmt"
	"strings"
	"testing"
)

// Only the last of many bindings between the same two ends would route the letters. See journal/bugs/import-sheds-into-a-partly-bound-route.md.
func TestALimitIsLeftOutUntilEveryBindingOfItsRouteIsMade(t *testing.T) {
	for name, binding := range map[string]string{"keys": `'routing_key': 'k%d'`, "arguments": `'arguments': {'k': %d}`} {
		t.Run(name, func(t *testing.T) {
			var bindings []string
			for i := range 600 {
				bindings = append(bindings, fmt.Sprintf(`{'source': 'spill', 'destination': 'target', 'destination_type': 'queue', `+binding+`}`, i))
			}
			file := `'bindings': [` + strings.Join(bindings, ", ") + `], ` +
				policyList(policyItem("shed", "^source$", "queues", 0, `'max-length': 0, 'dead-letter-exchange': 'spill'`))
			r := newRig(t, `'queues': [{'name': 'source'}, {'name': 'target'}], 'exchanges': [{'name': 'spill', 'type': 'headers', 'durable': true}]`)
			skipped, err := r.run(file, func() error {
				if r.picture().bindings["spill"] > 0 {
					r.bytesMax = 1
				}
				return nil
			})
			if made := r.picture().bindings["spill"]; err != nil || made == 0 || made == len(bindings) {
				t.Fatalf("the import made %d bindings, and ended with %v", made, err)
			}
			if r.settings("source").MaxLength.Set || !strings.Contains(strings.Join(skipped, "\n"), "policy 'shed'") {
				t.Fatalf("the source has %+v, and the last that was skipped is %s", r.settings("source"), skipped[len(skipped)-1])
			}
			r.bytesMax = 0
			if r.mustLoad(file); !r.settings("source").MaxLength.Set {
				t.Error("a repeat with room does not set the limit")
			}
		})
	}
}
