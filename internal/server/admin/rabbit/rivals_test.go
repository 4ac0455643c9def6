package rabbit

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
)

// Each file takes away one of the two policies that keep a queue from a limit of 1, and the second brings another.
// One import runs whole between two steps of the other. In neither order do they put the queue under that limit when they run apart.
func TestImportsOfDifferentPoliciesDoNotActOnEachOthersLeftovers(t *testing.T) {
	const keeps = `'consumer-timeout': 1`
	before := policyList(policyItem("a", "^q$", "queues", 9, keeps), policyItem("b", "^q$", "queues", 8, keeps), policyItem("z", "", "queues", 0, `'max-length': 1`))
	items := []string{policyItem("b", "^other$", "queues", 8, keeps), policyItem("c", "^q$", "queues", 1, keeps)}
	for i := range 500 { // So that those two are in different commands.
		items = append(items, policyItem(fmt.Sprint("p", i), "^other$", "queues", 5, keeps))
	}
	first, second := policyList(policyItem("a", "^other$", "queues", 9, keeps)), policyList(items...)

	for name, rival := range map[string]string{"different": first, "the same": second} {
		for turn, overlapped := 0, true; overlapped; turn++ {
			c := newSmallCatalog(t)
			c.mustLoad(before)
			if err := c.declare("q"); err != nil {
				t.Fatal(err)
			}
			load := func(file string, beforeEach func()) error {
				in, d := readFile(t, file)
				return in.run(d, func() (*meta.Definitions, error) { return c.Definitions(true), nil }, func(batch meta.Import) (meta.Result, error) {
					beforeEach()
					result, err := c.doWithin(1<<30, batch)
					if termsOf(newRules(c.policies()), "q")["max-length"] != nil {
						t.Fatalf("%s policies, before command %d: the queue has fallen to the limit", name, turn)
					}
					return result, err
				})
			}
			commands := 0
			var rivalErr error
			err := load(second, func() {
				if commands++; commands == turn+1 {
					rivalErr = load(rival, func() {})
				}
			})
			overlapped = commands > turn
			either := cmp.Or(err, rivalErr)
			if err != nil && rivalErr != nil || (either != nil) != (overlapped && rival != second) || either != nil && !strings.Contains(either.Error(), "another import") {
				t.Errorf("%s policies, before command %d: %v, and %v", name, turn, err, rivalErr)
			}
			if c.State, err = meta.Restore(c.Snapshot()); err != nil {
				t.Fatal(err)
			}
			if err := cmp.Or(load(second, func() {}), load(rival, func() {})); err != nil {
				t.Errorf("the repeats: %v", err)
			}
		}
	}
}

func TestAnImportThatWasCutOffHoldsUpOthersOnlyForAWhile(t *testing.T) {
	c, began := newSmallCatalog(t), time.Unix(1e9, 0)
	set := func(file string, at time.Duration) *meta.Error {
		batch := settingOf([]meta.Policy{{VHost: "/", Name: file, Pattern: "q", Definition: amqp.Table{"max-length": 1}}})
		batch.Plan = &meta.ImportPlan{Policies: file, AsOf: c.Definitions(true).ImportsAsOf}
		command, _ := meta.EncodeCommand(batch)
		outcomes, err := c.Apply(meta.Entry{Time: began.Add(at), Requests: []meta.Request{{Command: command}}})
		if err != nil {
			t.Fatal(err)
		}
		return outcomes[0].Err
	}
	if first, soon, later := set("a", 0), set("b", 29*time.Second), set("b", 31*time.Second); first != nil || soon == nil || later != nil {
		t.Error(first, soon, later)
	}
}
