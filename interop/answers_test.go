package interop

import (
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/drover-mq/drover/test/lab/cluster"
)

func TestAnHTTPGetShowsAllThatItAcknowledges(t *testing.T) {
	t.Parallel()
	const count, pollers = 3000, 24
	h := startCluster(t, 3)
	c := dial(t, h.node(0).AMQPURL())
	c.queue("q", nil)
	for range count - 1 {
		must(t, c.PublishWithContext(t.Context(), "", "q", false, false, text("m")))
	}
	c.send("", "q", "m")
	gateway := h.named(h.placement(t, "q").Leader) // It keeps the acks in its log, so they apply when the others return.
	others := h.Where(func(n *cluster.Node) bool { return n != gateway })

	var shown atomic.Int64
	var polling sync.WaitGroup
	for range pollers {
		polling.Go(func() {
			for {
				var got []struct{}
				status := apiOf(gateway).try(t, "POST /api/queues/%2F/q/get", `{"count": 1, "ackmode": "ack_requeue_false", "encoding": "auto"}`, &got)
				if status != http.StatusOK || len(got) == 0 {
					return
				}
				if shown.Add(1) == count/10 {
					others[0].Pause()
					others[1].Pause()
				}
			}
		})
	}
	polling.Wait()
	others[0].Resume()
	others[1].Resume()
	for left := count - int(shown.Load()); left > 0; {
		var got []struct{}
		eventually(t, "a message that was not shown is back", func() bool {
			return apiOf(gateway).try(t, "POST /api/queues/%2F/q/get", `{"count": 1000, "ackmode": "ack_requeue_false", "encoding": "auto"}`, &got) == http.StatusOK && len(got) > 0
		})
		left -= len(got)
	}
}

func TestClosingAUsersConnectionsNamesANodeThatIsDown(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	paused := h.node(2)
	paused.Pause()
	defer paused.Resume()
	eventually(t, "it shows as down", func() bool {
		out, _ := h.Command(t.Context(), h.node(0), "status").Output()
		return strings.Contains(string(out), "node_down")
	})
	out, err := h.Command(t.Context(), h.node(0), "connection", "close", "--user", "anybody").CombinedOutput()
	if err == nil || !strings.Contains(string(out), paused.Name+" did not answer") {
		t.Errorf("it said %q, and ended with %v", out, err)
	}
}
