package multiraft

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
)

// The follower knows its leader only as a guest, and no election can succeed
// without its vote.
func TestAFollowerGivesUpADeadLeaderThatItsConfigurationLacks(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		a, b, d := c.leader(), c.nodes[1], c.nodes[3]
		c.cut[b.addr] = true
		r := c.addLearner(d)
		c.change(member.Change{Op: member.Promote, Replica: r})
		a.group().HandOver(r)
		c.await("the handover", time.Second, d.group().Leading)
		clear(c.cut)
		c.await("word of the new leader", 5*time.Second, func() bool { return b.group().Leader() == d.id() })
		c.cut[d.addr] = true
		if b.group().members.remote(r) != nil {
			c.Fatal("the scene is not set")
		}
		c.await("a leader", 10*time.Second, func() bool { return c.findLeader() != nil })
		c.commit(1, 10)
		c.agree(c.nodes[:3]...)
		if b.group().members.newcomer != (member.Member{}) || b.shared[d.id()] != 1 {
			c.Error("the guest is still watched beside the member that it became")
		}
	})
}

func TestAQuarantinedLeaderIsReplaced(t *testing.T) {
	for _, newsLost := range []bool{false, true} {
		seeds(t, 3, func(c *testCluster) {
			c.commit(1, 10)
			c.RunFor(time.Second)
			l, limit := c.leader(), time.Second
			if newsLost {
				limit = 3 * auditRounds * auditPeriod
			}
			c.cut[l.addr] = newsLost
			l.opts.Log = slog.New(slog.DiscardHandler)
			l.loop.Post(func() { l.group().quarantine(errors.New("a test")) })
			c.RunFor(10 * time.Millisecond)
			clear(c.cut)
			c.await("a leader", limit, func() bool { return c.findLeader() != nil })
			c.commit(1, 10)
		})
	}
}

func TestALeaderKnowsOfAQuarantinedFollowerUntilItRestarts(t *testing.T) {
	for _, newsLost := range []bool{false, true} {
		seeds(t, 3, func(c *testCluster) {
			c.commit(1, 10)
			c.RunFor(time.Second)
			l, f := c.leader(), c.nodes[2]
			health := func() Health { return l.group().Health(3) }
			c.cut[f.addr] = newsLost
			f.opts.Log = slog.New(slog.DiscardHandler)
			f.loop.Post(func() { f.group().quarantine(errors.New("a test")) })
			c.RunFor(10 * time.Millisecond)
			clear(c.cut)
			c.commit(1, 10)
			c.await("the news", time.Second, func() bool { return health().Halted && !health().Live })

			// Nothing was given up, so the copy is a help again once it runs.
			c.crash(c.nodes[1])
			c.await("the loss of the majority", 5*time.Second, func() bool { return !l.group().Leading() })
			c.kill(f)
			c.start(f)
			c.await("a leader", time.Minute, func() bool { return c.findLeader() != nil })
			c.commit(1, 10)
		})
	}
}

// Seed 602251. No entry follows the promotion to carry its commit to the disks.
func TestAPromotionThatEndsAMoveOutlastsARestart(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		gone, others := c.nodes[0], []*testNode{c.nodes[1], c.nodes[3]}
		learner := c.addLearner(c.nodes[3])
		c.change(member.Change{Op: member.Demote, Replica: 3})
		c.change(member.Change{Op: member.Remove, Replica: 3})
		c.change(member.Change{Op: member.Promote, Replica: learner})
		c.RunFor(time.Second)
		c.crash(gone)
		for _, n := range others {
			c.kill(n)
			n.disk.Crash(c.Rand()) // Unsynced writes are lost, but the marks show that nothing else is.
		}
		for _, n := range others {
			c.start(n)
		}
		c.await("a leader", time.Minute, func() bool { return c.findLeader() != nil })
	})
}

// Seed 819167. The checkpoint is from when this copy was the only voter, as the
// metadata's first is. Only the log after it names the other voter.
func TestARestartedCopyReplaysItsLogBeforeItAsksTheVoters(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		n, other := c.leader(), c.nodes[3]
		for _, r := range []ident.Replica{2, 3} {
			c.change(member.Change{Op: member.Demote, Replica: r})
			c.change(member.Change{Op: member.Remove, Replica: r})
		}
		c.commit(10, 1000)
		c.change(member.Change{Op: member.Promote, Replica: c.addLearner(other)})
		c.commit(1, 10)
		c.crash(n)
		c.cut[other.addr] = true
		c.start(n)
		if c.RunFor(3 * time.Second); n.group().takesPart() {
			c.Fatal("it takes part without the word of the other voter")
		}
		clear(c.cut)
		c.await("rejoining", 3*time.Second, n.group().takesPart)
	})
}

// The leader's own sync ends after it has told its transferee to stand, so its vote
// brings word of a commit that the transferee has not heard of.
func TestATransfereeIsNotPutOffByTheVoteThatElectsIt(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		leader, transferee := c.leader(), c.nodes[1]
		c.crash(c.nodes[2])
		c.RunFor(3 * time.Second)
		leader.loop.WorkDelay = func() time.Duration { return 20 * time.Millisecond }
		transferee.loop.WorkDelay = func() time.Duration { return 10 * time.Millisecond }
		c.net.Delay = func(_, _ string) time.Duration { return 4 * time.Millisecond }
		c.must(leader.group().Propose([]byte("the last")))
		leader.group().HandOver(transferee.group().ID())
		term := leader.group().Term()
		if c.leader() != transferee || transferee.group().Term() != term+1 {
			c.Fatalf("%s leads, %d terms later", c.leader().addr, c.leader().group().Term()-term)
		}
	})
}

func TestACopyThatHasFoundALeaderTakesNoTurnToCampaign(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		c.commit(1, 10)
		c.RunFor(time.Second)
		follower := c.nodes[1].group()
		follower.election.queued = true
		if pacer := &follower.host.campaigns; follower.Leading() || pacer.started != 0 {
			c.Fatal("the scene is not set")
		} else if pacer.add(follower); pacer.started != 0 || follower.election.queued {
			c.Errorf("it has used %d turns, or still waits", pacer.started)
		}
	})
}
