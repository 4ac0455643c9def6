package multiraft

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/raft/member"
)

// The copies that a recovery gave up restart, and hear one answer from the
// survivor. They must not take its term for their own branch, with which they
// could pass for the newer one and overwrite the survivor.
func TestCopiesThatWereGivenUpDoNotEnterTheNewEra(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		survivor, old := c.nodes[2], c.nodes[:2]
		c.commit(1, 10)
		c.RunFor(3 * time.Second)
		for _, n := range old {
			c.crash(n)
		}
		c.RunFor(3 * time.Second)
		survivor.group().Revive(member.NextEra(1, 0), nil, nil, c.must)
		c.commit(5, 10)

		for _, n := range old {
			c.start(n)
			c.await("the survivor's answer", 5*time.Second, func() bool {
				g := n.group()
				return g == nil || g.Diverged()
			})
			c.cut[n.addr] = true
			c.RunFor(time.Second)
		}
		c.cut = map[string]bool{survivor.addr: true}
		c.RunFor(2 * time.Minute)
		for _, n := range old {
			if g := n.group(); g != nil && member.Era(g.Term()) != 0 {
				c.Fatalf("%s has term %d in the old branch", n.addr, g.Term())
			}
		}
	})
}

// The survivor had received part of a snapshot. Those bodies are still in its
// files, under indexes that its own last entries have, and that new ones would take.
func TestARevivedCopyDoesNotReadBackTheOldErasBodies(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		survivor := c.leader()
		c.commit(1, 10)
		c.cut[survivor.addr] = true
		c.must(survivor.group().Propose([]byte("its own")))
		c.RunFor(3 * time.Second)
		c.commit(500, 500)
		survivor.fetcher.Limit(1 << 10)
		clear(c.cut)
		c.await("part of a snapshot", 5*time.Second, func() bool { return survivor.fetcher.ReceivedBytes() > 10<<10 })
		for _, n := range c.nodes {
			if n != survivor {
				c.crash(n)
			}
		}
		c.RunFor(3 * time.Second)
		survivor.group().Revive(member.NextEra(1, 0), nil, nil, c.must)
		c.commit(50, 200)
		want := c.bodies(survivor)

		c.RunFor(time.Second)
		c.crash(survivor)
		c.start(survivor)
		if got := c.bodies(c.leader()); !slices.Equal(got, want) {
			c.Fatalf("a restart changed %d entries into %d others", len(want), len(got))
		}
	})
}
