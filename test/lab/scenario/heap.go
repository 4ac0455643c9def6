package scenario

import (
	"math"

	"github.com/drover-mq/drover/test/lab/observe"
)

// heapPeriod has the metrics of each node at the start and the end of a period.
type heapPeriod struct {
	name        string
	seconds     float64
	first, last map[string]map[string]float64
}

// heapUse sums up what makes a tail on a node that has CPU to spare: garbage collections and long turns.
type heapUse struct {
	fewestCollections              float64 // on any node
	collections, collectingSeconds float64
	allocatedBytes, allocations    float64
	liveBytes, scanBytes           float64 // the most of any node
	turns                          observe.Histogram
}

// use leaves out the nodes that started during the period. It reports false if that is all of them.
func (p heapPeriod) use() (u heapUse, ok bool) {
	u = heapUse{fewestCollections: math.Inf(1), turns: observe.Histogram{}}
	for node, last := range p.last {
		first := p.first[node]
		if first["process_start_time_seconds"] != last["process_start_time_seconds"] {
			continue
		}
		growth := func(name string) float64 { return last[name] - first[name] }
		collections := growth("go_gc_duration_seconds_count")
		u.fewestCollections = min(u.fewestCollections, collections)
		u.collections += collections
		u.collectingSeconds += growth("go_cpu_classes_gc_total_cpu_seconds_total")
		u.allocatedBytes += growth("go_memstats_alloc_bytes_total")
		u.allocations += growth("go_memstats_mallocs_total")
		u.liveBytes = max(u.liveBytes, last["go_gc_heap_live_bytes"])
		u.scanBytes = max(u.scanBytes, last["go_gc_scan_total_bytes"])
		u.turns.Add(observe.StagesBetween(first, last)["turn"])
		ok = true
	}
	return u, ok
}

// reportHeaps must follow the report's timelines. A figure is left out if the brokers are too old to export its metric.
func (r *run) reportHeaps() {
	r.stagesLock.Lock()
	defer r.stagesLock.Unlock()
	for _, p := range r.heaps {
		u, ok := p.use()
		if !ok {
			continue
		}
		r.figures[p.name+"_collections"] = u.fewestCollections
		r.figures[p.name+"_live_mib"] = u.liveBytes / mebibyte
		if u.collections > 0 && u.scanBytes > 0 {
			r.figures[p.name+"_collection_cpu_ms"] = 1000 * u.collectingSeconds / u.collections
			r.figures[p.name+"_scan_mib"] = u.scanBytes / mebibyte
		}
		if turns := u.turns.Count(); turns > 0 {
			r.figures[p.name+"_turns_over_4ms"] = turns - u.turns[0.004]
			r.figures[p.name+"_turns_over_16ms"] = turns - u.turns[0.016]
		}
		if messages := r.Report.Summary()["before_rate"] * p.seconds; p.name == "steady" && messages > 0 {
			r.figures["garbage_kb_per_msg"] = u.allocatedBytes / 1000 / messages
			r.figures["allocs_per_msg"] = u.allocations / messages
		}
	}
}
