//go:build interop

package interop

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
)

// Each of RabbitMQ's two exports goes in whole, and both make the same cluster.
func TestBothExportsOfRabbitMQAreTakenOverWhole(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*testing.T) *rabbitCluster{
		"3": func(t *testing.T) *rabbitCluster {
			return startRabbitCluster(t, filepath.Dir(*rabbitServer), "/usr/bin", 1, nil)
		},
		"4": func(t *testing.T) *rabbitCluster { return startRabbitMQ4(t, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			from := start(t)
			for _, request := range [][2]string{
				{"PUT /api/vhosts/shop", `{}`},
				{"PUT /api/vhost-limits/shop/max-connections", `{"value": 500}`},
				{"PUT /api/vhost-limits/shop/max-queues", `{"value": 50}`},
				{"PUT /api/users/clerk", `{"password": "correct-horse", "tags": "monitoring,management"}`},
				{"PUT /api/user-limits/clerk/max-channels", `{"value": 7}`},
				{"PUT /api/permissions/shop/clerk", `{"configure": "^a", "write": "^b", "read": "^löhne"}`},
				{"PUT /api/topic-permissions/shop/clerk", `{"exchange": "amq.topic", "write": "^a", "read": "^b"}`},
				{"PUT /api/global-parameters/site", `{"value": {"racks": [1, 2]}}`},
				{"PUT /api/exchanges/shop/events", `{"type": "topic", "durable": true, "arguments": {"alternate-exchange": "amq.fanout"}}`},
				{"PUT /api/queues/shop/orders", `{"durable": true, "arguments": {"x-queue-type": "quorum", "x-delivery-limit": 5}}`},
				{"POST /api/bindings/shop/e/events/q/orders", `{"routing_key": "zürich.#"}`},
				{"POST /api/bindings/shop/e/amq.headers/e/events", `{"arguments": {"x-match": "any", "n": 1}}`},
				{"PUT /api/policies/shop/short", `{"pattern": "^orders", "definition": {"max-length": 100}}`},
				{"PUT /api/operator-policies/shop/brief", `{"pattern": "", "apply-to": "queues", "definition": {"message-ttl": 60000}}`},
			} {
				from.api.do(t, request[0], request[1], nil)
			}
			c := dial(t, from.urls[0])
			own, err := c.QueueDeclare("", false, true, true, false, nil)
			must(t, err)
			must(t, c.QueueBind(own.Name, "", "amq.fanout", false, nil))

			path := filepath.Join(t.TempDir(), "definitions.json")
			download := func(from api, request string) (file json.RawMessage) {
				from.do(t, request, "", &file)
				must(t, os.WriteFile(path, file, 0o600))
				return file
			}
			to := startCluster(t, 1)
			from.nodes[0].ctl(t, "export_definitions", path)
			to.command(t, "definitions", "import", path)
			first := download(apiOf(to.node(0)), "GET /api/definitions")
			download(from.api, "GET /api/definitions")
			to.command(t, "definitions", "import", path)
			download(from.api, "GET /api/definitions/shop")
			to.command(t, "definitions", "import", path, "--only-vhost", "shop")
			wantEqual(t, "what the HTTP API's files have made of it", string(download(apiOf(to.node(0)), "GET /api/definitions")), string(first))
		})
	}
}
