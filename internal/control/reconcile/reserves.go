package reconcile

import (
	"math"

	"github.com/drover-mq/drover/internal/raft/member"
)

// One voter replaces another in two steps. The first makes both of them reserves (see package
// member), and the second promotes the successor. If that has failed, the leaver is promoted again.

func (r replica) readyReserve() bool      { return r.Reserve && r.ready }
func (r replica) promotableReserve() bool { return r.Reserve && r.promotable() }
func (r replica) catchingUpReserve() bool { return r.Reserve && r.catchingUp() }

// replace demotes one of the voters that leave, in favour of a learner that is ready.
func (g *group) replace(leaves func(replica) bool) (s Step) {
	least := math.MaxInt
	for _, successor := range g.replicas {
		for _, r := range g.replicas {
			if !g.mayReplace(r, successor) || !leaves(r) {
				continue
			}
			// A silent voter goes before one that answers. The leader goes last, so that it hands over only once,
			// and for the same reason the preferred leader comes first.
			cost := 8*count(g.crowds(r, successor)) + 4*count(r.ready) + 2*count(r.Replica == g.Leader) + count(successor.Node != g.Desired[0])
			if cost < least {
				s, least = g.change(member.Demote, r), cost
				s.Change.Successor = successor.Replica
			}
		}
	}
	return s
}

// crowds reports whether replacing leaver would put its successor in a rack that another voter has yet to
// leave. If no step does, a rack never holds more voters than it did before the move or will after it.
func (g *group) crowds(leaver, successor replica) bool {
	leavesThatRack := func(r replica) bool { return r.Voter && !r.wanted && r.rack == successor.rack }
	return leaver.rack != successor.rack && g.first(leavesThatRack).exists()
}

// endReserves returns the step that leads back to an odd number of voters, or Done if none is due.
func (g *group) endReserves() Step {
	successor, late := g.first(replica.promotableReserve), g.first(replica.catchingUpReserve)
	leaver := g.first(func(r replica) bool { return r.readyReserve() && !r.wanted })
	votersUp := g.upVoters == g.voters
	switch {
	case g.leader.promotableReserve():
		return g.change(member.Promote, g.leader)
	case votersUp && successor.exists() && g.leader.Reserve:
		return transfer(g.stayer(successor)) // The promotion would leave this leader a learner.
	case votersUp && !successor.exists() && late.exists():
		return wait(CatchingUp, late.Node)
	case g.leader.Reserve:
		return g.change(member.Promote, g.leader)
	case leaver.exists() && g.first(replica.downStayer).exists():
		return g.change(member.Promote, leaver) // Its copy is needed until that voter is back or replaced.
	case successor.exists():
		return g.change(member.Promote, successor)
	case votersUp && g.complete():
		return wait(Unconfirmed, g.first(replica.silentVoter).Node) // Fewer copies are wanted now. See removable.
	}
	// Even the voter that was leaving will do: from an odd number, the ordinary rules take over.
	if r := g.first(replica.readyReserve); r.exists() {
		return g.change(member.Promote, r)
	}
	if r := g.first(g.mayJoin); r.exists() {
		return g.giveWay(r)
	}
	return Step{}
}

// stayer returns the best of the ready members that stay and may lead, or else fallback.
func (g *group) stayer(fallback replica) replica {
	for _, n := range g.Desired {
		if r := g.on(n); r.MayVote() && r.ready && g.MayLead(n) {
			return r
		}
	}
	return fallback
}

// giveWay makes a learner a reserve in place of the newer one, unless only that one is up. Only a reserve can be
// promoted. Dismissing both would do too, but if a voter has died unnoticed they would commit their own dismissal.
func (g *group) giveWay(learner replica) Step {
	var spare replica
	for _, r := range g.replicas {
		if r.Reserve && (!spare.exists() || spare.up || !r.up) {
			spare = r
		}
	}
	s := g.change(member.Demote, spare)
	s.Change.Successor = learner.Replica
	return s
}

// removable is false for a reserve while another voter is still to come, or the voters cannot do without it.
func (g *group) removable(r replica) bool {
	return r.strayLearner() && (!r.Reserve || g.Config.IsSwap() && g.complete() && g.readyVoters >= quorum(g.voters))
}

// domainOf names what a member fails with: its zone if the group is in several, or else its rack.
func (v *View) domainOf(h Health) string {
	for _, other := range v.Health {
		if h.Zone != "" && other.Zone != "" && other.Zone != h.Zone {
			return h.Zone
		}
	}
	return h.Rack
}
