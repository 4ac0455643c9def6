package observe

import (
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
)

// Stages are the parts of a message's way that a node times, in the order that they come.
var Stages = []string{"gateway", "metadata", "link", "loop", "turn", "sync", "quorum", "fetch", "write", "confirm"}

// Histogram counts the observations of up to so many seconds. Its last bound is infinite.
type Histogram map[float64]float64

var bucketName = regexp.MustCompile(`^drover_(?:confirm_seconds_bucket\{|stage_seconds_bucket\{stage="(\w+)",)le="([^"]+)"\}$`)

// StagesBetween returns, by stage, what a node observed between two readings of its
// metrics. If it was restarted meanwhile, that is what it has observed since.
func StagesBetween(first, last map[string]float64) map[string]Histogram {
	if first["process_start_time_seconds"] != last["process_start_time_seconds"] {
		first = nil
	}
	stages := map[string]Histogram{}
	for name, count := range last {
		m := bucketName.FindStringSubmatch(name)
		if m == nil {
			continue
		}
		stage := m[1]
		if stage == "" {
			stage = "confirm"
		}
		if stages[stage] == nil {
			stages[stage] = Histogram{}
		}
		bound, _ := strconv.ParseFloat(m[2], 64)
		stages[stage][bound] = count - first[name]
	}
	return stages
}

// Add merges other into h.
func (h Histogram) Add(other Histogram) {
	for bound, count := range other {
		h[bound] += count
	}
}

// Count is the number of observations.
func (h Histogram) Count() float64 { return h[math.Inf(1)] }

// Millis estimates a quantile as Prometheus does, by a straight line within its bucket.
func (h Histogram) Millis(quantile float64) float64 {
	rank := quantile * h.Count()
	var lower, below float64
	for _, bound := range slices.Sorted(maps.Keys(h)) {
		if math.IsInf(bound, 1) {
			break
		}
		if h[bound] >= rank && h[bound] > below {
			return 1000 * (lower + (bound-lower)*(rank-below)/(h[bound]-below))
		}
		lower, below = bound, h[bound]
	}
	return 1000 * lower
}
