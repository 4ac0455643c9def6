package multiraft

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/raft/member"
)

func TestAnEntryCostsFourMessagesAndIdlenessNextToNone(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.RunFor(time.Second)
	before := c.messages()
	for range 100 {
		c.commit(1, 100)
		c.RunFor(200 * time.Millisecond)
	}
	if n := c.messages() - before; n != 400 {
		t.Errorf("100 entries took %d messages", n)
	}
	c.agree(c.nodes...)
	before = c.messages()
	c.RunFor(time.Minute)
	if n := c.messages() - before; n > 4 {
		t.Errorf("an idle minute took %d messages", n)
	}
}

func TestASilentLeaderIsReplacedAndRejoins(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		c.commit(10, 100)
		old := c.leader()
		c.cut[old.addr] = true
		c.must(old.group().Propose([]byte("never committed")))
		c.commit(100, 100)
		if c.RunFor(time.Second); old.group().Leading() {
			c.Error("a leader without a majority still takes work")
		}
		clear(c.cut)
		c.agree(c.nodes...)
	})
}

func TestAllCopiesLosePower(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		c.commit(200, 100)
		for _, n := range c.nodes {
			c.crash(n)
		}
		for _, n := range c.nodes {
			c.start(n)
		}
		c.agree(c.nodes...)
		if n := len(c.bodies(c.leader())); n != 200 {
			c.Errorf("%d of 200 entries survived", n)
		}
	})
}

func TestACopyMovesWithItsBacklog(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		c.commit(500, 2000)
		from, to := c.leader(), c.nodes[3]
		r, leaving := c.addLearner(to), from.group().ID()
		c.change(member.Change{Op: member.Promote, Replica: r})
		from.group().HandOver(r)
		c.await("the handover", 20*time.Millisecond, to.group().Leading)
		c.change(member.Change{Op: member.Demote, Replica: leaving})
		c.change(member.Change{Op: member.Remove, Replica: leaving})
		c.await("erasure", 20*time.Millisecond, func() bool { return from.group() == nil })
		c.commit(1, 10)
		c.agree(c.nodes[1:]...)
	})
}

func TestFillingGoesOnUnderANewLeader(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		c.commit(2000, 2000)
		to := c.nodes[3]
		c.change(member.Change{Op: member.AddLearner, Node: to.id()})
		c.await("half", time.Second, func() bool { return to.fetcher.ReceivedBytes() > 2<<20 })
		c.cut[c.leader().addr] = true
		c.await("the rest", 5*time.Second, func() bool { return !to.group().Filling() })
		c.agree(to)
		if got := to.fetcher.ReceivedBytes(); got > 4_500_000 {
			c.Errorf("a 4 MB backlog took %d bytes", got)
		}
	})
}

func TestAHandoverToANodeThatDiesIsGivenUp(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		c.commit(1, 10)
		c.cut[c.nodes[1].addr] = true
		c.leader().group().HandOver(2)
		c.commit(1, 10)
	})
}

// The followers of a sick leader stand by themselves, at about the moment at which it hands over.
func TestAnHeirThatHasJustStoodTakesOver(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		l, heir := c.leader(), c.nodes[1]
		c.commit(1, 10)
		c.RunFor(3 * time.Second)
		heir.loop.Post(func() {
			heir.group().raft().Campaign()
			heir.group().process()
		})
		l.loop.Post(func() { l.group().HandOver(heir.group().ID()) })
		c.await("the handover", 100*time.Millisecond, heir.group().Leading)
	})
}

func TestATruncatedChangeDoesNotBlockLaterOnes(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		old := c.leader()
		c.propose(member.Change{Op: member.AddLearner, Node: c.nodes[3].id()})
		c.cut[old.addr] = true
		c.commit(3, 10)
		clear(c.cut)
		c.RunFor(3 * time.Second)
		c.leader().group().HandOver(old.group().ID())
		c.await("the handover", time.Second, old.group().Leading)
		c.addLearner(c.nodes[3])
		c.agree(c.nodes...)
	})
}

// The new voter has the longest log but thinks itself a learner, and no election
// can succeed without it.
func TestAPromotionThatTheLongestLogHasNotHeardOf(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		a, b, d := c.leader(), c.nodes[1], c.nodes[3]
		r := c.addLearner(d)
		c.RunFor(time.Second)
		c.propose(member.Change{Op: member.Promote, Replica: r})
		c.RunFor(0)
		// One more entry reaches only d, before the promotion has committed.
		c.net.Lose = func(from, to string) bool { return from == a.addr && to != d.addr }
		c.must(a.group().Propose([]byte("only d has this")))
		c.RunFor(0)
		c.net.Lose = func(from, to string) bool { return from == a.addr }
		c.await("the commit", time.Second, func() bool { return a.group().Config().Voters() == 4 })
		commit := a.group().Applied()
		c.RunFor(0)
		a.down = true
		a.loop.Kill()
		c.RunFor(5 * time.Millisecond)
		// Of its commit notices, only the one to d is lost.
		for _, n := range c.nodes[1:3] {
			n.group().raft().Follow(1, n.group().Term(), commit)
			n.group().process()
		}
		if d.group().members.isVoter() || d.group().LastIndex() <= b.group().LastIndex() || !b.group().members.remote(r).Voter {
			c.Fatal("the scene is not set")
		}
		c.await("a leader", 10*time.Second, func() bool { return c.findLeader() != nil })
		c.commit(1, 10)
	})
}

