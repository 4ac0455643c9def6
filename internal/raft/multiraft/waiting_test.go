package multiraft

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/raft/member"
)

// Each test here is a wait that chaos runs showed to be needless. See journal/bugs.md.

func TestAnOfferThatWasDroppedIsSoonRepeated(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		c.commit(5, 10)
		to := c.nodes[3]
		// No frame is lost, so no event tells the leader.
		to.mesh.Handle(peer.Raft, func(ident.Node, []byte) {})
		c.change(member.Change{Op: member.AddLearner, Node: to.id()})
		c.RunFor(20 * time.Millisecond)
		to.mesh.Handle(peer.Raft, to.receive)
		c.await("the copy", 500*time.Millisecond, func() bool { return to.group() != nil })
	})
}

func TestASlowCopyIsOfferedOnceAndDroppedWithItsLearner(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		c.commit(2000, 2000)
		to, r := c.nodes[3], c.leader().group().Config().NextReplica
		to.fetcher.Limit(256 << 10)
		c.change(member.Change{Op: member.AddLearner, Node: to.id()})
		if c.RunFor(4 * time.Second); !to.group().Filling() || c.leader().Stats().Offers != 1 {
			c.Fatalf("filling: %t, after %d offers", to.group().Filling(), c.leader().Stats().Offers)
		}
		if c.leader().group().Health(r).CaughtUp {
			c.Fatal("a learner with part of a snapshot counts as caught up")
		}
		c.change(member.Change{Op: member.Remove, Replica: r})
		c.await("an empty node", 20*time.Millisecond, func() bool { return to.group() == nil })
	})
}

// The checkpoint still names the voter that left. Only the log after it says otherwise.
func TestARestartedCopyAsksThePresentVotersOnly(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		n, left, joined := c.nodes[1], c.nodes[2], c.nodes[3]
		c.change(member.Change{Op: member.Promote, Replica: c.addLearner(joined)})
		c.change(member.Change{Op: member.Demote, Replica: 3})
		c.change(member.Change{Op: member.Remove, Replica: 3})
		c.commit(1, 10)
		c.RunFor(3 * time.Second)
		c.crash(left)
		c.crash(n)
		c.cut[joined.addr] = true
		c.start(n)
		if c.RunFor(3 * time.Second); !n.awaits(joined) {
			c.Fatal("it does not wait for the new voter")
		}
		clear(c.cut)
		c.await("rejoining", 3*time.Second, n.group().takesPart)
	})
}

// One voter answers before the other is removed, and that one only afterwards.
func TestARestartedCopyAsksAgainWhyAVoterIsGone(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		n, leaves, joined := c.nodes[1], c.nodes[2], c.nodes[3]
		c.change(member.Change{Op: member.Promote, Replica: c.addLearner(joined)})
		c.RunFor(3 * time.Second)
		c.crash(n)
		c.net.Lose = func(from, to string) bool { return from == n.addr && to == leaves.addr }
		c.start(n)
		if c.RunFor(2 * time.Second); !n.awaits(leaves) {
			c.Fatal("it does not wait for the silent voter")
		}
		c.change(member.Change{Op: member.Demote, Replica: 3})
		c.change(member.Change{Op: member.Remove, Replica: 3})
		c.await("erasure", 2*time.Second, func() bool { return leaves.group() == nil })
		c.net.Lose = func(_, _ string) bool { return false }
		c.await("rejoining", 3*time.Second, n.group().takesPart)
	})
}

func TestANewLearnerOnARestartedNodeDoesNotWaitForADeadVoter(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		dead, joins := c.nodes[2], c.nodes[3]
		c.RunFor(3 * time.Second)
		c.crash(dead)
		c.crash(joins)
		c.start(joins)
		c.RunFor(3 * time.Second)
		c.addLearner(joins)
	})
}

// The disk is from before its copy was promoted. One voter is away, one heard nothing,
// and one has the news.
func TestAnOldDiskThatTakesItselfForALearnerLosesNothing(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		l, laggard, joins := c.leader(), c.nodes[1], c.nodes[3]
		r := c.addLearner(joins)
		c.commit(1, 10)
		c.RunFor(time.Second)
		c.cut[laggard.addr] = true
		c.RunFor(3 * time.Second)
		old := joins.disk.Clone()
		c.change(member.Change{Op: member.Promote, Replica: r})
		c.commit(5, 10)
		want := c.bodies(l)
		c.blackout(joins, old)
		for _, n := range c.nodes[1:] {
			c.start(n)
		}
		c.expectNoLeader()
		c.start(l)
		c.survive(want, joins)
	})
}

// expectFence expects n to rejoin without a silent member, but only once the others have
// left every term in which that member could use a promise that n has forgotten.
func (c *testCluster) expectFence(n *testNode, others ...*testNode) {
	c.Helper()
	before := n.group().Term()
	c.await("rejoining", 5*time.Second, n.group().takesPart)
	for _, o := range others {
		if term := o.group().Term(); term < before+2 {
			c.Fatalf("%s is still in term %d, where the silent member may be in %d", o.addr, term, before+1)
		}
	}
}

// A blackout just after a change that gives the learner a say. No answer is sound, so the
// voters cannot know that they have not moved the group to it and forgotten that.
func TestAfterABlackoutTheVotersWaitForTheirLearner(t *testing.T) {
	for _, ch := range []member.Change{{Op: member.Demote, Replica: 3, Successor: 4}, {Op: member.Promote, Replica: 4}} {
		seeds(t, 4, func(c *testCluster) {
			l := c.leader()
			c.addLearner(c.nodes[3])
			c.commit(1, 10)
			c.RunFor(3 * time.Second)
			c.net.Lose = func(_, to string) bool { return to == l.addr }
			c.propose(ch)
			c.RunFor(50 * time.Millisecond)
			c.blackout(l, l.disk)
			for _, n := range c.nodes[:3] {
				c.start(n)
			}
			c.expectWaitFor(c.nodes[3], c.nodes[:3]...)
			c.start(c.nodes[3])
			c.commit(1, 10)
		})
	}
}

