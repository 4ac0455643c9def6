package multiraft

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/raft/rejoin"
)

// leaveFilling has n fall behind and then take a snapshot. It fetches nothing until it is fed.
func (c *testCluster) leaveFilling(n *testNode) {
	c.Helper()
	c.cut[n.addr], n.starved = true, true
	c.RunFor(3 * time.Second)
	c.commit(200, 1000)
	c.RunFor(time.Second)
	clear(c.cut)
	c.await("a snapshot", 3*time.Second, n.group().Filling)
	c.RunFor(time.Second)
}

func (c *testCluster) feed(n *testNode) {
	n.starved = false
	n.loop.Post(func() { n.fetcher = NewFetcher(n.loop, n.mesh, n.log, n.Host) })
}

// part loses what two nodes send each other.
func (c *testCluster) part(a, b *testNode) {
	c.net.Lose = func(from, to string) bool {
		return c.cut[from] || c.cut[to] || from == a.addr && to == b.addr || from == b.addr && to == a.addr
	}
}

// proposeTo has the leader propose an entry, and returns its index once n has it.
func (c *testCluster) proposeTo(leader, n *testNode) uint64 {
	c.Helper()
	index := leader.group().LastIndex() + 1
	c.must(leader.group().Propose([]byte("one more")))
	c.await("the entry", time.Second, func() bool { return n.group().LastIndex() >= index })
	return index
}

// standUnasked makes n a candidate, as a pre-vote would that the given node granted long ago.
func (c *testCluster) standUnasked(n, granter *testNode) {
	g := n.group()
	n.loop.Post(func() {
		g.election.forgetLeader()
		g.raft().Campaign()
		g.step(raftpb.Message{Type: raftpb.MsgPreVoteResp, From: uint64(granter.group().ID()), Term: g.Term() + 1})
	})
}

func TestAFillingVoterHelpsToCommitNothing(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		a, b, f := c.leader(), c.nodes[1], c.nodes[2]
		c.leaveFilling(f)
		c.commit(5, 10)
		if c.RunFor(2 * time.Second); f.group().Applied() != a.group().Applied() {
			c.Fatal("it does not follow the log")
		}
		c.cut[b.addr] = true
		index := c.proposeTo(a, f)
		committed := func() bool { return a.group().Applied() >= index }
		if c.RunUntil(5*time.Second, committed) {
			c.Fatal("an entry was committed with a copy that lacks bodies")
		}
		c.kill(f)
		c.start(f)
		if c.RunUntil(5*time.Second, committed) {
			c.Fatal("after its restart, an entry was committed with a copy that lacks bodies")
		}
		c.feed(f)
		c.await("the commit", time.Second, committed)
		c.agree(f)
	})
}

func TestAFillingVoterWithTheLongestLogVotesAndDoesNotStand(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		a, b, f := c.leader(), c.nodes[1], c.nodes[2]
		c.leaveFilling(f)
		fLeads := func() bool { return f.group().lead != nil }
		if a.group().HandOver(f.group().ID()); c.RunUntil(time.Second, fLeads) {
			c.Fatal("a copy that lacks bodies leads")
		}
		c.part(a, b)
		c.proposeTo(a, f)
		c.crash(a)
		if c.RunUntil(10*time.Second, fLeads) {
			c.Fatal("a copy that lacks bodies leads")
		}
		if b.group().lead == nil {
			c.Fatal("the whole copy was not elected")
		}
		c.feed(f)
		c.commit(1, 10)
		c.agree(f)
	})
}

func TestWholeVotersRejoinWithoutAnEntryThatOnlyAFillingOneHas(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		a, b, f := c.leader(), c.nodes[1], c.nodes[2]
		c.leaveFilling(f)
		c.part(a, b)
		a.stalled = new([]func())
		c.proposeTo(a, f)
		c.crash(a)
		c.crash(b)
		a.stalled, c.net.Lose = nil, nil
		c.start(a)
		c.start(b)
		c.await("a leader among the whole copies", 5*time.Second, func() bool { return c.findLeader() != nil })
		c.commit(1, 10)
	})
}

