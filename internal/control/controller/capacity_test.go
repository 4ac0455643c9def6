package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/control/meta"
)

func (r *rig) preview(sel meta.Selection) *meta.Preview {
	r.t.Helper()
	return must(r, func(done func(*meta.Preview, error)) {
		r.bystander().feed.PreviewDrain(meta.Drain{Selection: sel}, done)
	})
}

func (r *rig) expectWarnings(want ...health.Code) {
	r.t.Helper()
	r.world.RunFor(3 * time.Second)
	if got := r.status().Warnings; !slices.EqualFunc(got, want, func(w health.Warning, c health.Code) bool { return w.Code == c }) {
		r.t.Errorf("the warnings are %v, want %v", got, want)
	}
}

func TestSharedRacksAreForetoldAndThenReported(t *testing.T) {
	r := newRig(t, 1, 6, 3)
	r.declare(30)
	r.expectWarnings()
	if p := r.preview(named("n2")); p.Refusal(false) != nil {
		t.Errorf("a rack's other node could take its copies, but: %v", p.Refusal(false))
	}
	rack := meta.Selection{Racks: []string{"r2"}}
	if p := r.preview(rack); p.Sharers() != "the metadata and 30 queues" || p.Refusal(false) == nil || p.Refusal(true) != nil {
		t.Errorf("%d queues would share a rack; refusals %v and %v", p.SharedRacksTotal, p.Refusal(false), p.Refusal(true))
	}

	r.bystander().do(meta.Drain{Selection: rack, AllowSharedRacks: true})
	if s := r.converge(10 * time.Second); s.Health != health.Degraded {
		t.Errorf("the health is %s", s.Health)
	}
	r.expectWarnings(health.SharedRacks)
	if p := r.preview(named("n0")); p.Refusal(false) != nil {
		t.Errorf("no queue has any rack safety to lose, but: %v", p.Refusal(false))
	}
	r.add("r3")
	r.expectWarnings()
}

func TestTheClusterSaysWhenItCouldNotRepairTheLossOfARack(t *testing.T) {
	r := newRig(t, 1, 8, 4)
	use := func(percent int64) {
		for _, h := range r.hosts {
			h.diskBytes, h.usedBytes = 100<<30, percent<<30
		}
	}
	use(70)
	r.expectWarnings()
	use(75)
	r.expectWarnings(health.RackLossIrreparable)
	if s := r.status(); s.Health != health.OK {
		t.Errorf("nothing has failed, but the health is %s", s.Health)
	}
}
