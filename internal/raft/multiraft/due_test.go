package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/rejoin"
)

// The group has moved while one copy was away. The node that left answers first, and the others would explain its erasure.
func TestANodeThatHasLeftIsNotBlamedWhileOtherAnswersAreDue(t *testing.T) {
	dueSeeds := 0
	scene := func(c *testCluster) {
		l, restarts, leaves, joins := c.leader(), c.nodes[1], c.nodes[2], c.nodes[3]
		successor := c.addLearner(joins)
		c.RunFor(time.Second)
		c.change(member.Change{Op: member.Promote, Replica: successor})
		c.crash(restarts)
		c.change(member.Change{Op: member.Demote, Replica: 3})
		c.change(member.Change{Op: member.Remove, Replica: 3})
		leaves.EraseIfRemoved(testGroup, l.group().Config())
		c.RunFor(time.Second)
		c.start(restarts)
		for deadline := c.Now() + time.Minute; restarts.group().Status() != rejoin.Asking; c.RunFor(20 * time.Microsecond) {
			if c.Now() > deadline {
				c.Fatal("the copy never asked")
			}
		}
		l.loop.Pause()
		joins.loop.Pause()
		c.RunFor(100 * time.Millisecond)
		if g := restarts.group(); g.Status() != rejoin.Asking || g.rejoin.Silent(leaves.id()) {
			c.Fatal("the scene is not set: it does not have just the one answer")
		}
		// If they paused before it first heard them, it cannot tell them from nodes that are away.
		if areDue := restarts.mesh.Heard(l.id()) || restarts.mesh.Heard(joins.id()); restarts.awaits(leaves) == areDue {
			c.Fatalf("it waits for %v, and answers are due: %v", restarts.group().Awaited(), areDue)
		} else if areDue {
			dueSeeds++
		}
		l.loop.Resume()
		joins.loop.Resume()
		c.agree(l, restarts, joins)
	}
	const dueSeedsMin = 20
	for seed := uint64(0); dueSeeds < dueSeedsMin; seed++ {
		if seed == 3*dueSeedsMin {
			t.Fatalf("the scene is not set: an answer was due in only %d seeds", dueSeeds)
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) { scene(newCluster(t, seed, 4)) })
	}
}
