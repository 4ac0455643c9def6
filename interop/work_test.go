package interop

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	amqp "github.com/rabbitmq/amqp091-go"
)

// The definitions are as RabbitMQ 4.3 exports them.
const retryDefinitions = `{"rabbit_version": "4.3.0",
	"queues": [{"name": "scans", "vhost": "/", "durable": true, "auto_delete": false,
		"arguments": {"x-queue-type": "quorum", "x-group-header": "parcel", "x-delayed-retry-min": 1000}}],
	"policies": [{"name": "retry", "vhost": "/", "pattern": "^scans$", "apply-to": "quorum_queues", "priority": 0,
		"definition": {"delayed-retry-type": "failed", "delayed-retry-min": 3600000, "delayed-retry-max": 7200000}}]}`

func TestAnOperatorSeesWaitingRetriesAndBlockedKeysAndEndsTheWait(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	apiOf(h.node(0)).do(t, "POST /api/definitions", retryDefinitions, nil)
	c := dial(t, h.node(1).AMQPURL())
	for _, body := range []string{"a1", "a2", "a3", "b1"} {
		c.sendMessage("", "scans", amqp.Publishing{Headers: table{"parcel": body[:1]}, Body: []byte(body)})
	}
	must(t, c.take("scans").Nack(false, true)) // As in RabbitMQ, the type `failed` does not delay a nack.
	again := c.take("scans")
	wantEqual(t, "the message after a nack", string(again.Body), "a1")
	wantEqual(t, "its x-acquired-count", again.Headers["x-acquired-count"], any(int64(1)))
	must(t, again.Reject(true))
	c.expect("scans", "b1")

	eventually(t, "the command line shows what waits", func() bool {
		shown := strings.Join(strings.Fields(h.command(t, "queue", "show", "scans")), " ")
		return strings.Contains(shown, "Waiting retries: 1 Blocked keys: 1, with 2 messages behind them")
	})
	apiOf(h.node(2)).awaitQueueMetrics(t, "scans", map[string]int{"waiting_retries": 1, "blocked_keys": 1})
	if shown := h.command(t, "peek", "scans"); !strings.Contains(shown, "a1") {
		t.Errorf("a peek does not show the message that waits:\n%s", shown)
	}

	apiOf(h.node(0)).do(t, "DELETE /api/policies/%2F/retry", "", nil)
	for _, want := range []string{"a1", "a2", "a3"} {
		d := c.take("scans")
		wantEqual(t, "the next scan", string(d.Body), want)
		must(t, d.Ack(false))
	}
}

func TestMigrateEmptiesAQueueThatIsOrderedByKey(t *testing.T) {
	t.Parallel()
	const scans = 30
	from, to := startLoneDrover(t), startLoneDrover(t)
	old, moved := dial(t, from.urls[0]), dial(t, to.urls[0])
	old.queue("q", table{"x-group-routing-key": true, "x-delayed-retry-type": "all", "x-delayed-retry-min": 3_600_000})
	for i := range scans {
		old.send("", "q", fmt.Sprint(i))
	}
	wantEqual(t, "messages at the target", startMover(t, from, to, "--window", "8").finish(t, 0).of("q").AtTarget, scans)
	for i := range scans {
		d := moved.take("q")
		wantEqual(t, "the next scan", string(d.Body), fmt.Sprint(i))
		moved.expect("q") // The target has taken over the key.
		must(t, d.Ack(false))
	}
}

func (a api) awaitQueueMetrics(t *testing.T, queue string, want map[string]int) {
	t.Helper()
	eventually(t, fmt.Sprint("the metrics have ", want), func() bool {
		response, err := http.Get(string(a) + "/metrics/queues")
		must(t, err)
		defer response.Body.Close()
		all, err := io.ReadAll(response.Body)
		must(t, err)
		for name, value := range want {
			if !strings.Contains(string(all), fmt.Sprintf("drover_queue_%s{queue=%q,vhost=\"/\"} %d\n", name, queue, value)) {
				return false
			}
		}
		return true
	})
}

func TestBlockedKeysAreCalledALowerBoundUntilTheyAreExact(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	c := dial(t, h.node(1).AMQPURL())
	c.queue("scans", table{"x-group-header": "parcel"})
	for _, key := range "abaaa" {
		c.sendMessage("", "scans", amqp.Publishing{Headers: table{"parcel": string(key)}})
	}
	takeAndExpect := func(row string, keys, behind, most int) {
		c.take("scans")
		eventually(t, "the command line shows "+row, func() bool { return strings.Contains(h.command(t, "queue", "show", "scans"), row) })
		apiOf(h.node(2)).awaitQueueMetrics(t, "scans", map[string]int{"blocked_keys": keys, "messages_behind_keys": behind, "messages_behind_keys_at_most": most})
	}
	takeAndExpect("at least 0, with 0 to 4 messages behind them", 0, 0, 4)
	takeAndExpect("  1, with 3 messages behind them", 1, 3, 3)
}

func TestAPurgeWithAConditionSparesAQueueThatWasMadeAnew(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	c, url := dial(t, h.node(1).AMQPURL()), string(apiOf(h.node(0)))+"/api/queues/%2F/jobs"
	ask := func(method, url, tag string) *http.Response {
		r, err := http.NewRequestWithContext(t.Context(), method, url, nil)
		must(t, err)
		r.Header.Set("If-Match", tag)
		answer, err := http.DefaultClient.Do(r)
		must(t, err)
		must(t, answer.Body.Close())
		return answer
	}
	c.queue("jobs", nil)
	old := ask("GET", url, "*").Header.Get("ETag")
	wantEqual(t, "a purge of the queue that was read", ask("DELETE", url+"/contents", old).StatusCode, http.StatusNoContent)
	must(t, errorOf(c.QueueDelete("jobs", false, false, false)))
	c.queue("jobs", nil)
	c.sendMessage("", "jobs", amqp.Publishing{})
	wantLeft := func(tag string, status, messages int) {
		wantEqual(t, "the status", ask("DELETE", url+"/contents", tag).StatusCode, status)
		state, err := c.inspect("jobs")
		must(t, err)
		wantEqual(t, "the messages", state.Messages, messages)
	}
	wantLeft(old, http.StatusPreconditionFailed, 1)
	wantLeft(ask("GET", url, "*").Header.Get("ETag"), http.StatusNoContent, 0)
}
