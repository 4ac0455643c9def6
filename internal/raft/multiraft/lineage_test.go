package multiraft

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/rejoin"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// rollBackAMajority leaves entries that were committed on the third node alone, and cuts
// it off. The other two forget them, and so does everything that could expose that.
func (c *testCluster) rollBackAMajority(entries int) (dissenter *testNode) {
	majority, dissenter := c.nodes[:2], c.nodes[2]
	c.commit(1, 10)
	c.RunFor(3 * time.Second)
	old := []*memdisk.Disk{majority[0].disk.Clone(), majority[1].disk.Clone()}
	c.commit(entries, 10)
	c.RunFor(time.Second)
	c.cut[dissenter.addr] = true
	for i, n := range majority {
		c.crash(n)
		n.disk = old[i]
	}
	c.RunFor(time.Second) // A frame still on its way would show them a mark.
	for _, n := range majority {
		c.start(n)
		n.evidence.Waive(dissenter.id())
	}
	return dissenter
}

func TestACopyWithAnotherHistoryStops(t *testing.T) {
	for name, since := range map[string]int{"it is longer": 1, "it is shorter": 30, "it needs a snapshot": 3000} {
		t.Run(name, func(t *testing.T) {
			seeds(t, 3, func(c *testCluster) {
				dissenter := c.rollBackAMajority(10)
				held := c.bodies(dissenter)
				c.commit(since, 20)
				c.RunFor(3 * time.Second)
				clear(c.cut)
				c.await("it stops", 5*time.Second, dissenter.group().Diverged)
				c.await("the leader knows", 5*time.Second, func() bool { return c.leader().group().Health(3).Lost })

				before := c.messages()
				if c.RunFor(time.Minute); c.messages()-before > 20 {
					c.Fatalf("%d messages in a quiet minute", c.messages()-before)
				}
				c.awaitSync(dissenter)
				c.crash(dissenter)
				c.start(dissenter)
				if c.RunFor(time.Second); !dissenter.group().Diverged() || len(c.bodies(dissenter)) != len(held) {
					c.Fatalf("a restart left it %v, with %d of its %d entries", dissenter.group().Status(), len(c.bodies(dissenter)), len(held))
				}
			})
		})
	}
}

// The two logs have the same terms at the same indexes, as when a leader's memory goes back.
func TestTheChecksumTellsApartEntriesOfOneTerm(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		c.commit(5, 10)
		c.RunFor(3 * time.Second)
		follower := c.nodes[1].group()
		follower.lineage.hash++
		c.commit(1, 10)
		c.await("it stops", time.Second, follower.Diverged)
	})
}

func TestADivergedCopyIsSetAsideBeforeItIsErased(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		dissenter := c.rollBackAMajority(10)
		c.commit(1, 20)
		c.change(member.Change{Op: member.Demote, Replica: 3})
		c.change(member.Change{Op: member.Remove, Replica: 3})
		clear(c.cut)
		c.await("erasure", time.Minute, func() bool { return dissenter.group() == nil })
		if len(wal.ListAside(dissenter.disk)) != 1 {
			c.Fatal("nothing was set aside")
		}
	})
}

// The operator gave up on a node that had nothing of its own.
func TestACopyThatMissedAnEraButHoldsNothingMoreRejoins(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		away := c.rollBackAMajority(0)
		c.commit(5, 20)
		clear(c.cut)
		c.agree(c.nodes...)
		if away.group().Status() != rejoin.Active {
			c.Fatalf("it is %v", away.group().Status())
		}
	})
}

// It has an entry that the others lack, and cannot know whether that was ever committed.
func TestATailBeyondTheForkIsSetAsideAndTheCopyCarriesOn(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		away := c.leader()
		c.RunFor(3 * time.Second)
		c.cut[away.addr] = true
		c.must(away.group().Propose([]byte("only it has this")))
		c.RunFor(100 * time.Millisecond)
		for _, n := range c.nodes[1:] {
			c.crash(n)
			c.start(n)
			n.evidence.Waive(away.id())
		}
		c.commit(5, 20)
		clear(c.cut)
		c.agree(c.nodes...)
		if len(wal.ListAside(away.disk)) != 1 || away.group().Diverged() {
			c.Fatalf("set aside %v, and is %v", wal.ListAside(away.disk), away.group().Status())
		}
	})
}

