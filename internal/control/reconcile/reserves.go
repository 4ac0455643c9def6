package reconcile

import "github.com/drover-mq/drover/internal/raft/member"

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
		up += count(r.MayVote() && r.up)
		ready += count(r.MayVote() && r.ready)
	}
	switch needed := quorum(g.voters + 2); {
	case up < needed:
		return wait(NoMajority, g.first(replica.downVoter).Node)
	case ready < needed:
		return wait(Unconfirmed, g.first(func(r replica) bool { return r.MayVote() && r.up && !r.ready }).Node)
	case g.leader.Reserve:
		return g.change(member.Promote, g.leader)
	}
	if r := g.first(replica.promotableReserve); r.exists() {
		return g.change(member.Promote, r)
	}
	return g.change(member.Promote, g.first(replica.readyReserve))
}

// keepReserves fits a change of voters to a pair with reserves.
func (g *group) keepReserves(vote Step) Step {
	if vote.Change.Op == member.Demote { // One copy is wanted, and the reserves must go first.
		return g.change(member.Remove, g.first(replica.strayReserve))
	}
	if r := g.first(replica.promotableReserve); r.exists() {
		return g.change(member.Promote, r)
	}
	// Only a reserve can be promoted, so one has to give way. Dismissing both would
	// do too, but if a voter has died unnoticed they would commit their own dismissal.
	var spare replica
	for _, r := range g.replicas {
		if r.Reserve && (!spare.exists() || spare.ready || !r.ready) {
			spare = r
		}
	}
	s := g.change(member.Demote, spare)
	s.Change.Successor = vote.Change.Replica
	return s
}

// removable is false for a reserve while a third voter is still to come.
func (g *group) removable(r replica) bool {
	return r.strayLearner() && !(r.Reserve && len(g.Desired) > g.voters)
}
