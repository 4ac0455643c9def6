package multiraft

import (
	"log/slog"
	"strings"
	"testing"
	"time"
)

// Raft reads the log while it steps a lagging follower's answer.
func TestADamagedLogIsNotBlamedOnAMessage(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		leader := c.leader()
		var logged strings.Builder
		leader.opts.Log = slog.New(slog.NewTextHandler(&logged, nil))
		c.damageWhatALaggardNeeds(leader)
		clear(c.cut)
		c.must(leader.group().Propose([]byte("one more")))
		c.await("a failed read", time.Second, func() bool { return len(leader.group().stream.Holes()) > 0 })
		if logged.Len() > 0 || !leader.group().Leading() {
			c.Fatalf("leading: %t; logged: %s", leader.group().Leading(), logged.String())
		}
	})
}

// Seed 828109. Raft also reads the log for a proposal, if a follower lags.
func TestAProposalSurvivesADamagedLog(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		leader := c.leader()
		c.damageWhatALaggardNeeds(leader)
		leader.group().raft().ReportUnreachable(3)
		c.must(leader.group().Propose([]byte("one more")))
		c.await("a failed read", 10*time.Millisecond, leader.group().stream.HasHoles)
		leader.group().raft().ReportUnreachable(3)
		c.must(leader.group().Propose([]byte("and one that meets the hole")))
	})
}

// damageWhatALaggardNeeds leaves the third node cut off and behind, and rots the leader's log.
func (c *testCluster) damageWhatALaggardNeeds(leader *testNode) {
	c.RunFor(time.Second)
	c.cut[c.nodes[2].addr] = true
	for range 20 {
		c.commit(1, 1000)
	}
	for range 1000 {
		leader.disk.Corrupt(c.Rand())
	}
}
