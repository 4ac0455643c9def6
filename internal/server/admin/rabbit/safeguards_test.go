package rabbit

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
)

// moment is the policies and the queues between two batches of an import.
type moment struct {
	policies []meta.Policy
	queues   []*meta.Queue
}

// momentsOf returns the state before an import, and after each of its batches.
func momentsOf(t *testing.T, existing, file string) []moment {
	read := func(file string) (*importer, meta.Definitions) {
		in := &importer{sections: sectionsOf(t, file), version: version.Supported.Newest, Imported: Imported{Read: map[string]int{}}}
		return in, in.definitions()
	}
	_, catalog := read(existing)
	in, d := read(file)
	moments := []moment{{catalog.Policies, catalog.Queues}}
	err := in.run(d, func() (*meta.Definitions, error) { return &catalog, nil }, func(batch meta.Import) (meta.Result, error) {
		last := moments[len(moments)-1]
		last.policies = where(last.policies, func(p meta.Policy) bool {
			return !slices.Contains(batch.Withdrawn, meta.DeletePolicy{VHost: p.VHost, Name: p.Name, Operator: p.Operator})
		})
		moments = append(moments, moment{slices.Concat(last.policies, batch.Definitions.Policies), slices.Concat(last.queues, batch.Definitions.Queues)})
		return meta.Result{}, nil
	})
	if err != nil || len(in.Skipped) > 0 {
		t.Fatal(err, in.Skipped)
	}
	return moments
}

func (m moment) ofQueue(name, key string) any {
	governors, byName := newSide(origin{}, m.policies, nil).governors(declarationOf(&meta.Queue{VHost: "/", Name: name, Durable: true})), m.definitions()
	if value := byName[governors[1]][key]; value != nil {
		return value
	}
	return byName[governors[0]][key]
}

func (m moment) alternateOf(exchange string) any {
	match, _ := newSide(origin{}, m.policies, nil).policies["/"].MatchExchange(exchange)
	return m.definitions()[policyName{"/", match.Policy, false}]["alternate-exchange"]
}

func (m moment) definitions() map[policyName]amqp.Table {
	byName := map[policyName]amqp.Table{}
	for _, p := range m.policies {
		byName[nameOfPolicy(p)] = p.Definition
	}
	return byName
}

func (m moment) has(queue string) bool {
	return slices.ContainsFunc(m.queues, func(q *meta.Queue) bool { return q.Name == queue })
}

func policyItem(name, pattern, applyTo string, priority int, definition string) string {
	return fmt.Sprintf(`{'name': '%s', 'pattern': '%s', 'apply-to': '%s', 'priority': %d, 'definition': {%s}}`, name, pattern, applyTo, priority, definition)
}

func policyList(items ...string) string { return "'policies': [" + strings.Join(items, ", ") + "]" }

// fillers are enough policies of some priority to end a batch.
func fillers(priority int) string {
	var items []string
	for i := range 500 {
		items = append(items, policyItem(fmt.Sprint("f", i), fmt.Sprintf("^f%d$", i), "queues", priority, `'max-length': 5`))
	}
	return strings.Join(items, ", ")
}

// Within a batch the policies take effect in any order, so a safeguard must be in force a batch before the limit.
func TestAnImportSetsNoLimitUntilTheSafeguardsOfItsRouteAreInForce(t *testing.T) {
	const existing = `'queues': [{'name': 'orders', 'durable': true}, {'name': 'hop', 'durable': true, 'arguments': {'x-max-length': 1}}]`
	limit := policyItem("cap", "^orders", "queues", 9, `'max-length': 1, 'dead-letter-exchange': 'spill'`)
	alternate := func(applyTo, more string) string {
		return policyItem("rest", "^spill", applyTo, 1, `'alternate-exchange': 'spare'`+more)
	}
	hasAlternate := func(m moment) bool { return m.alternateOf("spill") == "spare" }
	for name, scene := range map[string]struct {
		file   string
		isSafe func(moment) bool
	}{
		"an alternate for all":           {policyList(limit, fillers(5), alternate("all", "")), hasAlternate},
		"an alternate for exchanges":     {policyList(limit, fillers(5), alternate("exchanges", "")), hasAlternate},
		"an alternate with a limit":      {policyList(limit, fillers(5), alternate("all", ", 'max-length': 7")), hasAlternate},
		"an alternate in the same batch": {policyList(limit, alternate("all", "")), hasAlternate},
		"one policy for both":            {policyList(policyItem("p", "", "all", 0, `'max-length': 1, 'alternate-exchange': 'spare'`)), hasAlternate},
		"the policy of the next queue": {
			policyList(limit, fillers(5), policyItem("on", "^hop", "queues", 1, `'dead-letter-exchange': 'far'`)),
			func(m moment) bool { return m.ofQueue("hop", "dead-letter-exchange") == "far" },
		},
		"an operator's limit": {
			operatorsLimit + ", " + policyList(fillers(5), policyItem("save", "^orders", "queues", 1, `'dead-letter-exchange': 'spill'`)),
			func(m moment) bool { return m.ofQueue("orders", "dead-letter-exchange") == "spill" },
		},
	} {
		moments := momentsOf(t, existing, scene.file)
		if i := slices.IndexFunc(moments, func(m moment) bool { return m.ofQueue("orders", "max-length") != nil }); i < 1 || !scene.isSafe(moments[i-1]) {
			t.Errorf("%s: the limit is set in batch %d, before its safeguard is in force", name, i)
		}
		if moments[len(moments)-1].ofQueue("orders", "max-length") != int64(1) {
			t.Errorf("%s: the limit is not set at the end", name)
		}
	}
}

