package reconcile

import (
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
)

// choose picks the step for a group that has a live majority, most urgent first.
func (g *group) choose() Step {
	vote, mayLead := g.changeVoters(), g.MayLead(g.leader.Node)
	due := vote.Action == Change || vote.Action == Transfer
	if !mayLead && !(due && g.Config.HasReserves()) {
		if to := g.successor(); to.ready {
			return transfer(to)
		}
	}
	if due {
		return vote
	}
	if r := g.first(g.removable); r.exists() {
		return g.change(member.Remove, r)
	}
	for _, n := range g.Desired {
		if !g.on(n).exists() && g.Live(n) {
			return g.change(member.AddLearner, replica{Member: member.Member{Node: n}})
		}
	}
	switch {
	case vote.Action == Wait:
		return vote
	case !g.complete() || g.voters > len(g.Desired):
		return g.obstacle()
	case g.Config.Generation < g.Generation:
		return g.change(member.Adopt, replica{})
	case !mayLead:
		return handOver(g.successor())
	}
	if r := g.on(g.Desired[0]); g.eligible(r) {
		return handOver(r)
	}
	return Step{}
}

// changeVoters returns the promotion or demotion that is due, or Done if none is.
func (g *group) changeVoters() Step {
	switch {
	case g.Config.IsSwap():
		return g.endReserves()
	case g.Config.HasReserves():
		return g.endRegroup()
	case g.voters%2 == 0:
		return g.leaveEven()
	}
	return g.leaveOdd()
}

// leaveEven takes any step that makes the number of voters odd, since none of
// them lowers the margin.
func (g *group) leaveEven() Step {
	if r := g.first(replica.deadWeight); r.exists() {
		return g.change(member.Demote, r)
	}
	var s Step
	down, surplus := g.first(replica.downStayer), g.voters > len(g.Desired)
	if surplus && !down.exists() {
		if s = g.release(); s.Action != Wait {
			return s
		}
	}
	switch {
	case g.first(g.mayJoin).exists():
		return g.change(member.Promote, g.first(g.mayJoin))
	case surplus && down.exists():
		// A voter died between a promotion and its demotion. Demoting the leaver
		// now would make the loss of margin permanent; this wins it back.
		return g.change(member.Demote, down)
	case !surplus && g.promotable > 0:
		return g.yieldToSibling()
	}
	return s
}

// leaveOdd begins a pair of steps, if the second can follow at once.
func (g *group) leaveOdd() Step {
	if r := g.first(replica.deadWeight); r.exists() {
		// Until its replacement is ready the dead voter stays: it may come back.
		if s := g.replace(replica.deadWeight); s.Action == Change {
			return s
		}
		if g.complete() {
			return g.change(member.Demote, r)
		}
		return Step{}
	}
	short, stayerDown := len(g.Desired)-g.voters, g.first(replica.downStayer).exists()
	if short <= 0 && stayerDown {
		return Step{} // Every live voter is needed until that one is back or replaced.
	}
	if g.awaitsLearner() {
		return Step{}
	}
	next := g.nextVoters()
	switch leave, come := g.differences(next); {
	case leave > 1 || come > 1:
		return g.regroup(next)
	case come == 1 && g.voters > 1 && !stayerDown:
		return g.replace(replica.leaver)
	case g.voters == 1 && g.first(g.awaitsSibling).exists():
		heir := g.first(g.awaitsSibling)
		return g.regroup(g.those(func(r replica) bool { return r == heir }))
	case g.first(g.mayJoin).exists() && short < 2:
		return g.change(member.Promote, g.first(g.mayJoin))
	case short < 0 && g.complete():
		return g.shrink()
	}
	return Step{}
}

// shrink lowers the margin, to what the desired size gives. It waits if voters
// that do not answer might take it lower than that.
func (g *group) shrink() Step {
	margin := g.readyVoters - 1 - quorum(g.voters-1)
	if margin < (len(g.Desired)-1)/2 && !g.first(replica.silentLeaver).exists() {
		return wait(Unconfirmed, g.first(replica.silentStayer).Node)
	}
	return g.release()
}

// release demotes a live voter that is not wanted. The leader goes last, so that
// it hands over only once, to a node that stays.
func (g *group) release() Step {
	r := g.first(replica.silentLeaver)
	if !r.exists() {
		r = g.first(func(r replica) bool { return r.leaver() && r.Replica != g.Leader })
	}
	if !r.exists() {
		r = g.leader
	}
	// The newest voter is taking r's place. If it has fallen silent it may be
	// dead, and then r must stay.
	if successor := g.newestStayer(); successor.Replica > r.Replica && !successor.ready && r.ready {
		return wait(Unconfirmed, successor.Node)
	}
	if r.Replica != g.Leader {
		return g.change(member.Demote, r)
	}
	to := g.successor()
	if !to.exists() { // No node that stays may lead, but one of them has to.
		to = g.first(func(r replica) bool { return r.Voter && r.wanted && r.ready })
	}
	if !to.exists() {
		return wait(Unconfirmed, g.Desired[0])
	}
	return handOver(to)
}

func (g *group) newestStayer() (newest replica) {
	for _, r := range g.replicas {
		if r.Voter && r.wanted {
			newest = r
		}
	}
	return newest
}

// eligible reports whether r could take over from the leader once it is ready.
func (g *group) eligible(r replica) bool {
	return r.Voter && r.up && r.Replica != g.Leader && g.MayLead(r.Node)
}

// successor returns the best eligible replica: a ready one if there is any, and
// then in the order of Desired.
func (g *group) successor() (best replica) {
	for _, n := range g.Desired {
		if r := g.on(n); g.eligible(r) {
			if r.ready {
				return r
			}
			if !best.exists() {
				best = r
			}
		}
	}
	if g.complete() && !g.first(replica.downStayer).exists() {
		return best // The leavers' turn has come, and they would hand back.
	}
	if r := g.first(func(r replica) bool { return r.ready && g.eligible(r) }); r.exists() {
		return r
	}
	return best
}

// obstacle says why an unfinished move has no step.
func (g *group) obstacle() Step {
	if r := g.first(replica.catchingUp); r.exists() {
		return wait(CatchingUp, r.Node)
	}
	for _, n := range g.Desired {
		// A learner on such a node stays until the planner picks another: if the
		// node is back before that, what it has received is not wasted.
		if r := g.on(n); !r.Voter && !r.up {
			return wait(TargetDown, n)
		}
	}
	if r := g.first(g.awaitsSibling); r.exists() && !g.first(replica.downStayer).exists() {
		return wait(SharedMachine, r.Node)
	}
	return wait(MemberDown, g.first(replica.downStayer).Node)
}

func (g *group) change(op member.Op, r replica) Step {
	ch := member.Change{Op: op, Replica: r.Replica, Version: g.Config.Version, Generation: g.Generation}
	if op == member.AddLearner {
		ch.Node = r.Node
	}
	return Step{Action: Change, Change: ch, Node: r.Node}
}

// handOver transfers to r when it is ready. With nobody to hand to, it is Done.
func handOver(r replica) Step {
	switch {
	case r.ready:
		return transfer(r)
	case r.exists():
		return wait(CatchingUp, r.Node)
	}
	return Step{}
}

func transfer(r replica) Step { return Step{Action: Transfer, To: r.Replica, Node: r.Node} }

func wait(why Reason, n ident.Node) Step { return Step{Action: Wait, Reason: why, Node: n} }
