package controller_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

// Its disk is full of the copies that were replaced, and they take a while to erase.
func TestARepairedNodeThatReturnsGetsItsShareBeforeTheClusterConverges(t *testing.T) {
	r := newRig(t, 1, 6, 3)
	r.declare(300)
	h := r.bystander()
	for _, o := range r.hosts {
		o.diskBytes = 1 << 30
	}
	h.usedBytes = 1020 << 20
	r.world.RunFor(2 * time.Second)
	h.cut = true
	r.until("the repair", 2*repairAfter, func() bool { return nodeIn(r.status(), h.name).Desired == 0 })
	r.converge(5 * time.Second)
	h.cut, h.keepsSpares = false, true
	r.world.RunFor(5 * time.Second)
	h.keepsSpares, h.usedBytes = false, 0
	clear(h.copies)
	if n := nodeIn(r.converge(10*time.Second), h.name); n.Desired < 120 {
		t.Errorf("the cluster has converged, and the node has %d of its 150 copies", n.Desired)
	}
}

func TestHugeFileSystemsRaiseNoWarning(t *testing.T) {
	for nodes := 4; nodes <= 7; nodes++ {
		r := newRig(t, 1, nodes, nodes)
		for _, h := range r.hosts {
			h.diskBytes, h.usedBytes = math.MaxInt64-1<<20, 1<<30
		}
		r.declare(30)
		r.world.RunFor(10 * time.Second)
		for _, w := range r.status().Warnings {
			if w.Code == health.RackLossIrreparable || w.Code == health.NodeLossIrreparable {
				t.Errorf("%d nodes: %s", nodes, w.Message)
			}
		}
	}
}

func TestATargetThatFetchesNothingIsAvoidedUntilItHasHadTimeToRecover(t *testing.T) {
	r := newRig(t, 1, 3, 3)
	r.declare(60)
	for _, g := range r.byNum {
		g.waits, g.bytes = g.id != ident.MetaGroup, 8<<20
	}
	leaver := r.bystander()
	stuck, sound := r.add(leaver.rack), r.add(leaver.rack)
	r.world.RunFor(3 * time.Second)
	sound.do(meta.Drain{Selection: named(leaver.name)})
	desired := func() int { return nodeIn(r.status(), stuck.name).Desired }
	if r.world.RunFor(20 * time.Second); desired() == 0 {
		t.Fatal("a target that only waits for its turn has been given up")
	}
	stuck.fetchIsStuck = true
	r.until("the target is given up", 5*time.Second, func() bool { return desired() == 0 })
	stuck.fetchIsStuck = false
	for _, g := range r.byNum {
		g.waits = false
	}
	if r.converge(10 * time.Second); desired() != 0 {
		t.Errorf("it has %d copies straight after the drain", desired())
	}
	r.until("it gets its share", 2*time.Minute, func() bool { return desired() >= 25 })
}

func TestATargetThatStallsOneMoveLosesTheOthersToo(t *testing.T) {
	r := newRig(t, 1, 3, 3)
	r.declare(60)
	for _, g := range r.byNum {
		g.waits = g.id != ident.MetaGroup
	}
	leaver := r.bystander()
	slow, sound := r.add(leaver.rack), r.add(leaver.rack)
	r.world.RunFor(3 * time.Second)
	sound.do(meta.Drain{Selection: named(leaver.name)})
	r.world.RunFor(3 * time.Second)
	queues := r.queues(meta.QueueQuery{}).Queues
	first := queues[slices.IndexFunc(queues, func(q meta.QueueStatus) bool { return slices.Contains(q.Record.Desired, slow.id()) })]
	g := r.byNum[first.Record.Group]
	g.stalledBy = slow.id()
	g.leader.feed.Changed(g.id)
	r.until("the target is given up", 3*time.Second, func() bool { return nodeIn(r.status(), slow.name).Desired == 0 })
}