// The removed copy is erased. The leader returns on a disk from before its demotion,
// and the other voter stopped before it heard that the removal was committed.
func TestARemovalThatIsOnlyInALogExplainsAnErasure(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		l, other, leaves := c.leader(), c.nodes[1], c.nodes[2]
		c.RunFor(3 * time.Second)
		old := l.disk.Clone()
		c.change(member.Change{Op: member.Demote, Replica: 3})
		g := c.propose(member.Change{Op: member.Remove, Replica: 3})
		c.RunFor(0)
		c.net.Lose = func(_, to string) bool { return to == other.addr }
		c.await("erasure", time.Second, func() bool { return !g.Changing() && leaves.group() == nil })
		c.awaitSync(leaves)
		c.blackout(l, old)
		for _, n := range c.nodes {
			c.start(n)
		}
		c.survive(nil, l)
	})
}

// No voter that answers knows whether the promotion was committed.
func TestALearnerWhosePromotionIsOnlyInALogFencesTheSilentLeader(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		l, joins := c.leader(), c.nodes[3]
		r := c.addLearner(joins)
		c.commit(1, 10)
		c.RunFor(3 * time.Second)
		c.net.Lose = func(from, to string) bool { return to == l.addr || to == joins.addr }
		c.propose(member.Change{Op: member.Promote, Replica: r})
		c.RunFor(50 * time.Millisecond)
		c.crash(l)
		c.crash(joins)
		c.net.Lose = func(from, to string) bool { return from != joins.addr && to != joins.addr } // They elect nobody.
		c.start(joins)
		c.expectFence(joins, c.nodes[1:3]...)
	})
}

// The members change again before the new learner has its answers.
func TestANewLearnerDoesNotWaitForADeadVoterWhileAnotherJoins(t *testing.T) {
	seeds(t, 5, func(c *testCluster) {
		dead, joins := c.nodes[2], c.nodes[3]
		c.RunFor(3 * time.Second)
		c.crash(dead)
		c.crash(joins)
		c.start(joins)
		c.RunFor(3 * time.Second)
		c.change(member.Change{Op: member.AddLearner, Node: joins.id()})
		c.change(member.Change{Op: member.AddLearner, Node: c.nodes[4].id()})
		c.await("catching up", 5*time.Second, func() bool { return c.leader().group().Health(4).CaughtUp })
	})
}

// The other voters of a larger group are a majority without the silent one. But that
// one may be a candidate, and hold a vote that this disk has forgotten.
func TestARestartedVoterOfFiveFencesASilentOne(t *testing.T) {
	seeds(t, 5, func(c *testCluster) {
		dead, restarts := c.nodes[1], c.nodes[2]
		for _, n := range c.nodes[3:] {
			c.change(member.Change{Op: member.Promote, Replica: c.addLearner(n)})
		}
		c.commit(1, 10)
		c.RunFor(3 * time.Second)
		c.crash(dead)
		c.crash(restarts)
		c.start(restarts)
		c.expectFence(restarts, c.nodes[0], c.nodes[3], c.nodes[4])
	})
}

// A reserve is removed and erased. The leader returns on an older disk, so the removal
// is in one log only: that of the voter which has the erasure to explain.
func TestARemovalInItsOwnLogExplainsAnErasure(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		l, other, leaves, successor := c.leader(), c.nodes[1], c.nodes[2], c.nodes[3]
		c.change(member.Change{Op: member.Demote, Replica: 3, Successor: c.addLearner(successor)})
		c.commit(1, 10)
		c.RunFor(3 * time.Second)
		old, want := l.disk.Clone(), c.bodies(l)
		c.cut[successor.addr] = true
		g := c.propose(member.Change{Op: member.Remove, Replica: 3})
		c.RunFor(0)
		c.net.Lose = func(_, to string) bool { return to == successor.addr || to == other.addr }
		c.await("erasure", time.Second, func() bool { return !g.Changing() && leaves.group() == nil })
		c.awaitSync(leaves)
		c.blackout(l, old)
		for _, n := range c.nodes {
			c.start(n)
		}
		c.survive(want, l)
	})
}

// A reserve may have voted for the other one, which is silent.
func TestARestartedReserveFencesTheOther(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		dead, restarts := c.nodes[2], c.nodes[3]
		c.change(member.Change{Op: member.Demote, Replica: 3, Successor: c.addLearner(restarts)})
		c.commit(1, 10)
		c.RunFor(3 * time.Second)
		c.crash(dead)
		c.crash(restarts)
		c.start(restarts)
		c.expectFence(restarts, c.nodes[:2]...)
	})
}

// The others commit its promotion, and a notice names no entry that its follower has yet to acknowledge.
func TestAFollowerThatAnswersLateHearsAtOnceThatAChangeIsCommitted(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		slow := c.nodes[3]
		r := c.addLearner(slow)
		c.RunFor(time.Second)
		slow.loop.Pause()
		c.change(member.Change{Op: member.Promote, Replica: r})
		c.RunFor(5 * time.Millisecond)
		slow.loop.Resume()
		c.await("word of its promotion", 50*time.Millisecond, slow.group().Votes)
	})
}
