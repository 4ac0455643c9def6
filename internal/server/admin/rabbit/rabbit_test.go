package rabbit_test

import (
	"encoding/json"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/drover-mq/drover/internal/server/admin/admintest"
	"github.com/drover-mq/drover/internal/server/admin/rabbit"
)

// step is a request by the administrator, and the status and text expected.
type step struct {
	request, body string
	status        int
	text          string
}

func play(t *testing.T, c *admintest.Cluster, steps ...step) {
	t.Helper()
	for _, s := range steps {
		method, path, _ := strings.Cut(s.request, " ")
		if w := c.Call(admintest.Administrator, method, path, s.body); w.Code != s.status || !strings.Contains(w.Body.String(), s.text) {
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
		step{"GET /api/vhosts", "", 200, `[{"name":"/"},{"name":"a/b"}]`},

		step{"PUT /api/users/ann", `{"tags": ""}`, 400, "needs a password"},
		step{"PUT /api/users/ann", `{"password_hash": "!"}`, 400, "base64"},
		step{"PUT /api/users/ann", `{"password": "` + admintest.Password + `", "tags": "a, b"}`, 201, ""},
		step{"GET /api/users/ann", "", 200, `"tags":["a","b"]`},
		step{"PUT /api/users/ann", `{"tags": ["monitoring"]}`, 204, ""},
		step{"PUT /api/users/root", `{"tags": []}`, 409, "last administrator"},
		step{"DELETE /api/users/root", "", 409, "last administrator"},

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
		step{"GET /api/connections", "", 200, `"peer_host":"10.0.0.9","peer_port":4000`},
		step{"DELETE /api/connections/10.0.0.9:4000%20-%3E%2010.0.0.1:5672", "", 204, ""},
		step{"GET /api/shovels", "", 404, "does not serve"},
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
	left := []string{"'viewer': its access over HTTP", "'odd': unknown hashing", "'cluster_name'", "'to-backup'",
		"NOT restricted", "user 'odd'", "'federate'", "queue 'events'", "queue 'urgent'", "exchange 'later'", "to 'events'"}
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
