package multiraft

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/raft/member"
)

// blackout stops every node at once, and leaves n with an earlier state of its disk.
func (c *testCluster) blackout(n *testNode, disk *memdisk.Disk) {
	for _, node := range c.nodes {
		c.crash(node)
	}
	c.RunFor(time.Second) // A frame still on its way would show n a mark.
	n.disk = disk
	clear(c.cut)
	c.net.Lose = func(_, _ string) bool { return false }
}

// awaitSync returns once all that n has written is durable.
func (c *testCluster) awaitSync(n *testNode) {
	c.Helper()
	synced := false
	n.log.Sync(func() { synced = true })
	c.await("its sync", time.Second, func() bool { return synced })
}

// A whole move, and entries after it, fit between the copying of the leader's disk
// and a blackout. Of the voters that this disk knows, one heard nothing of it all and
// the other has erased its copy. Only the one that it takes for a learner can tell.
func TestAnOldDiskFromBeforeAMoveAsksItsLearner(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		l, laggard, leaves, joins := c.leader(), c.nodes[1], c.nodes[2], c.nodes[3]
		successor := c.addLearner(joins)
		c.commit(1, 10) // It stores the commit index, so every disk knows of the learner.
		c.RunFor(time.Second)
		c.cut[laggard.addr] = true
		c.RunFor(3 * time.Second)
		old := l.disk.Clone()
		c.change(member.Change{Op: member.Demote, Replica: 3, Successor: successor})
		c.change(member.Change{Op: member.Promote, Replica: successor})
		c.change(member.Change{Op: member.Remove, Replica: 3})
		c.await("erasure", time.Second, func() bool { return leaves.group() == nil })
		c.awaitSync(leaves)
		c.commit(20, 10)
		want := c.bodies(l)
		c.blackout(l, old)
		for _, n := range c.nodes {
			c.start(n)
		}
		c.RunFor(0)
		if m, known := l.group().Config().Find(successor); !known || m.Voter || m.Reserve || leaves.group() != nil {
			c.Fatal("the scene is not set")
		}
		c.await("a leader", time.Minute, func() bool { return c.findLeader() != nil })
		if l.oldDisk {
			c.Fatal("the scene is not set: a mark gave the disk away")
		}
		if got := c.bodies(c.leader()); !slices.Equal(got, want) {
			c.Fatalf("%d of %d committed entries survived", len(got), len(want))
		}
		c.agree(l, laggard, joins)
	})
}

// The leader's last entry reaches the learner's disk and no other, not even its own.
// The voters hold out for its log if it answers, so then it has to lead for a moment.
// If it stays away, no answer is sound, and they wait for it until an operator gives it up.
func TestALearnerWithTheLongestLogDoesNotDelayAnElection(t *testing.T) {
	for name, returns := range map[string]bool{"it answers first": true, "it stays away": false} {
		t.Run(name, func(t *testing.T) {
			seeds(t, 4, func(c *testCluster) {
				l, voters, learner := c.leader(), c.nodes[:3], c.nodes[3]
				c.addLearner(learner)
				c.commit(5, 10)
				c.RunFor(3 * time.Second)
				unsynced := l.disk.Clone()
				c.net.Lose = func(from, to string) bool { return from == l.addr && to != learner.addr }
				c.must(l.group().Propose([]byte("only the learner has this")))
				c.RunFor(50 * time.Millisecond)
				c.blackout(l, unsynced)
				if returns {
					c.start(learner)
				}
				for _, n := range voters {
					c.RunFor(time.Second) // Those already up hear the learner before the last voter.
					if c.start(n); n.group().LastIndex() >= learner.group().LastIndex() {
						c.Fatal("the scene is not set")
					}
				}
				if !returns {
					c.expectWaitFor(learner, voters...)
					for _, n := range voters {
						n.evidence.Waive(learner.id())
					}
				}
				c.commit(1, 10)
				c.agree(voters...)
				if got, want := len(c.bodies(l)), map[bool]int{false: 6, true: 7}[returns]; got != want {
					c.Fatalf("%d entries, not %d", got, want)
				}
			})
		})
	}
}

// Another disk at a member's address is not that member, however long it runs there.
func TestARestartedCopyWaitsForAReplacedDisk(t *testing.T) {
	for name, returns := range map[string]bool{"until it answers": true, "until a waiver": false} {
		t.Run(name, func(t *testing.T) {
			seeds(t, 3, func(c *testCluster) {
				c.commit(5, 10)
				want := c.bodies(c.leader())
				gone, n := c.nodes[1], c.nodes[2]
				c.crash(gone)
				c.crash(n)
				standIn := &testNode{addr: gone.addr, disk: memdisk.New()}
				c.start(standIn)
				c.start(n)
				if c.RunFor(10 * time.Minute); n.group().takesPart() || !n.awaits(gone) {
					c.Fatal("it did not wait for a voter that may yet return")
				}
				if returns {
					c.kill(standIn)
					c.start(gone)
				} else {
					n.evidence.Waive(gone.id())
				}
				c.await("rejoining", 5*time.Second, n.group().takesPart)
				c.survive(want, n)
				if newEra := member.Era(n.group().Term()) > 0; newEra == returns {
					c.Fatalf("an era has begun: %v", newEra)
				}
				c.commit(1, 10)
			})
		})
	}
}

// As before a move, but the disk of the voter that left is gone, and an operator has given
// it up. The learner must still be waited for, although it starts a second late.
func TestAnOldDiskWaitsForItsLearnerIfAVoterHasAnotherDisk(t *testing.T) {
	afterAMoveAndAWipe(t, true)
}

