package multiraft

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/raft/member"
)

// pair is a group in mid-move: a leads, b votes, and c has been demoted in favour of d.
type pair struct{ a, b, c, d *testNode }

// pairWithReserves leaves c cut off, and behind.
func (c *testCluster) pairWithReserves() pair {
	a := c.leader()
	others := slices.DeleteFunc(slices.Clone(c.nodes[:3]), func(n *testNode) bool { return n == a })
	p := pair{a, others[0], others[1], c.nodes[3]}
	successor := c.addLearner(p.d)
	c.cut[p.c.addr] = true
	c.RunFor(3 * time.Second)
	c.change(member.Change{Op: member.Demote, Replica: p.c.group().ID(), Successor: successor})
	c.commit(3, 10)
	c.RunFor(time.Second)
	return p
}

func (c *testCluster) expectNoLeader() {
	c.Helper()
	if c.RunFor(10 * time.Second); c.findLeader() != nil {
		c.Fatalf("%s leads", c.findLeader().addr)
	}
}

func (c *testCluster) awaitLeader() *testNode {
	c.Helper()
	c.await("a leader", 10*time.Second, func() bool { return c.findLeader() != nil })
	return c.findLeader()
}

func TestAPairGoesOnWithBothReservesButNotWithOne(t *testing.T) {
	for name, victim := range map[string]func(pair) *testNode{
		"the leader dies":   func(p pair) *testNode { return p.a },
		"the follower dies": func(p pair) *testNode { return p.b },
	} {
		t.Run(name, func(t *testing.T) {
			seeds(t, 4, func(c *testCluster) {
				p := c.pairWithReserves()
				c.crash(victim(p))
				c.expectNoLeader()
				c.cut = map[string]bool{p.d.addr: true}
				c.expectNoLeader()
				clear(c.cut)
				leader := c.awaitLeader()
				c.commit(3, 10)
				successor := p.d
				if leader == p.c {
					successor = p.c
				}
				c.change(member.Change{Op: member.Promote, Replica: successor.group().ID()})
				if c.agree(p.c, p.d); len(c.bodies(p.c)) != 6 {
					c.Fatalf("%d entries of 6 are left", len(c.bodies(p.c)))
				}
			})
		})
	}
}

// The successor's promotion is committed, but only the leader knows it when it dies. It
// has sent the successor one more entry, so the successor will vote for nobody else.
func TestAReserveWithTheLongestLogIsElected(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		p := c.pairWithReserves()
		g := c.propose(member.Change{Op: member.Promote, Replica: p.d.group().ID()})
		c.await("the entry", time.Second, func() bool { return p.b.group().LastIndex() > p.b.group().Applied() })
		c.cut[p.b.addr] = true
		c.must(g.Propose([]byte("late")))
		c.await("the last entry", time.Second, func() bool { return p.d.group().LastIndex() > p.b.group().LastIndex() })
		c.crash(p.a)
		clear(c.cut)
		if leader := c.awaitLeader(); leader != p.d {
			c.Fatalf("%s leads", leader.addr)
		}
		c.agree(p.b, p.c)
	})
}

// Each of the pair can reach both reserves, but not the other.
func TestASplitPairHasOneLeader(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		p := c.pairWithReserves()
		clear(c.cut)
		c.net.Lose = func(from, to string) bool {
			return from == p.a.addr && to == p.b.addr || from == p.b.addr && to == p.a.addr
		}
		c.RunFor(10 * time.Second)
		c.commit(3, 10)
		if p.a.group().Leading() && p.b.group().Leading() {
			c.Fatal("both lead")
		}
		c.net.Lose = func(_, _ string) bool { return false }
		c.RunFor(5 * time.Second)
		c.agree(p.a, p.b, p.c, p.d)
	})
}

