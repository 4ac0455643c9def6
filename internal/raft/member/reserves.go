package member

import "slices"

// Replacing voter C by learner D in {A, B, C} passes through an even number of
// voters: {A, B} if C is demoted first, and {A, B, C, D} if D is promoted first.
// Each has a failure that only the other survives: the loss of A or B, and the
// loss of C and D together, as when they share a rack.
//
// Any three of {A, B, C, D} include A or B, and a majority of both {A, B, C} and {A, B, D}.
// So does the pair. A copy may therefore count in either way, whenever it likes and without
// telling anybody, and still no entry or election is decided twice. Together the two ways
// give exactly the sets that are a majority both before and after the move.
//
// A demotion that names D as the successor makes C and D the pair's reserves. They stay
// so until one is promoted or removed. Meanwhile the voters may change in no other
// way, since {A} and {A, B, E} have majorities that miss some three of the four.
// But D may give way to E: {A, C, D} and {B, C, E} still meet, in C.
//
// All of this holds for five voters too. Four stay, and a majority is three of those or four of the six.

// HasReserves reports whether the voters are an even number with two reserves.
func (c Config) HasReserves() bool {
	return slices.ContainsFunc(c.Members, func(m Member) bool { return m.Reserve })
}

// FailuresBorne is how many members may fail, whichever they are, and leave a majority.
func (c Config) FailuresBorne() int {
	if c.HasReserves() {
		return c.Voters() / 2
	}
	return (c.Voters() - 1) / 2
}

// CalledUp returns c as a copy counts it when the voters cannot agree: the reserves
// vote. It is not a configuration to store or to change.
func (c Config) CalledUp() Config {
	c.Members = slices.Clone(c.Members)
	for i, m := range c.Members {
		c.Members[i].Voter, c.Members[i].Reserve = m.MayVote(), false
	}
	return c
}

// Majority reports whether the chosen members can elect and commit without the others.
func (c Config) Majority(chosen func(Member) bool) bool {
	voters := c.count(func(m Member) bool { return m.Voter && chosen(m) })
	reserves := c.count(func(m Member) bool { return m.Reserve && chosen(m) })
	return 2*voters > c.Voters() || 2*voters == c.Voters() && reserves == 2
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
		c.Members[i].Reserve = false
	}
}
