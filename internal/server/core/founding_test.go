package core

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/net/peer/memnet"
	"github.com/drover-mq/drover/test/known"
)

func joining(seeds ...string) func(*Config) { return func(c *Config) { c.Seeds = seeds } }

// add starts a further machine.
func (r *rig) add(flags func(*Config)) *machine {
	n := &machine{name: fmt.Sprint("n", len(r.nodes)), disk: memdisk.New(), flags: flags}
	r.nodes = append(r.nodes, n)
	r.start(n)
	return n
}

func (r *rig) tryInit(n *machine) (bool, error) {
	return attempt(r, n, func(done func(bool, error)) { n.Init(meta.User{Name: "admin"}, done) })
}

func TestInitFoundsNothingWhileASeedIsSilent(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		n := r.nodes[0]
		r.crash(n)
		n.disk, n.flags, r.island = memdisk.New(), joining("n0", "n1", "n2"), map[string]bool{n.name: true}
		r.start(n)
		if founded, err := r.tryInit(n); founded || err == nil || !strings.Contains(err.Error(), "n1, n2") {
			r.Fatalf("init returned %t and %v", founded, err)
		}
		r.After(3*time.Second, func() { r.island = nil })
		if founded, err := r.tryInit(n); founded || err != nil {
			r.Fatalf("once the seeds answered, init returned %t and %v", founded, err)
		}
		r.await("the node joins", n.Joined)
	})
}

// The founder has an anchor, and names only itself in --join. Its operator changes that only if the cluster refuses to grow.
func TestInitFoundsNothingOnTheReplacementOfAFounderThatNamesOnlyItself(t *testing.T) {
	r := newWorld(t, 1)
	seeds := []string{"n0"}
	n := r.add(func(c *Config) { c.Seeds, c.Memory, c.Anchor = seeds, r.net.Memory("marks"), memnet.NewAnchor() })
	_, err := r.tryInit(n)
	r.must(err)
	second, third := r.add(nil), r.add(nil)
	if r.RunFor(time.Minute); !second.Joined() {
		r.stop(n)
		seeds = []string{"n0", "n1"}
		r.start(n)
	}
	r.await("all join", func() bool { return second.Joined() && third.Joined() })
	r.converge(n)

	r.crash(n)
	n.disk, n.flags, r.island = memdisk.New(), joining(seeds...), map[string]bool{n.name: true}
	r.start(n)
	if founded, _ := r.tryInit(n); founded {
		t.Fatal("a second cluster was founded")
	}
}

// The founder's only other seed is a name of its own that does not resolve for now. The same line must found a cluster once it does.
func TestASeedThatIsSilentDoesNotLetAClusterOfOneGrow(t *testing.T) {
	r := newWorld(t, 1)
	founder := r.add(joining("n0"))
	_, err := r.tryInit(founder)
	r.must(err)
	r.converge(founder)
	r.stop(founder)
	founder.flags = func(c *Config) { c.Seeds, c.TrustDisk = []string{"n2"}, true }
	r.start(founder)
	second := r.add(joining("n0"))
	if r.RunFor(time.Minute); second.Joined() {
		t.Fatal("the cluster has grown, though no seed is known to be another node")
	}
	r.add(joining("n1")) // This one turns out to be another, and does not ask the founder.
	r.await("the second node joins", second.Joined)
}

func TestInitAtSeveralNodesAtOnceFoundsOneCluster(t *testing.T) {
	for _, seeds := range [][]string{{"n0", "n1", "n2"}, {"n0"}} {
		for seed := range uint64(12) {
			r := newWorld(t, seed)
			for range 3 {
				r.add(joining(seeds...))
			}
			r.RunFor(2 * time.Second)
			founders, answers := 0, 0
			for _, n := range r.nodes {
				n.loop.Post(func() {
					n.Init(meta.User{Name: "admin"}, func(founded bool, err error) {
						r.must(err)
						if answers++; founded {
							founders++
						}
					})
				})
			}
			r.await("the answers", func() bool { return answers == 3 })
			if founders != 1 {
				t.Fatalf("with the seeds %v, %d nodes have founded a cluster", seeds, founders)
			}
			if n := r.nodes[0]; len(seeds) == 1 && n.Raft.Replica(ident.MetaGroup) != nil { // Its cluster does not grow until it names others.
				r.stop(n)
				n.flags = func(c *Config) { c.Seeds, c.TrustDisk = []string{"n0", "n1"}, true }
				r.start(n)
			}
			r.await("all join", func() bool { return !slices.ContainsFunc(r.nodes, func(n *machine) bool { return !n.Joined() }) })
		}
	}
}

