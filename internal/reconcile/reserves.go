package reconcile

import "github.com/drover-mq/drover/internal/member"

// A pair with reserves (see package member) keeps them until it has a third voter
// to promote, and relies on them if it must.

func (r replica) readyReserve() bool      { return r.Reserve && r.ready }
func (r replica) promotableReserve() bool { return r.Reserve && r.promotable() }
func (r replica) strayReserve() bool      { return r.Reserve && !r.wanted }

// promoteReserve is the only step of a pair that needs its reserves for a majority,
// or is led by one. Even the voter that was leaving will do: from three voters, the
// ordinary rules take over.
func (g *group) promoteReserve() Step {
	var up, ready int
	for _, r := range g.replicas {
		up += count((r.Voter || r.Reserve) && r.up)
		ready += count((r.Voter || r.Reserve) && r.ready)
	}
	switch needed := quorum(g.voters + 2); {
	case up < needed:
		return wait(NoMajority, g.first(replica.downVoter).Node)
	case ready < needed:
		return wait(Unconfirmed, g.first(func(r replica) bool { return (r.Voter || r.Reserve) && r.up && !r.ready }).Node)
	case g.leader.Reserve:
		return g.change(member.Promote, g.leader)
	}
	if r := g.first(replica.promotableReserve); r.exists() {
		return g.change(member.Promote, r)
	}
	return g.change(member.Promote, g.first(replica.readyReserve))
}

// endReserves fits a change of voters to a pair with reserves. Unless it promotes
// one of them, they have to be dismissed first.
func (g *group) endReserves(vote Step) Step {
	if r := g.first(replica.promotableReserve); r.exists() && vote.Change.Op == member.Promote {
		return g.change(member.Promote, r)
	}
	if r := g.first(replica.strayReserve); r.exists() {
		return g.change(member.Remove, r)
	}
	return Step{}
}

// removable is false for a reserve while a third voter is still to come.
func (g *group) removable(r replica) bool {
	return r.strayLearner() && !(r.Reserve && len(g.Desired) > g.voters)
}
