package rabbit_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/admintest"
	"github.com/drover-mq/drover/internal/server/admin/rabbit"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// step is a request, and the status and text expected.
type step struct {
	request, body string
	status        int
	text          string
}

func play(t *testing.T, c *admintest.Cluster, steps ...step) {
	t.Helper()
	playAs(t, c, admintest.Administrator, steps...)
}

func playAs(t *testing.T, c *admintest.Cluster, user string, steps ...step) {
	t.Helper()
	for _, s := range steps {
		method, path, _ := strings.Cut(s.request, " ")
		w := c.Call(user, method, path, s.body)
		if w.Code != s.status || !strings.Contains(w.Body.String()+w.Header().Get(web.ReasonHeader), s.text) {
			t.Errorf("%s: got %d %.400s\nwant %d with %s", s.request, w.Code, w.Body, s.status, s.text)
		}
	}
}

func TestQueuesAsKEDAReadsThem(t *testing.T) {
	play(t, admintest.New(t, 3, 1, 30),
		step{"GET /api/queues/%2F/q0007", "", 200, `"messages":7,"messages_ready":5,"messages_unacknowledged":2`},
		step{"GET /api/queues/%2f/q0007", "", 200, `"publish_details":{"rate":2.5}`},
		step{"GET /api/queues/%2F?page=1&use_regex=true&pagination=false&name=%5Eq001%5B0-2%5D%24&page_size=100", "", 200,
			`"page_count":1,"item_count":3,"filtered_count":3,"total_count":30`},
		step{"GET /api/queues/%2F?page=2&page_size=2&use_regex=true&name=.*9", "", 200, `{"items":[{"name":"q0029"`},
		step{"GET /api/queues?page=2&page_size=25", "", 200, `"page_count":2,"item_count":5,"filtered_count":30,"total_count":30`},
		step{"GET /api/queues/?page=9&use_regex=true&name=q", "", 200, `{"items":[],`},
		step{"GET /api/queues?page=1&page_size=0", "", 400, "page_size"},
		step{"GET /api/queues?page=1&use_regex=true&name=(", "", 400, "missing closing"},
		step{"GET /api/queues/%2F/nope", "", 404, "no queue"},
		step{"GET /api/queues/nope", "", 404, "no vhost"},
	)
}

