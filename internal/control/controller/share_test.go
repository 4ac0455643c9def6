package controller_test

import (
	"math"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
)

// Its disk is full of the copies that were replaced, and they take a while to erase.
func TestARepairedNodeThatReturnsGetsItsShareBeforeTheClusterConverges(t *testing.T) {
	r := newRig(t, 1, 6, 3)
	r.declare(300)
	h := r.bystander()
	for _, o := range r.hosts {
		o.diskBytes = 1 << 30
	}
	h.cut = true
	r.until("the repair", 2*repairAfter, func() bool { return nodeIn(r.status(), h.name).Desired == 0 })
	r.converge(5 * time.Second)
	h.cut, h.keepsSpares, h.usedBytes = false, true, 900<<20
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
