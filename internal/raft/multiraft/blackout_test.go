package multiraft

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/raft/member"
)

var blackouts = flag.Uint64("blackouts", 300, "how many blackouts to aim at moves")

// moves are the ways in which replica 4 can take the place of replica 3, once it is a learner.
var moves = [][]member.Change{
	{{Op: member.Promote, Replica: 4}, {Op: member.Demote, Replica: 3}, {Op: member.Remove, Replica: 3}},
	{{Op: member.Demote, Replica: 3, Successor: 4}, {Op: member.Promote, Replica: 4}, {Op: member.Remove, Replica: 3}},
	{{Op: member.Demote, Replica: 3}, {Op: member.Remove, Replica: 3}, {Op: member.Promote, Replica: 4}},
}

// Every node stops within 3 ms of a step of a move, with entries in flight, and every
// node returns. In most runs one has the disk that it had a moment before, which is
// too soon for any mark. Nothing may be lost.
func TestABlackoutInMidMove(t *testing.T) {
	for seed := range *blackouts {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, seed, 4)
			l, restored := c.leader(), c.nodes[c.Rand().IntN(4)]
			c.addLearner(c.nodes[3])
			c.commit(1, 10)
			c.RunFor(3 * time.Second)
			disks := c.moveUnderLoad(moves[seed%3], restored)
			want := slices.Clone(l.group().machine.(*keeper).live)
			disk := restored.disk
			if seed%4 != 0 {
				disk = disks[c.Rand().IntN(len(disks))]
			}
			c.blackout(restored, disk)
			for _, i := range c.Rand().Perm(4) {
				c.RunFor(time.Duration(c.Rand().IntN(700)) * time.Millisecond)
				c.start(c.nodes[i])
			}
			c.await("a leader", 5*time.Second, func() bool { return c.findLeader() != nil })
			if got := c.leader().group().machine.(*keeper).live; len(got) < len(want) || !slices.Equal(got[:len(want)], want) {
				c.Fatalf("entries %v were committed, and the new leader has %v", want, got)
			}
		})
	}
}

// moveUnderLoad takes some of the steps while followers drop out of hearing. It
// returns the states that the disk of n went through.
func (c *testCluster) moveUnderLoad(steps []member.Change, n *testNode) (disks []*memdisk.Disk) {
	g := c.leader().group()
	first := g.Config().Version
	stop, beyond := uint64(c.Rand().IntN(len(steps)+1)), c.Rand().IntN(15)
	deafFrom := map[string]int{}
	for _, follower := range c.nodes[1:] {
		deafFrom[follower.addr] = c.Rand().IntN(60)
	}
	for tick := 0; tick < 100 && beyond >= 0; tick++ {
		c.net.Lose = func(_, to string) bool { from, drops := deafFrom[to]; return drops && tick >= from }
		disks = append(disks, n.disk.Clone())
		taken := g.Config().Version - first
		if taken < uint64(len(steps)) && !g.Changing() {
			ch := steps[taken]
			ch.Version, ch.Generation = g.Config().Version, 1
			c.must(g.Change(ch))
		}
		if taken >= stop {
			beyond--
		}
		c.must(g.Propose([]byte("x")))
		c.RunFor(200 * time.Microsecond)
	}
	return disks
}

// Any other winner would hand over to it again, and would first have waited for a timer.
func TestTheLastLeaderIsElectedAtOnceAfterAllRestart(t *testing.T) {
	for name, stop := range map[string]func(*testCluster, *testNode){"a kill": (*testCluster).kill, "a power cut": (*testCluster).crash} {
		t.Run(name, func(t *testing.T) {
			seeds(t, 3, func(c *testCluster) {
				last := c.nodes[c.Rand().IntN(3)]
				if l := c.leader(); l != last {
					l.group().HandOver(last.group().ID())
				}
				c.await("the handover", time.Second, func() bool { return c.findLeader() == last })
				c.commit(1, 10)
				c.RunFor(time.Second)
				for _, n := range c.nodes {
					stop(c, n)
				}
				for _, n := range c.nodes {
					c.start(n)
				}
				takesPart := func(n *testNode) bool { return n.group().takesPart() }
				c.await("a copy takes part", time.Second, func() bool { return slices.ContainsFunc(c.nodes, takesPart) })
				c.await("the last leader leads", campaignGap/2, func() bool { return c.findLeader() == last })
			})
		})
	}
}

func TestALeaderThatWasReplacedWhileItWasDownDoesNotStand(t *testing.T) {
	for name, stop := range map[string]func(*testCluster, *testNode){"a kill": (*testCluster).kill, "a power cut": (*testCluster).crash} {
		t.Run(name, func(t *testing.T) {
			seeds(t, 3, func(c *testCluster) {
				last := c.leader()
				c.commit(1, 10)
				stop(c, last)
				c.commit(1, 10)
				c.start(last)
				if c.RunFor(2 * time.Second); last.Stats().Campaigns > 0 || last.group().Leader() == 0 {
					c.Errorf("it has stood %d times, and follows %v", last.Stats().Campaigns, last.group().Leader())
				}
			})
		})
	}
}

// restartAll cuts the power of every node, and returns once some copy takes part again.
func (c *testCluster) restartAll(prepare func()) {
	for _, n := range c.nodes {
		c.crash(n)
	}
	prepare()
	for _, n := range c.nodes {
		c.start(n)
	}
	takesPart := func(n *testNode) bool { return n.group().takesPart() }
	c.await("a copy takes part", 2*time.Second, func() bool { return slices.ContainsFunc(c.nodes, takesPart) })
}

func TestTheOthersLeaveTheElectionToALastLeaderThatIsSlowToStand(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		last := c.leader()
		c.commit(1, 10)
		c.RunFor(time.Second)
		c.restartAll(func() {
			c.onStart = func(n *testNode) {
				if n == last { // It has many others to begin first.
					n.campaigns.started = campaignBurst
					n.campaigns.timer = n.loop.After(3*campaignGap, func() { n.campaigns.started = 0; n.campaigns.run() })
				}
			}
		})
		if c.leader() != last {
			c.Error("another has been elected")
		}
	})
}

// A leader sends its entries before it has synced them.
func TestAFollowerStandsAtOnceForALastLeaderThatHasLostEntries(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		last := c.leader()
		c.commit(1, 10)
		c.RunFor(time.Second)
		last.stalled = new([]func())
		c.must(last.group().Propose([]byte("x")))
		c.RunFor(20 * time.Millisecond)
		c.restartAll(func() { last.stalled = nil })
		c.await("a leader", campaignGap/2, func() bool { return c.findLeader() != nil })
	})
}
