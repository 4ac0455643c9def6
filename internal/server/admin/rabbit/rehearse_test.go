package rabbit

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/base/version"
)

// sectionsOf reads a file, in which ' stands for a quote and { begins an item of the vhost /.
func sectionsOf(t *testing.T, file string) (sections map[string]json.RawMessage) {
	t.Helper()
	text := strings.NewReplacer("[{", `[{"vhost": "/", `, ", {", `, {"vhost": "/", `, "'", `"`).Replace("{" + file + "}")
	if err := json.Unmarshal([]byte(text), &sections); err != nil {
		t.Fatal(err)
	}
	return sections
}

func policyItem(name, pattern, applyTo string, priority int, definition string) string {
	return fmt.Sprintf(`{'name': '%s', 'pattern': '%s', 'apply-to': '%s', 'priority': %d, 'definition': {%s}}`, name, pattern, applyTo, priority, definition)
}

func policyList(items ...string) string { return "'policies': [" + strings.Join(items, ", ") + "]" }

const spillRoute = `'exchanges': [{'name': 'in', 'type': 'fanout'}, {'name': 'spill', 'type': 'fanout'}, {'name': 'hop', 'type': 'fanout'}],
	'bindings': [{'source': 'in', 'destination': 'orders', 'destination_type': 'queue'}, {'source': 'spill', 'destination': 'hop', 'destination_type': 'exchange'}, {'source': 'hop', 'destination': 'overflow', 'destination_type': 'queue'}]`

func capPolicy(definition string) string {
	return `'policies': [{'name': 'cap', 'pattern': '^orders', 'definition': {` + definition + `}}]`
}

func TestAnImportLeavesOutALimitWhoseDeadLettersWouldHaveNoRoute(t *testing.T) {
	const existing = `'queues': [{'name': 'orders', 'durable': true}], 'exchanges': [{'name': 'clash', 'type': 'direct'}]`
	const refused, sound = `{'x-queue-type': 'stream'}`, `{}`
	for _, scene := range []struct {
		overflowArgs, otherArgs, route string
		leftOut                        bool
	}{
		{refused, sound, `'dead-letter-exchange': 'spill'`, true},
		{refused, sound, `'dead-letter-exchange': '', 'dead-letter-routing-key': 'overflow'`, true},
		{sound, sound, `'dead-letter-exchange': 'clash'`, true},
		{sound, refused, `'dead-letter-exchange': 'spill'`, false},
	} {
		file := `'queues': [{'name': 'overflow', 'durable': true, 'arguments': ` + scene.overflowArgs + `}, {'name': 'other', 'durable': true, 'arguments': ` + scene.otherArgs + `}], ` +
			strings.Replace(spillRoute, "[", "[{'name': 'clash', 'type': 'fanout'}, ", 1) + `,
			'policies': [{'name': 'cap', 'pattern': '^orders', 'priority': 1, 'definition': {'max-length': 9, ` + scene.route + `}}, {'name': 'next', 'pattern': '^ord', 'definition': {'max-length': 1}}]`
		skipped, err := Rehearse(sectionsOf(t, existing), sectionsOf(t, file), version.Supported.Newest)
		if err != nil || len(skipped) == 0 {
			t.Fatal(err, skipped)
		}
		for _, name := range []string{"cap", "next"} {
			if slices.ContainsFunc(skipped, func(s string) bool { return strings.HasPrefix(s, "policy '"+name) }) != scene.leftOut {
				t.Errorf("%+v: policy %s, and skipped are %q", scene, name, skipped)
			}
		}
	}
}

const operatorsLimit = `'parameters': [{'component': 'operator_policy', 'name': 'limit', 'value': {'pattern': '^orders', 'priority': 9, 'definition': {'max-length': 1}}}]`

func TestAnImportLeavesOutALimitIfThePolicyThatSavesItsMessagesIsRefused(t *testing.T) {
	const topology = `'queues': [{'name': 'orders', 'durable': true}, {'name': 'overflow', 'durable': true}], ` + spillRoute + ", "
	for _, extra := range []string{"", `, 'federation-upstream': 'x'`} {
		for _, policies := range []string{
			capPolicy(`'dead-letter-exchange': 'spill'`+extra) + ", " + operatorsLimit,
			`'policies': [{'name': 'limit', 'pattern': '^orders', 'definition': {'max-length': 1, 'dead-letter-exchange': 'amq.direct'}}, {'name': 'rest', 'pattern': '^amq', 'definition': {'alternate-exchange': 'spill'` + extra + `}}]`,
		} {
			skipped, err := Rehearse(sectionsOf(t, ""), sectionsOf(t, topology+policies), version.Supported.Newest)
			if isLeftOut := slices.ContainsFunc(skipped, func(s string) bool { return strings.HasPrefix(s, "policy 'limit'") }); err != nil || isLeftOut != (extra != "") {
				t.Errorf("%s: an import skips %q, %v", policies, skipped, err)
			}
		}
	}
}