// The copy's log ends two eras ago, and has nothing that the group lacks.
func TestACopyThatMissedSeveralErasCarriesOn(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		away := c.leader()
		c.commit(5, 20)
		c.RunFor(3 * time.Second)
		c.cut[away.addr] = true
		for range 2 {
			for _, n := range c.nodes[1:] {
				c.crash(n)
				c.start(n)
				n.evidence.Waive(away.id())
			}
			c.commit(5, 20)
			c.RunFor(time.Second)
		}
		clear(c.cut)
		c.agree(c.nodes...)
		if eras := len(away.group().lineage.forks); eras < 2 || away.group().Diverged() {
			c.Fatalf("it has been through %d later eras, and is %v", eras, away.group().Status())
		}
	})
}

// A restarted voter need not wait for one that it had suspended, unless its disk is from before that.
func TestASuspensionExcusesOnlyWhatFollowsIt(t *testing.T) {
	for _, diskIsOlder := range []bool{false, true} {
		seeds(t, 3, func(c *testCluster) {
			dead, restarts := c.nodes[1], c.nodes[2]
			c.RunFor(time.Second)
			disk := restarts.disk.Clone()
			c.commit(5, 10)
			c.crash(dead)
			c.RunFor(2 * time.Second)
			c.suspend(restarts, dead)
			if !diskIsOlder {
				disk = restarts.disk.Clone()
			}
			c.commit(5, 10)
			c.crash(restarts)
			restarts.disk = disk
			c.start(restarts)
			if c.RunFor(time.Minute); restarts.awaits(dead) != diskIsOlder {
				c.Fatalf("it waits for %v", restarts.group().Awaited())
			}
			if !diskIsOlder {
				c.agree(restarts)
			}
		})
	}
}

// Its leader still counts on what the replica acknowledged.
func TestAReplicaThatItsDiskHasForgottenIsMadeAgain(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		n := c.nodes[3]
		c.awaitSync(n)
		old := n.disk.Clone()
		id := c.addLearner(n)
		c.change(member.Change{Op: member.Promote, Replica: id})
		c.commit(5, 10)
		c.crash(n)
		n.disk = old
		c.start(n)
		c.await("the replica", 5*time.Second, func() bool { return n.group() != nil })
		if n.group().ID() != id || n.group().Status() == rejoin.Active {
			c.Fatalf("replica %d is %v at once", n.group().ID(), n.group().Status())
		}
		c.agree(c.nodes...)
	})
}

func TestADivergedCopyIsSetAsideOnADiskWithNoRoom(t *testing.T) {
	for name, isDeleted := range map[string]bool{"until it is deleted": true, "until there is room to move it": false} {
		t.Run(name, func(t *testing.T) {
			seeds(t, 3, func(c *testCluster) {
				dissenter := c.rollBackAMajority(10)
				c.commit(1, 20)
				c.change(member.Change{Op: member.Demote, Replica: 3})
				c.change(member.Change{Op: member.Remove, Replica: 3})
				dissenter.disk.SetFull(true)
				clear(c.cut)
				c.await("its listing", time.Minute, func() bool { return len(dissenter.Unsaved()) == 1 })
				if c.RunFor(time.Minute); dissenter.group() == nil {
					c.Fatal("it was erased unasked")
				}

				if isDeleted {
					dissenter.loop.Post(dissenter.Unsaved()[0].Delete)
				} else {
					dissenter.disk.SetFull(false)
				}
				c.await("erasure", time.Minute, func() bool { return dissenter.group() == nil })
				if aside := wal.ListAside(dissenter.disk); isDeleted != (len(aside) == 0) {
					c.Fatalf("it has set aside %v", aside)
				}
			})
		})
	}
}
