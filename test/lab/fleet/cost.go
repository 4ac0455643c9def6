package fleet

import (
	"context"
	"slices"
	"time"

	"github.com/drover-mq/drover/test/lab/report"
	"github.com/drover-mq/drover/test/lab/rig"
)

// costs are the figures given for each node. A counter is given by the second.
var costs = []struct {
	figure, metric string
	counter        bool
	unit           float64
}{
	{"cores", "process_cpu_seconds_total", true, 1},
	{"rss_mib", "process_resident_memory_bytes", false, 1 << 20},
	{"copies", "drover_groups", false, 1},
	{"links", "drover_peer_links", false, 1},
	{"watched", "drover_peers_watched", false, 1},
	{"sent_kb_per_s", "drover_peer_sent_bytes_total", true, 1e3},
	{"received_kb_per_s", "drover_peer_received_bytes_total", true, 1e3},
	{"writes_per_s", "drover_peer_writes_total", true, 1},
	{"syncs_per_s", "drover_log_syncs_total", true, 1},
	{"campaigns_per_s", "drover_raft_campaigns_total", true, 1},
	{"confirms_per_s", "drover_messages_confirmed_total", true, 1},
}

type scrape struct {
	at      time.Time
	metrics map[string]float64
}

func (n Node) scrape(ctx context.Context) (scrape, error) {
	metrics, err := n.Metrics(ctx)
	return scrape{time.Now(), metrics}, err
}

// Cost reads every node's metrics twice, span apart. Each figure is given for
// the median node, the one with most, the metadata leader and all together.
func Cost(ctx context.Context, nodes []Node, span time.Duration) (*report.Report, error) {
	first, err := askAll(ctx, nodes, Node.scrape)
	if err != nil {
		return nil, err
	}
	if err := rig.Sleep(ctx, span); err != nil {
		return nil, err
	}
	last, err := askAll(ctx, nodes, Node.scrape)
	if err != nil {
		return nil, err
	}
	r := report.New("cost")
	r.Figures = compare(first, last)
	r.AddStages("all", metricsOf(first), metricsOf(last))
	began := time.Now()
	if _, err := nodes[0].Status(ctx); err == nil {
		r.Figures["status_ms"] = time.Since(began).Seconds() * 1000
	}
	return r, nil
}

func metricsOf(scrapes map[string]scrape) map[string]map[string]float64 {
	byName := map[string]map[string]float64{}
	for name, s := range scrapes {
		byName[name] = s.metrics
	}
	return byName
}

func compare(first, last map[string]scrape) report.Figures {
	figures := report.Figures{}
	for _, c := range costs {
		var values []float64
		for name, now := range last {
			value := now.metrics[c.metric] / c.unit
			if then := first[name]; c.counter {
				value = (value - then.metrics[c.metric]/c.unit) / now.at.Sub(then.at).Seconds()
			}
			if now.metrics["drover_metadata_leader"] == 1 {
				figures["meta_"+c.figure] = value
			}
			figures["all_"+c.figure] += value
			values = append(values, value)
		}
		slices.Sort(values)
		figures["median_"+c.figure], figures["most_"+c.figure] = values[len(values)/2], values[len(values)-1]
	}
	if cores := figures["all_cores"]; cores > 0 {
		figures["msgs_per_cpu_s"] = figures["all_confirms_per_s"] / cores
	}
	return figures
}
