package core

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/verdict"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/raft/cold"
)

// coldBacklog declares a queue, and gives it so many messages of 256 KiB, which all reach its cold files.
func (r *rig) coldBacklog(count int) (*meta.Queue, []string) {
	bodies := numbered(strings.Repeat("x", 256<<10), count)
	return r.backlog(bodies), bodies
}

func withSmallFiles(c *Config) { c.FileBlocks = 64 }

func (r *rig) statusOf(via, n *machine) meta.NodeStatus {
	nodes := call(r, via, via.Feed.Status).Nodes
	return nodes[slices.IndexFunc(nodes, func(s meta.NodeStatus) bool { return s.Name == n.name })]
}

func (r *rig) coldFiles(n *machine) []string {
	names, err := n.disk.List(cold.Directory)
	r.must(err)
	return names
}

// rotInode makes every call on a file fail, as ext4 does when its inode has a wrong checksum.
func rotInode(n *machine, file string) {
	n.disk.Intercept(func(_ memdisk.Op, name string) error {
		if name == cold.Directory+"/"+file {
			return syscall.EBADMSG
		}
		return nil
	})
}

// hangWork lets no work off the loop end that touches a file with some text in its name.
func hangWork(n *machine, text string) {
	isHit := false
	n.disk.Watch(func(_ memdisk.Op, name string) { isHit = isHit || strings.Contains(name, text) })
	n.loop.DoneDelay = func(work func()) time.Duration {
		isHit = false
		if work(); isHit {
			return time.Hour
		}
		return 0
	}
}

func (r *rig) beginDrain(via, leaver *machine) {
	r.do(via, meta.Drain{Selection: meta.Selection{Nodes: []string{leaver.name}}})
}

func TestTheDrainOfANodeThatCannotDeleteAFileEndsAsNotErased(t *testing.T) {
	r := newRig(t, 1, 4, withSmallFiles)
	q, _ := r.coldBacklog(24)
	holders, _ := r.holders(q.Group)
	leaver, via := holders[0], holders[1]
	rotten := r.coldFiles(leaver)[0]
	rotInode(leaver, rotten)
	r.beginDrain(via, leaver)
	r.RunFor(12 * time.Second)
	if s := r.statusOf(via, leaver); s.State != meta.Drained.String() || !s.NotErased {
		t.Fatalf("the leaver is %s, and NotErased is %v", s.State, s.NotErased)
	}
	if left := r.coldFiles(leaver); !slices.Equal(left, []string{rotten}) {
		t.Errorf("it keeps %v, although only one file cannot be deleted", left)
	}

	leaver.disk.Intercept(nil)
	r.RunFor(5 * time.Second)
	if self, _ := leaver.Self(); r.statusOf(via, leaver).NotErased || !self.Erased {
		t.Error("nothing notes that it has erased its files after all")
	}
}

func TestTheDrainOfANodeWhoseCatalogHangsEndsAndNamesTheDisk(t *testing.T) {
	r := newRig(t, 1, 4)
	q, _ := r.coldBacklog(4)
	holders, _ := r.holders(q.Group)
	leaver, via := holders[0], holders[1]
	hangWork(leaver, ".catalog")
	r.client(via, q).publish("one more")
	r.beginDrain(via, leaver)
	if r.RunFor(10 * time.Second); r.statusOf(via, leaver).SickPart != verdict.Syncs.String() {
		t.Errorf("status does not name its disk: %+v", r.statusOf(via, leaver))
	}
	r.RunFor(25 * time.Second)
	if s := r.statusOf(via, leaver); s.State != meta.Drained.String() || !s.NotErased {
		t.Fatalf("the leaver is %s, and NotErased is %v", s.State, s.NotErased)
	}
}

func TestALeaverWhoseDiskHasStalledIsNamedAsNotErased(t *testing.T) {
	r := newRig(t, 1, 4)
	q := r.declare(r.nodes[0], "q")
	holders, _ := r.holders(q.Group)
	leaver, via := holders[0], holders[1]
	r.stallDisk(leaver, 20*time.Second)
	r.RunFor(5 * time.Second)
	r.beginDrain(via, leaver)
	r.RunFor(10 * time.Second)
	if s := r.statusOf(via, leaver); s.State != meta.Drained.String() || !s.NotErased {
		t.Fatalf("the leaver is %s, and NotErased is %v", s.State, s.NotErased)
	}
	if r.RunFor(30 * time.Second); r.statusOf(via, leaver).NotErased {
		t.Error("it is still named after its disk has gone on")
	}
}

func TestADrainLeavesATargetThatStoresNothingHoweverFastItFetches(t *testing.T) {
	r := newRig(t, 1, 5, func(c *Config) { c.SegmentBytes = 4 << 20 })
	q, _ := r.coldBacklog(300)
	holders, others := r.holders(q.Group)
	leaver, via, target := holders[0], holders[1], others[0]
	spare := meta.Selection{Nodes: []string{others[1].name}}
	target.disk.Intercept(func(_ memdisk.Op, name string) error {
		if strings.HasPrefix(name, cold.Directory+"/") {
			return syscall.EBADMSG
		}
		return nil
	})
	r.do(via, meta.SetMaintenance{Selection: spare, On: true})
	r.do(via, meta.Drain{Selection: meta.Selection{Nodes: []string{leaver.name}}, AllowSharedRacks: true})
	if r.RunUntil(5*time.Second, target.Fill.IsActive) || !target.hasCopy(q.Group) {
		t.Fatal("the target has no copy, or counts what it could not write as stored")
	}
	r.do(via, meta.SetMaintenance{Selection: spare})
	r.RunFor(15 * time.Second)
	if s := r.statusOf(via, leaver); s.State != meta.Drained.String() || target.hasCopy(q.Group) {
		t.Fatalf("the leaver is %s, and the target has a copy: %v", s.State, target.hasCopy(q.Group))
	}
}

func TestAColdFileThatCannotBeOpenedIsRepairedUnderAnotherName(t *testing.T) {
	r := newRig(t, 1, 3, withSmallFiles)
	q, bodies := r.coldBacklog(7)
	for i, n := range r.nodes {
		rotInode(n, r.coldFiles(n)[2*i+1])
	}
	r.expectAll(r.nodes[0], q, bodies)

	alone := r.nodes[1]
	r.await("the repair", func() bool { return alone.Cold.Stats().RepairedBytes > 0 && alone.DamagedCopies() == 0 })
	r.crash(alone)
	r.start(alone)
	r.RunFor(2 * time.Minute)
	if s := r.statusOf(r.nodes[0], alone); s.ScrubbedAt.IsZero() || alone.Disk.Faults() > 0 || alone.Cold.Stats().RepairedBytes > 0 {
		t.Errorf("after a power cut it has had %d faults, and repaired %d bytes again", alone.Disk.Faults(), alone.Cold.Stats().RepairedBytes)
	}
}
