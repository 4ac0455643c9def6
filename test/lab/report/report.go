// Package report is the outcome of a run: its figures, timelines and violations,
// as JSON that can be merged across machines and as text that ends in key=value lines.
package report

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/drover-mq/drover/test/lab/history"
	"github.com/drover-mq/drover/test/lab/load"
	"github.com/drover-mq/drover/test/lab/timeline"
)

const (
	formatVersion = 1
	examplesMax   = 5 // violations kept, of each rule
	windowSeconds = 5
)

// Report is the outcome of one run, or of one shard of it.
type Report struct {
	Version   int     `json:"version"`
	Name      string  `json:"name"`
	StartUnix float64 `json:"start_unix"` // the origin of the timelines
	// Periods are in seconds of the timelines.
	Periods    []Period                     `json:"periods"`
	Figures    Figures                      `json:"figures"`
	Totals     Totals                       `json:"totals"`
	Events     []Event                      `json:"events,omitempty"`
	Blocked    []Blocked                    `json:"blocked,omitempty"`
	Stages     []Stage                      `json:"stages,omitempty"`
	Broken     map[history.Rule]int         `json:"violation_counts"`
	Violations []history.Violation          `json:"violations"`
	Timelines  map[string]timeline.Timeline `json:"timelines"`
}

// Period is a named run of seconds: "before", "during" or "after".
type Period struct {
	Name string `json:"name"`
	From int    `json:"from"`
	To   int    `json:"to"`
}

// Periods divides a timeline around the seconds in which something was done.
func Periods(warmUp, from, to, end int) []Period {
	all := []Period{{"before", warmUp, from}, {"during", from, to}, {"after", to, end}}
	return slices.DeleteFunc(all, func(p Period) bool { return p.From >= p.To })
}

// Totals counts every message of the run, backlog and probes included.
type Totals struct {
	Confirmed  int64 `json:"confirmed"`
	Nacked     int64 `json:"nacked"`
	Unanswered int64 `json:"unanswered"`
	Delivered  int64 `json:"delivered"`
	Flagged    int64 `json:"flagged"`
	Reconnects int64 `json:"reconnects"`
}

// Event is something that was done to the cluster.
type Event struct {
	Second float64 `json:"second"`
	What   string  `json:"what"`
}

// Blocked is a queue that the cluster said it could not move.
type Blocked struct {
	Queue  string `json:"queue"`
	Reason string `json:"reason"`
}

// Figures are measurements by name; a name ends in its unit.
type Figures map[string]float64

// MarshalJSON writes an infinite figure as null.
func (f Figures) MarshalJSON() ([]byte, error) {
	finite := map[string]*float64{}
	for name, value := range f {
		if finite[name] = nil; !math.IsInf(value, 0) {
			finite[name] = &value
		}
	}
	return json.Marshal(finite)
}

// UnmarshalJSON undoes MarshalJSON.
func (f *Figures) UnmarshalJSON(data []byte) error {
	var finite map[string]*float64
	if err := json.Unmarshal(data, &finite); err != nil {
		return err
	}
	*f = Figures{}
	for name, value := range finite {
		if (*f)[name] = math.Inf(1); value != nil {
			(*f)[name] = *value
		}
	}
	return nil
}

// New returns an empty report.
func New(name string) *Report {
	return &Report{Version: formatVersion, Name: name, Figures: Figures{}, Broken: map[history.Rule]int{}}
}

// Violate counts violations, and keeps a few of each kind.
func (r *Report) Violate(found ...history.Violation) {
	for _, v := range found {
		if r.Broken[v.Rule]++; r.Broken[v.Rule] <= examplesMax {
			r.Violations = append(r.Violations, v)
		}
	}
}

