package admin

import (
	"bytes"
	"context"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/latency"
	"github.com/drover-mq/drover/internal/control/meta"
)

const (
	// scrapeReuse is how long one reading serves. /metrics needs no login, so
	// it must not be a way to keep the loop busy.
	scrapeReuse    = 250 * time.Millisecond
	scrapePatience = 3 * time.Second
)

// heapMetrics adds to Go's usual metrics. go_gc_heap_live_bytes shows a leak without the garbage
// that hides it. The others show what a collection has to scan, and the CPU that collections take.
var heapMetrics = collectors.GoRuntimeMetricsRule{Matcher: regexp.MustCompile("^(/gc/heap/live:bytes|/gc/scan/total:bytes|/cpu/classes/gc/total:cpu-seconds)$")}

func (s *server) metrics() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(collectors.WithGoCollectorRuntimeMetrics(heapMetrics)),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		&collector{server: s},
	)
	return &scrape{render: promhttp.HandlerFor(registry, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError})}
}

// scrape serves one rendering to everybody for scrapeReuse, so that a flood of scrapes
// costs no more than sending it, and none has to be refused.
type scrape struct {
	render http.Handler

	mu         sync.Mutex
	page       *page
	renderedAt time.Time
}

// page is a response that is kept.
type page struct {
	header http.Header
	bytes.Buffer
}

func (p *page) Header() http.Header { return p.header }
func (p *page) WriteHeader(int)     {}

func (s *scrape) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	p := s.latest()
	w.Header().Set("Content-Type", p.header.Get("Content-Type"))
	_, _ = w.Write(p.Bytes()) // It fails only if the client has gone.
}

func (s *scrape) latest() *page {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.renderedAt) > scrapeReuse {
		s.page = &page{header: http.Header{}}
		s.render.ServeHTTP(s.page, &http.Request{URL: new(url.URL)})
		s.renderedAt = time.Now()
	}
	return s.page
}

// collector reads Drover's metrics when they are scraped. None has a queue as
// a label: see queueMetrics. Only the metadata leader exports drover_cluster_*, so scraping a
// thousand nodes asks for the status once, and no sum counts anything twice.
type collector struct{ *server }

// Describe is silent, because the set of metrics depends on the node's role.
func (*collector) Describe(chan<- *prometheus.Desc) {}

func (c *collector) Collect(out chan<- prometheus.Metric) {
	for _, m := range c.measure() {
		out <- m
	}
}

func (s *server) measure() (r reading) {
	ctx, cancel := context.WithTimeout(context.Background(), scrapePatience)
	defer cancel()
	cluster := s.metadata.Cluster()
	leading := cluster != nil && cluster.Leader != 0 && cluster.NodeName(cluster.Leader) == s.name
	r.add("build_info", "The version of this node.", 1, prometheus.Labels{"version": Version(), "node": s.name})
	r.add("ready", "Whether this node takes new clients.", bit(s.readiness() == nil), nil)
	own, err := s.local.Measure(ctx)
	r.add("responsive", "Whether this node's event loop answered the scrape.", bit(err == nil), nil)
	for _, m := range own {
		r.add(m.Name, m.Help, m.Value, nil)
	}
	r.addTraffic(ctx, s.local)
	r.addLatency(s.latency)
	for _, limit := range health.Limits() {
		r.add("refusals_total", "Requests of this node's clients that a limit has refused.",
			float64(s.health.MachineRefusals(limit)), prometheus.Labels{"limit": string(limit)})
	}
	warnings := s.health.MachineWarnings()
	if leading {
		// A node that is cut off still remembers itself as the leader.
		status, err := s.metadata.Status(ctx)
		if leading = err == nil && status.MetadataLeader == s.name; leading {
			r.addCluster(status)
			r.addNodes(status.Nodes)
			aboutNodes := func(w health.Warning) bool { return len(w.Nodes) > 0 }
			warnings = append(slices.DeleteFunc(slices.Clone(status.Warnings), aboutNodes), warnings...)
		}
	}
	r.add("metadata_leader", "Whether this node leads the metadata group.", bit(leading), nil)
	r.addWarnings(warnings)
	return r
}

type reading []prometheus.Metric

func (r *reading) add(name, help string, value float64, labels prometheus.Labels) {
	kind := prometheus.GaugeValue
	if strings.HasSuffix(name, "_total") {
		kind = prometheus.CounterValue
	}
	desc := prometheus.NewDesc("drover_"+name, help, nil, labels)
	m, err := prometheus.NewConstMetric(desc, kind, value)
	if err != nil { // such as a rack whose name is not UTF-8
		m = prometheus.NewInvalidMetric(desc, err)
	}
	*r = append(*r, m)
}