func TestProvisioning(t *testing.T) {
	c := admintest.New(t, 3, 1, 0)
	play(t, c,
		step{"PUT /api/vhosts/a%2Fb", "", 201, ""},
		step{"PUT /api/vhosts/a%2Fb", "{}", 204, ""},
		step{"GET /api/vhosts?columns=name", "", 200, `[{"name":"/"},{"name":"a/b"}]`},

		step{"PUT /api/users/ann", `{"tags": ""}`, 400, "needs a password"},
		step{"PUT /api/users/ann", `{"password_hash": "!"}`, 400, "base64"},
		step{"PUT /api/users/ann", `{"password": "` + admintest.Password + `", "tags": "a, b"}`, 201, ""},
		step{"GET /api/users/ann", "", 200, `"tags":["a","b"]`},
		step{"PUT /api/users/ann", `{"tags": ["monitoring"]}`, 204, ""},
		step{"PUT /api/users/root", `{"tags": []}`, 409, "last administrator"},
		step{"DELETE /api/users/root", "", 409, "last administrator"},
		step{"PUT /api/users/bob", `{"password_hash": ""}`, 201, ""},
		step{"POST /api/users/bulk-delete", `{"users": ["nobody", "bob", "root"]}`, 409, "last administrator"},
		step{"GET /api/users/bob", "", 404, ""},

		step{"PUT /api/permissions/a%2Fb/ann", `{"configure": "(", "write": "", "read": ""}`, 400, "configure"},
		step{"PUT /api/permissions/a%2Fb/ann", `{"configure": "^ann", "write": ".*", "read": ""}`, 201, ""},
		step{"GET /api/users/ann/permissions", "", 200, `[{"user":"ann","vhost":"a/b","configure":"^ann","write":".*","read":""}]`},
		step{"GET /api/permissions/%2F/ann", "", 404, "no permission"},

		step{"PUT /api/policies/%2F/p", `{"pattern": ".", "definition": {"federation-upstream": "x"}}`, 400, "federation-upstream"},
		step{"PUT /api/policies/%2F/p", `{"pattern": "^q", "definition": {"max-length": 5}}`, 201, ""},
		step{"GET /api/policies/%2F/p", "", 200, `"apply-to":"all","priority":0,"definition":{"max-length":5}`},

		step{"PUT /api/queues/%2F/q%201", `{"arguments": {"x-queue-type": "quorum"}}`, 201, ""},
		step{"PUT /api/queues/%2F/q%201", `{"arguments": {"x-queue-type": "quorum"}}`, 204, ""},
		step{"PUT /api/queues/%2F/q%201", `{"arguments": {"x-queue-type": "quorum", "x-message-ttl": 1}}`, 400, "x-message-ttl"},
		step{"PUT /api/queues/%2F/s", `{"type": "stream"}`, 400, "x-queue-type"},
		step{"PUT /api/queues/%2F/s", `{"type": "stream", "arguments": {"x-max-age": "1D"}}`, 400, "Drover has no streams"},
		step{"PUT /api/parameters/shovel/%2F/s", `{"value": {}}`, 400, "docs/shovels.md"},
		step{"PUT /api/queues/%2F/amq.q", ``, 400, "reserved"},
		step{"PUT /api/queues/%2F/" + strings.Repeat("q", 256), ``, 400, "255"},
		step{"GET /api/queues/%2F/q%201", "", 200, `"policy":"p"`},

		step{"PUT /api/exchanges/%2F/x", `{"type": "topic"}`, 201, ""},
		step{"PUT /api/exchanges/%2F/x", `{"type": "fanout"}`, 400, "type"},
		step{"GET /api/exchanges/%2F", "", 200, `[{"name":"","vhost":"/","type":"direct"`},
		step{"POST /api/bindings/%2F/e/x/q/q%201", `{"routing_key": "a.#"}`, 201, ""},
		step{"POST /api/bindings/%2F/e/x/e/amq.fanout", `{}`, 201, ""},
		step{"POST /api/bindings/%2F/e/x/z/q", `{}`, 400, "queue or an exchange"},
		step{"GET /api/queues/%2F/q%201/bindings", "", 200, `"properties_key":"a.%23"`},
		step{"DELETE /api/exchanges/%2F/x?if-unused=true", "", 409, "in use"},
		step{"DELETE /api/bindings/%2F/e/x/q/q%201/a.%2523", "", 204, ""},
		step{"DELETE /api/bindings/%2F/e/x/e/amq.fanout/~", "", 204, ""},
		step{"DELETE /api/exchanges/%2F/x?if-unused=true", "", 204, ""},
		step{"DELETE /api/exchanges/%2F/x", "", 404, "no exchange"},

		step{"DELETE /api/policies/%2F/p", "", 204, ""},
		step{"DELETE /api/vhosts/a%2Fb", "", 204, ""},
		step{"GET /api/users/ann/permissions", "", 200, "[]"},
		step{"GET /api/overview", "", 200, `"product_name":"Drover"`},
		step{"GET /api/nodes/n2", "", 200, `"running":true`},
		step{"GET /api/nodes/rabbit@n2", "", 200, `"name":"n2"`},
		step{"GET /api/nodes/rabbit%40n2", "", 200, `"name":"n2"`},
		step{"GET /api/nodes/rabbit@", "", 404, ""},
		step{"GET /api/healthchecks/node/rabbit@n2", "", 200, ""},
		step{"GET /api/connections", "", 200, `"peer_host":"10.0.0.9","peer_port":4000`},
		step{"DELETE /api/connections/10.0.0.9:4000%20-%3E%2010.0.0.1:5672", "", 204, ""},
		step{"GET /api/shovels", "", 404, "no shovels"},
	)
	if w := c.Call("ann", "GET", "/api/whoami", ""); w.Code != http.StatusOK || !strings.Contains(w.Body.String(), "monitoring") {
		t.Errorf("changing the tags should keep the password: %d %s", w.Code, w.Body)
	}
}

func importFile(t *testing.T, c *admintest.Cluster, file string) (doc rabbit.Imported) {
	t.Helper()
	w := c.Call(admintest.Administrator, "POST", "/api/definitions", file)
	if err := json.Unmarshal(w.Body.Bytes(), &doc); err != nil || w.Code != http.StatusOK {
		t.Fatalf("%d %s", w.Code, w.Body)
	}
	return doc
}

