package rabbit

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

func TestAHistoryKeepsAnHourOfTheLatestSubjects(t *testing.T) {
	var h history
	var readings []reading
	start := time.Unix(0, 0)
	for second := range 4000 { // Ten messages are published in each.
		readings = h.add("orders", reading{start.Add(time.Duration(second) * time.Second), meta.Sum{Stats: queue.Stats{Published: uint64(10 * second)}}})
	}
	if len(readings) != 721 {
		t.Errorf("%d readings are kept", len(readings))
	}
	published := newFlow(meta.Sum{}, nil, window{time.Minute, 20 * time.Second}.pick(readings)).Stats.PublishDetails
	if s := published.Samples; len(s) != 4 || s[0] != (sample{39990, 3999_000, 0}) || s[3].Value != 39390 || *published.AverageRate != 10 {
		t.Errorf("the last minute is %+v, at %v a second", s, *published.AverageRate)
	}

	for other := range historySubjectsMax {
		h.add(other, reading{at: start})
	}
	if readings = h.add("orders", reading{at: start.Add(4010 * time.Second)}); len(readings) != 1 {
		t.Errorf("a subject that nobody had asked for lately still has %d readings", len(readings))
	}
}