// The same, but no disk that answers has ever heard of the learner. Only the metadata has.
func TestAnOldDiskSearchesTheMetadatasHoldersIfAVoterHasAnotherDisk(t *testing.T) {
	afterAMoveAndAWipe(t, false)
}

func afterAMoveAndAWipe(t *testing.T, learnerKnown bool) {
	seeds(t, 4, func(c *testCluster) {
		l, laggard, leaves, joins := c.leader(), c.nodes[1], c.nodes[2], c.nodes[3]
		successor := l.group().Config().NextReplica
		if learnerKnown {
			c.addLearner(joins)
		}
		c.commit(1, 10)
		c.RunFor(time.Second)
		c.cut[laggard.addr] = true
		c.RunFor(3 * time.Second)
		old := l.disk.Clone()
		if !learnerKnown {
			c.addLearner(joins)
		}
		c.change(member.Change{Op: member.Demote, Replica: 3, Successor: successor})
		c.change(member.Change{Op: member.Promote, Replica: successor})
		c.change(member.Change{Op: member.Remove, Replica: 3})
		c.commit(20, 10)
		want := c.bodies(l)
		c.blackout(l, old)
		for _, n := range []*testNode{l, laggard} {
			c.start(n)
		}
		if c.RunFor(5 * time.Second); c.findLeader() != nil || !l.awaits(leaves) {
			c.Fatal("it does not wait for the disk that is gone")
		}
		for _, n := range []*testNode{l, laggard} {
			n.evidence.Waive(leaves.id())
		}
		c.RunFor(time.Second)
		c.start(joins)
		c.survive(want, l)
	})
}

// expectWaitFor expects the nodes to wait for one that is away, and for no other.
func (c *testCluster) expectWaitFor(away *testNode, nodes ...*testNode) {
	c.Helper()
	c.RunFor(time.Minute)
	for _, n := range nodes {
		if awaited := n.group().Awaited(); len(awaited) != 1 || !n.awaits(away) {
			c.Fatalf("%s is %v and waits for %v, not for %s", n.addr, n.group().Status(), awaited, away.addr)
		}
	}
}

// survive expects a leader soon, which holds exactly want, although no mark exposes old.
func (c *testCluster) survive(want []string, old *testNode) {
	c.Helper()
	c.await("a leader", 10*time.Second, func() bool { return c.findLeader() != nil })
	if old.oldDisk {
		c.Fatal("the scene is not set: a mark gave the disk away")
	}
	if got := c.bodies(c.leader()); !slices.Equal(got, want) {
		c.Fatalf("%d of %d committed entries survived", len(got), len(want))
	}
}

// A leader of two commits an entry with the third voter, which has yet to hear that
// it is one. After the blackout only that copy holds the entry, and it cannot stand.
func TestAVoterThatTakesItselfForALearnerPassesOnItsLog(t *testing.T) {
	for name, order := range map[string][]int{"it starts first": {3, 0, 1}, "it starts last": {0, 1, 3}} {
		t.Run(name, func(t *testing.T) {
			seeds(t, 4, func(c *testCluster) {
				l, other, third := c.leader(), c.nodes[1], c.nodes[3]
				c.change(member.Change{Op: member.Demote, Replica: 3})
				c.change(member.Change{Op: member.Remove, Replica: 3})
				r := c.addLearner(third)
				c.commit(1, 10)
				c.RunFor(3 * time.Second)
				old, want := l.disk.Clone(), append(c.bodies(l), "x")
				c.propose(member.Change{Op: member.Promote, Replica: r})
				c.RunFor(0)
				c.net.Lose = func(from, to string) bool { return from == l.addr && to != third.addr }
				c.must(l.group().Propose([]byte("x")))
				c.RunFor(0)
				c.net.Lose = func(from, _ string) bool { return from == l.addr }
				c.await("commit", time.Second, func() bool { return len(l.group().machine.(*keeper).live) == 2 })
				if third.group().members.isVoter() || other.group().LastIndex() >= third.group().LastIndex() {
					c.Fatal("the scene is not set")
				}
				c.blackout(l, old)
				for _, i := range order {
					c.start(c.nodes[i])
					c.RunFor(time.Second)
				}
				c.survive(want, l)
			})
		})
	}
}

// The restarted voter holds out for the learner's log, and is so far behind that it
// needs a snapshot of it.
func TestACaretakerCanSendASnapshot(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		l, stays, restarts, learner := c.leader(), c.nodes[1], c.nodes[2], c.nodes[3]
		c.addLearner(learner)
		c.commit(1, 10)
		c.RunFor(3 * time.Second)
		c.crash(restarts)
		c.change(member.Change{Op: member.Adopt})
		for range 10 {
			c.commit(10, 1000)
			c.RunFor(time.Second)
		}
		want := append(c.bodies(l), "x")
		c.net.Lose = func(from, to string) bool { return from == l.addr && to != learner.addr }
		c.must(l.group().Propose([]byte("x")))
		c.RunFor(50 * time.Millisecond)
		c.crash(l)
		c.start(restarts)
		restarts.evidence.Waive(l.id())
		if learner.group().stream.FirstIndex() <= restarts.group().LastIndex()+1 || stays.group().LastIndex() >= learner.group().LastIndex() {
			c.Fatal("the scene is not set")
		}
		c.survive(want, restarts)
	})
}