func TestMovingIn(t *testing.T) {
	file, err := os.ReadFile("testdata/definitions.json")
	if err != nil {
		t.Fatal(err)
	}
	c := admintest.New(t, 3, 1, 0)
	first := importFile(t, c, string(file))
	left := []string{"'odd': unknown hashing", "'to-backup'",
		"user 'odd'", "'federate'", "queue 'events'", "exchange 'later'", "to 'events'"}
	for _, text := range left {
		if !strings.Contains(strings.Join(first.Skipped, "\n"), text) {
			t.Errorf("nothing was said about %s", text)
		}
	}
	if len(first.Skipped) != len(left) || strings.Contains(strings.Join(first.Skipped, ""), "s3cret") {
		t.Errorf("skipped:\n%s", strings.Join(first.Skipped, "\n"))
	}
	if diff := cmp.Diff(first, importFile(t, c, string(file))); diff != "" {
		t.Errorf("importing again: %s", diff)
	}

	// The hash is the example in RabbitMQ's documentation.
	r := admintest.Request("", "GET", "/api/whoami", "")
	r.SetBasicAuth("shop", "test12")
	if w := admintest.Serve(c.Handler, r); w.Code != http.StatusOK {
		t.Errorf("RabbitMQ's password does not work: %s", w.Body)
	}

	exported := c.Call(admintest.Administrator, "GET", "/api/definitions", "").Body.String()
	other := admintest.New(t, 3, 1, 0)
	importFile(t, other, exported)
	if diff := cmp.Diff(exported, other.Call(admintest.Administrator, "GET", "/api/definitions", "").Body.String()); diff != "" {
		t.Errorf("an export does not survive an import: %s", diff)
	}
	play(t, other,
		step{"GET /api/queues/shop/orders", "", 200, `"x-delivery-limit":5`},
		step{"POST /api/definitions/%2F", `{"queues": [{"name": "q", "vhost": "shop"}, 7], "users": [{"name": "u"}]}`, 200, "import into one vhost"},
		step{"GET /api/queues/%2F/q", "", 200, `"durable":true`},
		step{"POST /api/definitions", `{"apiVersion": "v1"}`, 400, "not a definitions file"},
		step{"POST /api/definitions/nope", `{"queues": []}`, 404, "no vhost"},
	)
}

func TestAnImportIntoOneVHostLeavesOutTheOthersItems(t *testing.T) {
	const items = `"queues": [{"name": "orders", "vhost": "shop"}, {"name": "samples", "vhost": "gauges"}],
		"exchanges": [{"name": "x", "vhost": "gauges", "type": "topic"}],
		"bindings": [{"source": "amq.fanout", "vhost": "gauges", "destination": "orders", "destination_type": "queue"}],
		"policies": [{"name": "latest", "vhost": "gauges", "pattern": "", "definition": {"max-length": 10}}],
		"parameters": [{"component": "operator_policy", "name": "cap", "vhost": "gauges", "value": {"pattern": "", "definition": {"max-length": 10}}}]`
	const onlyAStranger = `"vhosts": [{"name": "shop"}, {"name": "gauges"}], "queues": [{"name": "samples", "vhost": "gauges"}]`
	play(t, admintest.New(t, 3, 1, 0),
		step{"PUT /api/vhosts/shop", "", 201, ""},
		step{"POST /api/definitions/shop", "{" + items + "}", 200, "'latest' in vhost 'gauges': this is an import into one vhost"},
		step{"POST /api/definitions/shop", "{" + onlyAStranger + "}", 200, "'samples' in vhost 'gauges'"},
		step{"GET /api/queues?columns=name,vhost", "", 200, `[{"name":"orders","vhost":"shop"}]`},
		step{"GET /api/definitions/shop", "", 200, `"bindings":[],"exchanges":[],"metadata":{"description":"","tags":[]},"parameters":[],"policies":[]`},
	)
}

const policiesByType = `"policies": [
	{"vhost": "/", "name": "classic", "pattern": "", "apply-to": "classic_queues", "definition": {"dead-letter-exchange": "amq.fanout"}},
	{"vhost": "/", "name": "quorum", "pattern": "", "apply-to": "quorum_queues", "definition": {"max-length": 100}}]`

