package controller_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/control/meta"
)

func (r *rig) sharedRacks() string {
	warnings := r.status().Warnings
	if i := slices.IndexFunc(warnings, func(w health.Warning) bool { return w.Code == health.SharedRacks }); i >= 0 {
		return warnings[i].Message
	}
	return ""
}

// The racks go from 3, 2 and 2 nodes to 3, 1 and 1.
func TestADrainThatGivesARackTheMetadataIsRefusedAndWarnedOf(t *testing.T) {
	r := newRig(t, 1, 7, 3)
	r.declare(10)
	if refusal := r.preview(named("n4")).Refusal(false); refusal != nil || r.sharedRacks() != "" {
		t.Errorf("with the voters spread out, the refusal is %v and the warning %q", refusal, r.sharedRacks())
	}
	if refusal := r.preview(named("n4", "n5")).Refusal(false); refusal == nil || !strings.Contains(refusal.Error(), "leave the metadata with") {
		t.Errorf("the refusal is %v", refusal)
	}
	r.bystander().do(meta.Drain{Selection: named("n4", "n5"), AllowSharedRacks: true})
	r.converge(10 * time.Second)
	if warning := r.sharedRacks(); !strings.HasPrefix(warning, "the metadata") || strings.Contains(warning, "queues") {
		t.Errorf("the warning is %q", warning)
	}
}

func TestQueuesThatAreDeclaredDuringARacksMaintenanceAreSpreadOut(t *testing.T) {
	r := newRig(t, 1, 6, 3)
	r.bystander().do(meta.SetMaintenance{Selection: named("n2", "n5"), On: true})
	if r.declare(12); r.sharedRacks() != "" {
		t.Error(r.sharedRacks())
	}
}

func TestADrainPutsNoMajorityInOneRackForANodesMaintenance(t *testing.T) {
	for _, stopped := range []bool{false, true} {
		r := newRig(t, 1, 6, 3)
		r.declare(12)
		r.bystander().do(meta.SetMaintenance{Selection: named("n5"), On: true})
		if stopped {
			r.hosts[5].kill()
		}
		r.world.RunFor(5 * time.Second)
		r.bystander().do(meta.Drain{Selection: named("n2")})
		if r.world.RunFor(5 * time.Second); strings.Contains(r.sharedRacks(), "queues") {
			t.Errorf("stopped %v: %s", stopped, r.sharedRacks())
		}
		if stopped {
			r.hosts[5].start()
			r.world.RunFor(2 * time.Second)
		}
		if n := nodeIn(r.converge(10*time.Second), "n2"); n.State != "drained" {
			t.Errorf("stopped %v: %+v", stopped, n)
		}
	}
}