// A voter commits with the reserves, and comes back on a disk from before. Its
// partner has none of that, so only the reserves can hold the two back.
func TestAnOldDiskWaitsForTheReserves(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		p := c.pairWithReserves()
		c.commit(10, 1000) // A checkpoint forgets that c was once a voter.
		c.cut = map[string]bool{p.b.addr: true}
		c.RunFor(5 * time.Second)
		old := p.a.disk.Clone()
		c.commit(3, 10)
		c.crash(p.a)
		c.cut = map[string]bool{p.c.addr: true, p.d.addr: true}
		p.a.disk = old
		c.start(p.a)
		c.expectNoLeader()
	})
}

// A quarantined copy's node lives on, and only a leader takes note of its state. Its
// partner has the longest log, so that no reserve can be elected instead.
func TestAVoterWhosePartnerIsQuarantinedStandsWithTheReserves(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		p := c.pairWithReserves()
		c.cut[p.d.addr] = true
		c.commit(3, 10)
		p.a.opts.Log = slog.New(slog.DiscardHandler)
		p.a.loop.Post(func() { p.a.group().quarantine(errors.New("a test")) })
		c.expectNoLeader()
		clear(c.cut)
		c.awaitLeader()
		c.commit(3, 10)
		c.agree(p.c, p.d)
	})
}

// The partner's node lives on, but no longer has the copy. Again no reserve can be elected instead.
func TestAVoterWhosePartnerHasVanishedStandsWithTheReserves(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		p := c.pairWithReserves()
		c.cut[p.d.addr] = true
		c.commit(3, 10)
		c.kill(p.a)
		p.b.loop.Post(func() { p.b.Erase(testGroup) })
		c.RunFor(time.Second)
		c.start(p.a)
		clear(c.cut)
		c.awaitLeader()
		c.commit(3, 10)
		c.agree(p.c, p.d)
	})
}

// The partner has restarted, and stays silent until its run is registered.
func TestAVoterWhosePartnerIsSilentStandsWithTheReserves(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		p := c.pairWithReserves()
		c.cut[p.d.addr] = true
		c.commit(3, 10)
		c.kill(p.a)
		c.start(p.a)
		p.a.log.Sync(func() { p.a.evidence.confirmed = false; p.a.group().rejoin.restart() })
		c.RunFor(time.Second)
		clear(c.cut)
		if leader := c.awaitLeader(); leader != p.b {
			c.Fatalf("%s leads", leader.addr)
		}
		c.commit(3, 10)
	})
}

// The leader dies as it promotes the new copy. The leaver, a reserve, is elected, and commits the change that takes its own vote.
func TestALeaderThatLosesItsVoteByAnInheritedChangeSaysSo(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		p := c.pairWithReserves()
		clear(c.cut)
		c.RunFor(3 * time.Second)
		last := p.a.group().LastIndex()
		c.propose(member.Change{Op: member.Promote, Replica: p.d.group().ID()})
		c.net.Lose = func(_, to string) bool { return to == p.a.addr }
		c.await("all have the change", time.Second, func() bool {
			return !slices.ContainsFunc(c.nodes, func(n *testNode) bool { return n.group().LastIndex() == last })
		})
		c.kill(p.a)
		p.c.loop.Post(func() { p.c.group().step(raftpb.Message{Type: raftpb.MsgTimeoutNow}) })
		c.await("the leaver loses its vote", time.Second, func() bool { return !p.c.group().members.isVoter() })
		if p.c.group().VotedForAnother() {
			c.Fatal("the scene is not set: another was elected")
		}
		c.await("a leader", 350*time.Millisecond, func() bool { return c.findLeader() != nil })
	})
}

func TestAHandoverEndsWhenItsHeirRestarts(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		l, heir := c.leader(), c.nodes[1]
		c.commit(1, 10)
		c.RunFor(3 * time.Second)
		heir.loop.Pause()
		l.loop.Post(func() { l.group().HandOver(heir.group().ID()) })
		c.RunFor(10 * time.Millisecond)
		c.kill(heir)
		c.start(heir)
		c.await("it leads again", 200*time.Millisecond, l.group().Leading)
	})
}