// A script with DOS line ends must not empty the queue whose name lacks the carriage return.
func TestANameWithALineEndStandsForNoOtherQueue(t *testing.T) {
	play(t, admintest.New(t, 3, 1, 1),
		step{"DELETE /api/queues/%2F/q0000%0D/contents", "", 400, "has a line end"},
		step{"POST /api/queues/%2F/q0000%0D/get", `{"count": 1, "ackmode": "ack_requeue_false", "encoding": "auto"}`, 400, "has a line end"},
		step{"DELETE /api/queues/%2F/q0000%0D", "", 404, ""},
	)
}

func TestAnEmptySegmentNamesTheDefaultExchange(t *testing.T) {
	play(t, admintest.New(t, 3, 1, 0),
		step{"POST /api/exchanges/%2F//publish", `{"routing_key": "none", "payload": "m", "payload_encoding": "string", "properties": {}}`, 409, "use an AMQP client"}, // These nodes have no broker.
	)
}

func TestAnImportedQueueKeepsItsType(t *testing.T) {
	c := admintest.New(t, 3, 1, 0)
	doc := importFile(t, c, `{"rabbit_version": "3.10.8", "vhosts": [{"name": "new", "default_queue_type": "quorum"}], "queues": [
		{"vhost": "/", "name": "named", "type": "classic"}, {"vhost": "/", "name": "implied"},
		{"vhost": "/", "name": "raft", "arguments": {"x-queue-type": "quorum"}}, {"vhost": "new", "name": "default"}], `+policiesByType+"}")
	if len(doc.Skipped) > 0 {
		t.Errorf("skipped: %q", doc.Skipped)
	}
	play(t, c,
		step{"GET /api/queues/%2F/named?columns=policy,type", "", 200, `{"policy":"classic","type":"classic"}`},
		step{"GET /api/queues/%2F/implied?columns=policy,type", "", 200, `{"policy":"classic","type":"classic"}`},
		step{"GET /api/queues/%2F/raft?columns=policy,type", "", 200, `{"policy":"quorum","type":"quorum"}`},
		step{"GET /api/queues/new/default?columns=type", "", 200, `{"type":"quorum"}`},
		step{"PUT /api/queues/%2F/named", "", 204, ""},
	)
}

func TestAnImportLeavesOutAPolicyThatWouldDropAnotherQueuesMessages(t *testing.T) {
	const fallbacks = `{"vhost": "/", "name": "short", "pattern": "", "priority": 1, "definition": {"max-length": 1}},
		{"vhost": "/", "name": "brief", "pattern": "^ord", "definition": {"message-ttl": 1}},
		{"vhost": "/", "name": "unrelated", "pattern": "^other", "priority": 9, "definition": {"max-length": 1}}]}`
	for name, scene := range map[string]struct {
		file, why string
		skipped   int
	}{
		"the queue exists with another type": {
			`{"queues": [{"vhost": "/", "name": "orders", "type": "classic"}], ` + policiesByType + "}",
			"policy 'quorum' in vhost '/': it could drop messages of queue 'orders', since it is a classic queue at the source", 1,
		},
		"a key of its own policy is refused": {
			`{"policies": [{"vhost": "/", "name": "own", "pattern": "^orders", "priority": 5, "definition": {"federation-upstream": "x"}}, ` + fallbacks,
			"since the target lacks its own policy 'own'", 3,
		},
		"its own policy is malformed": {
			`{"policies": [{"vhost": "/", "name": "own", "pattern": "^orders", "priority": "5", "definition": {"max-length": 9999}}, ` + fallbacks,
			"'own' in vhost '/': json", 3,
		},
		"the pattern of its own policy is refused": {
			`{"policies": [{"vhost": "/", "name": "own", "pattern": "^(?>orders)", "priority": 5, "definition": {"max-length": 9999}}, ` + fallbacks,
			"since the target lacks its own policy 'own'", 3,
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := admintest.New(t, 3, 1, 0)
			play(t, c, step{"PUT /api/queues/%2F/orders", "", 201, ""})
			var existing, file map[string]json.RawMessage
			exported := c.Call(admintest.Administrator, "GET", "/api/definitions", "").Body.Bytes()
			if err := errors.Join(json.Unmarshal(exported, &existing), json.Unmarshal([]byte(scene.file), &file)); err != nil {
				t.Fatal(err)
			}
			skipped := importFile(t, c, scene.file).Skipped
			if len(skipped) != scene.skipped || !strings.Contains(skipped[0], scene.why) {
				t.Errorf("skipped: %q", skipped)
			}
			if rehearsed, err := rabbit.Rehearse(existing, file, version.Supported.Newest); err != nil || !slices.Equal(rehearsed, skipped) {
				t.Errorf("a rehearsal skips %q, %v", rehearsed, err)
			}
			play(t, c, step{"GET /api/queues/%2F/orders", "", 200, `"effective_policy_definition":{}`})
		})
	}
}

