package interop

import (
	"encoding/json"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	amqp "github.com/rabbitmq/amqp091-go"
)

// TestMovingIn imports a file that RabbitMQ 3.10 exported, and lives in the result.
func TestMovingIn(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	admin := apiOf(h.node(0))
	file, err := os.ReadFile("testdata/rabbitmq-3.10-definitions.json")
	must(t, err)
	var imported struct{ Skipped []string }
	admin.do(t, "POST /api/definitions", string(file), &imported)
	left := []string{"audit"}
	for _, word := range left {
		if len(imported.Skipped) != len(left) || !strings.Contains(strings.Join(imported.Skipped, "\n"), word) {
			t.Errorf("%q is not one of %d things skipped: %q", word, len(left), imported.Skipped)
		}
	}

	// The hashes are RabbitMQ's, and so are the binding and the policy's limit of 2.
	clerk := awaitLogin(t, as(h.node(1).AMQPURL(), "clerk", "clerk-secret", "/shop"))
	clerk.queue("orders", table{"x-delivery-limit": 5})
	clerk.send("events", "order.new", "1", "2", "3")
	wantEqual(t, "the first order", string(clerk.take("orders").Body), "2")

	t.Run("KEDA", func(t *testing.T) { testKEDA(t, api(as(string(apiOf(h.node(1))), "keda", "keda-secret", "")), clerk) })
	t.Run("lists", func(t *testing.T) { testLists(t, admin) })
	t.Run("export", func(t *testing.T) { testExport(t, admin) })
	t.Run("changes", func(t *testing.T) { testChanges(t, apiOf(h.node(1)), clerk) })
}

// kedaQueue has the fields that KEDA's RabbitMQ scaler reads.
type kedaQueue struct {
	Name     string `json:"name"`
	Messages int    `json:"messages"`
	Ready    int    `json:"messages_ready"`
	Unacked  int    `json:"messages_unacknowledged"`
	Stats    struct {
		Publish struct{ Rate float64 } `json:"publish_details"`
		Deliver struct{ Rate float64 } `json:"deliver_get_details"`
	} `json:"message_stats"`
}

func testKEDA(t *testing.T, keda api, clerk client) {
	var q kedaQueue
	eventually(t, "the counts show", func() bool {
		keda.do(t, "GET /api/queues/shop/orders", "", &q)
		return q.Messages == 2 && q.Ready == 1 && q.Unacked == 1
	})
	clerk.queue("orders.eu", nil)
	eventually(t, "the rates show", func() bool {
		clerk.send("", "orders.eu", "m")
		clerk.expect("orders.eu", "m")
		keda.do(t, "GET /api/queues/shop/orders.eu", "", &q)
		return q.Stats.Publish.Rate > 0 && q.Stats.Deliver.Rate > 0
	})
	var page struct {
		Items []kedaQueue `json:"items"`
		Pages int         `json:"page_count"`
	}
	keda.do(t, "GET /api/queues/shop?page=1&use_regex=true&pagination=false&page_size=100&name="+url.QueryEscape(`^ord.*s$`), "", &page)
	if page.Pages != 1 || len(page.Items) != 1 || page.Items[0].Messages != 2 {
		t.Errorf("%+v", page)
	}
	wantEqual(t, "a missing queue", keda.try(t, "GET /api/queues/shop/none", "", nil), http.StatusNotFound)
}

func testLists(t *testing.T, admin api) {
	for path, want := range map[string][2]string{
		"vhosts": {"name", "shop"}, "users": {"name", "clerk"}, "permissions": {"configure", "^orders"},
		"policies": {"pattern", "^orders"}, "exchanges/shop": {"name", "events"}, "exchanges/%2F": {"name", "amq.topic"},
		"queues": {"policy", "short"}, "bindings": {"routing_key", "order.#"}, "nodes": {"name", "n3"},
		"queues/shop/orders/bindings": {"source", "events"},
	} {
		var list []map[string]any
		admin.do(t, "GET /api/"+path, "", &list)
		if !slices.ContainsFunc(list, func(item map[string]any) bool { return item[want[0]] == want[1] }) {
			t.Errorf("%s has nothing with %q: %v", path, want, list)
		}
	}
	var overview struct {
		Objects struct{ Queues int } `json:"object_totals"`
	}
	admin.do(t, "GET /api/overview", "", &overview)
	wantEqual(t, "the number of queues", overview.Objects.Queues, 3)
}

// testExport restores a deleted vhost and user from an export, which must then come out the same.
func testExport(t *testing.T, admin api) {
	admin.do(t, "PUT /api/vhosts/spare", "", nil)
	admin.do(t, "PUT /api/users/spare", `{"password": "p", "tags": "monitoring"}`, nil)
	admin.do(t, "PUT /api/permissions/spare/spare", `{"configure": "a", "write": "b", "read": "c"}`, nil)
	admin.do(t, "PUT /api/policies/spare/p", `{"pattern": "x", "definition": {"alternate-exchange": "amq.fanout"}}`, nil)
	admin.do(t, "PUT /api/exchanges/spare/x", `{"type": "headers"}`, nil)
	admin.do(t, "PUT /api/queues/spare/q", `{"arguments": {"x-queue-type": "quorum", "x-message-ttl": 5000}}`, nil)
	admin.do(t, "POST /api/bindings/spare/e/x/q/q", `{"arguments": {"x-match": "any", "n": 1}}`, nil)
	var before, after json.RawMessage
	admin.do(t, "GET /api/definitions", "", &before)
	admin.do(t, "DELETE /api/vhosts/spare", "", nil)
	admin.do(t, "DELETE /api/users/spare", "", nil)
	admin.do(t, "POST /api/definitions", string(before), nil)
	admin.do(t, "GET /api/definitions", "", &after)
	if diff := cmp.Diff(string(before), string(after)); diff != "" {
		t.Error(diff)
	}
	if !strings.Contains(string(after), "9ImurG29fFGA2kCGM97IWX/P0ngkRMOk21EIJUFbMrCICTuB") {
		t.Error("an imported hash did not come out as it went in")
	}
}

func testChanges(t *testing.T, admin api, clerk client) {
	wantEqual(t, "deleting if empty", admin.try(t, "DELETE /api/queues/shop/orders?if-empty=true", "", nil), http.StatusBadRequest)
	admin.do(t, "DELETE /api/queues/shop/orders/contents", "", nil)
	clerk.expect("orders")
	admin.do(t, "DELETE /api/queues/shop/orders", "", nil)
	clerk.awaitGone("orders")
	wantEqual(t, "a policy that Drover cannot honour",
		admin.try(t, "PUT /api/policies/shop/p", `{"pattern": "", "definition": {"federation-upstream-set": "all"}}`, nil), http.StatusBadRequest)

	var connections []struct{ Name string }
	admin.do(t, "GET /api/vhosts/shop/connections", "", &connections)
	closes := clerk.conn.NotifyClose(make(chan *amqp.Error, 1))
	for _, c := range connections {
		admin.try(t, "DELETE /api/connections/"+url.PathEscape(c.Name), "", nil)
	}
	wantRefusal(t, receive(t, closes), amqp.ConnectionForced, "Closed via management plugin")
}
