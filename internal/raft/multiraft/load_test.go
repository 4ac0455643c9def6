package multiraft

import (
	"errors"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/rejoin"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// uncachedBytes is an entry that the cache drops as soon as it is synced.
const uncachedBytes = 10 << 10

// hangReads has each read of n's disk end no sooner than after a time from now. Writes go on.
func (c *testCluster) hangReads(n *testNode, length time.Duration) {
	until, hasRead := c.Now()+length, false
	n.disk.Watch(func(op memdisk.Op, name string) {
		if hasRead = hasRead || op == memdisk.OpRead; n.loop.InTurn() {
			c.Errorf("%s %s in a turn", op, name)
		}
	})
	n.loop.DoneDelay = func(work func()) time.Duration {
		hasRead = false
		if work(); !hasRead {
			return 0
		}
		return until - c.Now()
	}
}

// stallFollower leaves n with a committed entry that it cannot apply until its reads end.
func (c *testCluster) stallFollower(n *testNode, length time.Duration) {
	c.RunFor(time.Second)
	c.hangReads(n, length)
	c.commit(1, uncachedBytes)
	c.commit(1, 1)
	c.await("its load", time.Second, n.group().loader.isAwaited)
}

func TestAHungReadStopsOnlyTheCopyThatNeedsIt(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		sick := c.nodes[1]
		for _, n := range c.nodes {
			c.must(n.Bootstrap(testGroup+1, Label{Name: "other"}, member.Initial([]ident.Node{sick.id(), c.nodes[0].id(), c.nodes[2].id()}), nil))
		}
		c.stallFollower(sick, 20*time.Second)
		other, applied := sick.Replica(testGroup+1), sick.group().Applied()
		c.kill(c.nodes[2]) // So both groups need the sick node's acknowledgements.
		for range 10 {
			c.must(other.Propose([]byte("m")))
			c.await("the other group's commit", 100*time.Millisecond, func() bool { return other.Applied() == other.LastIndex() && other.LastIndex() > 2 })
			c.commit(1, 1)
			c.RunFor(time.Second)
		}
		if n := len(other.machine.(*keeper).live); n != 10 || sick.group().Applied() != applied {
			c.Fatalf("the other group has applied %d entries, and the stopped copy %d", n, sick.group().Applied()-applied)
		}
		c.RunFor(10 * time.Second)
		c.agree(sick)
	})
}

func TestAFollowerWhoseLoadHangsIsNotCaughtUp(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		sick := c.nodes[1]
		health := func() Health { return c.leader().group().Health(sick.group().ID()) }
		c.stallFollower(sick, 20*time.Second)
		c.RunFor(loadPatience + 100*time.Millisecond)
		for range 10 {
			if h := health(); h.CaughtUp || !h.Trailing {
				c.Fatalf("its leader says %+v", h)
			}
			c.commit(1, 1)
			c.RunFor(time.Second)
		}
		c.await("the end of its load", 15*time.Second, func() bool { return health().CaughtUp })
	})
}

func TestALeaderWhoseReadHangsIsReplaced(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		sick := c.leader()
		c.RunFor(time.Second)
		c.hangReads(sick, 20*time.Second)
		c.must(sick.group().Propose(make([]byte, uncachedBytes)))
		c.await("its load", time.Second, sick.group().loader.isAwaited)
		c.must(sick.group().Propose([]byte("it would carry the commit index")))
		if c.RunFor(time.Second); c.nodes[1].group().Applied() > sick.group().Applied() {
			c.Fatal("a follower is ahead of its leader, whose answers are therefore stale")
		}
		c.await("another leader", loadPatience, func() bool { return c.findLeader() != nil && c.findLeader() != sick })
		c.commit(1, 1)
		c.RunFor(20 * time.Second)
		c.agree(c.nodes...)
	})
}