func TestWhatToolsAskFor(t *testing.T) {
	c := admintest.New(t, 3, 1, 3)
	const connection = "10.0.0.9:4000%20-%3E%2010.0.0.1:5672"
	play(t, c,
		step{"GET /api/queues/%2F/nope", "", 404, `{"error":"Object Not Found","reason":"Not Found"}`},
		step{"GET /api/overview", "", 200, `"disable_stats":false`},
		step{"GET /api/overview", "", 200, `"port":5672,"protocol":"amqp"`},
		step{"PUT /api/exchanges/%2F/x", `{"type": "direct", "durable": "true", "internal": "false"}`, 201, ""},
		step{"GET /api/feature-flags", "", 200, `"name":"stream_queue"`},
		step{"GET /api/feature-flags", "", 200, `"doc_url":""`},
		step{"GET /api/queues/%2F/q0000/bindings", "", 200, `"source":"","destination":"q0000"`},
		step{"GET /api/queues?sort=name&sort_reverse=true&columns=name,messages_details.rate&page=1&page_size=1", "", 200,
			`"items":[{"messages_details":{"rate":2.5},"name":"q0002"}]`},
		step{"GET /api/exchanges?sort=type&sort_reverse=true&columns=name", "", 200, `[{"name":"amq.topic"}`},

		step{"GET /api/queues/%2F/q0000", "", 200, `"consumer_details":[{"consumer_tag":"worker"`},
		step{"GET /api/connections/" + connection + "/channels", "", 200, `"number":1,"node":"n2"`},
		step{"GET /api/channels/" + connection + "%20(1)", "", 200, `"consumer_count":1`},
		step{"GET /api/consumers/%2F?queue=q0001", "", 200, `[]`},
		step{"DELETE /api/connections/other", "", 404, "no connection"},

		step{"PUT /api/vhosts/v", `{"description": "d", "tags": "a,b", "default_queue_type": "quorum"}`, 201, ""},
		step{"PUT /api/vhosts/v", "", 204, ""},
		step{"GET /api/vhosts/v", "", 200, `"description":"d","tags":["a","b"],"default_queue_type":"quorum"`},
		step{"GET /api/vhosts/%2F", "", 200, `"default_queue_type":"undefined"`},
		step{"GET /api/vhosts/%2F?columns=messages,cluster_state", "", 200, `{"cluster_state":{"n1":"running","n2":"running","n3":"running"},"messages":21}`},
		step{"GET /api/vhosts?columns=name,messages_ready", "", 200, `[{"messages_ready":15,"name":"/"},{"messages_ready":0,"name":"v"}]`},
		step{"GET /api/vhosts/%2F?lengths_age=60&lengths_incr=5", "", 200, `"messages_ready_details":{"rate":7.5,"samples":[{"sample":15,"timestamp":`},
		step{"GET /api/overview?msg_rates_age=60&msg_rates_incr=5", "", 200, `"publish_details":{"rate":7.5,"samples":[{"sample":0,`},
		step{"GET /api/queues/%2F/q0000?lengths_age=60&lengths_incr=5", "", 200, `"avg":7,"avg_rate":0}`},
		step{"GET /api/queues?lengths_age=60&lengths_incr=5", "", 200, `"samples":[{"sample":7,`},
		step{"GET /api/queues/%2F/q0000?lengths_age=60", "", 400, "Invalid range parameters"},
		step{"GET /api/federation-links", "", 404, "no federation"},
		step{"GET /api/stream/connections", "", 404, "no streams"},
		step{"GET /api/top", "", 404, "does not serve GET /api/top"},
		step{"PUT /api/vhosts/w", `{"default_queue_type": "stream"}`, 400, "classic or quorum"},
		step{"GET /api/vhosts/w", "", 404, ""},
		step{"PUT /api/cluster-name", `{"name": "east"}`, 204, ""},
		step{"GET /api/cluster-name", "", 200, `"east"`},
		step{"GET /api/global-parameters", "", 200, `[{"name":"cluster_name","value":"east"}]`},
		step{"PUT /api/parameters/shovel/%2F/s", `{}`, 400, "no shovels"},

		step{"GET /api/health/checks/alarms", "", 200, `{"status":"ok"}`},
		step{"GET /api/healthchecks/node/n2", "", 200, `{"status":"ok"}`},
		step{"GET /api/healthchecks/node/n9", "", 503, "no node of that name"},
		step{"GET /api/health/checks/node-is-quorum-critical", "", 200, `{"status":"ok"}`},
		step{"GET /api/health/checks/protocol-listener/amqp", "", 200, `{"status":"ok"}`},
		step{"GET /api/health/checks/port-listener/1883", "", 503, `"status":"failed"`},
		step{"GET /api/health/checks/certificate-expiration/1/eon", "", 400, "days"},
	)
	c.SetFaults(admintest.Faults{Unready: errors.New("drained")})
	play(t, c,
		step{"GET /api/health/checks/local-alarms", "", 503, "drained"},
		step{"GET /api/health/checks/port-listener/5672", "", 503, "drained"},
		step{"GET /api/aliveness-test/%2F", "", 503, "drained"},
	)
}