// Judge checks every message that a closed engine recorded, and builds the timelines.
func (r *Report) Judge(e *load.Engine, b *timeline.Builder, outages map[string][]history.Outage) {
	for record := range e.Histories() {
		record.Outages = outages[record.Entrance]
		r.Violate(record.Check()...)
		if !record.Backlogged && !record.Untimed {
			b.AddDeliveries(&record.Queue)
		}
		for _, d := range record.Deliveries {
			if d.Redelivered {
				r.Totals.Flagged++
			}
		}
		if record.Mirror {
			continue
		}
		if !record.Untimed {
			b.AddPublishes(&record.Queue)
		}
		for _, p := range record.Publishes {
			if p.Outcome == history.Unanswered || p.Outcome == history.Unsent {
				r.Totals.Unanswered++
			}
		}
	}
	c := e.Counts()
	r.Totals.Confirmed, r.Totals.Nacked, r.Totals.Delivered, r.Totals.Reconnects = c.Confirmed, c.Nacked, c.Delivered, c.Reconnects
	r.Figures["connections_blocked"] = float64(c.Blocked)
	r.Timelines = b.Timelines()
}

// Merge adds another shard's report. Of figures such as declare_s, the largest stands.
func (r *Report) Merge(other *Report) error {
	if math.Abs(r.StartUnix-other.StartUnix) > 0.5 {
		return fmt.Errorf("%s and %s did not start together: give all shards the same --start-at", r.Name, other.Name)
	}
	for class, line := range other.Timelines {
		merged := r.Timelines[class]
		merged.Merge(line)
		r.Timelines[class] = merged
	}
	for name, value := range other.Figures {
		r.Figures[name] = max(r.Figures[name], value)
	}
	for rule, n := range other.Broken {
		r.Broken[rule] += n
	}
	r.Violations = append(r.Violations, other.Violations...)
	t, o := &r.Totals, other.Totals
	*t = Totals{t.Confirmed + o.Confirmed, t.Nacked + o.Nacked, t.Unanswered + o.Unanswered,
		t.Delivered + o.Delivered, t.Flagged + o.Flagged, t.Reconnects + o.Reconnects}
	return nil
}

// Summary is every figure by name, with those drawn from the timelines as
// PERIOD_FIGURE for all traffic and PERIOD_CLASS_FIGURE for a part of it.
func (r *Report) Summary() Figures {
	all := maps.Clone(r.Figures)
	for _, row := range r.rows() {
		prefix := row.period + "_" + row.class + "_"
		if row.class == timeline.All {
			prefix = row.period + "_"
		}
		for i, column := range columns {
			all[prefix+column] = row.values[i]
		}
	}
	for _, s := range r.Stages {
		all[s.Period+"_"+s.Name+"_p99_ms"] = s.P99Millis
	}
	all["confirmed"], all["delivered"] = float64(r.Totals.Confirmed), float64(r.Totals.Delivered)
	all["violations"] = 0
	for _, n := range r.Broken {
		all["violations"] += float64(n)
	}
	return all
}

var columns = []string{"rate", "p50_ms", "p99_ms", "max_ms", "worst5s_p99_ms", "stall_ms",
	"delivery_rate", "delivery_p50_ms", "delivery_p99_ms", "delivery_max_ms", "nacks", "unanswered", "redeliveries", "late_p99_ms"}

type row struct {
	period, class string
	values        []float64 // as in columns
}

func (r *Report) rows() []row {
	var rows []row
	for _, p := range r.Periods {
		for _, class := range timeline.Classes {
			line := r.Timelines[class].Between(p.From, p.To)
			if len(line) == 0 || class != timeline.All && p.Name == "before" {
				continue
			}
			s, seconds := line.Sum(), float64(len(line))
			rows = append(rows, row{p.Name, class, []float64{
				float64(s.Confirm.Finite()) / seconds, s.Confirm.Millis(0.5), s.Confirm.Millis(0.99), s.Confirm.Millis(1),
				line.WorstP99Millis(windowSeconds), s.Stall.Seconds() * 1000,
				float64(s.Deliveries) / seconds, s.Delivery.Millis(0.5), s.Delivery.Millis(0.99), s.Delivery.Millis(1),
				float64(s.Nacks), float64(s.Unanswered), float64(s.Redeliveries), s.Lateness.Millis(0.99),
			}})
		}
	}
	return rows
}

