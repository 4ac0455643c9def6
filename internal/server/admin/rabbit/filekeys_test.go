package rabbit

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/imports"
)

func exactSections(t *testing.T, file string) (sections map[string]json.RawMessage) {
	t.Helper()
	if err := json.Unmarshal([]byte("{"+strings.ReplaceAll(file, "'", `"`)+"}"), &sections); err != nil {
		t.Fatal(err)
	}
	return sections
}

func wantSkipped(t *testing.T, existing, file map[string]json.RawMessage, words string) {
	t.Helper()
	skipped, err := Rehearse(existing, file, version.Supported.Newest)
	if err != nil || (words == "") != (len(skipped) == 0) || !strings.Contains(strings.Join(skipped, "\n"), words) {
		t.Errorf("of %s it skips %q, and not %q: %v", file, skipped, words, err)
	}
}

func TestAnImportTakesOrListsEveryKey(t *testing.T) {
	const permission = `{'user': 'rehearsal', 'vhost': '/', 'configure': '', 'write': '', 'read': `
	for file, words := range map[string]string{
		`'queues': [{'name': 'q', 'vhost': '/', 'argument': {'x-max-length': 1}}]`:                                        `the key "argument"`,
		`'vhosts': [{'name': 'v', 'metadata': {'default_type': 'quorum'}}]`:                                               `the key "default_type"`,
		`'permissions': [` + permission + `'a', 'Read': '.*'}]`:                                                           `the key "Read"`,
		`'permissions': [` + permission + `'a'}, ` + permission + `'b'}]`:                                                 "twice",
		`'permissions': [` + permission + `'a'}, ` + permission + `'a'}]`:                                                 "",
		`'policies': [{'name': 'p', 'vhost': '/', 'pattern': '', 'apply_to': 'exchanges', 'definition': {'expires': 1}}]`: `no key "apply_to"`,
		`'queues': [], 'queue': {'name': 'q'}`:                                                                            "queue: Drover does not know",
		`'queues': [], 'metadata': {'default_queue_type': 'quorum'}`:                                                      "--only-vhost",
		`'vhosts': [{'name': 'v', 'tracing': true}]`:                                                                      "no tracing",
		`'vhosts': [{'name': 'v', 'tracing': false}]`:                                                                     "",
		`'queues': [], 'rabbit_version': '4.2.5', 'explanation': 'Definitions'`:                                           "",
	} {
		wantSkipped(t, nil, exactSections(t, file), words)
	}
}

func TestCommentsAreNoLostItems(t *testing.T) {
	for _, key := range []string{"description", "comment", "_comment", "//", "#", "$comment", "Note", "x-description"} {
		file := exactSections(t, strings.ReplaceAll(`COMMENT, 'vhosts': [{'name': 'v', COMMENT}], 'queues': [{'name': 'q', 'vhost': 'v', COMMENT}],
			'users': [{'name': 'u', 'password_hash': '', COMMENT}], 'exchanges': [{'name': 'x', 'vhost': 'v', 'type': 'topic', COMMENT}],
			'bindings': [{'vhost': 'v', 'source': 'x', 'destination': 'q', 'destination_type': 'queue', COMMENT}],
			'policies': [{'name': 'own', 'vhost': 'v', 'pattern': 'x', 'definition': {'alternate-exchange': 'amq.fanout'}, COMMENT}],
			'parameters': [{'component': 'operator_policy', 'name': 'cap', 'vhost': 'v', COMMENT,
				'value': {'pattern': 'none', 'apply-to': 'queues', 'definition': {'max-length': 1}, COMMENT}}]`, "COMMENT", "'"+key+"': 'words'"))
		answer, after, err := Predict(nil, file, version.Supported.Newest)
		made := string(after["policies"]) + string(after["parameters"])
		if err != nil || len(answer.Skipped) > 0 || !strings.Contains(made, `"own"`) || !strings.Contains(made, `"cap"`) {
			t.Errorf("with %s it skips %q, and makes %s: %v", key, answer.Skipped, made, err)
		}
		if notes := strings.Join(answer.Notes, ";"); strings.Count(notes, "comments") != 1 {
			t.Errorf("with %s the notes are %q", key, notes)
		}
	}
}