func TestTwoHistoriesAreAnAlarmAndAreNamedToAPublisher(t *testing.T) {
	c := admintest.New(t, 3, 1, 0)
	c.SetFaults(admintest.Faults{Rivals: meta.Rivals{{ID: 9}}})
	play(t, c,
		step{"GET /api/health/checks/alarms", "", 503, "two_histories"},
		step{"GET /api/health/checks/local-alarms", "", 200, "ok"}, // Its consumers are still served.
		step{"POST /api/exchanges/%2F/amq.fanout/publish", `{"payload": "m", "payload_encoding": "string"}`, 503, "two histories"},
	)
}

func TestOperatorPoliciesCapTheOthers(t *testing.T) {
	const queue = "GET /api/queues/%2F/q0000"
	play(t, admintest.New(t, 3, 1, 1),
		step{"PUT /api/policies/%2F/p", `{"pattern": "q", "definition": {"max-length": 5, "message-ttl": 9, "delivery-limit": -1}}`, 201, ""},
		step{"PUT /api/operator-policies/%2F/p", `{"pattern": "q", "definition": {"dead-letter-exchange": "x"}}`, 400, "operator policy"},
		step{"PUT /api/operator-policies/%2F/p", `{"pattern": "q", "definition": {"max-length": 7, "message-ttl": 2, "delivery-limit": 3}}`, 201, ""},
		step{queue, "", 200, `"operator_policy":"p","effective_policy_definition":{"delivery-limit":3,"max-length":5,"message-ttl":2},"delivery_limit":3`},
		step{"GET /api/parameters", "", 200, `[{"component":"operator_policy","vhost":"/","name":"p"`},
		step{"PUT /api/operator-policies/%2F/p", `{"pattern": "other", "definition": {"delivery-limit": 3}}`, 204, ""},
		step{queue, "", 200, `"delivery_limit":"unlimited"`},
		step{"DELETE /api/operator-policies/%2F/p", "", 204, ""},
		step{"GET /api/policies/%2F/p", "", 200, `"max-length":5`},
	)
}

