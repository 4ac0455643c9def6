//go:build interop

package interop

import (
	"fmt"
	"strings"
	"testing"
)

func TestRabbitMQ4FederatesAnExchangeOfDrovers(t *testing.T) {
	t.Parallel()
	h, satellite := startCluster(t, 3), startRabbitMQ4(t, 1, "rabbitmq_federation")
	here, there := dial(t, h.node(0).AMQPURL()), dial(t, satellite.urls[0])
	here.exchange("events", "topic", nil)
	there.exchange("events", "topic", nil)
	there.bound("orders", "events", "order.*", nil)
	upstream := strings.TrimSuffix(h.node(1).AMQPURL(), "/") // RabbitMQ reads a lone slash as the vhost "".
	satellite.api.do(t, "PUT /api/parameters/federation-upstream/%2F/drover", fmt.Sprintf(`{"value": {"uri": %q}}`, upstream), nil)
	satellite.api.do(t, "PUT /api/policies/%2F/follow", `{"pattern": "^events$", "definition": {"federation-upstream": "drover"}}`, nil)
	eventually(t, "the link has passed its binding on", func() bool {
		var bindings []any
		apiOf(h.node(0)).do(t, "GET /api/exchanges/%2F/events/bindings/source", "", &bindings)
		return len(bindings) > 0
	})
	here.send("events", "invoice.sent", "unwanted")
	here.send("events", "order.placed", "1", "2", "3")
	there.expect("orders", "1", "2", "3")
}