func TestAnImportLeavesOutALimitIfAnyPolicyAlongItsRouteIsMissing(t *testing.T) {
	const topology = `'queues': [{'name': 'orders', 'durable': true}, {'name': 'wait', 'durable': true, 'arguments': {'x-message-ttl': 9}}, {'name': 'amq-like', 'durable': true}, {'name': 'end'}],
		'bindings': [{'source': 'amq.fanout', 'destination': 'end', 'destination_type': 'queue'}], `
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

func TestAnImportLeavesOutThePolicyOfANewQueueOnABrokenRoute(t *testing.T) {
	const queues = `'queues': [{'name': 'overflow', 'durable': true, 'arguments': {'x-message-ttl': 9}}, {'name': 'other', 'durable': true, 'arguments': {'x-queue-type': 'stream'}}], `
	route := strings.Replace(spillRoute, "'bindings': [", "'bindings': [{'source': 'hop', 'destination': 'other', 'destination_type': 'queue'}, ", 1) + ", "
	policy := func(more string) string {
		return policyList(policyItem("p", "^o", "queues", 0, `'dead-letter-exchange': 'spill'`+more))
	}
	file := sectionsOf(t, queues+route+policy(", 'max-length': 1"))
	skipped, err := Rehearse(sectionsOf(t, ""), file, version.Supported.Newest)
	if err != nil || !slices.ContainsFunc(skipped, func(s string) bool { return strings.HasPrefix(s, "policy 'p'") }) {
		t.Errorf("an import skips %q, %v", skipped, err)
	}
}

func TestAnImportIsNotRefusedForAPolicyThatRedirectsNothing(t *testing.T) {
	existing := `'queues': [{'name': 'orders', 'durable': true, 'arguments': {'x-dead-letter-exchange': 'spill'}}]`
	for _, definition := range []string{
		`'dead-letter-exchange': 'spill'`, `'dead-letter-exchange': 'other'`, `'overflow': 'reject-publish', 'max-length': 100000`,
		`'dead-letter-strategy': 'at-least-once'`, `'alternate-exchange': 'spare'`,
	} {
		file := `'queues': [{'name': 'overflow', 'durable': true, 'arguments': {'x-message-ttl': 0}}], ` + spillRoute + ", " + policyList(policyItem("all", ".*", "all", 0, definition))
		if _, err := Rehearse(sectionsOf(t, existing), sectionsOf(t, file), version.Supported.Newest); err != nil {
			t.Errorf("%s: %v", definition, err)
		}
	}
}

const refusedKey = "federation-upstream"

var (
	appQueues     = `'queues': [{'name': 'app.orders', 'durable': true}, {'name': 'app.billing', 'durable': true}, {'name': 'dead', 'durable': true}], `
	generalLimit  = policyItem("default", "^app", "queues", 0, `'max-length': 100`)
	wideExemption = policyItem("important", "^app.(orders|billing)", "queues", 10, `'dead-letter-exchange': 'dlx'`)
	narrowedFile  = policyList(generalLimit, policyItem("important", "^app.orders", "queues", 10, `'dead-letter-exchange': 'dlx'`),
		policyItem("billing", "^app.billing", "queues", 5, `'max-length': 1000000`))
)

func TestAnImportLeavesOutALimitIfTheHigherOneOfItsLettersQueueIsRefused(t *testing.T) {
	existing := appQueues + policyList(policyItem("dead", "^dead", "queues", 0, `'max-length': 100`))
	limit := policyItem("cap", "^app", "queues", 9, `'max-length': 1, 'dead-letter-exchange': '', 'dead-letter-routing-key': 'dead'`)
	refused := policyList(limit, policyItem("dead", "^dead", "queues", 0, `'max-length': 1000000, '`+refusedKey+`': 'x'`))
	skipped, err := Rehearse(sectionsOf(t, existing), sectionsOf(t, refused), version.Supported.Newest)
	if err != nil || !slices.ContainsFunc(skipped, func(s string) bool { return strings.HasPrefix(s, "policy 'cap'") }) {
		t.Errorf("where the higher limit is refused, an import skips %q, %v", skipped, err)
	}
}

// halfImported is the first release's export from an import that has narrowed the exemption, and has not yet set the policy of app.billing.
var halfImported = appQueues + policyList(generalLimit, strings.Replace(wideExemption, "(orders|billing)", "orders", 1)) +
	`, 'unfinished_import': [{'name': 'drover.import.b6aca98f.queue.app.billing', 'pattern': '^app.billing$', 'apply-to': 'queues'}]`

func TestABackupFromTheMiddleOfAnImportSetsNoWrongLimit(t *testing.T) {
	skipped, err := Rehearse(sectionsOf(t, ""), sectionsOf(t, halfImported), version.Supported.Newest)
	if all := strings.Join(skipped, "\n"); err != nil || !strings.Contains(all, "policy 'default'") || !strings.Contains(all, "middle of an import") {
		t.Errorf("its import skips %q, %v", skipped, err)
	}
}

func TestARehearsalIsRefusedByAnUnfinishedImportOfAnotherFile(t *testing.T) {
	for file, isRefused := range map[string]bool{narrowedFile: false, policyList(generalLimit): true} {
		if _, err := Rehearse(sectionsOf(t, halfImported), sectionsOf(t, file), version.Supported.Newest); (err != nil) != isRefused {
			t.Errorf("the rehearsal of %s ends with %v", file, err)
		}
	}
}

func TestAVHostThatAFileLeavesOutOfItsListGetsNoDefaults(t *testing.T) {
	const queues = `'rabbit_version': '4.2.5', 'queues': [{'name': 'q', 'durable': true}]`
	for vhosts, getsDefaults := range map[string]bool{`[]`: false, `[{"name": "/"}]`: true, ``: true} {
		file := sectionsOf(t, queues)
		if delete(file, "vhosts"); vhosts != "" {
			file["vhosts"] = []byte(vhosts)
		}
		if notes := RehearseDefaults(sectionsOf(t, ""), file, version.Supported.Newest); (len(notes) > 0) != getsDefaults {
			t.Errorf("with %q the notes are %q", vhosts, notes)
		}
	}
}