// While its last checkpoint is being synced, the copy takes an entry, and then votes for a
// candidate that lacks it. The acknowledgement leaves when the copy has become whole.
func TestAnAcknowledgementThatWasMadeWhileFillingNeverCounts(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		a, b, f := c.leader(), c.nodes[1], c.nodes[2]
		c.leaveFilling(f)
		c.part(a, b)
		f.loop.WorkDelay = func() time.Duration { return 50 * time.Millisecond }
		c.feed(f)
		g := f.group()
		c.await("the last checkpoint", 5*time.Second, func() bool {
			return g.fill.spell.ending && !g.checkpoints.checkpointSoon && g.checkpoints.saving == nil
		})
		index := c.proposeTo(a, f)
		c.standUnasked(b, f)
		c.await("the vote", time.Second, func() bool { return g.hard.Vote == uint64(b.group().ID()) })
		if !g.Filling() {
			c.Fatal("the scene is not set")
		}
		c.await("the election", time.Second, b.group().Leading)
		if a.group().Applied() >= index {
			c.Fatal("an entry was committed that the next leader lacks")
		}
	})
}

// If it forgot that commit, it would vote as a sound copy for a log that lacks what it once acknowledged.
func TestAFillingCopyStoresTheCommitThatEndsItsDoubt(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		a, f := c.leader(), c.nodes[2]
		c.leaveFilling(f)
		index := c.proposeTo(a, f)
		c.awaitSync(f)
		c.crash(f)
		c.start(f)
		c.await("its rejoining", 5*time.Second, func() bool { return f.group().Status() == rejoin.Active })
		if stored := f.group().stream.HardState().Commit; stored < index {
			c.Fatalf("it is trusted with commit index %d on its disk, below its floor of %d", stored, index)
		}
	})
}

// The filling copy may need cold blocks that the leader has only once it has applied a spill.
func TestALeaderThatNeedsAFillingVoterLearnsWhatThatKnowsToBeCommitted(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		a, b, f := c.leader(), c.nodes[1], c.nodes[2]
		c.leaveFilling(f)
		index := c.proposeTo(a, b)
		c.net.Lose = func(from, to string) bool { return from == a.addr && to == b.addr }
		c.await("word of it", time.Second, func() bool { return f.group().Applied() == index })
		c.crash(a)
		c.standUnasked(b, f)
		c.await("the election", time.Second, func() bool { return b.group().lead != nil })
		if b.group().Applied() == index {
			c.Fatal("the scene is not set")
		}
		c.await("the leader's learning of it", 5*time.Second, func() bool { return b.group().Applied() == index })
	})
}

func TestAReserveWhoseFillingEndedWithHolesIsNotCaughtUp(t *testing.T) {
	c := newCluster(t, 1, 4)
	p := c.pairWithReserves()
	c.leaveFilling(p.d)
	g := p.d.group()
	g.fill.spell.ending, g.checkpoints.checkpointSoon = true, true // As in a new era.
	c.commit(1, 10)
	if c.RunFor(time.Second); g.Filling() || !g.Votes() {
		c.Fatal("the scene is not set")
	}
	if c.commit(1, 10); c.RunUntil(time.Second, func() bool { return p.a.group().Health(g.ID()).CaughtUp }) {
		c.Fatal("a reserve that lacks bodies may be promoted")
	}
}

func TestAnOfferIsDroppedWithItsGroup(t *testing.T) {
	c := newCluster(t, 1, 4)
	w := c.holdOffer()
	w.node.Erase(testGroup)
	w.release()
	if c.RunFor(10 * time.Millisecond); w.node.Stats().Offers != 0 {
		t.Fatal("an erased copy made an offer")
	}
}