func TestAnOldDiskStaysSilentUntilTheVoterThatKnowsReturns(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		l, n, f := c.leader(), c.nodes[1], c.nodes[2]
		c.RunFor(time.Second)
		c.cut[f.addr] = true
		old := n.disk.Clone()
		c.commit(5, 10)
		c.RunFor(2 * time.Second)
		c.crash(l)
		c.crash(n)
		n.disk = old
		c.start(n)
		clear(c.cut)
		if c.RunUntil(time.Hour, func() bool { return c.findLeader() != nil }) {
			c.Fatal("two copies without the committed entries elected a leader")
		}
		c.start(l)
		c.await("detection", time.Second, func() bool { return n.oldDisk })
		if got := len(c.bodies(c.leader())); got != 5 {
			c.Fatalf("%d of 5 committed entries survived", got)
		}
		c.agree(c.nodes...)
	})
}

// The leader crashes before it has stored its mark, so nothing exposes the old disk.
func TestAnOldDiskThatNobodyRemembersCannotOutvoteTheLongestLog(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		l, n, f := c.leader(), c.nodes[1], c.nodes[2]
		c.RunFor(3 * time.Second)
		c.cut[f.addr] = true
		old := n.disk.Clone()
		c.commit(20, 10)
		for _, node := range c.nodes {
			c.crash(node)
		}
		n.disk = old
		clear(c.cut)
		c.start(n)
		c.start(f)
		c.RunFor(20 * time.Second)
		c.start(l)
		c.await("a leader", 5*time.Second, func() bool { return c.findLeader() != nil })
		if got := len(c.bodies(c.leader())); got != 20 {
			c.Fatalf("%d of 20 committed entries survived", got)
		}
	})
}

func TestAnErasedReplicaIsReportedLostAndNeverRecreated(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		n := c.nodes[2]
		c.commit(1, 10)
		n.Erase(testGroup)
		c.commit(1, 10)
		c.await("the news", time.Second, func() bool { return c.leader().group().Health(3).Lost })
		if r := c.addLearner(n); n.group().ID() != r || r == 3 {
			c.Fatalf("the new copy is replica %d", n.group().ID())
		}
		c.agree(n)
	})
}

func FuzzReceive(f *testing.F) {
	for k := range kindNoRoom + 1 {
		for second := range byte(20) {
			f.Add([]byte{byte(k), byte(testGroup), 1, 2, 2, second, 2, 2, 2, 2, 0, 0, 0, 0, 0})
			f.Add([]byte{byte(k), byte(testGroup), 2, 1, 2, second, 2, 2, 2, 2, 0, 0, 1, 2, 1, 1, 0})
		}
	}
	f.Fuzz(func(t *testing.T, msg []byte) {
		c := newCluster(t, 1, 3)
		c.nodes[1].receive(c.nodes[0].id(), msg)
		c.nodes[0].receive(c.nodes[1].id(), msg)
		c.RunFor(time.Second)
	})
}

func TestAConsumedBacklogLeavesTheDiskOfAQuietNode(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.commit(2000, 2000)
	c.agree(c.nodes...)
	for _, n := range c.nodes {
		n.group().machine.(*keeper).live = nil
	}
	c.commit(1, 10)
	c.RunFor(5 * time.Second)
	for _, n := range c.nodes {
		if used := n.log.Stats().DiskBytes; used > 1<<20 {
			t.Errorf("%s still uses %d bytes", n.addr, used)
		}
	}
}

// The planner takes the size of a leader's copy for that of its queue.
func TestAnIdleLeaderLetsGoOfTheLogThatItKeptForAFollower(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		c.commit(1, 10)
		l := c.leader()
		slow := c.nodes[0]
		if slow == l {
			slow = c.nodes[1]
		}
		c.cut[slow.addr] = true
		c.commit(5, 10_000)
		c.purge()
		c.RunFor(50 * time.Millisecond)
		clear(c.cut)
		if g := l.group(); g.Bytes() < 50_000 || g.checkpoints.checkpointed != g.applied {
			c.Fatal("the scene is not set")
		}
		c.await("a small copy", time.Minute, func() bool { return l.group().Bytes() < 10_000 })
	})
}
