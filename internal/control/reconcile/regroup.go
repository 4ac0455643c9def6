package reconcile

import (
	"cmp"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
)

// A change of size, or a move of several copies, takes two steps like a swap. The first makes reserves
// of all who leave or come, and the second leaves for the side after. If a failure has made that side
// the weaker one, it goes back to the side before.

// awaitsLearner reports whether some desired node is yet to have a copy that is ready, and can be
// expected to. The others wait for it, since the set of voters halfway would have failures of its own.
func (g *group) awaitsLearner() bool {
	return slices.ContainsFunc(g.Desired, func(n ident.Node) bool {
		r := g.on(n)
		return r.catchingUp() && !r.noRoom || !r.exists() && g.Live(n)
	})
}

// nextVoters returns the odd number of members that is nearest to the desired ones. Leavers
// make up the number while a desired node has no copy, or if an even number is desired.
func (g *group) nextVoters() (next member.Set) {
	chosen := slices.DeleteFunc(slices.Clone(g.replicas), func(r replica) bool { return !r.Voter && !r.promotable() })
	slices.SortStableFunc(chosen, func(a, b replica) int { return g.claim(b) - g.claim(a) })
	chosen = onePerMachine(chosen)
	size := len(g.Desired) | 1
	if size > g.voters {
		size = (min(len(g.Desired), len(chosen)) - 1) | 1
	} else if g.wantedVoters+g.promotable < len(g.Desired) {
		size = g.voters
	}
	return g.those(func(r replica) bool { return slices.Contains(chosen[:min(size, len(chosen))], r) })
}

// claim ranks the members for a place among the next voters: those that stay, those that come, and those that leave.
// Of the last, one that answers is kept first, then one in a rack to which nobody comes, and then the leader.
func (g *group) claim(r replica) int {
	switch {
	case r.wanted && r.Voter:
		return 10
	case r.wanted:
		return 8 + count(r.Node == g.Desired[0])
	}
	rackIsTaken := g.first(func(o replica) bool { return o.promotable() && o.rack == r.rack }).exists()
	return 4*count(r.ready) + 2*count(!rackIsTaken) + count(r.Replica == g.Leader)
}

// differences counts the members that would leave the voters, and those that would join them.
func (g *group) differences(next member.Set) (leave, come int) {
	voters := g.side(member.Before)
	return (voters &^ next).Len(), (next &^ voters).Len()
}

// regroup changes the voters, unless some that do not answer might leave the next ones with too small a margin.
func (g *group) regroup(next member.Set) Step {
	if g.weakens(next, replica.isReady) {
		return wait(Unconfirmed, g.first(replica.silentStayer).Node)
	}
	return g.regroupTo(next)
}

func (g *group) regroupTo(voters member.Set) Step {
	s := g.change(member.Regroup, replica{})
	s.Change.Voters = voters
	return s
}

// endRegroup leaves for one side. Either bears every failure that the two bear together.
func (g *group) endRegroup() Step {
	before, after := g.side(member.Before), g.side(member.After)
	beforeIsUp := before&^g.those(replica.isUp) == 0
	if late := g.first(func(r replica) bool { return r.Incoming && r.catchingUp() }); late.exists() && beforeIsUp {
		return wait(CatchingUp, late.Node)
	}
	usable := func(r replica) bool { return r.up && (!r.Incoming || r.promotable()) }
	allCame := after&^before&^g.those(usable) == 0
	gains := g.margin(after, usable) > g.margin(before, usable)
	side, s := member.Before, g.regroupTo(before)
	if gains || allCame && !g.weakens(after, usable) {
		side, s = member.After, g.regroup(after)
	}
	if s.Action == Change && !g.leader.VotesOn(side) {
		return transfer(g.heirOn(side))
	}
	return s
}

// heirOn returns the best of a side's ready members to lead it.
func (g *group) heirOn(side member.Side) replica {
	able := func(r replica) bool { return r.VotesOn(side) && r.ready }
	for _, n := range g.Desired {
		if r := g.on(n); able(r) && g.MayLead(n) {
			return r
		}
	}
	return cmp.Or(g.first(func(r replica) bool { return able(r) && r.wanted }), g.first(able))
}

// weakens reports whether the next voters would have less margin than the present ones, and than the desired size gives.
func (g *group) weakens(next member.Set, good func(replica) bool) bool {
	return g.margin(next, good) < min(g.margin(g.side(member.Before), good), (len(g.Desired)-1)/2)
}

// margin is by how many the good ones among some voters exceed their quorum.
func (g *group) margin(voters member.Set, good func(replica) bool) int {
	return (voters & g.those(good)).Len() - quorum(voters.Len())
}

func (g *group) side(s member.Side) member.Set {
	return g.Config.Select(func(m member.Member) bool { return m.VotesOn(s) })
}

func (g *group) those(match func(replica) bool) member.Set {
	return g.Config.Select(func(m member.Member) bool { return match(g.replicaOf(m)) })
}
