package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

// Its successor could plan only once it had found the silent nodes for itself.
func TestTheMetadatasLeaderStartsItsOwnDrainBeforeItHandsOver(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newRacks(t, seed, 12, 600)
			f.slowDown(15 * ms)
			f.RunFor(5 * time.Second)
			leader, dead := f.metadataLeader(), f.leavers[1]
			if leader != f.leavers[0] {
				t.Fatal("the metadata's leader is no leaver, so the scene shows nothing")
			}
			hasHandedOver := false
			f.every(ms, func() {
				if hasHandedOver || leader.Raft.Replica(ident.MetaGroup).Leading() {
					return
				}
				hasHandedOver = true
				isUnmarked := func(n meta.Node) bool { return n.ID == dead.Mesh.Self() && !n.Down }
				if slices.ContainsFunc(leader.controller.Nodes(), isUnmarked) {
					t.Error("it has handed over before the dead leaver was marked down")
				}
			})
			f.replace(dead, f.newcomers[0])
		})
	}
}

func TestTheMetadatasLeaderDoesNotWaitToLeaveIfAllAnswer(t *testing.T) {
	t.Parallel()
	f := newRacks(t, 1, 12, 60)
	f.RunFor(5 * time.Second)
	if took := f.replace(); took > time.Second {
		t.Errorf("the drain took %v", took)
	}
}