func TestAClusterDoesNotGrowUntilItsFounderCouldKnowToWait(t *testing.T) {
	r := newWorld(t, 1)
	founder := r.add(joining("n0"))
	_, err := r.tryInit(founder)
	r.must(err)
	r.converge(founder)
	restore := backUp(founder)
	second := r.add(joining("n0"))
	_, err = attempt(r, second, second.Feed.Status)
	if second.Joined() || err == nil || !strings.Contains(err.Error(), "restart it with a --join that names other nodes") {
		t.Fatalf("the second node was not refused: %v", err)
	}

	r.stop(founder)
	founder.flags = func(c *Config) { c.Seeds, c.TrustDisk = []string{"n0", "n1"}, true } // Only the process restarts.
	r.start(founder)
	founder.flags = joining("n0", "n1")
	r.add(joining("n0"))
	r.await("all join", func() bool { return second.Joined() && r.nodes[2].Joined() })
	r.converge(founder)
	r.crash(r.nodes...)
	restore()
	r.start(founder)
	if r.RunFor(time.Minute); founder.Raft.Replica(ident.MetaGroup).Leading() {
		t.Fatal("the founder's old disk serves alone")
	}
}

// The founder's machine reboots with a --join that names the nodes which are to join it.
func TestARebootedFounderGoesOnOnceTwoNewcomersHaveAnswered(t *testing.T) {
	eachSeed(t, 1, func(r *rig) {
		founder := r.nodes[0]
		r.stop(founder)
		founder.flags = joining("n0", "n1", "n2")
		r.start(founder)
		first := r.add(nil)
		if r.RunFor(time.Minute); first.Joined() {
			r.Fatal("the founder has not waited for a silent seed")
		}
		r.await("the newcomers join", r.add(nil).Joined)
	})
}

// turnAwayAndReboot has a lone founder refuse a newcomer, and then stop, to start with that one in its --join.
func (r *rig) turnAwayAndReboot() (founder, second *machine) {
	founder = r.add(joining("n0"))
	_, err := r.tryInit(founder)
	r.must(err)
	r.converge(founder)
	second = r.add(joining("n0"))
	if r.RunFor(5 * time.Second); second.Joined() {
		r.Fatal("the second node was not refused")
	}
	r.stop(founder)
	founder.flags = joining("n0", "n1")
	return founder, second
}

func TestARebootedFounderGoesOnWithTheNewcomerThatItHadTurnedAway(t *testing.T) {
	r := newWorld(t, 1)
	founder, second := r.turnAwayAndReboot()
	r.start(founder)
	r.await("the newcomer joins", second.Joined)
}

func TestARebootedFounderGoesOnWithANewcomerThatHasRestartedToo(t *testing.T) {
	known.Bug(t, "founder-waits-for-a-restarted-newcomer", "the newcomer joins")
	r := newWorld(t, 1)
	founder, second := r.turnAwayAndReboot()
	r.crash(second)
	r.start(founder, second)
	r.await("the newcomer joins", second.Joined)
}

// The run in between may have let others join.
func TestANewcomerThatWasTurnedAwaySpeaksOnlyForTheFoundersNextRun(t *testing.T) {
	r := newWorld(t, 1)
	founder, second := r.turnAwayAndReboot()
	id, refusing := founder.Mesh.Self(), founder.Mesh.Boot()
	r.start(founder)
	r.await("the newcomer hears the next run", func() bool { return second.Mesh.BootOf(id) > refusing })
	r.crash(founder)
	r.start(founder)
	if r.RunFor(time.Minute); second.Joined() {
		t.Fatal("the founder has not waited")
	}
}

// One newcomer may be a member that has lost its disk, so only an operator can say that the founder's disk is current.
func TestARebootedFounderWithOneNewcomerGoesOnByAWaiver(t *testing.T) {
	eachSeed(t, 1, func(r *rig) {
		founder := r.nodes[0]
		r.stop(founder)
		founder.flags = joining("n0", "n1")
		r.start(founder)
		second := r.add(nil)
		if r.RunFor(10 * time.Second); second.Joined() {
			r.Fatal("the founder has not waited")
		}
		r.proceedWithoutNamed(founder, "n1")
		r.await("the newcomer joins", second.Joined)
	})
}

func TestAPowerCutBeforeTheLastSeedHasJoinedNeedsNoOperator(t *testing.T) {
	for seed := range uint64(12) {
		r := newWorld(t, seed)
		for range 3 {
			r.add(joining("n0", "n1", "n2"))
		}
		founder, early, late := r.nodes[0], r.nodes[1], r.nodes[2]
		founder.loop.Post(func() { founder.Init(meta.User{Name: "admin"}, func(bool, error) { late.cut = true }) })
		r.await("one node joins", early.Joined)
		r.crash(r.nodes...)
		if keepsItsDisk := seed%2 == 0; keepsItsDisk {
			r.start(r.nodes...)
			r.await("the last node joins", late.Joined)
			continue
		}
		late.disk = memdisk.New()
		r.start(r.nodes...)
		if r.RunFor(time.Minute); late.Joined() {
			r.Fatal("an empty disk has ended the wait")
		}
	}
}

// The pair may have served for long since, and nobody else can tell.
func TestASupporterThatGoesBackWithItsFounderDoesNotEndTheWait(t *testing.T) {
	r := newWorld(t, 1)
	founder, other := r.add(joining("n0", "n1")), r.add(joining("n0", "n1"))
	var backups []*memdisk.Disk
	founder.loop.Post(func() {
		founder.Init(meta.User{Name: "admin"}, func(bool, error) { backups = []*memdisk.Disk{founder.disk.Clone(), other.disk.Clone()} })
	})
	r.await("the other node joins", other.Joined)
	r.crash(founder, other)
	founder.disk, other.disk = backups[0], backups[1]
	r.start(founder, other)
	if r.RunFor(time.Minute); founder.Raft.Replica(ident.MetaGroup).Leading() {
		r.Fatal("the founder serves from its old disk")
	}
}

