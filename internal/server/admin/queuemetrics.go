package admin

import (
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/rabbit"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// scrapedQueues is how many queues a scrape of /metrics/queues has, unless it asks for another number.
const scrapedQueues = 500

// queueMetrics serves the metrics that name a queue. They are apart from /metrics so that they cost
// nothing unless they are scraped, and behind a login because they hold the names of teams' queues.
func (s *server) queueMetrics(w http.ResponseWriter, r *http.Request) {
	found, err := s.measureQueues(r)
	if err != nil {
		web.Fail(w, err)
		return
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		for _, m := range found {
			out <- m
		}
	}))
	web.LimitTransfer(w)
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError}).ServeHTTP(w, r)
}

// measureQueues takes the queues that hold the most messages, since any alert would be about those.
func (s *server) measureQueues(r *http.Request) (found reading, _ error) {
	limit, err := web.Count(r, "limit", scrapedQueues)
	if err != nil || limit < 1 || limit > pageMax {
		return nil, web.Errorf(http.StatusBadRequest, "limit must be from 1 to %d", pageMax)
	}
	query := meta.QueueQuery{VHost: r.URL.Query().Get("vhost"), Search: r.URL.Query().Get("search"), Sort: "messages", Limit: limit, Brief: true}
	if err := s.checkFilters(r, query.VHost, ""); err != nil {
		return nil, err
	}
	page, err := s.api.Queues(r, query)
	if err != nil {
		return nil, err
	}
	seen := map[[2]string]bool{}
	for _, q := range page.Queues {
		// A label must be UTF-8, which a name need not be. Two names may then become the same.
		name := [2]string{strings.ToValidUTF8(q.VHost, "\uFFFD"), strings.ToValidUTF8(q.Name, "\uFFFD")}
		if !seen[name] && !q.Uncounted {
			seen[name] = true
			found.addQueue(q, prometheus.Labels{"vhost": name[0], "queue": name[1]})
		}
	}
	found.add("queues_omitted", "Queues that match this scrape, and are beyond its limit or have no known figures.", float64(page.Total-len(seen)), nil)
	return found, nil
}

func (r *reading) addQueue(q meta.QueueStatus, labels prometheus.Labels) {
	for _, m := range []Measurement{
		{"messages_ready", "Messages waiting for a consumer.", float64(q.Stats.Ready)},
		{"messages_unacknowledged", "Messages delivered and not yet acknowledged.", float64(q.Stats.Unacked)},
		{"bytes", "Size of the queue's messages.", float64(q.Stats.Bytes)},
		{"consumers", "Consumers of the queue.", float64(q.Stats.Consumers)},
		{"oldest_message_seconds", "Age of the oldest ready message, or 0. It may be too high by a few percent of the backlog's span.", float64(rabbit.OldestSeconds(q))},
		{"published_total", "Messages that the queue has taken.", float64(q.Stats.Published)},
		{"delivered_total", "Deliveries, repeats included.", float64(q.Stats.Delivered)},
	} {
		r.add("queue_"+m.Name, m.Help, m.Value, labels)
	}
	r.add("queue_acknowledged_total", "Deliveries that were acknowledged, or needed no acknowledgement.", float64(q.Stats.Extra.Acks), labels)
	r.add("queue_redelivered_total", "Deliveries that were flagged as repeats.", float64(q.Stats.Extra.Redeliveries), labels)
	if e := q.Stats.Extra; e.RememberedIDs+e.DroppedRepeats > 0 {
		r.add("queue_remembered_ids", "IDs that the queue remembers for de-duplication.", float64(e.RememberedIDs), labels)
		r.add("queue_dropped_repeats_total", "Messages that were confirmed and not stored, because the queue remembered their IDs.", float64(e.DroppedRepeats), labels)
	}
	if w := rabbit.WaitingOf(q); w != nil {
		r.add("queue_waiting_retries", "Ready messages that wait for a delayed retry.", float64(w.Retries), labels)
		r.add("queue_messages_behind_keys", "A lower bound of the ready messages that wait for an earlier one of their key.", float64(w.BehindKeys), labels)
		r.add("queue_messages_behind_keys_at_most", "The upper bound of those. If the bounds are equal, the figures of keys are exact.", float64(w.BehindKeysAtMost), labels)
		r.add("queue_blocked_keys", "A lower bound of the keys that have such messages.", float64(w.BlockedKeys), labels)
	}
}
