package core

import (
	"fmt"
	"slices"
	"strings"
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
			took := f.replace(dead, f.newcomers[0])
			for _, w := range call(f.rig, f.nodes[0], f.nodes[0].Feed.Drains)[0].Waits {
				if w.For == "a new leader of the metadata" && w.Millis > took.Milliseconds()/2 {
					t.Errorf("of %v, the record puts %d ms down to the new leader", took, w.Millis)
				}
			}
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

func TestTheMetadataLeavesABusyLeaderInFewTurns(t *testing.T) {
	t.Parallel()
	const turn, parts = 20 * ms, 320
	r := newRig(t, 1, 4, func(c *Config) { c.PartBytes = 256 })
	for i := range parts {
		r.declare(r.nodes[0], fmt.Sprint(i, strings.Repeat("q", 240)))
	}
	leader := r.metadataLeader()
	voters, others := r.holders(ident.MetaGroup)
	for _, n := range r.nodes {
		n.loop.WorkDelay = func() time.Duration { return turn }
	}
	leader.loop.Post(func() {
		leader.Feed.Do(meta.Drain{Selection: selectionOf(except(voters, leader)[:1])}, func(meta.Result, error) {})
	})
	r.await("a learner", func() bool { return len(leader.Raft.Replica(ident.MetaGroup).Config().Members) > len(voters) })
	began := r.Now()
	r.await("the copy", func() bool { return others[0].Raft.Replica(ident.MetaGroup) != nil })
	if turns := int((r.Now() - began) / turn); turns > parts/6 {
		t.Errorf("it took %d turns", turns)
	}
}