var (
	confirmSeconds = prometheus.NewDesc("drover_confirm_seconds", "Time from routing a publish until its queue has saved it.", nil, nil)
	stageSeconds   = prometheus.NewDesc("drover_stage_seconds", "Time spent in each stage of a publish or a delivery.", []string{"stage"}, nil)
)

func (r *reading) addLatency(recorder *latency.Recorder) {
	for stage := range latency.Stages {
		desc, labels := stageSeconds, []string{stage.String()}
		if stage == latency.Confirm {
			desc, labels = confirmSeconds, nil
		}
		h := recorder.Read(stage)
		*r = append(*r, prometheus.MustNewConstHistogram(desc, h.Count, h.SumSeconds, h.AtMost, labels...))
	}
}

// addWarnings exports every code, so that a series exists before it first matters.
func (r *reading) addWarnings(warnings []health.Warning) {
	for _, code := range health.Codes() {
		raised := slices.ContainsFunc(warnings, func(w health.Warning) bool { return w.Code == code })
		r.add("warning", "Whether this node has raised the warning. The metadata leader raises those about the whole cluster.",
			bit(raised), prometheus.Labels{"code": string(code)})
	}
}

func (r *reading) addCluster(s *meta.Status) {
	for _, m := range []Measurement{
		{"converged", "Whether every accepted intent has been carried out.", bit(s.Converged)},
		{"health", "The health in /v1/status: 0 ok, 1 degraded, 2 critical.", bit(s.Health == health.Degraded) + 2*bit(s.Health == health.Critical)},
		{"queues", "Declared queues.", float64(s.Queues)},
		{"queues_closed", "Deleted queues that still owe dead letters or held messages.", float64(s.ClosedQueues)},
		{"queues_blocked", "Queues that cannot go on by themselves.", float64(s.BlockedTotal)},
		{"queues_uncounted", "Queues whose figures are not known, and which the sums of messages and consumers leave out.", float64(s.Totals.Uncounted)},
		{"moves_pending", "Queues whose move has not begun.", float64(s.Moves.Pending - s.Moves.Unchecked)},
		{"queues_unchecked", "Queues that need not move, and whose leaders have yet to find all copies in order.", float64(s.Moves.Unchecked)},
		{"moves_running", "Queues whose move is under way.", float64(s.Moves.Running)},
		{"moves_left_bytes", "Bytes that moves have yet to copy.", float64(s.Moves.BytesLeft)},
		{"moves_paused", "Whether an operator has paused moves.", bit(s.Moves.Paused)},
		{"repair_held", "Whether automatic repair is holding back.", bit(s.RepairHeld != "")},
		{"messages_ready", "Messages waiting for a consumer.", float64(s.Totals.Ready)},
		{"messages_unacknowledged", "Messages delivered and not yet acknowledged.", float64(s.Totals.Unacked)},
		{"consumers", "Consumers of all queues.", float64(s.Totals.Consumers)},
	} {
		r.add("cluster_"+m.Name, m.Help, m.Value, nil)
	}
}

func (r *reading) addNodes(nodes []meta.NodeStatus) {
	hasZones := slices.ContainsFunc(nodes, func(n meta.NodeStatus) bool { return n.Zone != "" })
	for _, n := range nodes {
		labels := prometheus.Labels{"node": n.Name, "rack": n.Rack}
		if hasZones {
			labels["zone"] = n.Zone
		}
		for _, m := range []Measurement{
			{"live", "Whether the metadata leader hears from the node.", bit(n.Live)},
			{"active", "Whether the node is neither draining nor drained.", bit(n.State == meta.Active.String())},
			{"maintenance", "Whether the node is in maintenance.", bit(n.Maintenance)},
			{"full", "Whether the node's disk is nearly full.", bit(n.Full)},
			{"metadata_voter", "Whether the node votes in the metadata group.", bit(n.MetadataVoter)},
			{"copies", "Queue copies on the node.", float64(n.Copies)},
			{"leaders", "Queues that the node leads.", float64(n.Leaders)},
			{"clients", "AMQP connections to the node.", float64(n.Clients)},
		} {
			r.add("cluster_node_"+m.Name, m.Help, m.Value, labels)
		}
		if !n.Unreported {
			r.add("cluster_node_bytes", "Bytes of messages on the node.", float64(n.Bytes), labels)
		}
	}
}

func bit(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
