package interop

import (
	"strings"
	"testing"
)

func TestDeletingOrPurgingAQueueOverHTTPIsAudited(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 1)
	c := dial(t, h.node(0).AMQPURL())
	c.queue("orders", nil)
	c.send("", "orders", "first", "second")
	h.command(t, "purge", "orders")
	c.send("", "orders", "third")
	apiOf(h.node(0)).do(t, "DELETE /api/queues/%2F/orders", "", nil)

	audit := h.command(t, "audit")
	for _, want := range []string{`purge queue "orders" in vhost "/"; ready messages dropped: 2`, `delete queue "orders" in vhost "/"; ready messages dropped: 1`} {
		if !strings.Contains(audit, want) {
			t.Errorf("the audit list lacks %s:\n%s", want, audit)
		}
	}
}
