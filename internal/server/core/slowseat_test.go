package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

// The slow node hears of each step late, and meanwhile asks leavers that have erased their shelves.
func TestASlowMemberWakesNoQueueInADrain(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			drainBesideASlowMember(newRig(t, seed, 9, func(c *Config) { c.PlacementGroups, c.AbsentAfter = 60, time.Hour }))
		})
	}
}

func drainBesideASlowMember(r *rig) {
	voters, others := r.holders(ident.MetaGroup)
	via, slow, dead, leaver := voters[0], others[0], others[1], others[2]
	for i := range 1200 {
		r.declare(via, fmt.Sprint("q", i))
	}
	r.RunFor(20 * time.Second)
	usual := r.net.Delay
	r.net.Delay = func(from, to string) time.Duration {
		if from == slow.name || to == slow.name {
			return 600 * time.Millisecond
		}
		return usual(from, to)
	}
	r.RunFor(20 * time.Second)

	r.crash(dead)
	r.do(via, meta.Drain{Selection: meta.Selection{Nodes: []string{dead.name, leaver.name}}})
	r.converge(via)
	if slow.Raft.Shelves().Seats() < 100 {
		r.Fatalf("the scene is not set: the slow node has %d seats", slow.Raft.Shelves().Seats())
	}
	r.expectNoWakes()
}

// It has no leader when it returns, and asks all members that it knows of.
func TestAMemberThatIsCutOffInADrainWakesNoQueue(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, seed, 7, func(c *Config) { c.PlacementGroups, c.AbsentAfter = 30, time.Hour })
			voters, others := r.holders(ident.MetaGroup)
			for i := range 900 {
				r.declare(voters[0], fmt.Sprint("q", i))
			}
			r.RunFor(20 * time.Second)
			r.do(voters[0], meta.Drain{Selection: meta.Selection{Nodes: []string{others[0].name}}})
			r.RunFor(30 * time.Millisecond)
			r.partition(voters[1])
			r.RunFor(3 * time.Second)
			r.partition()
			r.converge(voters[0])
			r.expectNoWakes()
		})
	}
}

func (r *rig) expectNoWakes() {
	r.Helper()
	if i := slices.IndexFunc(r.nodes, func(n *machine) bool { return n.running && n.Raft.Stats().Wakes > 0 }); i >= 0 {
		r.Errorf("%d copies woke on %s", r.nodes[i].Raft.Stats().Wakes, r.nodes[i].name)
	}
}
