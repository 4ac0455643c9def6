package steward

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
)

func TestRepairsHaveAHigherFloorWhileAnyWaits(t *testing.T) {
	a := newAdmission(nil, Options{}, nil)
	planned, repairs := slices.Repeat([]applicant{{}}, 200), slices.Repeat([]applicant{{repair: true}}, 200)
	for _, c := range []struct {
		name    string
		waiting []applicant
		floor   float64
	}{
		{"planned moves", planned, 0},
		{"repairs too", slices.Concat(repairs, planned), 200 / repairPatience.Seconds()},
		{"the last repair", slices.Concat(repairs[:1], planned), 200 / repairPatience.Seconds()},
		{"planned moves again", planned, 0},
		{"too many repairs", slices.Repeat(repairs, 10), rateFloorMax},
	} {
		a.waiting = c.waiting
		a.adjust(0, 0)
		if want := max(c.floor, a.pace.Rate()); a.rate() != want {
			t.Errorf("%s: %v a second, want %v", c.name, a.rate(), want)
		}
	}
}

func TestTheMostEndangeredMovesStartFirstAndThenTheLargest(t *testing.T) {
	world := virtual.NewWorld(1)
	var started []ident.Group
	a := newAdmission(world.NewLoop(), Options{MovesMax: 2, MoveRate: 10}, func(w *group) { started = append(started, w.id) })
	small, large, endangered, withdrawn := &group{id: 1}, &group{id: 2}, &group{id: 3}, &group{id: 4}
	a.enqueue(applicant{group: small, liveCopies: 3, bytes: 1})
	a.enqueue(applicant{group: large, liveCopies: 3, bytes: 1 << 30})
	a.enqueue(applicant{group: endangered, liveCopies: 2})
	a.enqueue(applicant{group: withdrawn, liveCopies: 1})
	a.release(withdrawn)
	expect := func(why string, want ...ident.Group) {
		t.Helper()
		if !slices.Equal(started, want) {
			t.Fatalf("%s: started %v, want %v", why, started, want)
		}
	}

	a.admit()
	expect("the rate allows one", endangered.id)
	world.RunFor(time.Second)
	expect("two may run at once", endangered.id, large.id)
	a.release(large)
	a.admit()
	expect("one has ended", endangered.id, large.id, small.id)
}

func TestAnOperatorsLimitOutranksTheFloorUnderTheIntake(t *testing.T) {
	a := newAdmission(nil, Options{}, nil)
	a.adjust(1, 1<<40)
	if free, limited := a.intakeRate(0), a.intakeRate(1000); free != bytesFloorMax || limited != 1000 {
		t.Errorf("%d bytes a second without a limit, and %d with one of 1000", free, limited)
	}
}