func TestNothingFallsToALowerPolicyInTheMiddleOfAnImport(t *testing.T) {
	file := policyList(policyItem("low", "", "exchanges", 0, `'alternate-exchange': 'wrong'`), policyItem("high", "^x", "all", 3, `'alternate-exchange': 'right'`), fillers(5),
		policyItem("limit", "^q", "queues", 2, `'max-length': 1`), policyItem("letters", "", "queues", 1, `'dead-letter-exchange': 'wrong'`))
	for i, m := range momentsOf(t, "", file) {
		if m.alternateOf("x") == "wrong" || m.ofQueue("q", "dead-letter-exchange") != nil {
			t.Errorf("after batch %d, a lower policy governs", i)
		}
	}
}

func TestARepeatedImportLiftsNoLimit(t *testing.T) {
	file := policyList(policyItem("cap", "^orders", "queues", 1, `'max-length': 1, 'overflow': 'reject-publish'`), policyItem("rest", "", "all", 0, `'alternate-exchange': 'spare'`))
	for i, m := range momentsOf(t, file, file) {
		if m.ofQueue("orders", "max-length") == nil {
			t.Errorf("after batch %d, the limit is lifted", i)
		}
	}
}

// The new queue sheds what it is given, and only its policy says where to.
const newLetterQueue = `'queues': [{'name': 'overflow', 'durable': true, 'arguments': {'x-message-ttl': 0}}], ` + spillRoute + ", "

func wantItsPolicyFromTheStart(t *testing.T, moments []moment) {
	t.Helper()
	i := slices.IndexFunc(moments, func(m moment) bool { return m.has("overflow") })
	if moments[i-1].ofQueue("overflow", "dead-letter-exchange") == nil {
		t.Errorf("batch %d makes the queue without its policy", i)
	}
}

func TestANewDeadLetterQueueIsNeverWithoutItsPolicy(t *testing.T) {
	const orders = `'queues': [{'name': 'orders', 'durable': true}]`
	spill := policyItem("cap", "^orders", "queues", 0, `'dead-letter-exchange': 'spill'`)
	for name, scene := range map[string]struct{ existing, policies string }{
		"a policy of its own":          {orders + ", " + policyList(spill), policyItem("on", "^overflow", "queues", 0, `'dead-letter-exchange': 'far'`)},
		"one with a limit":             {orders, spill + ", " + policyItem("on", "^overflow", "queues", 0, `'dead-letter-exchange': 'far', 'max-length': 9`)},
		"one that an old queue shares": {orders, policyItem("all", "", "queues", 0, `'dead-letter-exchange': 'spill', 'max-length': 9`)},
		"one that is widened for it":   {orders + ", " + policyList(spill), policyItem("cap", "^o", "queues", 0, `'dead-letter-exchange': 'spill'`)},
	} {
		t.Run(name, func(t *testing.T) {
			moments := momentsOf(t, scene.existing, newLetterQueue+policyList(scene.policies))
			wantItsPolicyFromTheStart(t, moments)
			for i, m := range moments {
				if m.ofQueue("orders", "max-length") != nil && !moments[i-1].has("overflow") {
					t.Errorf("batch %d sets a limit before its route", i)
				}
			}
		})
	}
}