// Number formats a figure with three significant digits or more.
func Number(v float64) string {
	switch {
	case math.IsInf(v, 0):
		return "inf"
	case v >= 100 || v == math.Trunc(v):
		return strconv.FormatFloat(v, 'f', 0, 64)
	case v >= 10:
		return strconv.FormatFloat(v, 'f', 1, 64)
	case v >= 1:
		return strconv.FormatFloat(v, 'f', 2, 64)
	}
	return strconv.FormatFloat(v, 'f', 3, 64)
}

// PrintFindings writes the latency table, the blocked queues and the violations.
func (r *Report) PrintFindings(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\n\t\tconfirms\t\t\t\tworst 5s\tqueue\tdeliveries\t\t\t\t\tno\t\tlab late\t")
	fmt.Fprintln(table, "(ms)\t\ta second\tp50\tp99\tmax\tp99\tstall\ta second\tp50\tp99\tmax\tnacks\tanswer\trepeats\tp99\t")
	for _, row := range r.rows() {
		fmt.Fprintf(table, "%s\t%s\t", row.period, row.class)
		for _, v := range row.values {
			fmt.Fprint(table, Number(v), "\t")
		}
		fmt.Fprintln(table)
	}
	table.Flush()
	r.PrintStages(w)
	t := r.Totals
	fmt.Fprintf(w, "\n%d confirmed, %d nacked, %d unanswered; %d delivered, %d of them flagged; %d reconnections\n",
		t.Confirmed, t.Nacked, t.Unanswered, t.Delivered, t.Flagged, t.Reconnects)
	r.printBlocked(w)
	for _, v := range r.Violations {
		fmt.Fprintln(w, "VIOLATION", v)
	}
	for _, rule := range slices.Sorted(maps.Keys(r.Broken)) {
		fmt.Fprintf(w, "%d violations of %q in all\n", r.Broken[rule], rule)
	}
}

func (r *Report) printBlocked(w io.Writer) {
	byReason := map[string][]string{}
	for _, b := range r.Blocked {
		byReason[b.Reason] = append(byReason[b.Reason], b.Queue)
	}
	reasons := slices.SortedFunc(maps.Keys(byReason), func(a, b string) int {
		return cmp.Or(len(byReason[b])-len(byReason[a]), strings.Compare(a, b))
	})
	for _, reason := range reasons[:min(len(reasons), examplesMax)] {
		fmt.Fprintf(w, "blocked: %d queues, such as %s: %s\n", len(byReason[reason]), byReason[reason][0], reason)
	}
}

// PrintSummary writes the key figures as key=value, compactly enough to be a log's last lines.
func (r *Report) PrintSummary(w io.Writer) {
	all := r.Summary()
	line := func(keys ...string) {
		var pairs []string
		for _, key := range keys {
			if v, ok := all[key]; ok {
				pairs = append(pairs, key+"="+Number(v))
			}
		}
		if len(pairs) > 0 {
			fmt.Fprintln(w, strings.Join(pairs, " "))
		}
	}
	fmt.Fprintln(w)
	line("before_rate", "before_delivery_rate", "before_p50_ms", "before_p99_ms", "before_max_ms", "before_delivery_p99_ms")
	line("during_rate", "during_p99_ms", "during_worst5s_p99_ms", "during_stall_ms", "during_delivery_p99_ms")
	line("during_staying_worst5s_p99_ms", "during_staying_stall_ms", "during_staying_nacks", "during_staying_redeliveries")
	line("during_majority_stall_ms", "during_with_leader_worst5s_p99_ms", "during_leader_alive_stall_ms")
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(r.Figures)), 6) {
		line(keys...)
	}
	line("confirmed", "delivered", "violations")
}

// Save writes the report as JSON, with its summary; an infinite figure is null.
func (r *Report) Save(path string) error {
	data, err := json.Marshal(struct {
		Summary Figures `json:"summary"`
		*Report
	}{r.Summary(), r})
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o644)
}

// Load reads a saved report.
func Load(path string) (*Report, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r := New("")
	if err := json.Unmarshal(data, r); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if r.Version != formatVersion || r.Timelines == nil {
		return nil, fmt.Errorf("%s is not a finished report of format %d", path, formatVersion)
	}
	return r, nil
}
