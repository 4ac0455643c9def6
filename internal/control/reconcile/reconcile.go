// Package reconcile decides how a Raft group gets from the members it has to
// the ones it should have, one change at a time.
//
// [Next] is a pure function of what the group's leader can see. It remembers
// nothing, so a new leader carries on exactly where the old one stopped.
//
// Call a group's margin the number of further failures it can bear: its live
// voters less its quorum. What a step does to the margin depends only on
// whether the number of voters is odd or even:
//
//	                     from odd   from even
//	promote a learner       0          +1
//	demote a dead voter     0          +1
//	demote a live voter    -1           0
//
// An even number is a bad place to rest, since it bears no more failures than
// the odd number below it and needs one more node for a quorum. So there are
// two rules. From an even number, step at once. From an odd number, step only
// when the following step is ready too. The one step that lowers the margin is
// taken only to reach a smaller size that was asked for, and last.
//
// The margin says how many failures a group bears, but not which. Four voters
// stop when the leaver and its successor fail together, as they do if they share
// a rack, although the three before and the three after would both go on. So one
// voter replaces another by way of reserves (reserves.go), with which exactly
// those sets can decide that can both before and after. A change of size, or of
// several voters, goes by way of reserves too (regroup.go). No step gives one
// machine two votes (machines.go).
package reconcile

import (
	"cmp"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
)

// Health is what the leader knows about one member.
type Health struct {
	// Live says that the failure detector hears the member's node.
	Live bool
	// Ready says that the member acknowledged recently and is caught up.
	Ready bool
	// Lost says that the replica is gone for good. Its node may take a new one.
	Lost bool
	// NoRoom says that the member cannot catch up, since its disk is too full.
	NoRoom bool
	// Zone and Rack are those of its node.
	Zone, Rack string
}

// View is a group as its leader sees it.
type View struct {
	Config member.Config
	// Health is parallel to Config.Members.
	Health []Health
	Leader ident.Replica

	// Desired names one to five nodes, on distinct machines. The first is the preferred leader.
	Desired    []ident.Node
	Generation uint64

	// Live is asked about desired nodes that have no usable member.
	Live func(ident.Node) bool
	// MayLead is false for a node that is in maintenance, stopping or only just
	// back. Such a node hands over, and is handed to only if a move needs it.
	MayLead func(ident.Node) bool
}

// Next returns the one thing that the leader should do now. The caller must
// have committed an entry in its own term, and have no change in flight.
func Next(v View) Step {
	if v.Generation < v.Config.Generation || len(v.Desired) == 0 {
		return wait(StalePlacement, 0)
	}
	var buf [8]replica
	g := survey(v, buf[:0])
	if !g.majority(replica.isUp) {
		return wait(NoMajority, cmp.Or(g.first(replica.downVoter), g.first(replica.downElector)).Node)
	}
	s := g.choose()
	if doublesUp(v.Config, s) {
		return wait(SharedMachine, s.Node)
	}
	acts := s.Action == Change || s.Action == Transfer
	if (acts || v.Config.HasReserves()) && !g.majority(replica.isReady) {
		return wait(Unconfirmed, g.first(replica.silentElector).Node)
	}
	if s.Action == Transfer && v.Config.Generation < v.Generation {
		// A successor that has yet to hear of this placement would hand straight back.
		return g.change(member.Adopt, replica{})
	}
	return s
}

// Settled reports whether the voters are exactly the desired nodes, with no
// learner and no lost copy, and the generation is adopted. Who leads, and who
// is alive, is no part of it.
func Settled(v View) bool {
	var buf [8]replica
	g := survey(v, buf[:0])
	return v.Config.Generation == v.Generation && g.complete() && len(g.replicas) == len(v.Desired)
}

// LiveCopies counts the voters that are reachable and not lost. Groups with the
// fewest should move first.
func LiveCopies(v View) int {
	var buf [8]replica
	return survey(v, buf[:0]).upVoters
}

func quorum(voters int) int { return voters/2 + 1 }

// replica is a member with all that is known of it. The zero value is nobody.
type replica struct {
	member.Member
	wanted bool // on a desired node, and not lost
	up     bool // live, and not lost
	ready  bool // up, answering and caught up
	noRoom bool
	rack   string // see domainOf
}

func (r replica) exists() bool        { return r.Replica != 0 }
func (r replica) isUp() bool          { return r.up }
func (r replica) isReady() bool       { return r.ready }
func (r replica) silentElector() bool { return r.MayVote() && r.up && !r.ready }
func (r replica) downElector() bool   { return r.MayVote() && !r.up }
func (r replica) downVoter() bool     { return r.Voter && !r.up }
func (r replica) silentVoter() bool   { return r.Voter && r.up && !r.ready }
func (r replica) deadWeight() bool    { return r.downVoter() && !r.wanted }
func (r replica) downStayer() bool    { return r.downVoter() && r.wanted }
func (r replica) leaver() bool        { return r.Voter && r.up && !r.wanted }
func (r replica) promotable() bool    { return !r.Voter && r.wanted && r.ready }
func (r replica) catchingUp() bool    { return !r.Voter && r.wanted && r.up && !r.ready }
func (r replica) strayLearner() bool  { return !r.Voter && !r.wanted }
func (r replica) silentStayer() bool  { return r.silentVoter() && r.wanted }
func (r replica) silentLeaver() bool  { return r.silentVoter() && !r.wanted }

// group is a View, counted.
type group struct {
	View
	replicas []replica
	leader   replica

	voters, upVoters, readyVoters, wantedVoters, promotable int
}

func survey(v View, buf []replica) group {
	g := group{View: v}
	for i, m := range v.Config.Members {
		h := v.Health[i]
		lost := h.Lost || v.displaced(i)
		r := replica{Member: m, wanted: !lost && slices.Contains(v.Desired, m.Node), up: h.Live && !lost, noRoom: h.NoRoom, rack: v.domainOf(h)}
		r.ready = r.up && h.Ready
		if m.Replica == v.Leader {
			r.up, r.ready = true, true
			g.leader = r
		}
		buf = append(buf, r)
		g.voters += count(r.Voter)
		g.upVoters += count(r.Voter && r.up)
		g.readyVoters += count(r.Voter && r.ready)
		g.wantedVoters += count(r.Voter && r.wanted)
		g.promotable += count(r.promotable())
	}
	g.replicas = buf
	return g
}

// displaced reports whether member i shares its node with another, and is the one that is
// not there. That is the older, whose loss a new leader may not have been told of, unless
// it answers: then the node has been given back a disk from before the loss.
func (v View) displaced(i int) bool {
	for j, other := range v.Config.Members {
		older := min(i, j)
		if j != i && other.Node == v.Config.Members[i].Node && v.Health[older].Ready == (i != older) {
			return true
		}
	}
	return false
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}

// complete reports whether every desired node has a voter.
func (g *group) complete() bool { return g.wantedVoters == len(g.Desired) }

// majority reports whether the replicas that match can decide without the others.
func (g *group) majority(match func(replica) bool) bool {
	return g.Config.Majority(func(m member.Member) bool { return match(g.replicaOf(m)) })
}

func (g *group) replicaOf(m member.Member) replica {
	return g.replicas[slices.Index(g.Config.Members, m)]
}

// first returns the oldest replica that matches.
func (g *group) first(match func(replica) bool) replica {
	if i := slices.IndexFunc(g.replicas, match); i >= 0 {
		return g.replicas[i]
	}
	return replica{}
}

// on returns the usable replica on a desired node.
func (g *group) on(n ident.Node) replica {
	return g.first(func(r replica) bool { return r.wanted && r.Node == n })
}
