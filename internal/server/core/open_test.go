package core

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/test/known"
)

func TestADrillsNodeBlocksNoPublisherOfTheTrueCluster(t *testing.T) {
	known.Bug(t, "drills-node-blocks-the-true-cluster", `the true cluster blocks its publisher: "\w`)
	r := newRig(t, 1, 3)
	r.declare(r.nodes[0], "q")
	f := &fork{rig: r, restored: slices.Clone(r.nodes)}
	startBackups := backUp(f.restored...)
	f.reboot(3)
	r.crash(r.nodes...)
	putBack := backUp(f.restored...)

	startBackups()
	r.start(f.restored...)
	r.converge(f.restored[0])
	member := r.add(nil)
	r.await("a node joins the drill", member.Joined)
	f.pause()
	r.crash(r.nodes...)

	putBack()
	r.start(f.restored...)
	r.converge(f.restored[0])
	if !r.sendThrough(f.restored[0], "q").confirmed {
		t.Fatal("nothing is confirmed even before the drill's node starts")
	}
	r.start(member)
	r.RunFor(time.Minute)
	if m := r.sendThrough(f.restored[0], "q"); !m.confirmed {
		t.Errorf("the true cluster blocks its publisher: %q", m.blocked)
	}
}
