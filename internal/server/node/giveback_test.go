package node

import (
	"slices"
	"testing"
)

func TestMemoryIsGivenBackOnceAfterABurst(t *testing.T) {
	calm, busy := []uint64{calmBytes - 1}, []uint64{burstBytes}
	burst := slices.Concat(busy, slices.Repeat(calm, 2*calmPeriods))
	for name, c := range map[string]struct {
		periods []uint64
		want    int
	}{
		"idle":               {slices.Repeat(calm, 1000), 0},
		"busy":               {slices.Repeat(busy, 1000), 0},
		"short pauses":       {slices.Repeat(slices.Concat(busy, slices.Repeat(calm, calmPeriods-1)), 100), 0},
		"a small burst":      {slices.Concat([]uint64{calmBytes}, slices.Repeat(calm, 100)), 0},
		"a burst":            {slices.Concat(burst, slices.Repeat(calm, 1000)), 1},
		"bursts in its rest": {slices.Repeat(burst, restPeriods/len(burst)), 1},
	} {
		var watch burstWatch
		times := 0
		for _, bytes := range c.periods {
			if watch.hasEnded(bytes, false) {
				times++
			}
		}
		if times != c.want {
			t.Errorf("%s: memory was given back %d times", name, times)
		}
	}
}

func TestAStrainedNodeDoesNotCollectToGiveMemoryBack(t *testing.T) {
	var w burstWatch
	w.hasEnded(burstBytes, false)
	for range 10 * calmPeriods {
		if w.hasEnded(calmBytes/2, true) {
			t.Fatal("it collects while its clients wait")
		}
	}
	for range 2 * calmPeriods {
		if w.hasEnded(0, false) {
			return
		}
	}
	t.Error("it does not once it is calm")
}
