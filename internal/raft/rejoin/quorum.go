package rejoin

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
)

// Whatever a group has decided, an entry or an election, was decided by a quorum of
// some configuration. So a replica has heard enough once every quorum that can matter
// is covered: it has a member whose answer would show such a decision.

// tally is one reading of the answers so far.
type tally struct {
	self    ident.Replica
	doubt   Doubt
	view    View
	answers []heard
	waived  []ident.Node
	// termMin leaves out the answers from before a fence.
	termMin uint64
}

type heard struct {
	from ident.Replica
	Answer
}

// outcome is what a tally shows.
type outcome struct {
	// members are the others in the configurations that matter.
	members []member.Member
	// awaited are the nodes that keep some quorum from being covered.
	awaited []ident.Node
	// atRisk says that some quorum is covered only by an operator's waiver.
	atRisk bool
	// unheard says that some member may still be running on a forgotten promise.
	unheard bool
	// forgetful are the members that may have used one, and no longer know that they did.
	forgetful []ident.Replica
	// term and last are the greatest among the members' answers, and holder has last.
	term   uint64
	last   EntryID
	holder member.Member
}

func (t tally) count() outcome {
	configs := t.configs()
	o := outcome{term: t.view.Own.Term}
	unattested := false
	for _, c := range configs {
		for _, m := range c.Members {
			known := slices.ContainsFunc(o.members, func(k member.Member) bool { return k.Replica == m.Replica })
			if !known && m.Replica != t.self {
				o.members = append(o.members, m)
			}
		}
		for _, quorum := range t.quorumsOf(c) {
			awaited, atRisk := t.cover(quorum, configs)
			o.awaited, o.atRisk = append(o.awaited, awaited...), o.atRisk || atRisk
			unattested = unattested || t.restsOnSelf(quorum, configs)
		}
	}
	if unattested {
		awaited, atRisk := t.search(o.members)
		o.awaited, o.atRisk = append(o.awaited, awaited...), o.atRisk || atRisk
	}
	slices.Sort(o.awaited)
	o.awaited = slices.Compact(o.awaited)
	for _, m := range o.members {
		a, answered := t.answerOf(m.Replica)
		switch {
		case slices.Contains(t.doubt.Excused, m.Node):
		case !answered && !t.view.Replaced(m.Node):
			o.unheard = true
		case a.Erased, (!answered || a.Trust != Sound) && t.mayFailTogether(m, configs):
			o.forgetful = append(o.forgetful, m.Replica)
		}
		o.term = max(o.term, a.Term)
		if o.last.Behind(a.Last) {
			o.last, o.holder = a.Last, m
		}
	}
	return o
}

// quorumsOf returns the sets of members that must be covered. A quorum of this replica and
// those that it has excused can still decide something that it forgets, under a leader
// from outside. So that quorum also counts together with each member that may lead it.
func (t tally) quorumsOf(c member.Config) [][]member.Member {
	quorums := c.Quorums()
	for _, quorum := range quorums {
		if !t.isExcused(quorum) {
			continue
		}
		for _, m := range c.Members {
			if m.MayVote() && !slices.Contains(quorum, m) {
				quorums = append(quorums, append(slices.Clone(quorum), m))
			}
		}
	}
	return quorums
}

// isExcused reports whether a quorum is this replica and some members that it has excused.
func (t tally) isExcused(quorum []member.Member) bool {
	excused := 0
	for _, m := range quorum {
		if slices.Contains(t.doubt.Excused, m.Node) {
			excused++
		}
	}
	hasSelf := slices.ContainsFunc(quorum, func(m member.Member) bool { return m.Replica == t.self })
	return hasSelf && excused > 0 && excused == len(quorum)-1
}

// mayFailTogether reports whether the group must survive both m and this replica going
// back in time, because the two are no majority.
func (t tally) mayFailTogether(m member.Member, configs []member.Config) bool {
	isEither := func(o member.Member) bool { return o.Replica == m.Replica || o.Replica == t.self }
	return slices.ContainsFunc(configs, func(c member.Config) bool { return c.Version != 0 && !c.Majority(isEither) })
}

// configs returns the configurations whose quorums matter:
//
//   - The newest that anybody knows to be committed.
//   - The one before it. A change takes effect when it is applied, so entries that
//     follow it in the log may have been committed under the old members. That ends
//     with the next change, so it is left out if an erasure shows that there was one.
//   - Any that would follow it, since that may be committed without anybody here knowing.
//
// There can be no later one. The change that led to it would be in the log of a member
// that covers a quorum of one of these, and that member's answer would have shown it.
func (t tally) configs() []member.Config {
	all := []Answer{t.view.Own}
	for _, h := range t.answers {
		all = append(all, h.Answer)
	}
	var prior, newest member.Config
	for _, a := range all {
		if a.Config.Version > newest.Version {
			prior, newest = a.Prior, a.Config
		}
	}
	var configs []member.Config
	for _, a := range all {
		if a.Pending.Version > newest.Version {
			configs = append(configs, a.Pending)
		}
	}
	if !slices.ContainsFunc(newest.Members, t.hasErased) {
		configs = append(configs, prior)
	}
	return append(configs, newest)
}

