package rabbit

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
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

// importOrder names what an import makes, in order. A binding is its source, > and its destination.
func importOrder(t *testing.T, existing, file string) (made []string) {
	read := func(file string) (*importer, meta.Definitions) {
		in := &importer{sections: sectionsOf(t, file), version: version.Supported.Newest, Imported: Imported{Read: map[string]int{}}}
		return in, in.definitions()
	}
	_, catalog := read(existing)
	in, d := read(file)
	err := in.run(d, func() (*meta.Definitions, error) { return &catalog, nil }, func(batch meta.Import) (meta.Result, error) {
		made = append(made, each(batch.Definitions.Policies, func(p meta.Policy) string { return p.Name })...)
		made = append(made, each(batch.Definitions.Exchanges, func(x meta.Exchange) string { return x.Name })...)
		made = append(made, each(batch.Definitions.Queues, func(q *meta.Queue) string { return q.Name })...)
		made = append(made, each(batch.Definitions.Bindings, func(b meta.Binding) string { return b.Source + ">" + b.Destination })...)
		return meta.Result{}, nil
	})
	if err != nil || len(in.Skipped) > 0 {
		t.Fatal(err, in.Skipped)
	}
	return made
}

const spillRoute = `'exchanges': [{'name': 'in', 'type': 'fanout'}, {'name': 'spill', 'type': 'fanout'}, {'name': 'hop', 'type': 'fanout'}],
	'bindings': [{'source': 'in', 'destination': 'orders', 'destination_type': 'queue'}, {'source': 'spill', 'destination': 'hop', 'destination_type': 'exchange'}, {'source': 'hop', 'destination': 'overflow', 'destination_type': 'queue'}]`

func capPolicy(definition string) string {
	return `'policies': [{'name': 'cap', 'pattern': '^orders', 'definition': {` + definition + `}}]`
}

func TestAnImportMakesTheRouteOfDeadLettersBeforeWhatNeedsIt(t *testing.T) {
	const queues = `'queues': [{'name': 'orders', 'durable': true}, {'name': 'overflow', 'durable': true}], ` + spillRoute + ", "
	const routeFirst = "overflow spill hop spill>hop hop>overflow cap orders in in>orders"
	for name, scene := range map[string]struct{ existing, file, want string }{
		"the policy names it":            {"", queues + capPolicy(`'max-length': 1, 'dead-letter-exchange': 'spill'`), routeFirst},
		"it names an alternate exchange": {"", queues + capPolicy(`'alternate-exchange': 'spill'`), routeFirst},
		"a queue that exists names it": {
			`'queues': [{'name': 'orders2', 'durable': true, 'arguments': {'x-dead-letter-exchange': 'spill'}}]`, queues + capPolicy(`'max-length': 1`), routeFirst,
		},
		"it is the default exchange": {
			"", queues + capPolicy(`'max-length': 1, 'dead-letter-exchange': '', 'dead-letter-routing-key': 'overflow'`),
			"overflow cap orders in hop spill in>orders hop>overflow spill>hop",
		},
		"a new queue names it": {
			"", `'queues': [{'name': 'orders', 'durable': true, 'arguments': {'x-message-ttl': 0, 'x-dead-letter-exchange': 'spill'}}, {'name': 'overflow', 'durable': true}], ` + spillRoute,
			"overflow spill hop spill>hop hop>overflow orders in in>orders",
		},
	} {
		if got := strings.Join(importOrder(t, scene.existing, scene.file), " "); got != scene.want {
			t.Errorf("%s: the order is %s, want %s", name, got, scene.want)
		}
	}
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
	source := sectionsOf(t, topology+capPolicy(`'overflow': 'reject-publish'`)+", "+operatorsLimit)
	if reasons := Endangered(source, sectionsOf(t, topology+operatorsLimit)); len(reasons) != 1 {
		t.Errorf("at a target with the limit alone, the mover fails %q", reasons)
	}
}
