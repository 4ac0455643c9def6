package fleet

import (
	"testing"
	"time"
)

func TestCountersBecomeRatesAndTheLeaderStandsApart(t *testing.T) {
	then := time.Now()
	at := func(seconds int, cpu, leader float64) scrape {
		return scrape{then.Add(time.Duration(seconds) * time.Second), map[string]float64{
			"process_cpu_seconds_total": cpu, "drover_metadata_leader": leader, "drover_peer_links": 7,
		}}
	}
	got := compare(
		map[string]scrape{"a": at(0, 100, 0), "b": at(0, 0, 1), "c": at(0, 5, 0)},
		map[string]scrape{"a": at(8, 102, 0), "b": at(8, 8, 1), "c": at(16, 13, 0)},
	)
	for name, want := range map[string]float64{"median_cores": 0.5, "most_cores": 1, "meta_cores": 1, "all_cores": 1.75, "all_links": 21} {
		if got[name] != want {
			t.Errorf("%s is %v, want %v", name, got[name], want)
		}
	}
}
