package multiraft

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/raft/member"
)

var loanSeeds = flag.Uint64("loans", 20, "how many seeds of lending to run")

// Turmoil in which learners often hear more than voters do, and every copy borrows on a whim.
func TestAnyLoanIsSafe(t *testing.T) {
	for seed := range *loanSeeds {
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
						if g.cleared && !g.isRaftLeader() {
							g.forgetLeader()
							g.borrow()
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
	if g.applied == g.hard.Commit && g.pendingConfig().Version > g.config.Version+1 {
		u.Fatalf("replica %d holds two uncommitted changes", g.replica)
	}
}

// favourLearners lets each leader reach its learners, and few of its voters.
func (u *turmoil) favourLearners() {
	for _, l := range u.nodes {
		g := l.group()
		if l.down || g == nil || !g.isRaftLeader() {
			continue
		}
		for _, n := range u.nodes {
			if o := n.group(); n != l && o != nil {
				u.severed[[2]string{l.addr, n.addr}] = o.isVoter() && u.Rand().IntN(4) > 0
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

// A loan that comes late must not replace what the voter has acknowledged since.
// One that is taken brings the lender's term, and is acknowledged to nobody.
func TestALoanOnlyLengthensALog(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		c.addLearner(c.nodes[3])
		c.commit(1, 10)
		c.RunFor(3 * time.Second)
		voter, lender := c.nodes[1].group(), c.nodes[3].group()
		lend := func(after entryID, term uint64) {
			c.nodes[3].loop.Post(func() {
				lender.transmit(lender.envelope(kindLoan, voter.replica), &raftpb.Message{
					Type: raftpb.MsgApp, Term: term, Index: after.index, LogTerm: after.term,
					Entries: []raftpb.Entry{{Term: term, Data: []byte("lent")}},
				})
			})
			c.RunFor(20 * time.Millisecond)
		}
		before := voter.lastEntry()
		c.commit(1, 10)
		c.RunFor(10 * time.Millisecond)
		c.crash(c.nodes[0])
		c.crash(c.nodes[2])
		c.RunFor(3 * time.Second)
		held := voter.lastEntry()
		if lend(before, held.term+1); voter.lastEntry() != held {
			c.Fatal("a loan replaced an acknowledged entry")
		}
		lend(held, held.term+1)
		if voter.LastIndex() != held.index+1 || voter.Term() != held.term+1 || voter.Leader() != 0 {
			c.Fatalf("log %v, term %d, leader %v", voter.lastEntry(), voter.Term(), voter.Leader())
		}
	})
}