// hasErased reports whether a member has erased its replica. That takes committed proof.
// So a change has followed any configuration that has the member, although nobody may
// have stored that it did. Which of the pending ones it was, the erasure does not show.
func (t tally) hasErased(m member.Member) bool {
	a, _ := t.answerOf(m.Replica)
	return a.Erased
}

func (t tally) answerOf(r ident.Replica) (Answer, bool) {
	for _, h := range t.answers {
		if h.from == r && (h.Erased || h.Term >= t.termMin) {
			return h.Answer, true
		}
	}
	return Answer{}, false
}

// census sorts the members of one quorum by what they can show.
type census struct {
	sound, doubted int  // the others that answered, by their Trust
	self           bool // this replica is in the quorum
	// silent have not answered, or were erased by a change that nobody here knows of.
	// lost will never show more: they lack something, their disk has been replaced,
	// or they were erased by a known change.
	silent, lost []ident.Node
}

func (t tally) censusOf(quorum []member.Member, configs []member.Config) (c census) {
	for _, m := range quorum {
		if m.Replica == t.self {
			c.self = true
			if t.doubt.Trust >= Lost {
				c.lost = append(c.lost, m.Node)
			}
			continue
		}
		a, answered := t.answerOf(m.Replica)
		removalKnown := slices.ContainsFunc(configs, func(c member.Config) bool { return c.Removed(m.Replica) })
		switch {
		case !answered && t.view.Replaced(m.Node), a.Erased && removalKnown:
			c.lost = append(c.lost, m.Node)
		case !answered || a.Erased:
			c.silent = append(c.silent, m.Node)
		case a.Trust == Sound:
			c.sound++
		case a.Trust == Doubted:
			c.doubted++
		default:
			c.lost = append(c.lost, m.Node)
		}
	}
	return c
}

// cover returns the nodes that keep a quorum from being covered, if there are any,
// and whether it is covered only by a waiver.
func (t tally) cover(quorum []member.Member, configs []member.Config) (awaited []ident.Node, atRisk bool) {
	c := t.censusOf(quorum, configs)
	switch {
	case c.sound > 0:
		return nil, false
	case t.isExcused(quorum):
		return nil, false // It decided nothing that this disk has forgotten.
	case len(c.silent) == 0 && len(c.lost) < len(quorum):
		return nil, false // Only if all of it has gone back in time is anything hidden.
	case c.doubted > 0 && t.doubt.Trust == Doubted && !slices.ContainsFunc(configs, bearsTwoLosses):
		return nil, false // Only if both that member and this one have, and neither was noticed.
	}
	isWaived := func(n ident.Node) bool { return slices.Contains(t.waived, n) }
	if len(c.silent) > 0 {
		awaited = slices.DeleteFunc(c.silent, isWaived)
	} else if !slices.ContainsFunc(c.lost, isWaived) {
		awaited = c.lost // Nobody is left to answer. Only an operator can end this wait.
	}
	return awaited, len(awaited) == 0
}

// bearsTwoLosses is false for a group of three, also while a move gives it a fourth voter.
func bearsTwoLosses(c member.Config) bool { return c.Voters() >= 5 }

// restsOnSelf reports whether the others in a quorum have all lost what they held, so
// that it is covered only by supposing that this replica has not. So is a sole voter's.
func (t tally) restsOnSelf(quorum []member.Member, configs []member.Config) bool {
	c := t.censusOf(quorum, configs)
	others := len(quorum) - 1
	if others == 0 && member.Era(t.view.Own.Config.Version) > 0 {
		return false // A recovery made it the sole voter, and an operator gave the others up.
	}
	return c.self && !t.isExcused(quorum) && len(c.lost) == others && t.doubt.Trust == Doubted
}

// search returns the further nodes to wait for when some quorum restsOnSelf. Had this disk
// gone back too, what that quorum decided would be gone with a majority of its disks. But
// it may have decided to move the group, and the lost disks been wiped only after they had
// left it. Then a single disk has failed, and a member that nobody here knows of has it all.
func (t tally) search(members []member.Member) (awaited []ident.Node, atRisk bool) {
	candidates := slices.Clone(t.view.Unsearched)
	for _, m := range members {
		if _, answered := t.answerOf(m.Replica); !answered {
			candidates = append(candidates, m.Node)
		}
	}
	for _, n := range candidates {
		switch {
		case t.view.Replaced(n):
		case slices.Contains(t.waived, n):
			atRisk = true
		default:
			awaited = append(awaited, n)
		}
	}
	return awaited, atRisk
}
