package reconcile

import (
	"slices"

	"github.com/drover-mq/drover/internal/raft/member"
)

// Two cells of one machine never vote on the same side, or that machine could confirm by itself, or take a majority
// with it. The desired nodes are on distinct machines, but a newcomer may share one with a voter that is leaving. It then
// takes that voter's place and no other's. The two are reserves on opposite sides, so the group bears the loss of both.

// siblingVoter returns the voter on another cell of r's machine, if there is one.
func (g *group) siblingVoter(r replica) replica {
	return g.first(func(o replica) bool { return o.Voter && o.Node.IsSibling(r.Node) })
}

// mayJoin reports whether r could be promoted with every voter staying.
func (g *group) mayJoin(r replica) bool { return r.promotable() && !g.siblingVoter(r).exists() }

// awaitsSibling reports whether r could be promoted, but only in its sibling's place.
func (g *group) awaitsSibling(r replica) bool { return r.promotable() && g.siblingVoter(r).exists() }

// mayReplace reports whether successor could take the place of a voter.
func (g *group) mayReplace(voter, successor replica) bool {
	sibling := g.siblingVoter(successor)
	return successor.promotable() && (!sibling.exists() || sibling == voter)
}

// yieldToSibling demotes, from an even number of voters, one whose sibling is ready to take over. Two voters cannot
// do that, since the one that was left would confirm alone. They wait for a third machine.
func (g *group) yieldToSibling() Step {
	r := g.siblingVoter(g.first(g.awaitsSibling))
	switch {
	case g.voters == 2 || r.wanted || g.first(replica.downStayer).exists():
		return Step{}
	case r.Replica == g.Leader:
		return handOver(g.successor())
	}
	return g.change(member.Demote, r)
}

// onePerMachine keeps the first of the replicas on each machine.
func onePerMachine(replicas []replica) []replica {
	kept := replicas[:0]
	for _, r := range replicas {
		if !slices.ContainsFunc(kept, func(o replica) bool { return o.Node.IsSibling(r.Node) }) {
			kept = append(kept, r)
		}
	}
	return kept
}

// doublesUp is the last check of a step, and does not depend on how that was chosen.
func doublesUp(c member.Config, s Step) bool {
	if s.Action != Change || s.Change.Op == member.AddLearner || !c.HasSiblings() {
		return false
	}
	next, err := c.Apply(s.Change)
	return err == nil && next.SiblingsVoteTogether() && !c.SiblingsVoteTogether()
}
