package interop

import (
	"net/http"
	"strings"
	"testing"
)

func TestDropsNamesAnExclusiveQueueThatDiedWithItsNode(t *testing.T) {
	h := startCluster(t, 3)
	here, dying := h.node(0), h.node(2)
	c := dial(t, dying.AMQPURL())
	must(t, errorOf(c.QueueDeclare("mine", false, false, true, false, nil)))
	c.send("", "mine", "1")
	dying.Kill()
	eventually(t, "the queue is given up", func() bool { return apiOf(here).try(t, "GET /api/queues/%2F/mine", "", nil) == http.StatusNotFound })
	if !strings.Contains(h.command(t, "drops"), "mine") {
		t.Error("no row names the queue")
	}
}
