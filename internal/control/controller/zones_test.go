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

func TestARacksMaintenanceGathersNoMajorityInALargeCluster(t *testing.T) {
	r := newRig(t, 1, 36, 3)
	r.declare(72)
	rack := nodeIn(r.converge(10*time.Second), "n2").Rack
	r.bystander().do(meta.SetMaintenance{Selection: meta.Selection{Racks: []string{rack}}, On: true})
	for _, name := range strings.Fields("a b c d e f") {
		r.bystander().do(meta.DeclareQueue{VHost: "/", Name: name, Durable: true})
	}
	if r.world.RunFor(2 * time.Second); r.sharedRacks() != "" {
		t.Errorf("after the declares: %s", r.sharedRacks())
	}
	r.bystander().do(meta.Drain{Selection: named("n2"), AllowSharedRacks: true})
	r.hosts[32].kill()
	if r.world.RunFor(2 * time.Minute); r.sharedRacks() != "" {
		t.Errorf("after a drain and a repair: %s", r.sharedRacks())
	}
}

func TestTheMetadataTakesANodeInMaintenanceRatherThanShareARack(t *testing.T) {
	for spare := range 6 {
		for _, dies := range []bool{false, true} {
			r := newRig(t, 1, 6, 3)
			r.declare(1)
			leaver := r.hosts[(spare+3)%6]
			r.bystander().do(meta.SetMaintenance{Selection: named(r.hosts[spare].name), On: true})
			if dies {
				leaver.kill()
			} else if refusal := r.preview(named(leaver.name)).Refusal(false); refusal != nil {
				t.Errorf("the drain of %s: %v", leaver.name, refusal)
			}
			if r.world.RunFor(2 * time.Minute); r.sharedRacks() != "" {
				t.Errorf("without %s: %s", leaver.name, r.sharedRacks())
			}
		}
	}
}

// The racks have 3, 1 and 2 nodes. The dead one is about to lose its vote anyway.
func TestTheDrainOfADeadNodeIsNotRefusedForTheMetadata(t *testing.T) {
	r := newRig(t, 1, 7, 3)
	r.bystander().do(meta.Drain{Selection: named("n4")})
	r.converge(10 * time.Second)
	r.hosts[5].kill()
	asked := 0
	for range 40 {
		if r.world.RunFor(500 * time.Millisecond); !nodeIn(r.status(), "n5").Live {
			if asked++; r.preview(named("n5")).SharedRacksTotal > 0 {
				t.Fatal(r.preview(named("n5")).Refusal(false))
			}
		}
	}
	if asked == 0 {
		t.Error("n5 was never down")
	}
}
