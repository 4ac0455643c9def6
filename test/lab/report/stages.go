package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"

	"github.com/drover-mq/drover/test/lab/observe"
)

// Stage is how long the brokers say that one part of a message's way took.
type Stage struct {
	Period     string  `json:"period"`
	Name       string  `json:"stage"`
	Count      float64 `json:"count"`
	P50Millis  float64 `json:"p50_ms"`
	P99Millis  float64 `json:"p99_ms"`
	P999Millis float64 `json:"p999_ms"`
	// WorstNode has the highest p99, which is WorstP99Millis.
	WorstNode      string  `json:"worst_node"`
	WorstP99Millis float64 `json:"worst_node_p99_ms"`
}

// AddStages sums up a period from the metrics of each node at its start and at its end.
// A node that is missing from either is left out.
func (r *Report) AddStages(period string, first, last map[string]map[string]float64) {
	byNode := map[string]map[string]observe.Histogram{}
	for node, metrics := range last {
		if first[node] != nil {
			byNode[node] = observe.StagesBetween(first[node], metrics)
		}
	}
	for _, name := range observe.Stages {
		s, all := Stage{Period: period, Name: name}, observe.Histogram{}
		for _, node := range slices.Sorted(maps.Keys(byNode)) {
			h := byNode[node][name]
			all.Add(h)
			if h.Count() > 0 && h.Millis(0.99) > s.WorstP99Millis {
				s.WorstNode, s.WorstP99Millis = node, h.Millis(0.99)
			}
		}
		if all.Count() > 0 {
			s.Count, s.P50Millis, s.P99Millis, s.P999Millis = all.Count(), all.Millis(0.5), all.Millis(0.99), all.Millis(0.999)
			r.Stages = append(r.Stages, s)
		}
	}
}

// PrintStages writes the brokers' own timings, if there are any.
func (r *Report) PrintStages(w io.Writer) {
	if len(r.Stages) == 0 {
		return
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\n(ms)\tstage\tcount\tp50\tp99\tp99.9\tworst node\tits p99\t")
	for _, s := range r.Stages {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t\n", s.Period, s.Name, Number(s.Count),
			Number(s.P50Millis), Number(s.P99Millis), Number(s.P999Millis), s.WorstNode, Number(s.WorstP99Millis))
	}
	table.Flush()
}