func TestATeamSeesOnlyItsOwnVHosts(t *testing.T) {
	c := admintest.New(t, 3, 1, 1)
	login := `{"password": "` + admintest.Password + `", "tags": `
	play(t, c,
		step{"PUT /api/vhosts/team", "", 201, ""},
		step{"PUT /api/queues/team/ours", "", 201, ""},
		step{"PUT /api/policies/%2F/secret", `{"pattern": "q", "definition": {"max-length": 5}}`, 201, ""},
		step{"PUT /api/operator-policies/%2F/secret", `{"pattern": "q", "definition": {"max-length": 5}}`, 201, ""},
		step{"PUT /api/vhost-limits/%2F/max-queues", `{"value": 9}`, 204, ""},
		step{"PUT /api/users/lead", login + `"policymaker"}`, 201, ""},
		step{"PUT /api/users/newcomer", login + `"management"}`, 201, ""},
		step{"PUT /api/permissions/team/lead", `{"configure": "o", "write": "", "read": ""}`, 201, ""},
	)
	for _, user := range []string{"lead", "newcomer"} {
		for _, list := range []string{"vhosts", "queues", "exchanges", "bindings", "policies", "operator-policies",
			"parameters", "vhost-limits", "connections", "channels", "consumers"} {
			w := c.Call(user, "GET", "/api/"+list, "")
			if w.Code != http.StatusOK || strings.Contains(w.Body.String(), `:"/"`) {
				t.Errorf("%s, %s: %d %s", user, list, w.Code, w.Body)
			}
		}
	}
	policy := `{"pattern": "o", "definition": {"max-length": 5}}`
	playAs(t, c, "lead",
		step{"GET /api/queues?columns=name", "", 200, `[{"name":"ours"}]`},
		step{"GET /api/overview", "", 200, `"exchanges":5,"queues":1}`},
		step{"PUT /api/policies/team/p", policy, 201, ""},
		step{"PUT /api/operator-policies/team/p", policy, 403, ""},
		step{"PUT /api/policies/%2F/p", policy, 401, "not_authorised"},
		step{"GET /api/queues/%2F/q0000", "", 401, "not_authorised"},
		step{"GET /api/queues/nope", "", 401, "not_authorised"},
		step{"DELETE /api/queues/%2F/q0000/contents", "", 401, "not_authorised"},
		step{"DELETE /api/connections/10.0.0.9:4000%20-%3E%2010.0.0.1:5672", "", 404, ""},
		step{"DELETE /api/connections/username/app", "", 401, ""},
		step{"GET /api/nodes", "", 403, ""},
		step{"GET /v1/status", "", 403, ""},
		step{"GET /v1/queues", "", 200, `"total":1}`},
		step{"GET /v1/queues?vhost=%2F", "", 404, "there is no vhost"},
	)
	playAs(t, c, "newcomer", step{"PUT /api/policies/team/p", policy, 403, ""})
}

func TestAnImportThatIsNotYetInForceStillSaysWhatItSkipped(t *testing.T) {
	const file = `{"queues": [{"vhost": "/", "name": "log", "durable": true, "arguments": {"x-queue-type": "stream"}}],
		"policies": [{"vhost": "/", "name": "cap", "pattern": "", "definition": {"max-length": 1}}]}`
	c := admintest.New(t, 3, 1, 0)
	c.SetFaults(admintest.Faults{Lagging: true})
	play(t, c, step{"POST /api/definitions", file, 503, "queue 'log'"}, step{"POST /api/definitions", file, 503, "Repeat the import"})
}

func TestAStoppedImportShowsInAnExportUntilItIsRepeatedOrReleased(t *testing.T) {
	const file = `{"queues": [{"vhost": "/", "name": "q.retry", "durable": true}], "exchanges": [{"vhost": "/", "name": "x", "type": "direct"}],
		"policies": [{"vhost": "/", "name": "retry", "pattern": "^q", "definition": {"message-ttl": 9}}]}`
	export := func(c *admintest.Cluster) (sections map[string]json.RawMessage) {
		_ = json.Unmarshal(c.Call(admintest.Administrator, "GET", "/api/definitions/%2F", "").Body.Bytes(), &sections)
		return sections
	}
	for _, end := range [][]step{
		{{"POST /api/definitions", file, 200, ""}, {"GET /api/queues/%2F/q.retry", "", 200, `"policy":"retry"`}, {"DELETE /api/definitions/%2F/hold", "", 200, `"was_held":false`}},
		{{"DELETE /api/definitions/%2F/hold", "", 200, `{"was_held":true,"opened":[]}`}, {"GET /api/queues/%2F/q.retry", "", 200, `"effective_policy_definition":{}`}},
	} {
		c := admintest.New(t, 3, 1, 0)
		c.SetFaults(admintest.Faults{LosesCommits: true})
		play(t, c, step{"POST /api/definitions", file, 503, "safe to repeat"}, step{"GET /api/definitions", "", 200, `"policies":[]`}, step{"DELETE /api/definitions/nope/hold", "", 404, ""})
		c.SetFaults(admintest.Faults{})
		if vhost, _ := rabbit.UnfinishedIn(export(c)); vhost != "/" {
			t.Error("the export does not say that the import has stopped")
		}
		for text, isRefused := range map[string]bool{file: false, strings.Replace(file, "9", "8", 1): true} {
			var sections map[string]json.RawMessage
			_ = json.Unmarshal([]byte(text), &sections)
			if _, err := rabbit.Rehearse(export(c), sections, version.Supported.Newest); (err != nil) != isRefused {
				t.Errorf("the rehearsal of %s ends with %v", text, err)
			}
		}
		play(t, c, end...)
		if vhost, _ := rabbit.UnfinishedIn(export(c)); vhost != "" {
			t.Error("the export still says that the import has stopped")
		}
	}
}

