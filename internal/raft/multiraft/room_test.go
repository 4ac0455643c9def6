package multiraft

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/raft/member"
)

// fillDisk has another program take all of a disk, and waits until the node knows.
func (c *testCluster) fillDisk(n *testNode) {
	c.RunFor(2 * time.Second) // It allocates its spare files.
	n.disk.SetFull(true)
	c.await("the alarm", 2*time.Second, func() bool { return n.log.Room().Low })
}

func TestOnlyEntriesWithoutMessagesMayUseTheReserve(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		a, b, f := c.leader(), c.nodes[1], c.nodes[2]
		c.commit(1, 100)
		c.fillDisk(f)
		for ; f.log.Room().Accepts(400); c.RunFor(time.Second) {
			for f.log.Room().Accepts(400) {
				c.commit(1, 100)
			}
		}
		c.cut[b.addr] = true
		c.must(a.group().Propose(append([]byte(purgeAll), make([]byte, 10<<10)...)))
		c.await("a large purge", time.Second, func() bool { return a.group().machine.LiveBytes() == 0 })
	})
}

func TestALeaderWithdrawsAnEntryThatNoMajorityHasRoomFor(t *testing.T) {
	for name, harm := range map[string]func(*testCluster, *testNode){
		"the third is full": (*testCluster).fillDisk,
		"the third is dead": (*testCluster).kill,
	} {
		t.Run(name, func(t *testing.T) {
			seeds(t, 3, func(c *testCluster) {
				a, b, f := c.leader(), c.nodes[1], c.nodes[2]
				c.commit(3, 100)
				c.fillDisk(f)
				harm(c, b)
				c.must(a.group().Propose(make([]byte, 200<<10)))
				c.RunFor(3 * time.Second)
				if bodies := c.bodies(c.leader()); len(bodies) != 3 {
					c.Fatalf("the leader has %d entries", len(bodies))
				}
				c.crash(a)
				c.start(a)
				if b.down {
					c.start(b)
				}
				c.RunFor(3 * time.Second)
				c.purge()
			})
		})
	}
}

func TestALeaderKeepsAnEntryThatOnlyAMinorityRefuses(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		a, term := c.leader(), c.leader().group().Term()
		c.fillDisk(c.nodes[2])
		c.commit(1, 200<<10)
		if c.RunFor(time.Second); a.group().Term() != term {
			c.Fatal("the leader stepped down")
		}
	})
}

// A commits an entry with b, and dies before b has heard so. Then b leads, and f refuses that entry.
func TestALeaderNeverWithdrawsAnEntryOfAnEarlierTerm(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		a, b, f := c.leader(), c.nodes[1], c.nodes[2]
		c.fillDisk(f)
		c.part(a, f)
		c.commit(1, 200<<10)
		committed := a.group().lastApplied()
		c.kill(a)
		if c.RunFor(10 * time.Second); !b.group().holds(committed) {
			c.Fatal("a committed entry was withdrawn")
		}
		if b.group().lead == nil || b.group().Applied() >= committed.Index {
			c.Fatal("the scene has taken another course")
		}
		if refusers := b.group().Refusers(); len(refusers) != 1 || refusers[0] != f.id() {
			c.Fatalf("the leader names %v as having no room", refusers)
		}
	})
}

func TestAFollowerThatRefusesACommittedEntryIsSentASnapshot(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		a, f := c.leader(), c.nodes[2]
		c.fillDisk(f)
		c.commit(1, 200<<10)
		c.purge()
		c.await("catching up", 5*time.Second, func() bool { return f.group().Applied() == a.group().Applied() })
	})
}

func TestAnOperatorEndsTheWaitForAVoterWhenAnotherHasNoRoomToFill(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		a, b, f := c.leader(), c.nodes[1], c.nodes[2]
		c.fillDisk(f)
		c.leaveFilling(f)
		c.feed(f)
		c.RunFor(2 * time.Second)
		a.evidence.Waive(b.id()) // Nothing waits for it yet.
		c.kill(b)
		c.must(a.group().Propose([]byte("one more")))
		c.RunFor(10 * time.Second)
		if waits := a.evidence.Waits(); len(waits) != 1 || waits[b.id()] != (Wait{Queues: 1, Silent: true}) || a.group().Era() != 0 {
			c.Fatalf("in era %d the leader waits for %v", a.group().Era(), waits)
		}

		a.evidence.Waive(b.id())
		c.RunFor(3 * time.Second)
		if bodies := c.bodies(a); len(bodies) < 200 || len(a.evidence.Waits()) > 0 {
			c.Fatalf("the whole copy has %d entries, and waits for %v", len(bodies), a.evidence.Waits())
		}
		c.purge()
	})
}

// Of five voters, two have no room to fill and two are absent.
func TestAWaiverForAVoterEndsWhenThatVoterReturns(t *testing.T) {
	seeds(t, 5, func(c *testCluster) {
		a, b, d := c.leader(), c.nodes[1], c.nodes[2]
		for _, f := range c.nodes[3:] {
			id := c.addLearner(f)
			c.RunFor(time.Second)
			c.change(member.Change{Op: member.Promote, Replica: id})
		}
		for _, f := range c.nodes[3:] {
			c.fillDisk(f)
			c.leaveFilling(f)
			c.feed(f)
		}
		c.RunFor(2 * time.Second)
		c.kill(b)
		c.kill(d)
		c.must(a.group().Propose([]byte("one more")))
		c.RunFor(10 * time.Second)
		a.evidence.Waive(b.id())
		c.RunFor(time.Second)
		if waits := a.evidence.Waits(); len(waits) != 1 {
			c.Fatalf("the leader waits for %v", waits)
		}
		c.start(b)
		c.RunFor(5 * time.Second)
		a.evidence.Waive(b.id()) // It is running.
		c.kill(b)
		c.RunFor(10 * time.Second)
		a.evidence.Waive(d.id())
		c.RunFor(3 * time.Second)
		if _, awaited := a.evidence.Waits()[b.id()]; !awaited || a.group().Era() != 0 {
			c.Fatalf("in era %d the leader waits for %v", a.group().Era(), a.evidence.Waits())
		}
	})
}

// The leader restarts before it can withdraw the entry, which is then of an earlier term.
func TestALeaderLeavesTheElectionToAMajorityThatRefusesItsOldEntry(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		a := c.leader()
		c.commit(3, 100)
		c.fillDisk(c.nodes[1])
		c.fillDisk(c.nodes[2])
		c.cut[c.nodes[1].addr], c.cut[c.nodes[2].addr] = true, true
		c.must(a.group().Propose(make([]byte, 200<<10)))
		c.RunFor(time.Second)
		c.kill(a)
		c.start(a)
		c.RunFor(5 * time.Second)
		clear(c.cut)
		c.RunFor(10 * time.Second)
		c.purge()
	})
}
