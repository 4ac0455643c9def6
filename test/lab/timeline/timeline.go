// Package timeline turns client histories into latency, second by second.
//
// A publish belongs to the second in which it was meant to be sent, and its
// latency runs from that moment. One that was nacked or never answered is
// infinitely slow. Each second keeps whole histograms, so the timelines of
// several machines can be merged, and any period summarised afterwards.
package timeline

import (
	"encoding/json"
	"math"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Timeline is a series of seconds.
type Timeline []*Second

// Second is what became of the publishes that were due in one second.
type Second struct {
	Confirm    Histogram     `json:"confirm"`
	Delivery   Histogram     `json:"delivery"`
	Lateness   Histogram     `json:"lateness"` // of the generator itself
	Nacks      int64         `json:"nacks"`
	Unanswered int64         `json:"unanswered"`
	Stall      time.Duration `json:"stall_ns"` // the longest that any queue then took to confirm anything
	// These two count what arrived in this second, whenever it was due.
	Deliveries   int64 `json:"deliveries"`
	Redeliveries int64 `json:"redeliveries"`
}

func (s *Second) add(other *Second) {
	s.Confirm.add(&other.Confirm)
	s.Delivery.add(&other.Delivery)
	s.Lateness.add(&other.Lateness)
	s.Nacks += other.Nacks
	s.Unanswered += other.Unanswered
	s.Stall = max(s.Stall, other.Stall)
	s.Deliveries += other.Deliveries
	s.Redeliveries += other.Redeliveries
}

// Merge adds another timeline with the same origin to t.
func (t *Timeline) Merge(other Timeline) {
	for i, s := range other {
		if i == len(*t) {
			*t = append(*t, &Second{})
		}
		(*t)[i].add(s)
	}
}

// Between returns the seconds from one up to another, as far as there are any.
func (t Timeline) Between(from, to int) Timeline {
	to = max(0, min(to, len(t)))
	return t[max(0, min(from, to)):to]
}

// Sum treats the whole timeline as one long second.
func (t Timeline) Sum() *Second {
	sum := &Second{}
	for _, s := range t {
		sum.add(s)
	}
	return sum
}

// WorstP99Millis is the confirm p99 of the worst window of so many seconds.
func (t Timeline) WorstP99Millis(window int) float64 {
	var worst float64
	for from := 0; from == 0 || from+window <= len(t); from++ {
		var h Histogram
		for _, s := range t.Between(from, from+window) {
			h.add(&s.Confirm)
		}
		worst = max(worst, h.Millis(0.99))
	}
	return worst
}

// Histogram holds latencies to within 1%, infinite ones included. Its zero value is empty.
type Histogram struct {
	micros   *hdrhistogram.Histogram
	infinite int64
}

const latencyMax = time.Hour

func (h *Histogram) finite() *hdrhistogram.Histogram {
	if h.micros == nil {
		h.micros = hdrhistogram.New(1, latencyMax.Microseconds(), 2)
	}
	return h.micros
}

// Record adds one finite latency.
func (h *Histogram) Record(d time.Duration) {
	h.finite().RecordValue(min(max(d, 0), latencyMax).Microseconds()) // in range, so it cannot fail
}

func (h *Histogram) add(other *Histogram) {
	h.infinite += other.infinite
	if other.micros != nil {
		h.finite().Merge(other.micros)
	}
}

// Finite counts the latencies that ended.
func (h *Histogram) Finite() int64 {
	if h.micros == nil {
		return 0
	}
	return h.micros.TotalCount()
}

// Millis returns the given quantile, which may be +Inf; 0 if the histogram is empty.
func (h *Histogram) Millis(quantile float64) float64 {
	rank := math.Ceil(quantile * float64(h.Finite()+h.infinite))
	switch {
	case rank == 0:
		return 0
	case rank > float64(h.Finite()):
		return math.Inf(1)
	}
	return float64(h.micros.ValueAtPercentile(100*rank/float64(h.Finite()))) / 1000
}

// histogramJSON has quantiles for plotting, null where infinite, and the encoded histogram for merging.
type histogramJSON struct {
	Count    int64    `json:"count"`
	Infinite int64    `json:"infinite"`
	P50      *float64 `json:"p50_ms"`
	P99      *float64 `json:"p99_ms"`
	Max      *float64 `json:"max_ms"`
	HDR      string   `json:"hdr,omitempty"`
}

// MarshalJSON implements json.Marshaler.
func (h *Histogram) MarshalJSON() ([]byte, error) {
	at := func(quantile float64) *float64 {
		if ms := h.Millis(quantile); !math.IsInf(ms, 0) {
			return &ms
		}
		return nil
	}
	out := histogramJSON{Count: h.Finite() + h.infinite, Infinite: h.infinite, P50: at(0.5), P99: at(0.99), Max: at(1)}
	if h.micros != nil {
		encoded, err := h.micros.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
		if err != nil {
			return nil, err
		}
		out.HDR = string(encoded)
	}
	return json.Marshal(out)
}

// UnmarshalJSON implements json.Unmarshaler.
func (h *Histogram) UnmarshalJSON(data []byte) error {
	var in histogramJSON
	err := json.Unmarshal(data, &in)
	*h = Histogram{infinite: in.Infinite}
	if err == nil && in.HDR != "" {
		h.micros, err = hdrhistogram.Decode([]byte(in.HDR))
	}
	return err
}
