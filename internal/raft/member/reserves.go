package member

import (
	"math/bits"
	"slices"
)

// Any way from one set of voters to another, one voter at a time, passes through a set that some
// failure stops although both ends survive it. From {A, B, C} to {A, B, D}, that is {A, B} if C is
// demoted first, and {A, B, C, D}, without C and D, if D is promoted first.
//
// So for one step the members that leave and those that come are reserves. The group then has two
// sides: the voters with the outgoing reserves, and the voters with the incoming ones. Each is an odd
// number, and a majority is one of both. This is Raft's joint consensus. Exactly those sets can decide
// that can both before and after, and each of them meets every majority of either side. So the
// group may leave for either side.
//
// A swap has one reserve on each side, and two more ways on. A reserve may give way to a learner,
// since the other side stays as it is. Or one is removed, which leaves the voters alone: their
// majorities are majorities of both sides.

// HasReserves reports whether the group is between two sets of voters.
func (c Config) HasReserves() bool { return slices.ContainsFunc(c.Members, isReserve) }

// IsSwap reports whether there is one reserve on each side, beside some voters.
func (c Config) IsSwap() bool {
	return c.count(isReserve) == 2 && c.count(func(m Member) bool { return m.Incoming }) == 1 && c.Voters() > 0
}

func isReserve(m Member) bool { return m.Reserve }

// Side is one of the two sets of voters that a group with reserves is between.
// Without reserves, both are the voters.
type Side bool

// The sides are named for the move that made the reserves.
const (
	Before Side = false
	After  Side = true
)

// VotesOn reports whether m counts towards a side's majority.
func (m Member) VotesOn(s Side) bool { return m.Voter || m.Reserve && Side(m.Incoming) == s }

// Size counts the members that vote on a side.
func (c Config) Size(s Side) int { return c.count(func(m Member) bool { return m.VotesOn(s) }) }

// Only returns c with the voters of one side, and no reserves.
func (c Config) Only(s Side) Config {
	c.Members = slices.Clone(c.Members)
	for i, m := range c.Members {
		c.Members[i].Voter, c.Members[i].Reserve, c.Members[i].Incoming = m.VotesOn(s), false, false
	}
	return c
}

// Set has a bit for each place in Config.Members.
type Set uint64

// Has reports whether the set includes the member in place i.
func (s Set) Has(i int) bool { return s>>i&1 != 0 }

// Len counts the members of the set.
func (s Set) Len() int { return bits.OnesCount64(uint64(s)) }

// Select returns the members that match.
func (c Config) Select(match func(Member) bool) (s Set) {
	for i, m := range c.Members {
		if match(m) {
			s |= 1 << i
		}
	}
	return s
}

// regroup returns the members after a Regroup, and whether it is valid.
func (c Config) regroup(voters Set) ([]Member, bool) {
	if c.HasReserves() {
		for _, side := range []Side{Before, After} {
			if voters == c.Select(func(m Member) bool { return m.VotesOn(side) }) {
				return c.Only(side).Members, true
			}
		}
		return nil, false
	}
	c.Members = slices.Clone(c.Members)
	for i, m := range c.Members {
		if m.Voter != voters.Has(i) {
			c.Members[i].Voter, c.Members[i].Reserve, c.Members[i].Incoming = false, true, !m.Voter
		}
	}
	return c.Members, c.HasReserves() && c.sidesAreOdd() && voters>>len(c.Members) == 0
}

func (c Config) sidesAreOdd() bool { return c.Size(Before)%2 == 1 && c.Size(After)%2 == 1 }

// MinorityMax is the most of the voters and reserves that are fewer than half of them.
func (c Config) MinorityMax() int { return (c.Electors() - 1) / 2 }

// Majority reports whether the chosen members can elect and commit without the others.
func (c Config) Majority(chosen func(Member) bool) bool {
	before, after := 0, 0 // the votes for, less those against
	for _, m := range c.Members {
		vote := -1
		if m.MayVote() && chosen(m) {
			vote = 1
		}
		if m.VotesOn(Before) {
			before += vote
		}
		if m.VotesOn(After) {
			after += vote
		}
	}
	return before > 0 && after > 0
}

// Quorums lists the majorities that have no member to spare.
func (c Config) Quorums() (quorums [][]Member) {
	voting := slices.DeleteFunc(slices.Clone(c.Members), func(m Member) bool { return !m.MayVote() })
	// A set has one bit for each of voting.
	bitOf := func(m Member) uint { return 1 << slices.Index(voting, m) }
	isMajority := func(set uint) bool { return c.Majority(func(m Member) bool { return set&bitOf(m) != 0 }) }
	for set := range uint(1) << len(voting) {
		if !isMajority(set) {
			continue
		}
		members := slices.DeleteFunc(slices.Clone(voting), func(m Member) bool { return set&bitOf(m) == 0 })
		if !slices.ContainsFunc(members, func(m Member) bool { return isMajority(set &^ bitOf(m)) }) {
			quorums = append(quorums, members)
		}
	}
	return quorums
}

func (c Config) dismissReserves() {
	for i := range c.Members {
		c.Members[i].Reserve, c.Members[i].Incoming = false, false
	}
}

// SourceOfPair returns the older of a group's electors, and whether there are just two, as there are midway through the move of a single copy.
func (c Config) SourceOfPair() (Member, bool) {
	if c.Electors() != 2 {
		return Member{}, false
	}
	return c.Members[slices.IndexFunc(c.Members, Member.MayVote)], true
}
