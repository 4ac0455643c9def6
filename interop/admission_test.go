package interop

import (
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/lab/cluster"
)

// publishOverHTTP returns the status and the body of the answer.
func (a api) publishOverHTTP(t *testing.T, queue string, bodyBytes int) (int, string) {
	doc := fmt.Sprintf(`{"routing_key": %q, "payload": %q, "payload_encoding": "string"}`, queue, strings.Repeat("m", bodyBytes))
	answer, err := http.Post(string(a)+"/api/exchanges/%2F/amq.default/publish", "application/json", strings.NewReader(doc))
	must(t, err)
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	must(t, err)
	return answer.StatusCode, string(body)
}

func (a api) wantPublishRefused(t *testing.T, bodyBytes, status int, reason string) {
	t.Helper()
	got, body := 0, ""
	eventually(t, "a publish is refused", func() bool {
		got, body = a.publishOverHTTP(t, "q", bodyBytes)
		return got != http.StatusOK
	})
	if got != status || !strings.Contains(body, reason) {
		t.Errorf("got %d %s, want %d with %q", got, body, status, reason)
	}
}

func TestAnHTTPPublishKeepsToTheLimitsOnSizeAndStoredBytes(t *testing.T) {
	t.Parallel()
	a := apiOf(startClusterWith(t, cluster.Config{Nodes: 1, Args: []string{"--max-message-size", "1KiB"}}).node(0))
	a.do(t, "PUT /api/queues/%2F/q", `{"durable": true}`, nil)
	status, _ := a.publishOverHTTP(t, "q", 1024)
	wantEqual(t, "the status at the limit", status, http.StatusOK)
	a.wantPublishRefused(t, 1025, http.StatusBadRequest, `"limit":"message-bytes"`)
	a.do(t, "PUT /api/vhost-limits/%2F/max-stored-bytes", `{"value": 1000}`, nil)
	a.wantPublishRefused(t, 10, http.StatusServiceUnavailable, "has reached its limit of 1000 stored bytes")
}

func TestLowMemoryRefusesAnHTTPPublish(t *testing.T) {
	t.Parallel()
	apiOf(startCluster(t, 1, "GOMEMLIMIT=1MiB").node(0)).wantPublishRefused(t, 10, http.StatusServiceUnavailable, "low on memory")
}

func TestALongBodyIsShownWholeThoughItIsWrittenInPieces(t *testing.T) {
	t.Parallel()
	node := startCluster(t, 1).node(0)
	c, long := dial(t, node.AMQPURL()), strings.Repeat("é\"😀\x00<€\n", 20_000)
	c.queue("q", nil)
	c.send("", "q", long, "", "\xff"+long)
	for _, verb := range []string{"peek", "get"} {
		var got []peeked
		apiOf(node).do(t, "POST /api/queues/%2F/q/"+verb, `{"count": 5, "truncate": 1000000, "ackmode": "ack_requeue_false"}`, &got)
		wantEqual(t, "the messages of a "+verb, len(got), 3)
		for i, want := range []string{long, "", base64.StdEncoding.EncodeToString([]byte("\xff" + long))} {
			wantEqual(t, fmt.Sprint("whether the ", verb, " shows body ", i), got[i].Payload == want, true)
		}
	}
}

func TestShowingManySmallHeadersKeepsToTheMemoryLimit(t *testing.T) {
	t.Parallel()
	const count = 32
	node := startClusterWith(t, cluster.Config{Nodes: 1, Args: []string{"--memory-limit", "256MiB"}}).node(0)
	c, items := dial(t, node.AMQPURL()), slices.Repeat([]any{table{"a": nil}}, 16_000)
	c.queue("q", nil)
	for range count {
		confirm, err := c.PublishWithDeferredConfirm("", "q", false, false, amqp.Publishing{Headers: table{"items": items}})
		must(t, err)
		wantEqual(t, "the confirm", confirm.Wait(), true)
	}
	show := func(t *testing.T, verb string) {
		var got []peeked
		eventually(t, "it is answered", func() bool {
			return apiOf(node).try(t, "POST /api/queues/%2F/q/"+verb, `{"count": 100, "ackmode": "ack_requeue_false"}`, &got) == http.StatusOK
		})
		wantEqual(t, "the messages of a "+verb, len(got), count)
	}
	var peeks sync.WaitGroup
	for range 2 {
		peeks.Go(func() { t.Run("a peek", func(t *testing.T) { show(t, "peek") }) })
	}
	peeks.Wait()
	show(t, "get")
	if peak := node.PeakRSSBytes(); peak > 256<<20 {
		t.Errorf("the node has taken %d MiB", peak>>20)
	}
}
