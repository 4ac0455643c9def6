package interop

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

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

// beginHugeGet asks for two messages, of which the first fills the socket's buffers, and reads only the answer's header.
func beginHugeGet(t *testing.T, n *cluster.Node) *http.Response {
	c := dial(t, n.AMQPURL())
	c.queue("q", nil)
	c.send("", "q", strings.Repeat("\x01", 4<<20-4096))
	c.send("", "q", "small")
	response, err := http.Post(n.API().URL+"/api/queues/%2F/q/get", "application/json", strings.NewReader(`{"count": 2, "ackmode": "ack_requeue_false", "encoding": "auto"}`))
	must(t, err)
	t.Cleanup(func() { response.Body.Close() })
	if response.StatusCode != http.StatusOK {
		t.Fatal(response.Status)
	}
	return response
}

func takeAgain(t *testing.T, n *cluster.Node, count int) {
	c := dial(t, n.AMQPURL())
	for range count {
		eventually(t, "a message that was not shown is back", func() bool {
			_, ok, err := c.Get("q", true)
			must(t, err)
			return ok
		})
	}
}

func TestAnHTTPGetWhoseAnswerBreaksOffTakesNothing(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 1)
	beginHugeGet(t, h.node(0)).Body.Close()
	takeAgain(t, h.node(0), 2)
}

func TestAnHTTPGetFlagsWhatOthersHaveHadMeanwhile(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	response := beginHugeGet(t, h.node(0))
	h.node(0).Pause()
	takeAgain(t, h.node(1), 2)
	h.node(0).Resume()
	var got []struct{ Redelivered bool }
	must(t, json.NewDecoder(response.Body).Decode(&got))
	if rest, err := io.ReadAll(response.Body); err != nil || len(got) != 2 || !got[1].Redelivered {
		t.Errorf("the answer is %+v, and ends with %q and %v", got, rest, err)
	}
}

func TestAnHTTPGetTakesNothingForAClientThatHasGivenUp(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	c := dial(t, h.node(0).AMQPURL())
	c.queue("q", nil)
	left := 100
	for range left {
		c.send("", "q", "m")
	}
	gateway := h.named(h.placement(t, "q").Leader)
	others := h.Where(func(n *cluster.Node) bool { return n != gateway })
	apiOf(gateway).do(t, "POST /api/queues/%2F/q/get", `{"count": 1, "ackmode": "ack_requeue_true", "encoding": "auto"}`, nil) // It then knows the queue.
	others[0].Pause()
	others[1].Pause()
	for impatient := (http.Client{Timeout: 400 * time.Millisecond}); left > 0; left-- { // A pause takes a moment.
		response, err := impatient.Post(gateway.API().URL+"/api/queues/%2F/q/get", "application/json", strings.NewReader(`{"count": 1, "ackmode": "ack_requeue_false", "encoding": "auto"}`))
		if err != nil {
			break
		}
		response.Body.Close()
	}
	time.Sleep(100 * time.Millisecond) // The client closes its socket in the background.
	others[0].Resume()
	others[1].Resume()
	takeAgain(t, gateway, left)
}
