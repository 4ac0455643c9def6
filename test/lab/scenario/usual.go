package scenario

import (
	"slices"

	"github.com/drover-mq/drover/test/lab/timeline"
)

// usualMillis is the p99 that a move may have. One collection takes a second of a quiet cluster to twice its usual p99.
const usualMillis = 30

// noteReturnToUsual reports how long after the last nodes came back the confirms of each later second had a p99 of under a second,
// and one of at most twice that of the worst steady second, or usualMillis.
func (r *run) noteReturnToUsual() {
	if r.watcher == nil || r.watcher.goal().recoveredAt == 0 || r.Report.Periods[0].Name != "before" {
		return
	}
	seconds, steady := r.Report.Timelines[timeline.All], r.Report.Periods[0]
	backAt := (r.watcher.goal().recoveredAt - r.Start).Seconds()
	timeUntil := func(p99Millis float64) float64 {
		for i, s := range slices.Backward(seconds) {
			if s.Confirm.Millis(0.99) > p99Millis {
				return max(float64(i+1)-backAt, 0)
			}
		}
		return 0
	}
	r.figures["under_1s_after_s"] = timeUntil(1000)
	r.figures["usual_after_s"] = timeUntil(max(2*seconds.Between(steady.From, steady.To).WorstP99Millis(1), usualMillis))
}
