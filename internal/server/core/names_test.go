package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

func named(n *machine) meta.Selection { return meta.Selection{Nodes: []string{n.name}} }

// namesake starts another machine under n's name.
func (r *rig) namesake(n *machine) *machine {
	other := &machine{name: "elsewhere", disk: memdisk.New(), flags: func(c *Config) { c.Name = n.name }}
	r.nodes = append(r.nodes, other)
	r.start(other)
	return other
}

// record is what the first node knows of n's disk. It is zero if that has never joined.
func (r *rig) record(n *machine) meta.Node {
	record, _ := r.nodes[0].Feed.Cluster().Node(n.Mesh.Self())
	return record
}

func TestARemovedNodeStaysRemovedOnAnyDisk(t *testing.T) {
	r := newRig(t, 1, 6)
	via, n := r.nodes[0], r.nodes[5]
	r.crash(n)
	r.drain(via, n)
	r.do(via, meta.Remove{Selection: named(n)})

	n.disk = memdisk.New()
	r.start(n)
	r.RunFor(10 * time.Second)
	if state := r.record(n).State; state != meta.Removed {
		t.Fatalf("with an empty disk it is %v", state)
	}

	r.do(via, meta.Admit{Selection: named(n)})
	if !r.record(n).Open() {
		t.Fatalf("once admitted it is %+v", r.record(n))
	}
}

func TestARemovedNameCanBeAdmittedBeforeItsNodeStarts(t *testing.T) {
	r := newRig(t, 1, 6)
	via, old := r.nodes[0], r.nodes[5]
	r.crash(old)
	r.drain(via, old)
	r.do(via, meta.Remove{Selection: named(old)})
	r.do(via, meta.Admit{Selection: named(old)})

	successor := r.namesake(old)
	r.RunFor(3 * time.Second)
	r.start(old)
	r.RunFor(3 * time.Second)
	if !successor.Joined() || !r.record(successor).Open() || r.record(old).State != meta.Removed {
		t.Fatalf("the new machine is %+v, and the old one %+v", r.record(successor), r.record(old))
	}
}

func TestAStrayDoesNotTakeTheNameOfANodeThatIsAway(t *testing.T) {
	r := newRig(t, 1, 6)
	r.crash(r.nodes...)
	for _, n := range r.nodes {
		n.flags = func(c *Config) { c.RepairAfter = 5 * time.Second }
	}
	r.start(r.nodes...)
	r.converge(r.nodes[0])
	via, n := r.nodes[0], r.nodes[5]
	stray := r.namesake(n)
	r.RunFor(5 * time.Second)

	r.crash(n, stray)
	r.start(stray)
	r.await("the node is given up for lost", func() bool { return r.record(n).Lost })
	r.RunFor(10 * time.Second)
	r.start(n)
	r.RunFor(3 * time.Second)
	if stray.Joined() || !r.record(n).Open() {
		t.Fatalf("the stray is %+v, and the real node %+v", r.record(stray), r.record(n))
	}

	r.crash(n)
	r.RunFor(2 * time.Second)
	r.do(via, meta.Admit{Selection: named(n)})
	r.await("the admitted stray joins", stray.Joined)
}

func TestANamesakeThatStartsDuringARestartWaits(t *testing.T) {
	r := newRig(t, 1, 6)
	n := r.nodes[5]
	r.crash(n)
	other := r.namesake(n)
	r.RunFor(20 * time.Second)
	r.start(n)
	r.RunFor(3 * time.Second)
	if other.Joined() || !r.record(n).Open() {
		t.Fatalf("the namesake is %+v, and the real node %+v", r.record(other), r.record(n))
	}
}

func TestAnEmptyDiskAtTheSameAddressTakesTheNameAtOnce(t *testing.T) {
	r := newRig(t, 1, 7)
	_, others := r.holders(ident.MetaGroup)
	n := others[0]
	r.crash(n)
	n.disk = memdisk.New()
	r.start(n)
	if r.RunFor(200 * time.Millisecond); !n.Joined() || !r.record(n).Open() {
		t.Fatalf("it is %+v", r.record(n))
	}
}

func TestAMistypedRackMakesNoNewRack(t *testing.T) {
	r := newRig(t, 1, 6)
	via, n := r.nodes[0], r.nodes[5]
	r.crash(n)
	n.flags = func(c *Config) { c.Rack = "typo" }
	r.start(n)
	r.await("it joins", n.Joined)
	r.RunFor(time.Second)
	if rack := r.record(n).Rack; rack != "n5" {
		t.Fatalf("it is in rack %q", rack)
	}

	r.do(via, meta.Admit{Selection: named(n)})
	if rack := r.record(n).Rack; rack != "typo" {
		t.Fatalf("once admitted it is in rack %q", rack)
	}
}

func TestAReplacedMachineThatReturnsHearsOfItAndGivesUpItsCopies(t *testing.T) {
	r := newRig(t, 1, 6)
	via, old := r.nodes[0], r.nodes[5]
	r.do(via, meta.PutUser{User: meta.User{Name: "leaver"}})
	for i := range 10 {
		r.declare(via, fmt.Sprint("q", i))
	}
	r.crash(old)
	r.RunFor(3 * time.Second)
	r.do(via, meta.Admit{Selection: named(old)})
	r.await("the spare joins", r.namesake(old).Joined)
	r.do(via, meta.DeleteUser{Name: "leaver"}) // The replaced machine does not hold that up.

	r.start(old)
	r.await("the old machine knows what it is, and holds nothing", func() bool {
		self, _ := old.Self()
		return old.Joined() && self.Superseded && len(old.Raft.Replicas()) == 0
	})
	if _, known := old.Feed.Cluster().User("leaver"); known {
		t.Error("it still knows a deleted user")
	}
}