func TestASlipThatWouldDropMessagesIsRefused(t *testing.T) {
	const limit = `"definition": {"max-length": 10}`
	play(t, admintest.New(t, 3, 1, 1),
		step{"PUT /api/policies/%2F/p", `{"patern": "^logs", ` + limit + `}`, 400, "needs a pattern"},
		step{"PUT /api/operator-policies/%2F/p", `{"pattern": null, ` + limit + `}`, 400, "needs a pattern"},
		step{"POST /api/definitions", `{"policies": [{"vhost": "/", "name": "p", ` + limit + `}]}`, 200, "needs a pattern"},
		step{"POST /api/definitions", `{"parameters": [{"component": "operator_policy", "vhost": "/", "name": "p", "value": {` + limit + `}}]}`, 200, "needs a pattern"},
		step{"GET /api/policies/%2F/p", "", 404, ""},
		step{"GET /api/operator-policies/%2F/p", "", 404, ""},
		step{"PUT /api/policies/%2F/p", `{"pattern": "", ` + limit + `}`, 201, ""},
		step{"POST /api/bindings/%2F/e/amq.headers/q/q0000", `{"arguments": {"x-match": "ANY"}}`, 400, "x-match"},
		step{"POST /api/definitions", `{"bindings": [{"vhost": "/", "source": "amq.headers", "destination": "q0000", "destination_type": "queue",
			"arguments": {"x-match": "ANY"}}]}`, 200, "Invalid x-match"},
		step{"PUT /api/exchanges/%2F/h", `{"type": "headers", "durable": true}`, 201, ""},
		step{"POST /api/definitions", `{"exchanges": [{"vhost": "/", "name": "h", "type": "direct", "durable": true}], "bindings": [{"vhost": "/",
			"source": "h", "destination": "q0000", "destination_type": "queue", "arguments": {"x-match": "ANY"}}]}`, 200, "Invalid x-match"},
	)
}

func TestAnImportGivesNoPermissionWithoutTheTopicPermissionThatNarrowsIt(t *testing.T) {
	for write, status := range map[string]int{`"^own"`: 200, `"^(a)\\1"`: 404, `7`: 404} {
		file := `{"users": [{"name": "ann", "password_hash": ""}, {"name": "bob", "password_hash": ""}],
			"permissions": [{"user": "ann", "vhost": "/", "write": ".*"}, {"user": "bob", "vhost": "/", "write": ".*"}],
			"topic_permissions": [{"user": "ann", "vhost": "/", "exchange": "amq.topic", "write": ` + write + `}]}`
		play(t, admintest.New(t, 3, 1, 0), step{"POST /api/definitions", file, 200, ""},
			step{"GET /api/permissions/%2F/ann", "", status, ""}, step{"GET /api/permissions/%2F/bob", "", 200, ""})
	}
}

func TestNobodyMaySetAnInterimPolicy(t *testing.T) {
	const body = `{"pattern": "", "definition": {"max-length": 10}}`
	play(t, admintest.New(t, 3, 1, 0), step{"PUT /api/policies/%2F/drover.import.x", body, 400, "interim"}, step{"PUT /api/operator-policies/%2F/drover.import.x", body, 400, "interim"})
}

func TestAnOutdatedClusterServesOnlyItsOwnPaths(t *testing.T) {
	c := admintest.New(t, 3, 1, 1)
	c.SetVersion(version.OldestServed - 1)
	play(t, c,
		step{"PUT /api/vhosts/shop", "", 503, "rolls only from a finalized"},
		step{"GET /api/definitions", "", 503, "rolls only from a finalized"},
		step{"GET /v1/status", "", 200, ""},
	)
}