func TestALeaderWhoseReadForALaggardHangsGoesOnCommitting(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		sick, laggard := c.leader(), c.nodes[2]
		c.RunFor(time.Second)
		c.cut[laggard.addr] = true
		c.commit(1, uncachedBytes)
		term, offers, behindAt := sick.group().Term(), sick.Stats().Offers, laggard.group().LastIndex()
		c.hangReads(sick, 5*time.Second)
		clear(c.cut)
		for range 8 {
			c.commit(1, 1)
			c.RunFor(500 * time.Millisecond)
		}
		if laggard.group().LastIndex() != behindAt {
			c.Fatal("the laggard needed no read")
		}
		if c.agree(laggard); sick.group().Term() != term || sick.Stats().Offers != offers {
			c.Fatalf("it took %d terms and %d snapshots", sick.group().Term()-term, sick.Stats().Offers-offers)
		}
	})
}

func TestAHandoverWaitsForItsHeirsLoad(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		heir := c.nodes[1]
		c.stallFollower(heir, handoverLimit/4)
		c.leader().group().HandOver(heir.group().ID())
		c.await("the handover", handoverLimit/2, heir.group().Leading)
	})
}

// What it has yet to apply may change the members.
func TestACopyThatAwaitsALoadNeverStands(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		sick := c.nodes[1]
		c.stallFollower(sick, 10*time.Second)
		c.kill(c.nodes[0])
		c.kill(c.nodes[2])
		campaigns := sick.Stats().Campaigns
		c.RunFor(5 * time.Second)
		before := sick.group().raft().Status()
		if sick.group().raft().Campaign(); sick.group().raft().Status() != before || sick.Stats().Campaigns != campaigns {
			c.Fatal("it stood")
		}
		c.await("its campaign", 6*time.Second, func() bool { return sick.Stats().Campaigns > campaigns })
	})
}

func TestARestartedCopyTakesNoPartUntilItHasLoadedWhatIsCommitted(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		n := c.nodes[1]
		c.stallFollower(n, time.Minute) // So no checkpoint covers the entry.
		c.commit(1, 1)
		c.RunFor(100 * time.Millisecond)
		c.kill(n)
		c.onStart = func(n *testNode) { c.hangReads(n, 5*time.Second) }
		c.start(n)
		if c.RunFor(4 * time.Second); n.group().Status() != rejoin.Starting {
			c.Fatalf("it is %v", n.group().Status())
		}
		c.await("its taking part", 2*time.Second, func() bool { return n.group().Status() == rejoin.Active })
		c.agree(n)
	})
}

func TestAPendingChangeIsKnownWithoutARead(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		n := c.leader()
		c.RunFor(time.Second)
		c.propose(member.Change{Op: member.AddLearner, Node: c.nodes[3].id()})
		c.cut[n.addr] = true
		for _, when := range []string{"once the cache has dropped it", "after a restart"} {
			c.RunFor(15 * time.Second)
			c.hangReads(n, time.Minute)
			if pending, err := n.group().members.pendingConfig(); err != nil || len(pending.Members) != 4 {
				c.Fatalf("%s: %v, %v", when, pending, err)
			}
			c.kill(n)
			c.start(n)
		}
		clear(c.cut)
		c.RunFor(5 * time.Second)
		if pending, err := n.group().members.pendingConfig(); err != nil || pending.Version != 0 || len(n.group().Config().Members) != 3 {
			c.Fatalf("once it is replaced: %v, %v", pending, err)
		}
	})
}

func TestARecoveryLoadsTheTailFirst(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		n := c.leader()
		g := n.group()
		c.RunFor(time.Second)
		c.kill(c.nodes[1])
		c.kill(c.nodes[2])
		c.must(g.Propose(make([]byte, uncachedBytes)))
		c.RunFor(15 * time.Second)
		var outcomes []error
		revive := func() {
			g.Revive(member.RecoveryEra(g.Term(), 1), nil, []byte("notice"), func(err error) { outcomes = append(outcomes, err) })
		}
		revive()
		g.LoadTail(revive)
		c.RunFor(time.Second)
		if len(outcomes) != 2 || !errors.Is(outcomes[0], wal.ErrNotLoaded) || outcomes[1] != nil || len(g.machine.(*keeper).live) != 2 {
			c.Fatalf("the outcomes are %v, and it has applied %v", outcomes, g.machine.(*keeper).live)
		}
	})
}