// One policy sends an old queue's letters by a new route, and governs a new queue on that route.
func TestAPolicyThatRedirectsLettersIsNotSetBeforeTheirNewRoute(t *testing.T) {
	existing := `'queues': [{'name': 'orders', 'durable': true}], ` + policyList(policyItem("p", "^orders", "queues", 0, `'dead-letter-exchange': 'old'`))
	shared, own := policyItem("p", "^o", "queues", 0, `'dead-letter-exchange': 'spill'`), policyItem("own", "^overflow", "queues", 1, `'dead-letter-exchange': 'far'`)
	sharing := momentsOf(t, existing, newLetterQueue+policyList(shared))
	wantItsPolicyFromTheStart(t, sharing)
	advised := momentsOf(t, existing, newLetterQueue+policyList(shared, own))
	wantItsPolicyFromTheStart(t, advised)
	unlimited := momentsOf(t, existing, strings.Replace(newLetterQueue, "'x-message-ttl': 0", "", 1)+policyList(shared))
	for _, moments := range [][]moment{sharing, advised, unlimited} {
		if i := slices.IndexFunc(moments, func(m moment) bool { return m.ofQueue("orders", "dead-letter-exchange") != "old" }); i < 1 || !moments[i-1].has("overflow") {
			t.Errorf("batch %d changes the route", i)
		}
	}
}

func TestAnImportSaysThatAPolicyWhichIsLeftOutWasSetWithoutItsLimits(t *testing.T) {
	const queues = `'queues': [{'name': 'overflow', 'durable': true, 'arguments': {'x-message-ttl': 9}}, {'name': 'other', 'durable': true, 'arguments': {'x-queue-type': 'stream'}}], `
	route := strings.Replace(spillRoute, "'bindings': [", "'bindings': [{'source': 'hop', 'destination': 'other', 'destination_type': 'queue'}, ", 1) + ", "
	policy := func(more string) string {
		return policyList(policyItem("p", "^o", "queues", 0, `'dead-letter-exchange': 'spill'`+more))
	}
	file := sectionsOf(t, queues+route+policy(", 'max-length': 1"))
	skipped, err := Rehearse(sectionsOf(t, ""), file, version.Supported.Newest)
	if err != nil || !slices.ContainsFunc(skipped, func(s string) bool { return strings.Contains(s, "without its limits") }) {
		t.Errorf("an import skips %q, %v", skipped, err)
	}
	if reasons := Endangered(file, sectionsOf(t, queues+policy(""))); reasons[[2]string{"/", "overflow"}] == "" {
		t.Errorf("the mover fails %q", reasons)
	}
}

func TestAnImportLeavesOutALimitIfAnyPolicyAlongItsRouteIsMissing(t *testing.T) {
	const topology = `'queues': [{'name': 'orders', 'durable': true}, {'name': 'wait', 'durable': true, 'arguments': {'x-message-ttl': 9}}, {'name': 'amq-like', 'durable': true}], `
	limit := func(route string) string {
		return policyItem("limit", "^orders", "queues", 0, `'max-length': 1, `+route)
	}
	for _, isMissing := range []bool{false, true} {
		odd, priority := "", "1"
		if isMissing {
			odd, priority = `, 'federation-upstream': 'x'`, `'1'`
		}
		for name, policies := range map[string]string{
			"that of a retry queue is refused": policyList(limit(`'dead-letter-exchange': '', 'dead-letter-routing-key': 'wait'`),
				policyItem("on", "^wait", "queues", 0, `'dead-letter-exchange': 'amq.fanout'`+odd)),
			"an alternate is left out": policyList(limit(`'dead-letter-exchange': 'amq.direct'`),
				policyItem("rest", "^amq", "all", 0, `'alternate-exchange': 'amq.fanout', 'max-length': 5`), policyItem("own", "^amq-like", "queues", 1, `'max-length': 99`+odd)),
			"the queue's own is malformed": operatorsLimit + `, 'policies': [{'name': 'save', 'pattern': '^orders', 'priority': ` + priority + `, 'definition': {'dead-letter-exchange': 'amq.fanout'}}]`,
		} {
			skipped, err := Rehearse(sectionsOf(t, ""), sectionsOf(t, topology+policies), version.Supported.Newest)
			if isLeftOut := slices.ContainsFunc(skipped, func(s string) bool { return strings.HasPrefix(s, "policy 'limit'") }); err != nil || isLeftOut != isMissing {
				t.Errorf("%s: an import skips %q, %v", name, skipped, err)
			}
		}
	}
}
