package latency

import (
	"testing"
	"time"
)

func TestABoundBelongsToItsOwnBucket(t *testing.T) {
	var r Recorder
	for _, d := range []time.Duration{-1, 0, time.Millisecond, time.Millisecond + 1, time.Hour} {
		r.Observe(Sync, d)
	}
	r.ObserveMany(Sync, time.Second, 10)

	h := r.Read(Sync)
	for bound, want := range map[float64]uint64{0.000125: 2, 0.0005: 2, 0.001: 3, 0.002: 4, 1.024: 14, 32.768: 14} {
		if h.AtMost[bound] != want {
			t.Errorf("%d took at most %v s, want %d", h.AtMost[bound], bound, want)
		}
	}
	if h.Count != 15 || h.SumSeconds != 3610.002 || r.Read(Link).Count != 0 {
		t.Errorf("%d in all, of %v s", h.Count, h.SumSeconds)
	}
}

func BenchmarkObserve(b *testing.B) {
	var r Recorder
	for d := time.Duration(0); b.Loop(); d += time.Microsecond {
		r.Observe(Confirm, d)
	}
}
