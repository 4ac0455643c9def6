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
		var damage error
		leader.opts.Log = slog.New(slog.NewTextHandler(&logged, nil))
		leader.opts.OnCorrupt = func(err error) { damage = err }
		c.damageWhatALaggardNeeds(leader)
		clear(c.cut)
		c.must(leader.group().Propose([]byte("one more")))
		c.await("a failed read", time.Second, func() bool { return damage != nil })
		if logged.Len() > 0 {
			c.Fatal(logged.String())
		}
	})
}

// Seed 828109. Raft also reads the log for a proposal, if a follower lags.
func TestAProposalSurvivesADamagedLog(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		leader := c.leader()
		var damage error
		leader.opts.OnCorrupt = func(err error) { damage = err }
		c.damageWhatALaggardNeeds(leader)
		leader.group().raft.ReportUnreachable(3)
		if _ = leader.group().Propose([]byte("one more")); damage == nil {
			c.Fatal("no read failed")
		}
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
