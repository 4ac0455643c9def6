//go:build interop

package interop

import (
	"fmt"
	"strings"
	"testing"
)

// TestRabbitMQ4CountsDropsAlike loses the same messages on both brokers, and compares their APIs and their metrics.
func TestRabbitMQ4CountsDropsAlike(t *testing.T) {
	t.Parallel()
	port := freePort(t)
	h, rabbit := startCluster(t, 3), startRabbitMQ4(t, 1, "rabbitmq_prometheus", "prometheus.tcp.ip = 127.0.0.1", fmt.Sprint("prometheus.tcp.port = ", port))
	for _, url := range []string{h.node(1).AMQPURL(), rabbit.urls[0]} {
		c := dial(t, url)
		dropEverywhere(c)
		broadcastToQueuesThatEnd(c)
	}

	type document struct {
		Stats map[string]any `json:"message_stats"`
	}
	figuresOf := func(a api) func() map[string]any {
		return func() map[string]any {
			var overview, vhost, exchange document
			var channels []document
			a.do(t, "GET /api/overview", "", &overview)
			a.do(t, "GET /api/vhosts/%2F", "", &vhost)
			a.do(t, "GET /api/exchanges/%2F/orders", "", &exchange)
			a.do(t, "GET /api/channels", "", &channels)
			figures, channel := map[string]any{"exchange publish_in": exchange.Stats["publish_in"]}, append(channels, document{})[0]
			for where, doc := range map[string]document{"overview": overview, "vhost": vhost, "channel": channel} {
				for _, key := range []string{"publish", "confirm", "deliver_get", "drop_unroutable", "return_unroutable"} {
					figures[where+" "+key] = doc.Stats[key]
				}
			}
			return figures
		}
	}
	want := map[string]any{"exchange publish_in": 16.0}
	for _, where := range []string{"overview", "vhost", "channel"} {
		want[where+" confirm"], want[where+" drop_unroutable"], want[where+" return_unroutable"] = 41.0, 11.0, 3.0
		want[where+" publish"], want[where+" deliver_get"] = 41.0, 10.0
	}
	awaitEqual(t, "Drover's API", figuresOf(apiOf(h.node(0))), want)
	awaitEqual(t, "RabbitMQ's API", figuresOf(rabbit.api), want)

	deaths := map[string]int{"dropped expired": 5, "dropped maxlen": 7, "dropped rejected": 4, "dead_lettered expired": 0, "dead_lettered maxlen": 0, "dead_lettered rejected": 6}
	each := func(count func(fate, reason string) int) func() map[string]int {
		return func() map[string]int {
			counts := map[string]int{}
			for key := range deaths {
				fate, reason, _ := strings.Cut(key, " ")
				counts[key] = count(fate, reason)
			}
			return counts
		}
	}
	awaitEqual(t, "Drover's metrics", each(func(fate, reason string) int {
		return sumOfMetric(t, h, fmt.Sprintf("drover_messages_%s_total{reason=%q}", fate, reason))
	}), deaths)
	awaitEqual(t, "RabbitMQ's metrics", each(func(fate, reason string) int {
		_, page := fetchText(t, fmt.Sprintf("http://127.0.0.1:%d/metrics", port))
		strategy := map[string]string{"dropped": "disabled", "dead_lettered": "at_most_once"}[fate]
		return seriesOf(page)[fmt.Sprintf(`rabbitmq_global_messages_dead_lettered_%s_total{queue_type="rabbit_quorum_queue",dead_letter_strategy=%q}`, reason, strategy)]
	}), deaths)
}