func TestTheExportOfOneVHostBringsItsSettings(t *testing.T) {
	file := exactSections(t, `'queues': [{'name': 'q', 'vhost': 'shop'}], 'limits': {'max-queues': 7},
		'metadata': {'description': 'the shop', 'default_delivery_limit': 20, 'protected_from_deletion': true}`)
	answer, after, err := Predict(exactSections(t, `'vhosts': [{'name': 'shop'}]`), file, version.Supported.Newest)
	for _, want := range []string{`"the shop"`, `"default_delivery_limit":20`, `"protected_from_deletion":true`, `"max-queues":7`} {
		if has := string(after["vhosts"]) + string(after["parameters"]); err != nil || len(answer.Skipped) > 0 || !strings.Contains(has, want) {
			t.Errorf("%s lacks %s: %q, %v", has, want, answer.Skipped, err)
		}
	}
}

func TestAnImportSetsNoLimitWhoseRouteIsMisspelt(t *testing.T) {
	const file = `'queues': [{'name': 'dead'}], 'exchanges': [{'name': 'dlx', 'type': 'topic'}],
		'bindings': [{'source': 'dlx', 'destination': 'dead', 'destination_type': 'queue', 'routing_key': 'dead.*'}],
		'policies': [{'name': 'cap', 'pattern': '^orders', 'definition': {'max-length': 5, 'dead-letter-exchange': 'dlx', 'dead-letter-routing-key': 'dead.orders'}}]`
	existing := sectionsOf(t, `'queues': [{'name': 'orders'}]`)
	for _, origin := range []string{"", `'rabbit_version': '4.2.5', `} {
		wantSkipped(t, existing, sectionsOf(t, origin+file), "")
		for _, name := range []string{"'source': 'dlx", "exchange': 'dlx", "'name': 'dlx", "routing-key': 'dead", "routing_key': 'dead"} {
			wantSkipped(t, existing, sectionsOf(t, origin+strings.Replace(file, name, name+"s", 1)), "policy 'cap'")
		}
	}
	wantSkipped(t, nil, sectionsOf(t, capPolicy(`'max-length': 5, 'dead-letter-exchange': 'later'`)), "")
	wantSkipped(t, existing, sectionsOf(t, capPolicy(`'max-length': 5, 'overflow': 'reject-publish', 'dead-letter-exchange': 'later'`)), "")
}

func TestAPolicyThatIsSetByHandDropsNothingThatRabbitMQKeeps(t *testing.T) {
	const classic, quorum, untyped, refused = `'x-queue-type': 'classic'`, `'x-queue-type': 'quorum'`, ``, "refused"
	for _, scene := range []struct{ args, definition, want string }{
		{classic, `'max-length': 1, 'delivery-limit': 3`, refused},
		{classic, `'expires': 1000, 'dead-letter-strategy': 'at-most-once'`, refused},
		{quorum, `'message-ttl': 1000, 'ha-mode': 'all'`, refused},
		{quorum, `'max-length': 1, 'delivery-limit': 3`, "quorum_queues"},
		{untyped, `'message-ttl': 1000, 'ha-mode': 'all'`, "queues"},
		{classic, `'message-ttl': 1000, 'ha-mode': 'all'`, "queues"},
		{classic, `'delivery-limit': 3`, "queues"},
		{classic, `'max-length': 1, 'overflow': 'reject-publish', 'delivery-limit': 3`, "queues"},
		{classic, `'max-length': 1, 'delivery-limit': 3, 'dead-letter-exchange': '', 'dead-letter-routing-key': 'dead'`, "queues"},
	} {
		existing := sectionsOf(t, `'queues': [{'name': 'dead'}, {'name': 'orders', 'arguments': {`+scene.args+`}}]`)
		file := sectionsOf(t, policyList(policyItem("p", "^orders", "queues", 0, scene.definition)))
		present, p := ReadFile(existing).Definitions, ReadFile(file).Policies[0]
		admitted, err := imports.Admit(p, &present, version.Fourth)
		if (err != nil) != (scene.want == refused) || err == nil && admitted.ApplyTo != scene.want {
			t.Errorf("%+v applies to %s: %v", scene, admitted.ApplyTo, err)
		}
		wantSkipped(t, existing, file, map[string]string{refused: "RabbitMQ would not apply it"}[scene.want])
		present.Policies = []meta.Policy{p}
		if _, err := imports.Admit(p, &present, version.Fourth); err != nil {
			t.Errorf("%+v is in force, and cannot be set again: %v", scene, err)
		}
	}
}
