package steward

import (
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/control/reconcile"
)

func TestRepairsHaveAHigherFloorWhileAnyWaits(t *testing.T) {
	s := &Steward{admission: admission{pace: reconcile.NewPace()}}
	planned, repairs := slices.Repeat([]applicant{{}}, 200), slices.Repeat([]applicant{{repair: true}}, 200)
	for _, c := range []struct {
		name    string
		waiting []applicant
		want    float64
	}{
		{"planned moves", planned, s.pace.Rate()},
		{"repairs too", slices.Concat(repairs, planned), 200 / repairPatience.Seconds()},
		{"the last repair", slices.Concat(repairs[:1], planned), 200 / repairPatience.Seconds()},
		{"planned moves again", planned, s.pace.Rate()},
		{"too many repairs", slices.Repeat(repairs, 10), rateFloorMax},
	} {
		s.waiting = c.waiting
		if s.weighBacklog(); s.rate() != c.want {
			t.Errorf("%s: %v a second, want %v", c.name, s.rate(), c.want)
		}
	}
}
