package interop

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/test/lab/cluster"
)

// abandon makes a request that must get no answer, and hangs up.
func (a api) abandon(t *testing.T, request, body string) {
	t.Helper()
	method, path, _ := strings.Cut(request, " ")
	r, err := http.NewRequestWithContext(t.Context(), method, string(a)+path, strings.NewReader(body))
	must(t, err)
	r.Header.Set("Content-Type", "application/json")
	if answer, err := (&http.Client{Timeout: 500 * time.Millisecond}).Do(r); err == nil {
		answer.Body.Close()
		t.Fatalf("%s was answered with %s", request, answer.Status)
	}
}

// These are the routes that reach their channel during a cut. The others first read the catalog.
func TestRequestsThatAreAbandonedInACutUndoNothingLater(t *testing.T) {
	t.Parallel()
	h := startClusterWith(t, cluster.Config{Nodes: 3, Proxies: true})
	near := h.metadataLeader(t)
	c := dial(t, near.AMQPURL())
	c.queue("q", nil)
	c.queue("purged", nil)
	c.queue("purged-with-a-body", nil)
	leader := h.placement(t, "q").Leader
	apart := h.Where(func(n *cluster.Node) bool { return n != near && n.Name != leader })[:1]
	others := h.Where(func(n *cluster.Node) bool { return n != apart[0] })
	apiOf(near).do(t, "PUT /api/users/app", `{"password": "long-enough-password", "tags": "management"}`, nil)
	apiOf(near).do(t, "PUT /api/permissions/%2F/app", `{"configure": ".*", "write": ".*", "read": ".*"}`, nil)
	app := api(as(apart[0].API().URL, "app", "long-enough-password", ""))
	const get = `{"count": 1, "ackmode": "ack_requeue_false", "encoding": "auto"}`
	answers := func(request, body string) {
		eventually(t, request+" is answered", func() bool { return app.try(t, request, body, nil) < http.StatusBadRequest })
	}
	answers("POST /api/queues/%2F/q/get", get)
	answers("POST /api/queues/%2F/purged/get", get)
	answers("POST /api/queues/%2F/purged-with-a-body/get", get)

	h.Cut(apart, others)
	h.Cut(others, apart)
	app.abandon(t, "POST /api/queues/%2F/q/get", get)
	app.abandon(t, "POST /api/bindings/%2F/e/amq.direct/q/q", `{"routing_key": "k"}`)
	app.abandon(t, "POST /api/bindings/%2F/e/amq.direct/e/amq.fanout", `{"routing_key": "k"}`)
	app.abandon(t, "PUT /api/queues/%2F/ghost", `{"durable": true}`)
	app.abandon(t, "DELETE /api/queues/%2F/purged/contents", "")
	app.abandon(t, "DELETE /api/queues/%2F/purged-with-a-body/contents", `{"mode": "purge"}`)
	time.Sleep(200 * time.Millisecond) // The client closes its socket in the background.
	must(t, c.QueueUnbind("q", "k", "amq.direct", nil))
	must(t, c.ExchangeUnbind("amq.fanout", "k", "amq.direct", false, nil))
	must(t, errorOf(c.QueueDelete("ghost", false, false, false)))
	c.send("", "q", "later")
	c.send("", "purged", "later")
	c.send("", "purged-with-a-body", "later")
	h.Heal(true)
	answers("PUT /api/queues/%2F/after-the-heal", `{"durable": true}`)
	time.Sleep(3 * time.Second) // for the node to send again all that it still holds

	var bindings []struct{ Destination string }
	apiOf(near).do(t, "GET /api/exchanges/%2F/amq.direct/bindings/source", "", &bindings)
	wantEqual(t, "the bindings that are back", len(bindings), 0)
	wantEqual(t, "the status of the deleted queue", apiOf(near).try(t, "GET /api/queues/%2F/ghost", "", nil), http.StatusNotFound)
	for _, queue := range []string{"q", "purged", "purged-with-a-body"} {
		if d, ok, err := c.Get(queue, true); err != nil || !ok || d.Redelivered {
			t.Errorf("the later message of %s is there: %v; it was taken meanwhile: %v; %v", queue, ok, d.Redelivered, err)
		}
	}
}
