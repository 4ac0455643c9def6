package multiraft

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/raft/member"
)

var caretakerSeeds = flag.Uint64("caretakers", 20, "how many seeds with caretakers to run")

// Turmoil in which learners often hear more than voters do, and stand as caretakers on a whim.
func TestAnyCaretakerIsSafe(t *testing.T) {
	for seed := range *caretakerSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			u := newTurmoil(newCluster(t, seed, 5))
			check := func() bool {
				for _, n := range u.nodes {
					if g := n.group(); !n.down && g != nil {
						u.checkChanges(g)
					}
				}
				return u.check()
			}
			for range 1500 {
				switch draw := u.Rand().IntN(100); {
				case draw < 6:
					u.favourLearners()
				case draw < 9:
					u.heal()
				case draw < 40:
					u.on(u.anyNode(), func(g *Replica) {
						if g.takesPart() && g.lead == nil {
							g.election.forgetLeader()
							g.election.standAsCaretaker()
						}
					})
				default:
					u.act()
				}
				u.RunUntil(time.Duration(u.Rand().IntN(1<<u.Rand().IntN(20)))*time.Microsecond, check)
			}
			u.calm = true
			u.heal()
			for _, n := range u.nodes {
				u.on(n, sober)
			}
			u.RunUntil(time.Minute, check)
			u.commit(1, 10)
			for _, m := range u.leader().group().Config().Members {
				u.agree(u.nodes[slices.IndexFunc(u.nodes, func(n *testNode) bool { return n.id() == m.Node })])
			}
		})
	}
}

// checkChanges fails if a log holds two changes that are not known to be committed.
func (u *turmoil) checkChanges(g *Replica) {
	if pending, _ := g.members.pendingConfig(); g.applied == g.hard.Commit && pending.Version > g.members.config.Version+1 {
		u.Fatalf("replica %d holds two uncommitted changes", g.replica)
	}
}

// favourLearners lets each leader reach its learners, and few of its voters.
func (u *turmoil) favourLearners() {
	for _, l := range u.nodes {
		g := l.group()
		if l.down || g == nil || g.lead == nil {
			continue
		}
		for _, n := range u.nodes {
			if o := n.group(); n != l && o != nil {
				u.severed[[2]string{l.addr, n.addr}] = o.members.isVoter() && u.Rand().IntN(4) > 0
			}
		}
		u.on(l, func(g *Replica) {
			for range 1 + u.Rand().IntN(4) {
				_ = g.Propose(fmt.Appendf(make([]byte, 200), "%d", u.Rand().Uint64()))
			}
			if c := g.Config(); len(c.Members) < 5 {
				to := u.anyNode().id()
				if !slices.ContainsFunc(c.Members, func(m member.Member) bool { return m.Node == to }) {
					_ = g.Change(member.Change{Op: member.AddLearner, Node: to, Version: c.Version, Generation: 1})
				}
			}
		})
	}
}
