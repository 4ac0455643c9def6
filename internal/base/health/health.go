// Package health is how any part of a node says that something is wrong.
//
// A part raises a warning on its node's [Monitor], under one of the codes in
// codes.go, and clears it when the trouble is over:
//
//	monitor.Raise(health.DiskFull, "", "512 MiB of 20 GiB are free")
//	monitor.Clear(health.DiskFull, "")
//
// The rest follows from that. The monitor logs the start and the end, the node
// exports drover_warning{code="disk_full"}, and the feed carries the warning to
// the metadata leader, which merges all nodes' warnings into /v1/status.
package health

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
)

// Warning is one kind of trouble, as /v1/status shows it.
type Warning struct {
	Code     Code     `json:"code" cbor:"1,keyasint"`
	Severity Severity `json:"severity" cbor:"2,keyasint"`
	// Message is one sentence for an operator. If several nodes raised the
	// warning, it is that of the first.
	Message string `json:"message" cbor:"3,keyasint"`
	// Nodes names those that raised it. It is empty if the metadata leader
	// raised it about the whole cluster.
	Nodes []string `json:"nodes,omitempty" cbor:"4,keyasint,omitempty"`
}

// Equal reports whether two warnings say the same.
func (w Warning) Equal(o Warning) bool {
	return w.Code == o.Code && w.Severity == o.Severity && w.Message == o.Message && slices.Equal(w.Nodes, o.Nodes)
}

// Monitor holds the warnings that are raised now. Any goroutine may use it, so
// that it still works when the loop is stuck. A nil Monitor ignores everything.
type Monitor struct {
	node string
	log  *slog.Logger

	mu       sync.Mutex
	raised   map[Code]map[string]string // the message of each subject; no inner map is empty
	list     []Warning                  // what Warnings last returned, or nil if that is out of date
	refusals map[Limit]refusals
	siblings func() []*Monitor
}

// NewMonitor returns the monitor of the named node, or of the whole cluster if
// the name is empty.
func NewMonitor(node string, log *slog.Logger) *Monitor {
	return &Monitor{node: node, log: cmp.Or(log, slog.New(slog.DiscardHandler)), raised: map[Code]map[string]string{}, refusals: map[Limit]refusals{}}
}

// Raise starts a warning, or updates its message. It is cheap to repeat.
//
// The subject tells apart the cases of one code, such as queues or files, and
// is empty if there can be only one. A warning lasts while it has any subject.
// Only its start and its end are logged, however many subjects come and go.
func (m *Monitor) Raise(code Code, subject, message string) {
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.raised[code] == nil {
		m.raised[code] = map[string]string{}
		m.log.Warn("warning started", "code", code, "severity", code.Severity(), "message", message)
	}
	if m.raised[code][subject] != message {
		m.raised[code][subject], m.list = message, nil
	}
}

// Clear ends one subject of a warning. It does nothing if that is not raised.
func (m *Monitor) Clear(code Code, subject string) {
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, raised := m.raised[code][subject]; !raised {
		return
	}
	delete(m.raised[code], subject)
	m.list = nil
	if len(m.raised[code]) == 0 {
		delete(m.raised, code)
		m.log.Info("warning ended", "code", code)
	}
}

// Set raises a warning that has no subjects if on is true, and clears it otherwise.
// It suits a part that checks a condition periodically.
func (m *Monitor) Set(code Code, on bool, format string, args ...any) {
	if on {
		m.Raise(code, "", fmt.Sprintf(format, args...))
	} else {
		m.Clear(code, "")
	}
}

// Message returns that of one subject of a warning, or "" if it is not raised.
func (m *Monitor) Message(code Code, subject string) string {
	if m == nil {
		return ""
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.raised[code][subject]
}

// Warnings returns one warning for each raised code, the most severe first.
// The caller must not alter the result.
func (m *Monitor) Warnings() []Warning {
	if m == nil {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.list == nil {
		for code, subjects := range m.raised {
			m.list = append(m.list, m.summarize(code, subjects))
		}
		slices.SortFunc(m.list, compare)
	}
	return m.list
}

// summarize quotes the first subject and counts the rest.
func (m *Monitor) summarize(code Code, subjects map[string]string) Warning {
	w := Warning{Code: code, Severity: code.Severity(), Message: subjects[slices.Min(slices.Collect(maps.Keys(subjects)))]}
	if more := len(subjects) - 1; more > 0 {
		w.Message += fmt.Sprintf(" (and %d more like it)", more)
	}
	if m.node != "" {
		w.Message, w.Nodes = m.node+": "+w.Message, []string{m.node}
	}
	return w
}

// Merge returns one warning for each code in the list, the most severe first.
// Each has the first message given for its code, and all of the nodes.
func Merge(list []Warning) []Warning {
	merged := []Warning{}
	for _, w := range list {
		i := slices.IndexFunc(merged, func(o Warning) bool { return o.Code == w.Code })
		if i < 0 {
			w.Nodes = slices.Clone(w.Nodes)
			merged = append(merged, w)
			continue
		}
		for _, node := range w.Nodes {
			if !slices.Contains(merged[i].Nodes, node) {
				merged[i].Nodes = append(merged[i].Nodes, node)
			}
		}
	}
	slices.SortFunc(merged, compare)
	return merged
}

func compare(a, b Warning) int {
	return cmp.Or(b.Severity.rank()-a.Severity.rank(), cmp.Compare(a.Code, b.Code))
}

// Severity says how bad a warning is. The health of a cluster is the severity
// of its worst warning.
type Severity string

// The severities, mildest first.
const (
	// OK is for advice: nothing has failed, but something could not be repaired if it did.
	OK Severity = "ok"
	// Degraded means that clients are served, with less redundancy or headroom than intended.
	Degraded Severity = "degraded"
	// Critical means that some clients are not being served.
	Critical Severity = "critical"
)

func (s Severity) rank() int { return slices.Index([]Severity{OK, Degraded, Critical}, s) }

// Worst returns the highest severity in the list, or OK if it is empty.
func Worst(list []Warning) Severity {
	worst := OK
	for _, w := range list {
		if w.Severity.rank() > worst.rank() {
			worst = w.Severity
		}
	}
	return worst
}