func TestInitCanBeRepeatedIfAPowerCutTookTheFirstBack(t *testing.T) {
	for seed := range uint64(12) {
		r := newWorld(t, seed)
		for range 3 {
			r.add(joining("n0", "n1", "n2"))
		}
		founder := r.nodes[0]
		r.RunFor(2 * time.Second)
		founder.disk.Intercept(func(memdisk.Op, string) error { return syscall.EIO })
		founder.loop.Post(func() { founder.Init(meta.User{Name: "admin"}, func(bool, error) { r.Fatal("init has answered") }) })
		r.RunFor(time.Second)
		r.crash(founder)
		founder.disk.Intercept(nil)
		r.start(founder)
		if founded, err := r.tryInit(founder); !founded {
			r.Fatalf("the second init founded nothing, and returned %v", err)
		}
		r.await("the others join", r.nodes[2].Joined)
	}
}

func TestOneEmptyDiskAtASeedDoesNotEndTheFoundersWait(t *testing.T) {
	eachSeed(t, 1, func(r *rig) {
		founder := r.nodes[0]
		r.stop(founder)
		founder.flags = joining("n0", "n1")
		r.start(founder)
		r.add(nil)
		if r.RunFor(time.Minute); founder.Raft.Replica(ident.MetaGroup).Leading() {
			r.Fatal("the founder serves alone")
		}
	})
}

func TestTheLateJoinOfADeadProcessDoesNotTakeTheNameOfItsSuccessor(t *testing.T) {
	eachSeed(t, 4, func(r *rig) {
		leader := r.metadataLeader()
		_, others := r.holders(ident.MetaGroup)
		n := others[0]
		claim, _ := n.Self()
		claim.Versions = n.config.Versions

		// The frame is the last that the old process sends, and is held up until its successor has joined.
		var late [][]byte
		r.crash(n)
		r.start(n)
		r.await("a second run", n.Joined)
		claim.Boot = n.Mesh.Boot()
		leader.port.Receiver = holdingReceiver{leader.Mesh, &late}
		n.loop.Post(func() {
			n.Mesh.Send(leader.Mesh.Self(), peer.ToController, meta.Encode(protocol.ToController{Subscribe: &claim, Joined: true}))
		})
		r.RunFor(20 * time.Millisecond)
		r.crash(n)
		r.RunFor(20 * time.Millisecond)
		leader.port.Receiver = leader.Mesh
		n.disk = memdisk.New()
		r.start(n)
		r.await("the successor joins", n.Joined)
		r.RunFor(time.Second)
		for _, frame := range late {
			leader.loop.Post(func() { leader.Mesh.Receive(frame) })
		}
		for range 100 {
			r.RunFor(50 * time.Millisecond)
			if old, _ := leader.Feed.Cluster().Node(claim.ID); !old.Superseded {
				r.Fatal("the dead process has taken its name back")
			}
		}
	})
}

// holdingReceiver keeps the frames that arrive.
type holdingReceiver struct {
	*peer.Mesh
	frames *[][]byte
}

func (h holdingReceiver) Receive(frame []byte) { *h.frames = append(*h.frames, slices.Clone(frame)) }

// The two disks are just those of TestARebootedFounderGoesOnWithANewcomerThatHasRestartedToo.
func TestAFounderAndItsNewcomerFromBackupsBeginNoSecondHistory(t *testing.T) {
	r := newWorld(t, 1)
	founder, second := r.turnAwayAndReboot()
	r.crash(second)
	restore := backUp(founder, second)
	r.start(founder, second)
	if r.RunFor(10 * time.Second); !second.Joined() {
		r.proceedWithoutNamed(founder, "n1")
	}
	for range 3 {
		r.await("another node joins", r.add(joining("n0", "n1")).Joined)
	}
	r.converge(founder)
	r.client(founder, r.declare(founder, "q")).publish("confirmed")

	r.crash(r.nodes...)
	restore()
	r.start(founder, second)
	if r.RunFor(time.Minute); second.Joined() {
		t.Fatal("two old disks of five serve without the queue")
	}
}

func TestTheFounderMayFailAsSoonAsInitHasReturned(t *testing.T) {
	for seed := range uint64(20) {
		r, seeds := newWorld(t, seed), []string{"n0", "n1", "n2", "n3", "n4"}[:3+seed%3]
		for range seeds {
			r.add(joining(seeds...))
		}
		founder := r.nodes[0]
		_, err := r.tryInit(founder)
		r.must(err)
		call(r, founder, func(done func(bool, error)) { founder.AwaitFounders(func() { done(true, nil) }) })
		r.crash(founder)
		r.do(r.nodes[1], meta.PutUser{User: meta.User{Name: "next"}})
	}
}
